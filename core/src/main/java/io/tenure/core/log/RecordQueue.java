package io.tenure.core.log;

import io.tenure.protocol.log.LogRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growable ring of records with access by offset. */
final class RecordQueue {
  private static final int INITIAL_CAPACITY = 4;
  private static final int MAX_IDLE_CAPACITY = 1024;

  private @Nullable LogRecord[] records = new LogRecord[INITIAL_CAPACITY];
  private int head;
  private int size;

  int getSize() {
    return size;
  }

  LogRecord getRecord(int offset) {
    return Objects.requireNonNull(records[toSlot(Objects.checkIndex(offset, size))]);
  }

  void addLast(LogRecord record) {
    if (size == records.length) {
      @Nullable LogRecord[] grown = new LogRecord[size * 2];
      for (int offset = 0; offset < size; offset++) {
        grown[offset] = records[toSlot(offset)];
      }
      records = grown;
      head = 0;
    }
    records[toSlot(size++)] = record;
  }

  LogRecord removeFirst() {
    LogRecord record = getRecord(0);
    records[head] = null;
    head = toSlot(1);
    if (--size == 0 && records.length > MAX_IDLE_CAPACITY) {
      records = new LogRecord[INITIAL_CAPACITY];
      head = 0;
    }
    return record;
  }

  LogRecord removeLast() {
    LogRecord record = getRecord(size - 1);
    records[toSlot(--size)] = null;
    return record;
  }

  private int toSlot(int offset) {
    return (head + offset) & (records.length - 1);
  }
}
