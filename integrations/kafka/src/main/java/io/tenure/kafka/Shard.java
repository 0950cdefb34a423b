package io.tenure.kafka;

import io.tenure.client.FeedCursor;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Every 64th Tenure partition, from {@code index} on. It is one of Connect's source partitions, and
 * its offset is its cursor. So a commit writes at most 64 offsets, and the task count can change.
 */
record Shard(int index, List<Integer> partitions, Map<String, Integer> sourcePartition) {
  static final int MAX_COUNT = 64;

  private static final String SHARD_FIELD = "shard";
  private static final String CURSOR_FIELD = "cursor";

  /** {@code index} must be below {@code partitionCount}. */
  static Shard create(int index, int partitionCount) {
    return new Shard(
        index,
        IntStream.iterate(
                index, partition -> partition < partitionCount, partition -> partition + MAX_COUNT)
            .boxed()
            .toList(),
        Map.of(SHARD_FIELD, index));
  }

  static int getIndex(int partition) {
    return partition % MAX_COUNT;
  }

  /**
   * Returns the offset of this shard's part of {@code cursor}, which is computed when it is read.
   * Each record needs an exact offset, because a transformation may drop the later ones, but a
   * worker reads only the last of each commit.
   */
  Map<String, String> createOffset(Supplier<FeedCursor> cursor) {
    return new AbstractMap<>() {
      @Override
      public Set<Map.Entry<String, String>> entrySet() {
        return Set.of(
            Map.entry(CURSOR_FIELD, cursor.get().selectPartitions(partitions).toString()));
      }
    };
  }

  /** Throws {@link IllegalArgumentException} unless {@code offset} has a cursor of this shard. */
  FeedCursor parseOffset(Map<String, ?> offset) {
    return parseCursor(offset).selectPartitions(partitions);
  }

  static FeedCursor parseCursor(Map<String, ?> offset) {
    if (offset.size() == 1 && offset.get(CURSOR_FIELD) instanceof String text) {
      return FeedCursor.parse(text);
    }
    throw new IllegalArgumentException(
        "the offset is %.200s; expected {\"cursor\": TEXT}".formatted(offset));
  }

  static int parseIndex(Map<String, ?> sourcePartition) {
    if (sourcePartition.size() == 1
        && sourcePartition.get(SHARD_FIELD) instanceof Number index
        && index.doubleValue() == index.intValue()
        && index.intValue() >= 0
        && index.intValue() < MAX_COUNT) {
      return index.intValue();
    }
    throw new IllegalArgumentException(
        "the partition is %.200s; expected {\"shard\": 0 to %d}"
            .formatted(sourcePartition, MAX_COUNT - 1));
  }
}
