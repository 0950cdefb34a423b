package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A command that ends, with all its descendants, by a deadline that the caller keeps extending.
 *
 * <p>Its parent is a {@link CommandRunner}, which reports its pid and exit code. The runner's
 * parent is a {@link Watchdog}, which enforces the deadline also when this JVM is killed or paused.
 */
final class SupervisedProcess implements AutoCloseable {
  private final Duration gracePeriod;
  private final Watchdog watchdog;
  private final CompletableFuture<Integer> commandPid = new CompletableFuture<>();
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
  private @Nullable SignalForwarder signalForwarder;
  private long deadlineNanos = System.nanoTime();
  private boolean closed;

  /**
   * Starts the watchdog. The command waits for {@link #startCommand} and a future deadline.
   *
   * @param commandLength how many of this process's last arguments are the command
   * @param descriptors what the command inherits beside the standard three
   * @param traced whether a {@link ProcessTracer} follows the descendants
   */
  SupervisedProcess(
      int commandLength,
      Map<String, String> variables,
      List<Integer> descriptors,
      Duration gracePeriod,
      boolean traced)
      throws IOException {
    this.gracePeriod = gracePeriod;
    boolean isAloneInSession = KillPipes.isAloneInSession();
    watchdog =
        new Watchdog(
            traced
                ? SubreaperLauncher.Runner.TRACED_COMMAND
                : SubreaperLauncher.Runner.UNTRACED_COMMAND,
            commandLength,
            variables,
            descriptors,
            gracePeriod);
    if (isAloneInSession) {
      watchdog.targetOwnGroup();
    }
    watchdog.runAtExit(this::reportLostSupervision);
    Thread.ofPlatform().name("command-status").daemon().start(this::readStatus);
  }

  private void readStatus() {
    try {
      watchdog.setRunnerTarget(watchdog.readStatus());
      commandPid.complete(watchdog.readStatus());
      exitCode.complete(watchdog.readStatus());
    } catch (IOException _) {
      reportLostSupervision();
    }
  }

  private void reportLostSupervision() {
    commandPid.completeExceptionally(Watchdog.createSupervisionException());
    exitCode.completeExceptionally(Watchdog.createSupervisionException());
  }

  /**
   * Lets the command start, with {@code variables} added to its environment. From now on, it gets
   * this process's signals.
   */
  synchronized void startCommand(Map<String, Long> variables) throws IOException {
    if (closed) {
      throw new IOException("the process is exiting");
    }
    watchdog.setKillTarget(commandPid.join());
    signalForwarder = new SignalForwarder(this::sendSignal, this::sharesProcessGroup);
    watchdog.sendLine(
        variables.entrySet().stream()
            .map(variable -> variable.getKey() + "=" + variable.getValue())
            .collect(Collectors.joining(" ")));
  }

  /**
   * Sets the {@link System#nanoTime} at which the processes get SIGTERM. SIGKILL follows after the
   * grace period.
   */
  synchronized void setDeadline(long deadlineNanos) throws IOException {
    this.deadlineNanos = deadlineNanos;
    watchdog.sendLine(Long.toString(toUptimeCentiseconds(deadlineNanos)));
  }

  /** Returns whether the command has exited, or is no longer supervised. */
  boolean waitForExit(Duration timeout) throws InterruptedException {
    try {
      exitCode.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // getExitCode reports the failure.
    }
    return exitCode.isDone();
  }

  /**
   * Returns nothing if the watchdog may have ended the command at a deadline. Throws if the runner
   * or the watchdog has exited before the command.
   */
  OptionalInt getExitCode() {
    int code = exitCode.join();
    return watchdog.isSupervising() ? OptionalInt.of(code) : OptionalInt.empty();
  }

  synchronized boolean hasReceived(int signal) {
    return signalForwarder != null && signalForwarder.hasReceived(signal);
  }

  /** Ends whatever still runs, and waits for that, also for a process that it may not signal. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (signalForwarder != null) {
      signalForwarder.close();
    }
    long overdueNanos = Math.max(0, System.nanoTime() - deadlineNanos);
    watchdog.endProcesses(gracePeriod.minusNanos(overdueNanos));
  }

  private boolean sharesProcessGroup() {
    return Libc.getProcessGroupId(commandPid.join())
        == Libc.getProcessGroupId(ProcessHandle.current().pid());
  }

  private void sendSignal(int signal) {
    if (!exitCode.isDone()) {
      Libc.sendSignal(commandPid.join(), signal);
    }
  }

  /**
   * Converts to the watchdog's clock. A pause during or after the conversion cannot delay the
   * result.
   */
  private static long toUptimeCentiseconds(long deadlineNanos) throws IOException {
    String uptime = Files.readString(Path.of("/proc/uptime"));
    long uptimeCentiseconds =
        Long.parseLong(uptime.substring(0, uptime.indexOf(' ')).replace(".", ""));
    return uptimeCentiseconds
        + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) / 10;
  }
}
