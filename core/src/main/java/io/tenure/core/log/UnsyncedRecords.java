package io.tenure.core.log;

import io.tenure.protocol.log.LogRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records that await the journal's sync, oldest first, in a ring without an object for each.
 */
final class UnsyncedRecords {
  private static final int MIN_CAPACITY = 16;
  private static final int MAX_IDLE_CAPACITY = 8192;

  private @Nullable ReplicaLog[] logs = {};
  private @Nullable LogRecord[] records = {};
  private long[] sequences = {};

  // These repeat a record's fields, because it has left the CPU's cache after a sync.
  private long[] indexes = {};
  private int[] sizes = {};

  private int head;
  private int size;
  private long byteCount;

  boolean isEmpty() {
    return size == 0;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Adds a record that is durable once the journal reports {@code sequence}. */
  void addRecord(ReplicaLog log, LogRecord record, long sequence) {
    if (size == sequences.length) {
      resizeRing(Math.max(MIN_CAPACITY, 2 * size));
    }
    int slot = toSlot(size++);
    logs[slot] = log;
    records[slot] = record;
    sequences[slot] = sequence;
    indexes[slot] = record.getIndex();
    sizes[slot] = record.getSize();
    byteCount += record.getSize();
  }

  long getFirstSequence() {
    return sequences[head];
  }

  ReplicaLog getFirstLog() {
    return Objects.requireNonNull(logs[head]);
  }

  LogRecord getFirstRecord() {
    return Objects.requireNonNull(records[head]);
  }

  long getFirstIndex() {
    return indexes[head];
  }

  void removeFirst() {
    logs[head] = null;
    records[head] = null;
    byteCount -= sizes[head];
    head = toSlot(1);
    if (--size == 0 && sequences.length > MAX_IDLE_CAPACITY) {
      resizeRing(MIN_CAPACITY);
    }
  }

  private void resizeRing(int capacity) {
    int headCount = Math.min(size, sequences.length - head);
    logs = copyElements(logs, new ReplicaLog[capacity], headCount);
    records = copyElements(records, new LogRecord[capacity], headCount);
    sequences = copyElements(sequences, new long[capacity], headCount);
    indexes = copyElements(indexes, new long[capacity], headCount);
    sizes = copyElements(sizes, new int[capacity], headCount);
    head = 0;
  }

  /** Copies a ring, whose first {@code headCount} elements start at {@link #head}, in order. */
  private <A> A copyElements(A source, A target, int headCount) {
    System.arraycopy(source, head, target, 0, headCount);
    System.arraycopy(source, 0, target, headCount, size - headCount);
    return target;
  }

  private int toSlot(int offset) {
    return (head + offset) & (sequences.length - 1);
  }
}
