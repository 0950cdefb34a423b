package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.client.Change;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a shell command for each batch, with JSON lines on its input. Exit code 0 acknowledges it.
 *
 * <p>A command that outlived this process would write its batch after the next run's newer changes.
 * So it gets a session of its own, which a guard process kills however this process ends.
 */
final class CommandSink implements ChangeSink {
  private final ProcessBuilder builder;

  /** Requested once: after an exit, {@link Process#onExit} waits for whoever has reused the pid. */
  private final CompletableFuture<Process> guardExit;

  private final Writer guardInput;

  CommandSink(String command) throws IOException {
    if (command.isBlank()) {
      throw new IllegalArgumentException("--exec is empty; it would discard every change");
    }
    builder = createBuilder(command);
    Process guard =
        new ProcessBuilder("setsid", "sh", "-c", Scripts.readScript("session-guard.sh"))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    guardExit = guard.onExit();
    guardInput = guard.outputWriter();
  }

  static ProcessBuilder createBuilder(String command) {
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "sh", "-c", command)
            .inheritIO()
            .redirectInput(ProcessBuilder.Redirect.PIPE);
    restoreLocale(builder.environment());
    return builder;
  }

  @Override
  public int deliverChanges(List<Change> changes) throws IOException, InterruptedException {
    runCommand(changes, List.of());
    return changes.size();
  }

  /** Runs the command with {@code lastLines} after the changes. */
  void runCommand(List<Change> changes, List<String> lastLines)
      throws IOException, InterruptedException {
    Process process = builder.start();
    sendToGuard(Long.toString(process.pid()));
    // A command may exit without reading all of its input, so only its exit code counts.
    try (PrintWriter input = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8))) {
      changes.forEach(change -> input.println(ChangeFormat.formatJson(change)));
      lastLines.forEach(input::println);
    }
    int exitCode = process.waitFor();
    if (exitCode != 0) {
      close(); // Before a consumer releases its partitions.
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the command of --exec exited with code %d; its batch of %d changes is not acknowledged"
              .formatted(exitCode, changes.size()));
    }
    sendToGuard("");
  }

  @Override
  public void syncChanges() {}

  @Override
  public synchronized void close() throws IOException {
    guardInput.close();
    guardExit.join();
  }

  /** Undoes the launcher's replacement of an ASCII locale. */
  private static void restoreLocale(Map<String, String> environment) {
    String locale = environment.remove("tenure_saved_LC_ALL");
    if (locale != null) {
      environment.compute("LC_ALL", (_, _) -> locale.isEmpty() ? null : locale);
    }
  }

  private synchronized void sendToGuard(String line) throws IOException {
    guardInput.write(line + "\n");
    guardInput.flush();
  }
}
