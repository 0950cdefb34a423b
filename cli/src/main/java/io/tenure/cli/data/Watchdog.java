package io.tenure.cli.data;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import io.tenure.storage.disk.FileStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A process that ends all its descendants when this JVM closes it or dies. Its only child is a
 * runner, which starts the user's commands and reports on them in status lines.
 *
 * <p>If the watchdog is killed or paused, this JVM ends the descendants. If both are killed, the
 * kernel ends the targets of the {@link KillPipes}.
 */
final class Watchdog {
  /** Variables that only the command gets, because they configure the launcher's JVM or bash. */
  private static final List<String> SAVED_VARIABLES =
      List.of(
          "JAVA_TOOL_OPTIONS",
          "_JAVA_OPTIONS",
          "JDK_JAVA_OPTIONS",
          "FUNCNEST",
          "POSIXLY_CORRECT",
          "TMOUT");

  /** Each bash on the way overwrites these with its own options. */
  private static final List<String> REMOVED_VARIABLES = List.of("SHELLOPTS", "BASHOPTS");

  private static final Duration KILL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(100);

  /** The caller's own processes, which this one inherited when it was executed. */
  private final Set<ProcessHandle> inheritedProcesses =
      ProcessHandle.current().descendants().collect(Collectors.toSet());

  private final Libc.Pipe controlPipe;
  private final KillPipes killPipes;
  private final BufferedReader status;
  private final ProcessHandle process;

  /** Requested once: after an exit, {@link ProcessHandle#onExit} may see a reused pid. */
  private final CompletableFuture<ProcessHandle> exit;

  private boolean closed;

  /**
   * @param runner takes the start and status descriptors, this process's pid and {@code
   *     runnerArgument}
   * @param descriptors what the runner inherits beside the standard three
   * @param gracePeriod the time from SIGTERM to SIGKILL
   */
  Watchdog(
      SubreaperLauncher.Runner runner,
      int runnerArgument,
      Map<String, String> variables,
      List<Integer> descriptors,
      Duration gracePeriod)
      throws IOException {
    if (!FileStatus.exists(Path.of("/proc/thread-self/children"))) {
      throw new IOException(
          "/proc/thread-self/children does not exist; running a command needs a kernel with"
              + " CONFIG_PROC_CHILDREN");
    }
    Libc.becomeSubreaper();
    controlPipe = Libc.createPipe();
    Libc.setNonBlocking(controlPipe.writeDescriptor());
    killPipes = new KillPipes();
    Libc.Pipe statusPipe = Libc.createPipe();
    status = Files.newBufferedReader(Libc.getDescriptorPath(statusPipe.readDescriptor()));

    List<Integer> pipeEnds = List.of(controlPipe.readDescriptor(), statusPipe.writeDescriptor());
    List<Integer> inheritedDescriptors =
        Stream.of(pipeEnds, killPipes.listDescriptors(), descriptors)
            .flatMap(List::stream)
            .toList();
    List<String> launcherCommand =
        SubreaperLauncher.createJavaCommand(
            SubreaperLauncher.class,
            Stream.concat(
                    Stream.<Object>of(
                        runner,
                        ProcessHandle.current().pid(),
                        runnerArgument,
                        gracePeriod.toMillis() / 10,
                        killPipes.listDescriptors().size()),
                    inheritedDescriptors.stream())
                .toList());
    Libc.setInheritedDescriptors(inheritedDescriptors);
    long pid = Libc.spawnProcess(launcherCommand, createEnvironment(variables));
    process = ProcessHandle.of(pid).orElseThrow();
    exit = process.onExit();
    pipeEnds.forEach(Libc::closeDescriptor);
    Thread.ofPlatform().name("kill-targets").daemon().start(this::updateKillTargets);
  }

  private void updateKillTargets() {
    while (!exit.isDone()) {
      killPipes.updateTargets(process.pid());
      LockSupport.parkNanos(SCAN_INTERVAL.toNanos());
    }
  }

  private static List<String> createEnvironment(Map<String, String> variables) throws IOException {
    List<String> environment = new ArrayList<>();
    for (String entry : ByteStrings.readEnvironment()) {
      String name = entry.split("=", 2)[0];
      if (!REMOVED_VARIABLES.contains(name) && !variables.containsKey(name)) {
        environment.add(SAVED_VARIABLES.contains(name) ? "tenure_saved_" + entry : entry);
      }
    }
    variables.forEach((name, value) -> environment.add(ByteStrings.encodeText(name + "=" + value)));
    return environment;
  }

  static IOException createSupervisionException() {
    return new IOException(
        "a process that supervises the command has exited; the command was ended");
  }

  void runAtExit(Runnable action) {
    var _ = exit.thenRun(action);
  }

  /** Waits for the runner's next status line, and throws if the runner has failed. */
  int readStatus() throws IOException {
    try {
      return Integer.parseInt(status.readLine());
    } catch (NumberFormatException _) {
      throw createSupervisionException();
    }
  }

  /** Returns false from before the watchdog sends its first signal. */
  synchronized boolean isSupervising() {
    return !closed && Libc.hasReader(controlPipe.writeDescriptor());
  }

  /** Sends a control line of {@code watchdog.bash}. */
  synchronized void sendLine(String line) {
    if (!closed) {
      Libc.writeLine(controlPipe.writeDescriptor(), line);
    }
  }

  /**
   * Selects what the kernel kills once no supervisor is left, beside the descendants of the last
   * scan: a pid, or a negated process group.
   */
  void setKillTarget(int target) {
    killPipes.setCommandTarget(target);
  }

  /** See {@link KillPipes#setRunnerTarget}. */
  void setRunnerTarget(int pid) {
    killPipes.setRunnerTarget(pid);
  }

  /** See {@link KillPipes#targetOwnGroup}. */
  void targetOwnGroup() {
    killPipes.targetOwnGroup();
  }

  /**
   * Returns the pids of the runner and the commands' orphans, or throws if they are being ended.
   */
  List<Long> listChildren() throws IOException {
    // Until the launcher's JVM has executed the watchdog, the runner is the child of another
    // thread.
    while (countThreads() > 1) {
      if (waitForExit(KILL_INTERVAL)) {
        throw createSupervisionException();
      }
    }
    return readChildren();
  }

  private long countThreads() throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/%d/task".formatted(process.pid())))) {
      return threads.count();
    } catch (NoSuchFileException _) {
      throw createSupervisionException();
    }
  }

  private synchronized List<Long> readChildren() throws IOException {
    String pids =
        closed
            ? ""
            : Files.readString(Path.of("/proc/%1$d/task/%1$d/children".formatted(process.pid())));
    if (pids.isBlank()) {
      throw createSupervisionException();
    }
    return Stream.of(pids.strip().split(" ", -1)).map(Long::valueOf).toList();
  }

  /**
   * Ends every descendant, and waits for that, also for a process that it may not signal. The
   * watchdog gets {@code timeout} to do so by itself.
   */
  synchronized void endProcesses(Duration timeout) {
    if (closed) {
      return;
    }
    closed = true;
    Libc.closeDescriptor(controlPipe.writeDescriptor());
    for (Duration remaining = timeout; !waitForExit(remaining); remaining = KILL_INTERVAL) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      Libc.sendSignal(process.pid(), Libc.SIGCONT);
    }
    if (!Libc.reapChild(process.pid())) {
      killOrphans();
    }
    killPipes.close();
  }

  private boolean waitForExit(Duration timeout) {
    return exit.thenApply(_ -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  /** The descendants of a watchdog that has failed have moved to this process. */
  private void killOrphans() {
    List<ProcessHandle> orphans;
    do {
      orphans =
          ProcessHandle.current()
              .children()
              .filter(Predicate.not(inheritedProcesses::contains))
              .toList();
      orphans.stream()
          .flatMap(orphan -> Stream.concat(Stream.of(orphan), orphan.descendants()))
          .toList()
          .forEach(ProcessHandle::destroyForcibly);
      orphans.forEach(orphan -> Libc.reapChild(orphan.pid()));
    } while (!orphans.isEmpty());
  }
}
