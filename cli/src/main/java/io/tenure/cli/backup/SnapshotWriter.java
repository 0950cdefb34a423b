package io.tenure.cli.backup;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.SnapshotReader;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.system.Backups;
import io.tenure.protocol.feed.TransactionMarker;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Copies a cluster's keys into the parts of a snapshot. */
record SnapshotWriter(ClusterConnector cluster, ClusterClock clock, PrintWriter progressWriter) {
  static final Change.Kind[] KINDS = {Change.Kind.PUT, Change.Kind.DELETE};

  private static final int MAX_PART_COUNT = 8;

  /**
   * Durable parts, whose manifest is not written yet, and the feed's position after them.
   *
   * @param startIndexes the {@link Manifest#startIndexes} of a chain
   */
  record Snapshot(Manifest manifest, FeedCursor cursor, List<Long> startIndexes) {}

  /** The open files of the parts. */
  private static final class PartWriters implements Closeable {
    final List<ChangeFileWriter> writers = new ArrayList<>();

    @Override
    public void close() throws IOException {
      for (ChangeFileWriter writer : writers) {
        writer.close();
      }
    }
  }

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
    try (PartWriters parts = new PartWriters()) {
      while (parts.writers.size() < Math.min(MAX_PART_COUNT, client.getPartitionCount())) {
        parts.writers.add(
            new ChangeFileWriter(ChangeFile.getPartPath(directory, parts.writers.size())));
      }
      return writeSnapshot(client, parts.writers, consumers);
    }
  }

  private Snapshot writeSnapshot(
      TenureClient client, List<ChangeFileWriter> writers, Map<String, String> consumers)
      throws IOException, InterruptedException {
    int partCount = writers.size();
    FeedCursor cursor =
        FeedCursor.merge(
            PartTasks.runTasks(
                partCount,
                (partIndex, progress) ->
                    writePart(writers.get(partIndex), partIndex, partCount, progress),
                progressWriter,
                count -> "copied " + count + " keys and changes"));
    List<Long> startIndexes = List.of();
    if (cluster.fetchMap().getMode().hasLevel3()) {
      Backups.includeJobRows(client);
      cursor =
          new SnapshotTail(client, cluster.getTimeout())
              .completeSnapshot(
                  cursor,
                  (partition, change) ->
                      change.writeChange(
                          writers.get(getPartIndex(partition, partCount)).startChange()));
      startIndexes = Arrays.stream(Backups.listIndexes(cursor)).boxed().toList();
    }
    List<Manifest.Part> parts = new ArrayList<>();
    for (ChangeFileWriter writer : writers) {
      writer.endFrame();
      parts.add(writer.syncChanges());
    }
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
            parts,
            consumers),
        cursor,
        startIndexes);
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

  private FeedCursor writePart(
      ChangeFileWriter writer, int partIndex, int partCount, LongAdder progress)
      throws IOException, InterruptedException {
    try (TenureClient client = cluster.connectClient(TenureClient::connect)) {
      Backups.includeJobRows(client);
      List<Integer> partitions =
          IntStream.range(0, client.getPartitionCount())
              .filter(partition -> getPartIndex(partition, partCount) == partIndex)
              .boxed()
              .toList();
      return SnapshotReader.readSnapshot(
          client,
          FeedOptions.fromSnapshot().partitions(partitions).kinds(KINDS),
          cluster.getTimeout(),
          changes -> {
            for (Change change : changes) {
              if (!change.key().equals(TransactionMarker.KEY)) {
                KeyChange.fromChange(change).writeChange(writer.startChange());
              }
            }
            progress.add(changes.size());
          });
    }
  }
}
