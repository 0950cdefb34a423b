package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.Libc;
import io.tenure.cli.common.PlainText;
import io.tenure.cli.common.RawArguments;
import io.tenure.client.Hold;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Run a command under a renewed lock, with TENURE_FENCING_TOKEN set.",
      "The command and its descendants are ended before the lock can be lost."
    })
final class LockRunCommand extends ClientCommand implements RawArguments {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_GRACE_PERIOD = Duration.ofSeconds(5);

  @Parameters(index = "0", paramLabel = "NAME")
  String name;

  @Option(
      names = "--with",
      paramLabel = "NAME",
      description = {
        "Also hold this lock: all or none. Repeat it for several.",
        "Their tokens are in TENURE_FENCING_TOKEN_2, TENURE_FENCING_TOKEN_3 and so on."
      })
  List<String> otherNames = new ArrayList<>();

  @Mixin AcquireArguments acquisition;

  /** A traced command cannot use ptrace itself. See journal/lock-run.md. */
  @Option(
      names = "--no-trace",
      description =
          "Do not trace the command, so that it can use a debugger or LeakSanitizer. A descendant"
              + " may then outlive the lock.")
  boolean untraced;

  @Mixin LockModeArguments mode;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COMMAND",
      parameterConsumer = RemainingArguments.class)
  List<String> command;

  /** Takes everything from the command's name on, so that its options stay its own. */
  static final class RemainingArguments implements IParameterConsumer {
    @Override
    public void consumeParameters(Stack<String> arguments, ArgSpec parameter, CommandSpec spec) {
      parameter.setValue(List.copyOf(arguments.reversed()));
      arguments.clear();
    }
  }

  private @Nullable SupervisedProcess supervisedProcess;
  private boolean stopped;

  @Override
  public int countRawArguments() {
    return command.size();
  }

  @Override
  int runCommand(TenureClient client) throws IOException, InterruptedException {
    int exitCode = runUnderLock(client);
    if (exitCode == 128 + Libc.SIGINT && hasReceivedInterrupt()) {
      Libc.exitBySignal(Libc.SIGINT); // After a normal exit, a calling script would continue.
    }
    return exitCode;
  }

  private synchronized boolean hasReceivedInterrupt() {
    return supervisedProcess != null && supervisedProcess.hasReceived(Libc.SIGINT);
  }

  private int runUnderLock(TenureClient client) throws IOException, InterruptedException {
    Duration gracePeriod = Collections.min(List.of(acquisition.ttl.dividedBy(8), MAX_GRACE_PERIOD));
    LockOptions options = acquisition.createOptions().mode(mode.createMode());
    List<String> names = Stream.concat(Stream.of(name), otherNames.stream()).toList();
    // The watchdog starts while the lock is acquired. Its second entry ends it before the release.
    try (SupervisedProcess process = startWatchdog(gracePeriod);
        Acquisition locks = Acquisition.acquireLocks(client, names, options);
        process) {
      process.startCommand(createVariables(locks.grants()));
      while (true) {
        long stopNanos = getStopNanos(locks.hold(), gracePeriod);
        process.setDeadline(stopNanos);
        boolean exited = process.waitForExit(CHECK_INTERVAL);
        if (System.nanoTime() - stopNanos >= 0) {
          throw createTimeoutException();
        }
        if (exited) {
          return process.getExitCode().orElseThrow(this::createTimeoutException);
        }
        if (!locks.hold().isHeld()) {
          throw createLossException(
              ExitCodes.CONDITION_FAILED, "was released or revoked by another client");
        }
      }
    }
  }

  private static Map<String, Long> createVariables(List<LockSet.Grant> grants) {
    Map<String, Long> variables = new HashMap<>();
    variables.put("TENURE_LEASE", grants.getFirst().leaseId());
    for (int i = 0; i < grants.size(); i++) {
      variables.put(
          "TENURE_FENCING_TOKEN" + (i == 0 ? "" : "_" + (i + 1)), grants.get(i).fencingToken());
    }
    return variables;
  }

  @Override
  synchronized void stopCommand() {
    stopped = true;
    if (supervisedProcess != null) {
      supervisedProcess.close();
    }
  }

  private synchronized SupervisedProcess startWatchdog(Duration gracePeriod) throws IOException {
    if (stopped) {
      throw new IOException("the process is exiting");
    }
    supervisedProcess =
        new SupervisedProcess(
            command.size(),
            Map.of("TENURE_LOCK", name, "TENURE_ENDPOINTS", arguments.getEndpoints()),
            listCallerDescriptors(),
            gracePeriod,
            !untraced);
    return supervisedProcess;
  }

  /** The {@code tenure} script lists them, because the JVM's own look the same. */
  private static List<Integer> listCallerDescriptors() {
    return Arrays.stream(System.getProperty("tenure.descriptors", "").split(",", -1))
        .filter(text -> !text.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  /** Returns the time of SIGTERM. SIGKILL then precedes the lock's deadline by one grace period. */
  private static long getStopNanos(Hold hold, Duration gracePeriod) {
    return hold.deadlineNanos() - 2 * gracePeriod.toNanos();
  }

  private CommandException createTimeoutException() {
    return createLossException(ExitCodes.UNAVAILABLE, "was not renewed in time");
  }

  private CommandException createLossException(int exitCode, String cause) {
    return new CommandException(
        exitCode,
        "%slock '%s' %s; the command was ended"
            .formatted(
                otherNames.isEmpty() ? "" : "the set with ", PlainText.escapeText(name), cause));
  }
}
