package io.tenure.cli.backup;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.Consumers;
import io.tenure.server.process.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure backup}. */
@Command(name = "backup", description = "Copy the keys of a running cluster into a new directory.")
public final class BackupCommand implements Callable<Integer> {
  private static final int MAX_PART_COUNT = 8;

  /** The files that exist before the manifest does. */
  private static final Pattern INCOMPLETE_BACKUP_FILE =
      Pattern.compile("part-\\d+\\.lz4|tenure\\.lock|pid(\\.tmp)?|manifest\\.json\\.tmp");

  @Parameters(
      paramLabel = "DIR",
      description = "A directory that is new, empty, or holds an interrupted backup.")
  Path directory;

  @Mixin ClientArguments arguments;

  @Spec CommandSpec spec;

  private final LongAccumulator highestIndex = new LongAccumulator(Math::max, 0);

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    checkDirectoryReusable();
    Manifest manifest;
    try (TenureClient client = arguments.connect();
        DataDirectory output = DataDirectory.lockDirectory(directory)) {
      // Another backup may have completed before the lock was taken.
      checkDirectoryReusable();
      checkRestoreComplete(client);
      Map<String, String> consumers = new Consumers(client).exportDefinitions();
      for (int partIndex = 0; partIndex < MAX_PART_COUNT; partIndex++) {
        new PartFile(directory, partIndex).deleteFile();
      }
      int partCount = Math.min(MAX_PART_COUNT, client.getPartitionCount());
      List<Manifest.Part> parts =
          PartTasks.runTasks(
              partCount,
              (partIndex, progress) -> writePart(partIndex, partCount, progress),
              spec.commandLine().getErr(),
              count -> "copied " + count + " keys and changes");
      highestIndex.accumulate(
          BaseIndexes.fetchBaseIndexes(arguments, config -> config.window().baseIndex()).getMax());
      manifest =
          new Manifest(
              Manifest.FORMAT_VERSION,
              client.getClusterId(),
              Instant.now().toString(),
              highestIndex.get(),
              parts,
              consumers);
      output.replaceFile(Manifest.FILE_NAME, manifest.toBytes());
    }
    spec.commandLine()
        .getOut()
        .println(
            arguments.isJson()
                ? JsonLines.createObject()
                    .put("directory", directory.toString())
                    .put("changes", manifest.countChanges())
                    .put("bytes", manifest.countBytes())
                : "backed up %d keys and changes to %s (%d bytes)"
                    .formatted(manifest.countChanges(), directory, manifest.countBytes()));
    return ExitCodes.SUCCESS;
  }

  private void checkRestoreComplete(TenureClient client) throws InterruptedException {
    try (AdminClient admin = AdminClient.connect(arguments)) {
      if (admin.fetchMap().getMode().isRestoring()
          || client.get(RestoreCommand.MARKER_KEY).isPresent()) {
        throw new CommandException(
            ExitCodes.CONDITION_FAILED,
            "the cluster's restore is incomplete, so a backup would lack keys");
      }
    }
  }

  private void checkDirectoryReusable() throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (!entries.allMatch(
            entry -> INCOMPLETE_BACKUP_FILE.matcher(entry.getFileName().toString()).matches())) {
          throw new IllegalArgumentException("directory %s is not empty".formatted(directory));
        }
      }
    }
  }

  private Manifest.Part writePart(int partIndex, int partCount, LongAdder progress)
      throws IOException {
    try (TenureClient client = arguments.connect()) {
      List<Integer> partitions =
          IntStream.range(0, client.getPartitionCount())
              .filter(partition -> partition % partCount == partIndex)
              .boxed()
              .toList();
      try (FeedReader reader =
          client.openFeed(
              FeedOptions.fromSnapshot()
                  .partitions(partitions)
                  .kinds(Change.Kind.PUT, Change.Kind.DELETE)
                  .untilCaughtUp())) {
        return new PartFile(directory, partIndex)
            .writeChanges(
                reader,
                change -> {
                  progress.increment();
                  highestIndex.accumulate(change.index());
                });
      }
    }
  }
}
