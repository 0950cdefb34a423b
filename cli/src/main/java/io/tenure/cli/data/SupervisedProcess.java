package io.tenure.cli.data;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import io.tenure.cli.local.JavaCommand;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A command that ends, with all its descendants, by a deadline that the caller keeps extending.
 *
 * <p>Its parent is a runner, which reports its pid and exit code. The runner's parent is a
 * watchdog, which enforces the deadline also when this JVM is killed or paused. If the watchdog is
 * killed or paused instead, this JVM ends every descendant that it has, so it must have no other
 * children.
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

  /** Each bash on the way overwrites these with its own options. */
  private static final List<String> REMOVED_VARIABLES = List.of("SHELLOPTS", "BASHOPTS");

  private final Duration gracePeriod;
  private final Libc.Pipe controlPipe;
  private final ProcessHandle watchdog;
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
   */
  SupervisedProcess(
      int commandLength,
      Map<String, String> variables,
      List<Integer> descriptors,
      Duration gracePeriod)
      throws IOException {
    if (!Files.exists(Path.of("/proc/thread-self/children"))) {
      throw new IOException(
          "/proc/thread-self/children does not exist; lock run needs a kernel with"
              + " CONFIG_PROC_CHILDREN");
    }
    this.gracePeriod = gracePeriod;
    Libc.becomeSubreaper();
    controlPipe = Libc.createPipe();
    Libc.setNonBlocking(controlPipe.writeDescriptor());
    Libc.Pipe statusPipe = Libc.createPipe();
    BufferedReader status =
        Files.newBufferedReader(Path.of("/proc/self/fd/" + statusPipe.readDescriptor()));

    List<Integer> pipeEnds = List.of(controlPipe.readDescriptor(), statusPipe.writeDescriptor());
    List<String> launcherCommand =
        JavaCommand.createCommand(
            List.of(
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-MaxFDLimit",
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path")),
            SubreaperLauncher.class.getName(),
            Stream.of(
                    pipeEnds,
                    List.of(gracePeriod.toMillis() / 10, ProcessHandle.current().pid()),
                    List.of(commandLength),
                    descriptors)
                .flatMap(List::stream)
                .map(String::valueOf)
                .toList());
    Libc.setInheritedDescriptors(Stream.concat(pipeEnds.stream(), descriptors.stream()).toList());
    long watchdogPid =
        Libc.spawnProcess(
            launcherCommand.stream().map(ByteStrings::encodeText).toList(),
            createEnvironment(variables));
    watchdog = ProcessHandle.of(watchdogPid).orElseThrow();
    pipeEnds.forEach(Libc::closeDescriptor);
    var _ = watchdog.onExit().thenRun(this::reportLostSupervision);
    Thread.ofPlatform().name("command-status").daemon().start(() -> readStatus(status));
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

  private void readStatus(BufferedReader status) {
    try (status) {
      commandPid.complete(Integer.parseInt(status.readLine()));
      exitCode.complete(Integer.parseInt(status.readLine()));
    } catch (IOException | NumberFormatException _) {
      reportLostSupervision();
    }
  }

  private void reportLostSupervision() {
    exitCode.completeExceptionally(
        new IOException("a process that supervises the command has exited; the command was ended"));
  }

  /**
   * Lets the command start, with {@code variables} added to its environment. From now on, it gets
   * this process's signals.
   */
  synchronized void startCommand(Map<String, Long> variables) throws IOException {
    if (closed) {
      throw new IOException("the process is exiting");
    }
    signalForwarder = new SignalForwarder(this::sendSignal);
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
    this.deadlineNanos = deadlineNanos;
    sendLine(Long.toString(toUptimeCentiseconds(deadlineNanos)));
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

  /** Throws if the runner or the watchdog has exited before the command. */
  int getExitCode() {
    return exitCode.join();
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
    Libc.closeDescriptor(controlPipe.writeDescriptor());
    if (signalForwarder != null) {
      signalForwarder.close();
    }
    long overdueNanos = Math.max(0, System.nanoTime() - deadlineNanos);
    watchdog
        .onExit()
        .completeOnTimeout(watchdog, gracePeriod.toNanos() - overdueNanos, TimeUnit.NANOSECONDS)
        .join();
    do {
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    } while (Libc.waitForChild());
  }

  private void sendSignal(int signal) {
    var _ =
        commandPid.thenAccept(
            pid -> {
              if (!exitCode.isDone()) {
                Libc.sendSignal(pid, signal);
              }
            });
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
