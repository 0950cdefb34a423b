package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.IndexRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Advance}s of one delivery. One between two plain positions takes no object, because a
 * reader of many partitions has about as many of them as changes. It is not modified once queued.
 */
final class Advances {
  private static final int PARTITION_AND_COUNT = 0;
  private static final int AFTER_INDEX = 1;
  private static final int LAST_INDEX = 2;
  private static final int PRIMARY_EPOCH = 3;
  private static final int FIELD_COUNT = 4;

  private final long[] fields;

  /** Null if all advances are plain. */
  private @Nullable Advance @Nullable [] detailed;

  private int size;
  private int changeCount;

  Advances(int capacity) {
    fields = new long[capacity * FIELD_COUNT];
  }

  static Advances of(List<Advance> list) {
    Advances advances = new Advances(list.size());
    list.forEach(advances::addAdvance);
    return advances;
  }

  /** Adds a range that follows a plain position. */
  void addRange(IndexRange range) {
    int offset = size * FIELD_COUNT;
    fields[offset + AFTER_INDEX] = range.afterIndex();
    fields[offset + LAST_INDEX] = range.lastIndex();
    fields[offset + PRIMARY_EPOCH] = range.primaryEpoch();
    addEntry(range.partition(), range.changeCount());
  }

  void addAdvance(Advance advance) {
    if (detailed == null) {
      detailed = new Advance[fields.length / FIELD_COUNT];
    }
    detailed[size] = advance;
    addEntry(advance.partition(), advance.changeCount());
  }

  private void addEntry(int partition, int entryChangeCount) {
    fields[size++ * FIELD_COUNT + PARTITION_AND_COUNT] =
        ((long) entryChangeCount << Integer.SIZE) | partition;
    changeCount += entryChangeCount;
  }

  int getSize() {
    return size;
  }

  int getTotalChangeCount() {
    return changeCount;
  }

  int getPartition(int index) {
    return (int) fields[index * FIELD_COUNT + PARTITION_AND_COUNT];
  }

  int getChangeCount(int index) {
    return (int) (fields[index * FIELD_COUNT + PARTITION_AND_COUNT] >>> Integer.SIZE);
  }

  /** Returns null for a plain advance, all of whose changes the reader needs. */
  @Nullable Advance findDetailed(int index) {
    return detailed == null ? null : detailed[index];
  }

  /** The start of a plain advance lacks its primary epoch. */
  Advance getAdvance(int index) {
    return Objects.requireNonNullElseGet(
        findDetailed(index),
        () ->
            new Advance(
                getPartition(index),
                new Position(fields[index * FIELD_COUNT + AFTER_INDEX], 0, 0, null),
                getEnd(index),
                getChangeCount(index)));
  }

  Position getEnd(int index) {
    Advance advance = findDetailed(index);
    int offset = index * FIELD_COUNT;
    return advance != null
        ? advance.to()
        : new Position(fields[offset + LAST_INDEX], fields[offset + PRIMARY_EPOCH], 0, null);
  }
}
