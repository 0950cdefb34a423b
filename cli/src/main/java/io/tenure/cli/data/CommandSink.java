package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.Libc;
import io.tenure.client.Change;
import io.tenure.runtime.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Runs a shell command for each batch, with JSON lines on its input. Exit code 0 acknowledges it.
 *
 * <p>A command that outlived this process would write its batch after the next run's newer changes.
 * So it runs below a {@link Watchdog}, which kills its descendants however this process ends.
 */
final class CommandSink implements ChangeSink {
  private static final Duration SESSION_CHECK_INTERVAL = Duration.ofMillis(10);

  private final Duration timeout;
  private final Libc.Pipe requestPipe;
  private final Watchdog watchdog;

  /** {@code timeout} limits the wait for the background processes of a command that has exited. */
  CommandSink(String command, Duration timeout) throws IOException {
    if (command.isBlank()) {
      throw new IllegalArgumentException("--exec is empty; it would discard every change");
    }
    this.timeout = timeout;
    requestPipe = Libc.createPipe();
    watchdog =
        new Watchdog(
            SubreaperLauncher.Runner.BATCH,
            requestPipe.readDescriptor(),
            Map.of("tenure_command", command),
            List.of(requestPipe.readDescriptor()),
            Duration.ZERO);
    watchdog.runAtExit(this::close);
  }

  @Override
  public int deliverChanges(List<Change> changes) throws IOException, InterruptedException {
    runCommand(changes, List.of());
    return changes.size();
  }

  /** Runs the command with {@code lastLines} after the changes. */
  void runCommand(List<Change> changes, List<String> lastLines)
      throws IOException, InterruptedException {
    try {
      waitForBatch(startBatch(changes, lastLines), changes.size());
    } catch (IOException | InterruptedException | RuntimeException exception) {
      close(); // Before a consumer releases its partitions.
      throw exception;
    }
  }

  /** Starts the command, writes its input, and returns its session. */
  private int startBatch(List<Change> changes, List<String> lastLines) throws IOException {
    Libc.Pipe inputPipe = Libc.createPipe();
    int sessionId;
    // A command may exit without reading all of its input, so only its exit code counts.
    try (PrintWriter input =
        new PrintWriter(
            Files.newBufferedWriter(Libc.getDescriptorPath(inputPipe.writeDescriptor())))) {
      try {
        Libc.writeLine(requestPipe.writeDescriptor(), Integer.toString(inputPipe.readDescriptor()));
        sessionId = watchdog.readStatus();
      } finally {
        Libc.closeDescriptor(inputPipe.readDescriptor());
        Libc.closeDescriptor(inputPipe.writeDescriptor());
      }
      watchdog.setKillTarget(-sessionId);
      changes.forEach(change -> input.println(ChangeFormat.formatJson(change)));
      lastLines.forEach(input::println);
    }
    return sessionId;
  }

  /** Also waits for background processes, which could otherwise write after the next batch. */
  private void waitForBatch(int sessionId, int changeCount)
      throws IOException, InterruptedException {
    int exitCode = watchdog.readStatus();
    if (exitCode != 0) {
      throw createFailure("exited with code " + exitCode, changeCount);
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (hasProcessInSession(sessionId)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw createFailure(
            "left a background process that did not exit within --timeout "
                + Units.formatDuration(timeout),
            changeCount);
      }
      Thread.sleep(SESSION_CHECK_INTERVAL);
    }
  }

  /** A process that has exited since the listing may have left a child, so it counts too. */
  private boolean hasProcessInSession(int sessionId) throws IOException {
    return watchdog.listChildren().stream()
        .map(Libc::getSessionId)
        .anyMatch(id -> id == sessionId || id < 0);
  }

  private static CommandException createFailure(String cause, int changeCount) {
    return new CommandException(
        ExitCodes.CONDITION_FAILED,
        "the command of --exec %s; its batch of %d changes is not acknowledged"
            .formatted(cause, changeCount));
  }

  @Override
  public void syncChanges() {}

  @Override
  public void close() {
    watchdog.endProcesses(Duration.ZERO);
  }
}
