package io.tenure.verification.client;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tenure.client.LeaseOptions;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.ClusterExtension;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what scripts rely on: arguments, {@code lock run} and {@code feed --exec}. */
@Timeout(120)
class ScriptCommandsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(3, 4, Map.of(), /* secure= */ false);

  private final String endpoints = CLUSTER.getCluster().getEndpoints();
  private final TenureClient client = TenureClient.connect(endpoints);
  private final CommandProcesses commands = new CommandProcesses(endpoints);

  @TempDir Path directory;

  @AfterEach
  void stopProcesses() {
    commands.close();
    client.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"put key -hello", "put key -h", "lock check -hot --token 1", "get -h key"})
  void refusesArgumentThatLooksLikeHelpOption(String arguments) throws Exception {
    assertThat(commands.runCommand(2, arguments)).startsWith("error: ");
  }

  @Test
  void acceptsReplacementCharacterButNotUndecodableBytes() throws Exception {
    client.put("a\uFFFD", "value");
    assertThat(runWithPrintfArgument("a\\357\\277\\275")).isZero();
    assertThat(runWithPrintfArgument("a\\377")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "scan"})
  void printsWhatEndsAKey(String command) throws Exception {
    client.put("expiring", "value", PutOptions.defaults().ttl(Duration.ofHours(1)));
    long leaseId = client.grantLease("leased", LeaseOptions.ttl(Duration.ofHours(1))).id();
    commands.runCommand(0, "put leased value --lease " + leaseId);

    assertThat(commands.runCommand(0, command + " expiring --json")).contains("\"ttl_ms\":");
    assertThat(commands.runCommand(0, command + " leased --json"))
        .contains("\"lease\":\"%d\"".formatted(leaseId));
  }

  private int runWithPrintfArgument(String format) throws Exception {
    ProcessBuilder builder = commands.createCommand("get");
    builder.command().addAll(0, List.of("sh", "-c", "exec \"$@\" \"$(printf \"$0\")\"", format));
    return builder.start().waitFor();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lock run options", "lock run options --ttl 30s --"})
  void passesOptionsOnToLockRunCommand(String prefix) throws Exception {
    assertThat(commands.runCommand(0, prefix + " echo a --json -- --timeout 5s -h b"))
        .isEqualTo("a --json -- --timeout 5s -h b");
  }

  @Test
  void reportsMissingLockRunCommand() throws Exception {
    assertThat(commands.runCommand(127, "lock run missing -- no-such-program"))
        .contains("no-such-program");
  }

  @ParameterizedTest
  @CsvSource({"client,KILL", "client,STOP", "watchdog,KILL", "runner,KILL", "command,KILL"})
  void endsDetachedDescendantBeforeNextGrant(String target, String signal) throws Exception {
    String lockName = target + signal;
    Process run = startDetachedDescendant(lockName, Map.of());
    sendSignal(signal, target.equals("client") ? run.pid() : readPid(target));
    assertDescendantEndsBeforeNextGrant(lockName);
  }

  @ParameterizedTest
  @CsvSource({"SHELLOPTS,errexit:nounset:noglob", "BASH_FUNC_kill%%,() { exit; }"})
  void endsDescendantDespiteCallersShellSettings(String name, String value) throws Exception {
    sendSignal("KILL", startDetachedDescendant(name, Map.of(name, value)).pid());
    assertDescendantEndsBeforeNextGrant(name);
  }

  @Test
  void endsDescendantWhenWatchdogIsTerminatedWhileClientIsPaused() throws Exception {
    sendSignal("STOP", startDetachedDescendant("terminated", Map.of()).pid());
    sendSignal("TERM", readPid("watchdog"));
    assertDescendantEndsBeforeNextGrant("terminated");
  }

  /** A shell cannot trap a signal that its parent ignored. */
  @Test
  void endsDescendantWhenCallerIgnoresSignals() throws Exception {
    ProcessBuilder builder = createDetachedDescendant("ignored");
    builder
        .command()
        .addAll(0, List.of("sh", "-c", "trap '' HUP INT QUIT USR1 ALRM; exec \"$@\"", "sh"));
    sendSignal("KILL", startDetachedDescendant(builder).pid());
    assertDescendantEndsBeforeNextGrant("ignored");
  }

  @Test
  void endsDescendantWhileWatchdogIsPaused() throws Exception {
    startDetachedDescendant("paused", Map.of());
    sendSignal("STOP", readPid("watchdog"));
    sendSignal("KILL", readPid("command"));
    assertDescendantEndsBeforeNextGrant("paused");
  }

  @Test
  void endsCommandWhenEverySupervisorIsKilled() throws Exception {
    Process run = startDetachedDescendant("unsupervised", Map.of());
    List<ProcessHandle> descendants = run.descendants().toList();
    List<Long> supervisorPids = List.of(run.pid(), readPid("watchdog"), readPid("runner"));
    try {
      for (String signal : List.of("STOP", "KILL")) {
        for (long pid : supervisorPids) {
          sendSignal(signal, pid);
        }
      }
      client.acquireLock("unsupervised", LockOptions.defaults().waitUpTo(Duration.ofSeconds(30)));
      assertThat(Path.of("/proc/%d/cwd".formatted(readPid("command"))).toFile()).doesNotExist();
    } finally {
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** The paused client cannot learn that the command has left its group. */
  @Test
  void endsCommandThatLeavesItsGroupBeforeEverySupervisorIsKilled() throws Exception {
    ProcessBuilder builder =
        commands.createCommand(
            "lock run leader --ttl 1h -- sh -c",
            """
            cut -d ' ' -f 4 /proc/$PPID/stat; read line
            exec setsid sh -c 'echo started; exec sleep 150'
            """);
    // The pipe to cat outlives the client, and closes when the command has exited.
    builder.command().addAll(0, List.of("sh", "-c", "setsid \"$@\" | cat", "sh"));
    Process run = commands.startProcess(builder);
    long watchdogPid = Long.parseLong(run.inputReader().readLine());
    long clientPid = ProcessHandle.of(watchdogPid).orElseThrow().parent().orElseThrow().pid();
    sendSignal("STOP", clientPid);
    run.outputWriter().append("\n").flush();
    assertThat(run.inputReader().readLine()).isEqualTo("started");

    sendSignal("KILL", watchdogPid);
    sendSignal("KILL", clientPid);
    assertThat(run.waitFor(Duration.ofSeconds(60))).isTrue();
  }

  /** The paused client cannot list the child. */
  @ParameterizedTest
  @CsvSource({
    "setsid,own-session --no-trace,env",
    "env,shared-group,env",
    "env,detached,setsid -f"
  })
  void endsLateChildWhenEverySupervisorIsKilled(
      String clientLauncher, String arguments, String childLauncher) throws Exception {
    ProcessBuilder builder =
        commands.createCommand(
            "lock run %s --ttl 1h -- sh -c".formatted(arguments),
            """
            cut -d ' ' -f 4 /proc/$PPID/stat; read line
            %s sh -c 'echo started; exec sleep 150'; sleep 150
            """
                .formatted(childLauncher));
    // The pipe to cat outlives the client, and closes when the child has exited.
    builder.command().addAll(0, List.of("sh", "-c", clientLauncher + " \"$@\" | cat", "sh"));
    Process run = commands.startProcess(builder);
    long watchdogPid = Long.parseLong(run.inputReader().readLine());
    long clientPid = ProcessHandle.of(watchdogPid).orElseThrow().parent().orElseThrow().pid();
    sendSignal("STOP", clientPid);
    run.outputWriter().append("\n").flush();
    assertThat(run.inputReader().readLine()).isEqualTo("started");

    sendSignal("KILL", watchdogPid);
    sendSignal("KILL", clientPid);
    assertThat(run.waitFor(Duration.ofSeconds(60))).isTrue();
  }

  /** The sidecar is a child of the process that becomes {@code tenure}, or an orphan. */
  @ParameterizedTest
  @ValueSource(strings = {"%s", "(%s)"})
  void leavesEarlierMemberOfItsSessionRunningWhenItIsKilled(String format) throws Exception {
    ProcessBuilder builder =
        commands.createCommand(
            "lock run earlier" + format.length() + " -- sh -c", "echo $PPID; exec sleep 100");
    String sidecar = format.formatted("sleep 100 >/dev/null 2>&1 & echo $! >pid");
    builder.command().addAll(0, List.of("setsid", "sh", "-c", sidecar + "; exec \"$@\"", "sh"));
    Process run = commands.startProcess(builder.directory(directory.toFile()));
    long runnerPid = Long.parseLong(run.inputReader().readLine());
    long watchdogPid = ProcessHandle.of(runnerPid).orElseThrow().parent().orElseThrow().pid();

    sendSignal("KILL", run.pid());
    run.waitFor();
    waitUntil(() -> !Files.exists(Path.of("/proc/%d/cwd".formatted(watchdogPid))));
    Thread.sleep(500); // A SIGKILL would follow the watchdog's exit.
    assertThat(Path.of("/proc/%d/cwd".formatted(readPid("pid"))).toFile()).exists();
    sendSignal("KILL", readPid("pid"));
  }

  @Test
  void leavesLaterMemberOfItsGroupRunningWhenItIsKilled() throws Exception {
    ProcessBuilder builder =
        commands.createCommand("lock run member -- sh -c", "echo started; exec sleep 100");
    String manager =
        """
        import subprocess, sys
        run = subprocess.Popen(sys.argv[1:], process_group=0, stdout=subprocess.PIPE)
        run.stdout.readline()
        member = subprocess.Popen("cat", process_group=run.pid, stdin=subprocess.PIPE)
        run.kill()
        run.stdout.read()  # The watchdog has this pipe open until it exits.
        try:
            sys.exit(member.wait(1))
        except subprocess.TimeoutExpired:
            member.communicate()
        """;
    builder.command().addAll(0, List.of("python3", "-c", manager));

    assertThat(commands.startProcess(builder).waitFor()).isZero();
  }

  /** The sidecar is a child of the process that becomes {@code tenure}. */
  @ParameterizedTest
  @CsvSource({"true,0", "kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat); sleep 100,3"})
  void leavesCallersProcessesRunning(String command, int expectedExitCode) throws Exception {
    ProcessBuilder builder = commands.createCommand("lock run sidecar -- sh -c", command);
    builder.command().addAll(0, List.of("sh", "-c", "sleep 100 & echo $! >pid; exec \"$@\"", "sh"));

    assertThat(commands.startProcess(builder.directory(directory.toFile())).waitFor())
        .isEqualTo(expectedExitCode);
    assertThat(Path.of("/proc/%d/cwd".formatted(readPid("pid"))).toFile()).exists();
    sendSignal("KILL", readPid("pid"));
  }

  @Test
  void runsCommandBesideManyInheritedDescriptors() throws Exception {
    ProcessBuilder builder =
        commands.createCommand("lock run descriptors -- sh -c", "sleep 1; exit 7");
    builder
        .command()
        .addAll(
            0,
            List.of(
                "bash",
                "-c",
                "ulimit -Sn 2048; for _ in {1..1100}; do exec {descriptor}</dev/null; done; exec"
                    + " \"$@\"",
                "bash"));

    assertThat(commands.startProcess(builder).waitFor()).isEqualTo(7);
  }

  private Process startDetachedDescendant(String lockName, Map<String, String> environment)
      throws Exception {
    ProcessBuilder builder = createDetachedDescendant(lockName);
    builder.environment().putAll(environment);
    return startDetachedDescendant(builder);
  }

  private Process startDetachedDescendant(ProcessBuilder builder) throws Exception {
    Process run = commands.startProcess(builder);
    waitUntil(() -> Files.exists(directory.resolve("pid")));
    return run;
  }

  /** The descendant ignores SIGTERM, and has left both the session and its parent. */
  private ProcessBuilder createDetachedDescendant(String lockName) {
    return commands.createCommand(
        "lock run " + lockName + " --ttl 4s -- sh -c",
        """
        trap '' TERM; cd "$0"; echo $$ >command; echo $PPID >runner
        cut -d ' ' -f 4 /proc/$PPID/stat >watchdog
        (setsid sh -c 'echo $$ >pid.tmp; mv pid.tmp pid; exec sleep 100' &); sleep 100
        """,
        directory.toString());
  }

  private void assertDescendantEndsBeforeNextGrant(String lockName) throws IOException {
    client.acquireLock(lockName, LockOptions.defaults().waitUpTo(Duration.ofSeconds(30)));
    assertThat(Path.of("/proc/" + readPid("pid"))).doesNotExist();
  }

  /** Each variable would break the watchdog or its launcher. */
  @ParameterizedTest
  @CsvSource({"JAVA_TOOL_OPTIONS,-Xms64m", "POSIXLY_CORRECT,1", "TMOUT,0.000001"})
  void passesEnvironmentOnToLockRunCommandOnly(String name, String value) throws Exception {
    Path output = directory.resolve("output");
    Process run =
        commands.startCommand(
            Map.of(name, value),
            "lock run environment -- sh -c",
            "env >\"$0\"; exit 5",
            output.toString());
    assertThat(run.waitFor()).isEqualTo(5);
    assertThat(Files.readAllLines(output))
        .filteredOn(line -> line.contains(name))
        .containsExactly(name + "=" + value);
  }

  @Test
  void readsNoStartUpFileOfBash() throws Exception {
    Files.writeString(directory.resolve(".bashrc"), "export TARGET=staging; echo welcome\n");
    Process run =
        commands.startCommand(
            Map.of(
                "HOME",
                directory.toString(),
                "SSH_CLIENT",
                "127.0.0.1 1 22",
                "SHLVL",
                "0",
                "TARGET",
                "production"),
            "lock run bashrc -- printenv TARGET");
    assertThat(run.inputReader().lines()).containsExactly("production");
  }

  @Test
  void stopsAndContinuesTracedCommand() throws Exception {
    Process run =
        commands.startCommand("lock run stopped -- sh -c", "echo $$; kill -STOP $$; exit 9");
    long commandPid = Long.parseLong(run.inputReader().readLine());
    Path status = Path.of("/proc/%d/status".formatted(commandPid));
    waitUntil(() -> Files.readString(status).contains("stop"));
    assertThat(run.waitFor(Duration.ofMillis(500))).isFalse();

    sendSignal("CONT", commandPid);
    assertThat(run.waitFor()).isEqualTo(9);
  }

  /** Without CAP_SYS_PTRACE and CAP_SETUID, root is as unprivileged a tracer as any other user. */
  @ParameterizedTest
  @CsvSource({"4755,-u", "2755,-g"})
  void grantsPrivilegesOfSetIdProgram(String mode, String idOption) throws Exception {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown needs root");
    Path program = Files.copy(Path.of("/usr/bin/env"), directory.resolve("env-" + mode));
    Files.setAttribute(program, "unix:uid", 1234);
    Files.setAttribute(program, "unix:gid", 1234);
    Files.setAttribute(program, "unix:mode", Integer.parseInt(mode, 8));
    ProcessBuilder builder =
        commands.createCommand(
            "lock run set-id-%s -- sh -c".formatted(mode),
            "%1$s id %2$s; TARGET='a b' %1$s printenv TARGET; exec %1$s sh -c 'exit 9'"
                .formatted(program, idOption));
    builder.command().addAll(0, List.of("setpriv", "--bounding-set", "-sys_ptrace,-setuid"));

    Process run = commands.startProcess(builder);

    assertThat(run.inputReader().lines()).containsExactly("1234", "a b");
    assertThat(run.waitFor()).isEqualTo(9);
  }

  /** Root lacks CAP_SYS_PTRACE in most containers, and then cannot inspect such a process. */
  @Test
  void printsNoWarningForCommandThatChangesItsUser() throws Exception {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "setuid needs root");
    ProcessBuilder builder =
        commands.createCommand("lock run other-user -- setpriv --reuid 65534 env id -u");
    builder.command().addAll(0, List.of("setpriv", "--bounding-set", "-sys_ptrace"));

    assertThat(commands.startProcess(builder).inputReader().lines()).containsExactly("65534");
  }

  @Test
  void leavesCommandUntracedOnRequest() throws Exception {
    assertThat(
            commands.runCommand(
                0, "lock run untraced --no-trace -- grep TracerPid /proc/self/status"))
        .matches("TracerPid:\\s0");
  }

  @Test
  void blocksNoSignalInLockRunCommand() throws Exception {
    assertThat(commands.runCommand(0, "lock run signals -- grep SigBlk /proc/self/status"))
        .matches("SigBlk:\\s0+");
  }

  @Test
  void endsDescendantWhoseMainThreadHasExited() throws Exception {
    commands.runCommand(
        0,
        "lock run threads -- sh -c",
        """
        cd "$0"; trap '' TERM
        setsid python3 -c '
        import ctypes, threading, time
        threading.Thread(target=time.sleep, args=[100]).start()
        ctypes.CDLL(None).pthread_exit(None)' >/dev/null 2>&1 &
        echo $! >pid
        until grep -q zombie /proc/$!/status; do sleep 0.01; done
        """,
        directory.toString());
    assertThat(Path.of("/proc/" + readPid("pid"))).doesNotExist();
  }

  @Test
  void doesNotRunCommandWithoutLock() throws Exception {
    client.acquireLock("held", LockOptions.ttl(Duration.ofMinutes(1)));
    commands.runCommand(1, "lock run held -- touch", directory.resolve("marker").toString());
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsCommandOnlyBeforeItsDeadline(boolean deadlineExtended) throws Exception {
    Path script = Path.of("../cli/src/main/resources/io/tenure/cli/data/watchdog.bash");
    Process watchdog = new ProcessBuilder("bash", script.toString(), "0", "1", "500").start();
    try (Writer control = watchdog.outputWriter()) {
      control.write("TOKEN=1\n1\n" + (deadlineExtended ? "99999999999\n" : ""));
    }
    // The runner starts the command only after this line.
    assertThat(watchdog.inputReader().readAllAsString())
        .isEqualTo(deadlineExtended ? "TOKEN=1\n" : "");
  }

  @Test
  void keepsLockWhileCommandCleansUpAfterSigterm() throws Exception {
    Process run =
        commands.startCommand(
            "lock run cleanup --ttl 2s -- sh -c",
            "trap 'echo cleaning; read line; exit 9' TERM; echo started; sleep 100 & wait");
    assertThat(run.inputReader().readLine()).isEqualTo("started");
    sendSignal("TERM", run.pid());
    assertThat(run.inputReader().readLine()).isEqualTo("cleaning");

    LockOptions options = LockOptions.defaults().waitUpTo(Duration.ofMillis(2500));
    assertThat(client.tryAcquireLock("cleanup", options)).isEmpty();
    run.getOutputStream().close();
    assertThat(run.waitFor()).isEqualTo(9);
    assertThat(client.getLockInfo("cleanup")).isEmpty();
  }

  @Test
  void forwardsSignalOfItsGroupToCommandThatHasLeftIt() throws Exception {
    ProcessBuilder builder =
        commands.createCommand(
            "lock run group -- setsid sh -c", "trap 'exit 9' TERM; echo started; sleep 100 & wait");
    builder.command().addFirst("setsid");
    Process run = commands.startProcess(builder);
    assertThat(run.inputReader().readLine()).isEqualTo("started");

    sendSignal("TERM", -run.pid());
    assertThat(run.waitFor()).isEqualTo(9);
  }

  /** The command ends at a SIGUSR1 that it sends to the client after the interrupt. */
  @Test
  void givesCommandTheTerminalAndEachInterruptOnce() throws Exception {
    ProcessBuilder builder =
        commands.createCommand(
            "lock run terminal -- python3 -c",
            """
            import os, signal, sys
            signals = [signal.SIGINT, signal.SIGUSR1]
            signal.pthread_sigmask(signal.SIG_BLOCK, signals)
            print("password:", flush=True)
            print("read", open("/dev/tty").readline().strip(), flush=True)
            while (number := signal.sigwait(signals)) == signal.SIGINT:
                print("interrupt", flush=True)
                os.kill(os.getsid(0), signal.SIGUSR1)
            """);
    builder
        .command()
        .addAll(0, List.of("python3", "-c", "import pty, sys; pty.spawn(sys.argv[1:])"));
    Process run = commands.startProcess(builder);

    assertThat(run.inputReader().readLine()).isEqualTo("password:");
    run.outputWriter().append("secret\n").flush();
    assertThat(run.inputReader().lines().limit(2)).containsExactly("secret", "read secret");
    run.outputWriter().append("\003").flush();
    assertThat(run.inputReader().readAllAsString()).containsOnlyOnce("interrupt");
  }

  @Test
  void passesDescriptorsAndUndecodableBytesOnToLockRunCommand() throws Exception {
    ProcessBuilder builder =
        commands.createCommand(
            "lock run bytes -- sh -c", "ls /proc/$$/fd; printf %s \"$0$LATIN\" | od -An -to1 >&5");
    builder.command().add(1, "-Dtenure.descriptors=0,1,2,5,");
    builder
        .command()
        .addAll(
            0,
            List.of(
                "sh",
                "-c",
                "LATIN=$(printf '\\351') exec \"$@\" \"$(printf '\\377')\" 5>&1",
                "sh"));
    assertThat(commands.startProcess(builder).inputReader().lines())
        .containsExactly("0", "1", "2", "5", " 377 351");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--cursor-file", "--consumer"})
  void redeliversBatchOfFailedFeedCommandAndRefusesPipe(String option) throws Exception {
    String prefix = "{" + option + "}/";
    for (int index = 0; index < 50; index++) {
      client.put(prefix + index, "value");
    }
    String feed =
        "feed --from earliest --until-caught-up --prefix %s %s %s"
            .formatted(
                prefix, option, option.equals("--consumer") ? "exec" : directory.resolve("cursor"));
    Path output = directory.resolve("output");

    assertThat(commands.runCommand(2, feed)).contains("--exec");
    assertThat(commands.runCommand(1, feed + " --exec", "read line; exit 7")).contains("code 7");
    commands.runCommand(0, feed + " --exec", "cat >>" + output);
    commands.runCommand(0, feed + " --exec", "cat >>" + output);

    assertThat(Files.readAllLines(output))
        .hasSize(50)
        .doesNotHaveDuplicates()
        .allMatch(line -> line.contains(prefix));
  }

  /** The first run's command would write its older value as soon as the second run has ended. */
  @ParameterizedTest
  @CsvSource({
    "--cursor-file,TERM,timeout 100",
    "--cursor-file,KILL,timeout 100",
    "--consumer,TERM,timeout 100",
    "--cursor-file,TERM,setsid -w",
    "--cursor-file,KILL,setsid -w"
  })
  void endsFeedCommandBeforeNextRunDeliversNewerChanges(
      String option, String signal, String launcher) throws Exception {
    String key = "mirror" + option + signal + launcher.charAt(0);
    client.put(key, "older");
    String feed =
        "feed --from earliest --until-caught-up --prefix %s %s %s --exec"
            .formatted(
                key, option, option.equals("--consumer") ? signal : directory.resolve("cursor"));
    Process firstRun =
        commands.startCommand(
            feed,
            """
            cd %s; cat >batch
            %s sh -c 'echo $$ >new; mv new pid; until [ -e resume ]; do sleep 0.01; done
              tail -n 1 batch >mirror'
            """
                .formatted(directory, launcher));
    waitUntil(() -> Files.exists(directory.resolve("pid")));
    sendSignal(signal, firstRun.pid());
    firstRun.waitFor();

    client.put(key, "newer");
    commands.runCommand(0, feed, "tail -n 1 >" + directory.resolve("mirror"));
    Files.createFile(directory.resolve("resume"));
    Path workingDirectory = Path.of("/proc/%d/cwd".formatted(readPid("pid")));
    waitUntil(() -> !Files.exists(workingDirectory));

    assertThat(directory.resolve("mirror")).content().contains("newer");
  }

  @Test
  void acknowledgesBatchOnlyAfterItsBackgroundProcesses() throws Exception {
    client.put("background", "value");
    String feed = createFeedArguments("background") + " --timeout 5s --exec";
    Path output = directory.resolve("output");

    assertThat(commands.runCommand(1, feed, "sleep 100 & echo $! >" + directory.resolve("pid")))
        .contains("background process");
    assertThat(Path.of("/proc/" + readPid("pid"))).doesNotExist();
    commands.runCommand(
        0,
        feed,
        "batch=$(cat); (sleep 1; echo \"$batch\" >%s) >/dev/null 2>&1 &".formatted(output));
    assertThat(output).content().contains("background");
  }

  @Test
  void endsDaemonOfFeedCommandWhenFeedEnds() throws Exception {
    client.put("daemon", "value");
    commands.runCommand(
        0,
        createFeedArguments("daemon") + " --exec",
        "setsid sleep 100 >/dev/null 2>&1 & echo $! >" + directory.resolve("pid"));
    assertThat(Path.of("/proc/" + readPid("pid"))).doesNotExist();
  }

  /** As after a write-back error, only the first sync of the printed change fails. */
  @Test
  void savesNoCursorAfterFailedSyncOfOutput() throws Exception {
    Path source =
        Files.writeString(
            directory.resolve("shim.c"),
            """
            #include <errno.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int fsync(int descriptor) {
              static int failure_count;
              if (descriptor == 1 && lseek(1, 0, SEEK_CUR) > 0 && failure_count++ == 0) {
                errno = EIO;
                return -1;
              }
              return syscall(SYS_fsync, descriptor);
            }
            """);
    String library = directory.resolve("shim.so").toString();
    assertThat(
            new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library, source.toString())
                .start()
                .waitFor())
        .isZero();
    client.put("unsynced", "value");
    String feed = createFeedArguments("unsynced");
    ProcessBuilder builder = commands.createCommand(feed.replace(" --until-caught-up", ""));
    builder.environment().put("LD_PRELOAD", library);

    assertThat(
            commands
                .startProcess(builder.redirectOutput(directory.resolve("output").toFile()))
                .waitFor())
        .isEqualTo(3);
    assertThat(commands.runCommand(0, feed + " --exec cat")).contains("unsynced");
  }

  @Test
  void endsPartialLineOfEarlierRunBeforeItsFirstChange() throws Exception {
    client.put("appended", "value");
    Path output = Files.writeString(directory.resolve("output"), "{\"partition\":");
    for (int run = 0; run < 2; run++) {
      ProcessBuilder builder = commands.createCommand(createFeedArguments("appended") + " --json");
      builder.redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()));
      assertThat(builder.start().waitFor()).isZero();
    }

    assertThat(Files.readAllLines(output)).hasSize(2).startsWith("{\"partition\":");
  }

  @Test
  void refusesCursorLinkWithoutTarget() throws Exception {
    Path link =
        Files.createSymbolicLink(directory.resolve("cursor"), directory.resolve("unmounted"));

    assertThat(commands.runCommand(2, createFeedArguments("link") + " --exec cat"))
        .contains("unmounted, which does not exist");
    assertThat(link).isSymbolicLink();
  }

  @Test
  void refusesCursorFileOfSomePartitionsUnlessTheyAreNamed() throws Exception {
    String feed = createFeedArguments("partial") + " --exec cat";
    commands.runCommand(0, feed + " --partition 0");

    assertThat(commands.runCommand(2, feed)).contains("covers 1 of 4 partitions");
    commands.runCommand(0, feed + " --partition 0");
  }

  private String createFeedArguments(String prefix) {
    return "feed --from earliest --until-caught-up --prefix %s --cursor-file %s"
        .formatted(prefix, directory.resolve("cursor"));
  }

  private long readPid(String fileName) throws IOException {
    return Long.parseLong(Files.readString(directory.resolve(fileName)).strip());
  }

  private static void sendSignal(String signal, long pid) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, pid)).start().waitFor())
        .isZero();
  }
}
