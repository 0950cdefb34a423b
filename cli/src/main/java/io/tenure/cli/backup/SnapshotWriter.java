package io.tenure.cli.backup;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.system.Backups;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Copies a cluster's keys into the parts of a snapshot. */
record SnapshotWriter(ClusterConnector cluster, ClusterClock clock, PrintWriter progressWriter) {
  static final Change.Kind[] KINDS = {Change.Kind.PUT, Change.Kind.DELETE};

  private static final int MAX_PART_COUNT = 8;

  /** Durable parts, whose manifest is not written yet, and the feed's position after them. */
  record Snapshot(Manifest manifest, FeedCursor cursor) {}

  private record WrittenPart(Manifest.Part content, FeedCursor cursor) {}

  static int getPartIndex(int partition, int partCount) {
    return partition % partCount;
  }

  Snapshot writeParts(TenureClient client, Path directory)
      throws IOException, InterruptedException {
    checkRestoreComplete(client);
    Map<String, String> consumers = new Consumers(client).exportDefinitions();
    for (int partIndex = 0; partIndex < MAX_PART_COUNT; partIndex++) {
      Files.deleteIfExists(ChangeFile.getPartPath(directory, partIndex));
    }
    int partCount = Math.min(MAX_PART_COUNT, client.getPartitionCount());
    List<WrittenPart> parts =
        PartTasks.runTasks(
            partCount,
            (partIndex, progress) -> writePart(directory, partIndex, partCount, progress),
            progressWriter,
            count -> "copied " + count + " keys and changes");
    FeedCursor cursor = FeedCursor.merge(parts.stream().map(WrittenPart::cursor).toList());
    long highestIndex =
        Math.max(
            Backups.getHighestIndex(cursor),
            BaseIndexes.fetchBaseIndexes(cluster, config -> config.window().baseIndex()).getMax());
    return new Snapshot(
        new Manifest(
            Manifest.FORMAT_VERSION,
            client.getClusterId(),
            Instant.ofEpochMilli(clock.fetchMillis()).toString(),
            highestIndex,
            parts.stream().map(WrittenPart::content).toList(),
            consumers),
        cursor);
  }

  private void checkRestoreComplete(TenureClient client) throws InterruptedException {
    if (cluster.fetchMap().getMode().isRestoring()) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the cluster's restore is incomplete, so a backup would lack keys");
    }
    if (client
        .get(RestoreMarker.KEY)
        .filter(entry -> RestoreMarker.isMarker(entry.key(), entry.value()))
        .isPresent()) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the key %s shows that a restore by release 0.1.0 is incomplete, so a backup would lack keys"
              .formatted(RestoreMarker.KEY));
    }
  }

  private WrittenPart writePart(Path directory, int partIndex, int partCount, LongAdder progress)
      throws IOException, InterruptedException {
    try (TenureClient client = cluster.connectClient(TenureClient::connect);
        ChangeFileWriter writer =
            new ChangeFileWriter(ChangeFile.getPartPath(directory, partIndex))) {
      Backups.includeJobRows(client);
      List<Integer> partitions =
          IntStream.range(0, client.getPartitionCount())
              .filter(partition -> getPartIndex(partition, partCount) == partIndex)
              .boxed()
              .toList();
      FeedCursor cursor =
          SnapshotReader.readSnapshot(
              client,
              FeedOptions.fromSnapshot().partitions(partitions).kinds(KINDS),
              cluster.getTimeout(),
              changes -> {
                for (Change change : changes) {
                  KeyChange.fromChange(change).writeChange(writer.startChange());
                }
                progress.add(changes.size());
              });
      writer.endFrame();
      return new WrittenPart(writer.syncChanges(), cursor);
    }
  }
}
