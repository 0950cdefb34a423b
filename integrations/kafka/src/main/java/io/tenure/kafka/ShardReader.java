package io.tenure.kafka;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/** Reads the feed of a task's shards as records. One thread uses it. */
final class ShardReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** A poll, which is one Kafka transaction by default, takes no further batch beyond these. */
  private static final int MAX_POLL_RECORDS = 20_000;

  private static final long MAX_POLL_BYTES = 16 << 20;

  private final TenureClient client;
  private final SourceConfig config;
  private final RecordFormat format;
  private final Map<Integer, Shard> shardsByIndex = new TreeMap<>();

  /** The offset that each shard started from, or that its last heartbeat had. */
  private final Map<Integer, Map<String, ?>> savedOffsetsByIndex = new HashMap<>();

  /** The position after the records that were returned. */
  private FeedCursor cursor;

  private @Nullable FeedReader reader;
  private long nextHeartbeatNanos = System.nanoTime();

  /** Resolves the configured start for each of {@code shards} that has no offset. */
  ShardReader(
      TenureClient client, SourceConfig config, List<Shard> shards, OffsetStorageReader storage) {
    this.client = client;
    this.config = config;
    this.format = new RecordFormat(config);
    Map<Map<String, Integer>, Map<String, Object>> offsets =
        storage.offsets(shards.stream().map(Shard::sourcePartition).toList());
    List<FeedCursor> cursors = new ArrayList<>();
    List<Integer> newPartitions = new ArrayList<>();
    for (Shard shard : shards) {
      shardsByIndex.put(shard.index(), shard);
      Map<String, Object> offset = offsets.get(shard.sourcePartition());
      if (offset == null) {
        newPartitions.addAll(shard.partitions());
      } else {
        cursors.add(shard.parseOffset(offset));
        savedOffsetsByIndex.put(shard.index(), offset);
      }
    }
    if (!newPartitions.isEmpty()) {
      try (FeedReader start =
          client.openFeed(config.applyFilter(config.getStart()).partitions(newPartitions))) {
        cursors.add(start.cursor());
      }
    }
    cursor = FeedCursor.merge(cursors);
  }

  /**
   * Returns the available records, after a short wait for the first. The first call returns the
   * heartbeats that save a new start. After an exception, the next call continues without a gap.
   */
  List<SourceRecord> pollRecords() {
    if (reader == null) {
      reader = client.openFeed(config.applyFilter(FeedOptions.from(cursor)));
    }
    if (System.nanoTime() - nextHeartbeatNanos >= 0) {
      nextHeartbeatNanos = System.nanoTime() + config.getHeartbeatInterval().toNanos();
      return createHeartbeats();
    }
    try {
      List<SourceRecord> records = readBatches(reader);
      cursor = reader.cursor();
      return records;
    } catch (RuntimeException exception) {
      reader.close();
      reader = null;
      throw exception;
    }
  }

  private List<SourceRecord> readBatches(FeedReader openReader) {
    List<SourceRecord> records = new ArrayList<>();
    long byteCount = 0;
    Optional<FeedBatch> next = openReader.poll(POLL_TIMEOUT);
    while (next.isPresent()) {
      FeedBatch batch = next.get();
      int changeCount = 0;
      for (Change change : batch.changes()) {
        Shard shard = Objects.requireNonNull(shardsByIndex.get(Shard.getIndex(change.partition())));
        int passedCount = ++changeCount;
        records.add(
            format.createRecord(
                change, shard, shard.createOffset(() -> batch.cursorAfter(passedCount))));
        byteCount += change.valueBuffer().remaining();
      }
      boolean hasRoom = records.size() < MAX_POLL_RECORDS && byteCount < MAX_POLL_BYTES;
      next = hasRoom && changeCount > 0 ? openReader.poll(Duration.ZERO) : Optional.empty();
    }
    return records;
  }

  /** Connect saves an offset only with a record, and a cursor that is not saved can expire. */
  private List<SourceRecord> createHeartbeats() {
    List<SourceRecord> records = new ArrayList<>();
    for (Shard shard : shardsByIndex.values()) {
      Map<String, ?> offset = Map.copyOf(shard.createOffset(() -> cursor));
      if (!offset.equals(savedOffsetsByIndex.put(shard.index(), offset))) {
        records.add(format.createHeartbeat(shard, offset));
      }
    }
    return records;
  }
}
