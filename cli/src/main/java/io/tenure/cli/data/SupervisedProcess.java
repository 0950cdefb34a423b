package io.tenure.cli.data;

import io.tenure.cli.local.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A command that ends, with all its descendants, by a deadline that the caller keeps extending.
 *
 * <p>Its parent is a watchdog process, which enforces the deadline also when this JVM is killed or
 * paused. If the watchdog is killed or paused instead, this JVM ends every descendant that it has,
 * so it must have no other children.
 */
final class SupervisedProcess implements AutoCloseable {
  /** Variables that only the command gets, because they configure the launcher's JVM or bash. */
  private static final List<String> SAVED_VARIABLES =
      List.of(
          "JAVA_TOOL_OPTIONS",
          "_JAVA_OPTIONS",
          "JDK_JAVA_OPTIONS",
          "FUNCNEST",
          "POSIXLY_CORRECT",
          "TMOUT");

  private final Duration gracePeriod;
  private final Libc.Pipe controlPipe;
  private final Process watchdog;
  private boolean closed;

  /** Starts the watchdog. The command waits for {@link #startCommand} and a future deadline. */
  SupervisedProcess(List<String> command, Map<String, String> environment, Duration gracePeriod)
      throws IOException {
    if (!Files.exists(Path.of("/proc/thread-self/children"))) {
      throw new IOException(
          "/proc/thread-self/children does not exist; lock run needs a kernel with"
              + " CONFIG_PROC_CHILDREN");
    }
    this.gracePeriod = gracePeriod;
    Libc.becomeSubreaper();
    controlPipe = Libc.createPipe();
    ProcessBuilder builder = new ProcessBuilder("setsid").inheritIO();
    builder
        .command()
        .addAll(
            JavaCommand.createCommand(
                List.of(
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-Xmx32m",
                    "-cp",
                    System.getProperty("java.class.path")),
                SubreaperLauncher.class.getName(),
                List.of(
                    "bash",
                    "-p", // Ignores BASH_ENV and exported functions.
                    "-c",
                    Scripts.readScript("watchdog.bash"),
                    "tenure",
                    "/proc/%d/fd/%d"
                        .formatted(ProcessHandle.current().pid(), controlPipe.readDescriptor()),
                    Long.toString(gracePeriod.toMillis() / 10))));
    builder.command().addAll(command);
    builder.environment().putAll(environment);
    isolateWatchdog(builder.environment());
    watchdog = builder.start();
  }

  private static void isolateWatchdog(Map<String, String> environment) {
    // Each bash on the way overwrites these with its own options.
    environment.remove("SHELLOPTS");
    environment.remove("BASHOPTS");
    for (String name : SAVED_VARIABLES) {
      String value = environment.remove(name);
      if (value != null) {
        environment.put("tenure_saved_" + name, value);
      }
    }
  }

  /** Lets the command start, with {@code variables} added to its environment. */
  synchronized void startCommand(Map<String, Long> variables) {
    sendLine(
        variables.entrySet().stream()
            .map(variable -> variable.getKey() + "=" + variable.getValue())
            .collect(Collectors.joining(" ")));
  }

  /**
   * Sets the {@link System#nanoTime} at which the processes get SIGTERM. SIGKILL follows after the
   * grace period.
   */
  synchronized void setDeadline(long deadlineNanos) throws IOException {
    sendLine(Long.toString(toUptimeCentiseconds(deadlineNanos)));
  }

  /** Returns whether the watchdog has exited, which it does after the last descendant. */
  boolean waitForExit(Duration timeout) throws InterruptedException {
    return watchdog.waitFor(timeout);
  }

  int getExitCode() {
    return watchdog.exitValue();
  }

  /** Ends whatever still runs, and waits for that, also for a process that it may not signal. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    Libc.closeDescriptor(controlPipe.writeDescriptor());
    watchdog
        .onExit()
        .completeOnTimeout(watchdog, gracePeriod.toNanos(), TimeUnit.NANOSECONDS)
        .join();
    watchdog.destroyForcibly().onExit().join();
    do {
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    } while (Libc.waitForChild());
    Libc.closeDescriptor(controlPipe.readDescriptor());
  }

  private void sendLine(String line) {
    if (!closed) {
      Libc.writeLine(controlPipe.writeDescriptor(), line);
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
