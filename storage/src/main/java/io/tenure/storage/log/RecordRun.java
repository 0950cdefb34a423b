package io.tenure.storage.log;

import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import java.util.concurrent.TimeUnit;

/**
 * Consecutive records of one partition on their way into the archive.
 *
 * @param chainLocation the block to which the first block links
 * @param nowMicros the partition time, or {@link PartitionLog#UNKNOWN_TIME}
 * @param datedCount the records from this offset on have the age 0, whatever their timestamps
 */
record RecordRun(
    int partition,
    long resetCount,
    long chainLocation,
    long nowMicros,
    int datedCount,
    int count,
    Source source) {
  /** Supplies the encoded records. */
  interface Source {
    ByteReader openRecord(int offset);
  }

  /** Returns the age of the record at {@code offset}, which is 0 without a partition time. */
  long getAgeNanos(int offset) {
    return offset >= datedCount
        ? 0
        : computeAgeNanos(nowMicros, LogRecord.decodeTimeMicros(source.openRecord(offset)));
  }

  static long computeAgeNanos(long nowMicros, long recordMicros) {
    return TimeUnit.MICROSECONDS.toNanos(Math.max(0, nowMicros - recordMicros));
  }

  /** Returns the number of records that are older than {@code ageNanos}. They come first (R11). */
  int countOlderThan(long ageNanos) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getAgeNanos(middle) > ageNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the records from {@code fromOffset} inclusive to {@code toOffset} exclusive. */
  RecordRun slice(int fromOffset, int toOffset) {
    return new RecordRun(
        partition,
        resetCount,
        fromOffset == 0 ? chainLocation : ArchiveBlock.NO_LOCATION,
        nowMicros,
        datedCount - fromOffset,
        toOffset - fromOffset,
        offset -> source.openRecord(fromOffset + offset));
  }
}
