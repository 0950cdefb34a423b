package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.client.Change;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Runs a shell command for each batch, with JSON lines on its input. Exit code 0 acknowledges it.
 */
final class CommandSink implements ChangeSink {
  private final ProcessBuilder builder;

  CommandSink(String command) {
    if (command.isBlank()) {
      throw new IllegalArgumentException("--exec is empty; it would discard every change");
    }
    builder =
        new ProcessBuilder("sh", "-c", command)
            .inheritIO()
            .redirectInput(ProcessBuilder.Redirect.PIPE);
  }

  @Override
  public int deliverChanges(List<Change> changes) throws IOException, InterruptedException {
    Process process = builder.start();
    // A command may exit without reading all of its input, so only its exit code counts.
    try (PrintWriter input = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8))) {
      changes.forEach(change -> input.println(ChangeFormat.formatJson(change)));
    }
    int exitCode = process.waitFor();
    if (exitCode != 0) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the command of --exec exited with code %d; its batch of %d changes is not acknowledged"
              .formatted(exitCode, changes.size()));
    }
    return changes.size();
  }

  @Override
  public void syncChanges() {}
}
