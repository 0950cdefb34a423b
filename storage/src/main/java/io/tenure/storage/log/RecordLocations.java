package io.tenure.storage.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The journal position, length and checksum of consecutive records of one partition, without an
 * object per record.
 */
final class RecordLocations {
  private static final int MIN_CAPACITY = 16;

  /** Records at most this far apart are fetched by one read. */
  private static final int MAX_GAP_BYTES = 4096;

  private static final int MAX_READ_BYTES = 256 << 10;

  /** Two elements per record: the position, then the length and the checksum. */
  private long[] elements;

  private int count;

  RecordLocations() {
    this(new long[0]);
  }

  private RecordLocations(long[] elements) {
    this.elements = elements;
    this.count = elements.length / 2;
  }

  int getCount() {
    return count;
  }

  long getPosition(int index) {
    return elements[2 * index];
  }

  int getLength(int index) {
    return (int) (elements[2 * index + 1] >>> Integer.SIZE);
  }

  void addRecord(long position, byte[] bytes) {
    if (2 * count == elements.length) {
      elements = Arrays.copyOf(elements, Math.max(MIN_CAPACITY, 2 * elements.length));
    }
    elements[2 * count] = position;
    elements[2 * count + 1] =
        ((long) bytes.length << Integer.SIZE)
            | Integer.toUnsignedLong(Checksums.computeChecksum(bytes, 0, bytes.length));
    count++;
  }

  /** Returns the number of records before {@code position}. */
  int countBefore(long position) {
    int result = count;
    while (result > 0 && getPosition(result - 1) >= position) {
      result--;
    }
    return result;
  }

  void truncate(int newCount) {
    count = newCount;
  }

  /** Also releases the capacity of a partition whose write rate has dropped. */
  void removeFirst(int removedCount) {
    long[] target = elements.length > MIN_CAPACITY + 16L * count ? new long[4 * count] : elements;
    count -= removedCount;
    System.arraycopy(elements, 2 * removedCount, target, 0, 2 * count);
    elements = target;
  }

  /** Returns a copy for a worker, from {@code fromIndex} inclusive to {@code toIndex} exclusive. */
  RecordLocations copyRange(int fromIndex, int toIndex) {
    return new RecordLocations(Arrays.copyOfRange(elements, 2 * fromIndex, 2 * toIndex));
  }

  /** Reads all records from {@code segment}. Blocks. */
  List<LogRecord> readRecords(JournalSegment segment, Runnable onDiskRead) throws IOException {
    List<LogRecord> records = new ArrayList<>(count);
    while (records.size() < count) {
      int last = records.size();
      long startPosition = getPosition(last);
      while (last + 1 < count
          && getPosition(last + 1) - getEndPosition(last) <= MAX_GAP_BYTES
          && getEndPosition(last + 1) - startPosition <= MAX_READ_BYTES) {
        last++;
      }
      byte[] content =
          LogDirectory.readBytes(
              segment.file,
              segment.name,
              segment.toOffset(startPosition),
              (int) (getEndPosition(last) - startPosition));
      onDiskRead.run();
      for (int index = records.size(); index <= last; index++) {
        records.add(extractRecord(index, segment, content, startPosition));
      }
    }
    return records;
  }

  private LogRecord extractRecord(
      int index, JournalSegment segment, byte[] content, long contentPosition)
      throws DataDamagedException {
    int offset = verifyRecord(index, segment, content, contentPosition);
    return new LogRecord(Arrays.copyOfRange(content, offset, offset + getLength(index)));
  }

  /**
   * Verifies a record in {@code content}, which holds the bytes of {@code segment} from {@code
   * contentPosition}, and returns its offset there.
   */
  int verifyRecord(int index, JournalSegment segment, byte[] content, long contentPosition)
      throws DataDamagedException {
    int offset = (int) (getPosition(index) - contentPosition);
    if (Checksums.computeChecksum(content, offset, getLength(index))
        != (int) elements[2 * index + 1]) {
      throw new DataDamagedException(
          "file %s: the record at offset %d fails its checksum"
              .formatted(segment.name, segment.toOffset(getPosition(index))));
    }
    return offset;
  }

  long getEndPosition(int index) {
    return getPosition(index) + getLength(index);
  }
}
