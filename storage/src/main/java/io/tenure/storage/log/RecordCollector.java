package io.tenure.storage.log;

import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Accumulates the result of one read, forward or backward, until it holds {@code maxBytes} and at
 * least one record.
 */
final class RecordCollector {
  private final boolean backward;
  private final List<LogRecord> records = new ArrayList<>();
  private long remainingBytes;
  private final AtomicInteger diskReadCount = new AtomicInteger();

  RecordCollector(boolean backward, int maxBytes) {
    this.backward = backward;
    this.remainingBytes = Math.max(1, maxBytes);
  }

  <T> List<T> toReadOrder(List<T> ascendingElements) {
    return backward ? ascendingElements.reversed() : ascendingElements;
  }

  void countDiskRead() {
    diskReadCount.incrementAndGet();
  }

  /** Returns how many reads of the disk have completed so far. Thread-safe. */
  int getDiskReadCount() {
    return diskReadCount.get();
  }

  boolean isBackward() {
    return backward;
  }

  boolean isFull() {
    return remainingBytes <= 0;
  }

  void addRecords(List<LogRecord> ascendingRecords) {
    for (LogRecord record : toReadOrder(ascendingRecords)) {
      if (isFull()) {
        return;
      }
      records.add(record);
      remainingBytes -= record.getSize();
    }
  }

  /** Returns the records in ascending order. */
  List<LogRecord> getRecords() {
    return backward ? new ArrayList<>(records.reversed()) : records;
  }
}
