package io.tenure.protocol;

/**
 * The partition and the log index that first wrote a restored key, so that it keeps its change id.
 *
 * <p>A restored key has no lease, so puts, effects and rows carry the origin in their lease id
 * field, as a negative number. Code that reads that field for a key must call {@link #toLeaseId}.
 */
public final class Origins {
  private static final long MAX_INDEX = Long.MAX_VALUE / Limits.MAX_PARTITIONS;

  private Origins() {}

  /** Returns {@link LeaseIds#NONE} for an index from 2^49 on, which the field cannot hold. */
  public static long createOrigin(int partition, long index) {
    return index > MAX_INDEX ? LeaseIds.NONE : ~LeaseIds.createLeaseId(partition, index);
  }

  public static boolean isOrigin(long leaseField) {
    return leaseField < 0;
  }

  public static long toLeaseId(long leaseField) {
    return Math.max(leaseField, LeaseIds.NONE);
  }

  public static int getPartition(long origin) {
    return LeaseIds.getPartition(~origin);
  }

  public static long getIndex(long origin) {
    return LeaseIds.getIndex(~origin);
  }
}
