package io.tenure.storage.valuelog;

import io.tenure.core.state.format.DamagedRowException;
import io.tenure.core.store.DataDamagedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads of several rows whose disk reads overlap: adding a row only starts its read, if it is not
 * cached. Not thread-safe.
 */
final class RowReads implements AutoCloseable {
  private static final class Read {
    final byte[] key;
    byte @Nullable [] value;
    byte @Nullable [] record;

    /** If there is one, this read has a reference to its segment. */
    long location = Location.NONE;

    Read(byte[] key) {
      this.key = key;
    }
  }

  private final ValueLog log;
  private final List<Read> reads = new ArrayList<>();
  private long byteCount;

  RowReads(ValueLog log) {
    this.log = log;
  }

  int getRowCount() {
    return reads.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Adds a row that needs no read. */
  void addValue(byte[] key, byte @Nullable [] value) {
    Read read = new Read(key);
    read.value = value;
    reads.add(read);
    byteCount += value == null ? 0 : value.length;
  }

  /** Adds a row, and takes over the caller's reference to the segment of {@code location}. */
  void addLocation(byte[] key, long location) {
    Read read = new Read(key);
    read.location = location;
    reads.add(read);
    read.record = log.getSegment(location).tryReadRecord(location);
    byteCount += Location.getRecordBytes(location);
  }

  byte[] getKey(int rowIndex) {
    return reads.get(rowIndex).key;
  }

  /** Waits for a row. */
  byte @Nullable [] getValue(int rowIndex) throws IOException {
    Read read = reads.get(rowIndex);
    if (read.location == Location.NONE) {
      return read.value;
    }
    byte[] record = read.record;
    if (record == null) {
      record = new byte[Location.getRecordBytes(read.location)];
      try {
        log.getSegment(read.location)
            .readRange(Location.getOffset(read.location), record, record.length);
      } catch (DataDamagedException damage) {
        throw new DamagedRowException(read.key, damage);
      }
    }
    byte[] value = RecordBuffer.decodeValue(read.key, record);
    if (value == null) {
      throw new DamagedRowException(read.key);
    }
    return value;
  }

  void removeRows() {
    for (Read read : reads) {
      if (read.location != Location.NONE) {
        log.getSegment(read.location).releaseReference();
      }
    }
    reads.clear();
    byteCount = 0;
  }

  @Override
  public void close() {
    removeRows();
  }
}
