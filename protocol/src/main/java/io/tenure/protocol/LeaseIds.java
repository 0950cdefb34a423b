package io.tenure.protocol;

/**
 * A lease id is a positive number that combines the lease's partition with the log index of its
 * grant.
 */
public final class LeaseIds {
  public static final long NONE = 0;

  private LeaseIds() {}

  /**
   * Returns the id of the lease that the record at {@code index} grants. Ids repeat after 512
   * forced recoveries, each of which ends all leases.
   */
  public static long createLeaseId(int partition, long index) {
    return (index * Limits.MAX_PARTITIONS + partition) & Long.MAX_VALUE;
  }

  /** Returns an id of {@code partition} that no lease has, because no log reaches its index. */
  public static long createUnusedId(int partition) {
    return createLeaseId(partition, Long.MAX_VALUE / Limits.MAX_PARTITIONS);
  }

  public static boolean isUnusedId(long leaseId) {
    return leaseId == createUnusedId(getPartition(leaseId));
  }

  /** Returns the index of the lease's grant, unless ids have repeated. */
  public static long getIndex(long leaseId) {
    return leaseId / Limits.MAX_PARTITIONS;
  }

  public static int getPartition(long leaseId) {
    return (int) (leaseId % Limits.MAX_PARTITIONS);
  }
}
