package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.client.FeedCursor;
import io.tenure.client.consumer.AssignedShard;
import io.tenure.client.consumer.ShardListener;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;

/**
 * Runs the shell command of {@code --on-assign}, which prints a shard's stored cursor. One that
 * outlives this process does no harm, because it only raises a token.
 */
record AssignmentCommand(String command) implements ShardListener {
  AssignmentCommand {
    if (command.isBlank()) {
      throw new IllegalArgumentException("--on-assign is empty; every run would start anew");
    }
  }

  @Override
  public Optional<FeedCursor> onAssigned(AssignedShard shard) {
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "sh", "-c", command)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    restoreLocale(builder.environment());
    builder.environment().put("TENURE_SHARD", Integer.toString(shard.index()));
    builder.environment().put("TENURE_FENCING_TOKEN", Long.toString(shard.fencingToken()));
    String output;
    int exitCode;
    try {
      Process process = builder.start();
      process.getOutputStream().close();
      try (InputStream input = process.getInputStream()) {
        output = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      }
      exitCode = process.onExit().join().exitValue();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (exitCode != 0) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the command of --on-assign exited with code %d for shard %d"
              .formatted(exitCode, shard.index()));
    }
    try {
      return output.isBlank() ? Optional.empty() : Optional.of(FeedCursor.parse(output));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "the command of --on-assign must print only the cursor of shard %d, or nothing: %s"
              .formatted(shard.index(), exception.getMessage()),
          exception);
    }
  }

  /** Undoes the launcher's replacement of an ASCII locale. */
  private static void restoreLocale(Map<String, String> environment) {
    String locale = environment.remove("tenure_saved_LC_ALL");
    if (locale != null) {
      environment.compute("LC_ALL", (_, _) -> locale.isEmpty() ? null : locale);
    }
  }
}
