package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.log.EffectKind;
import java.util.Arrays;
import java.util.List;

/**
 * The last row of a partition's snapshot that was delivered. Rows are ordered by unsigned bytes,
 * locks before keys.
 *
 * @param coveredIndex the snapshot replaces expired history, and omits the rows up to this index;
 *     otherwise 0
 * @param coveredRanges further rows that such a snapshot omits
 */
@SuppressWarnings("ArrayRecordComponent")
record SnapshotBound(
    boolean locksComplete, byte[] lastName, long coveredIndex, List<CoveredRange> coveredRanges)
    implements Comparable<SnapshotBound> {
  static final SnapshotBound BEFORE_LOCKS = new SnapshotBound(false, new byte[0]);
  static final SnapshotBound BEFORE_KEYS = new SnapshotBound(true, new byte[0]);

  SnapshotBound(boolean locksComplete, byte[] lastName) {
    this(locksComplete, lastName, 0, List.of());
  }

  SnapshotBound withCoverage(long index, List<CoveredRange> ranges) {
    return new SnapshotBound(locksComplete, lastName, index, ranges);
  }

  /** Returns the bound at the row that a put or a grant wrote. */
  static SnapshotBound of(EncodedChange change) {
    return new SnapshotBound(change.getEffectKind() == EffectKind.PUT, change.copyKeyBytes());
  }

  /** Returns whether {@code change} writes a row. Other changes remove one, or concern none. */
  static boolean writesRow(EncodedChange change) {
    return change.getEffectKind() == EffectKind.PUT
        || change.getEffectKind() == EffectKind.LOCK_GRANT;
  }

  /**
   * Returns whether {@code change} writes a row beyond this bound. No page shows a removal, and the
   * reader may have applied the removed row without saving its cursor, so a removal is always
   * delivered (R15).
   */
  boolean isLeftToLaterPage(EncodedChange change) {
    return writesRow(change) && of(change).compareTo(this) > 0;
  }

  @Override
  public int compareTo(SnapshotBound other) {
    return locksComplete != other.locksComplete
        ? Boolean.compare(locksComplete, other.locksComplete)
        : Arrays.compareUnsigned(lastName, other.lastName);
  }
}
