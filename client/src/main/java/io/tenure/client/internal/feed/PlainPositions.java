package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.IndexRange;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the subscribed partitions that wait for no page and no target. Their ranges then
 * touch one cache line, and allocate nothing. See journal/feed-catch-up.md.
 */
final class PlainPositions {
  /** No range ends at this index. */
  private static final long ABSENT = 0;

  private final int partitionCount;

  /** The index and the primary epoch of each partition. */
  private long[] fields = {};

  PlainPositions(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Takes over the position at the end of {@code range}. */
  void addPosition(IndexRange range) {
    if (fields.length == 0) {
      fields = new long[2 * partitionCount];
    }
    fields[2 * range.partition()] = range.lastIndex();
    fields[2 * range.partition() + 1] = range.primaryEpoch();
  }

  /** Moves the partition's position, if it is here and {@code range} continues it. */
  boolean tryAdvance(IndexRange range) {
    boolean continues =
        hasPosition(range.partition()) && fields[2 * range.partition()] == range.afterIndex();
    if (continues) {
      addPosition(range);
    }
    return continues;
  }

  @Nullable Position removePosition(int partition) {
    if (!hasPosition(partition)) {
      return null;
    }
    Position position = new Position(fields[2 * partition], fields[2 * partition + 1], 0, null);
    fields[2 * partition] = ABSENT;
    return position;
  }

  private boolean hasPosition(int partition) {
    return 2 * partition < fields.length && fields[2 * partition] != ABSENT;
  }
}
