package io.tenure.client.internal.feed;

import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.log.EffectKind;
import java.util.Arrays;
import java.util.List;

/**
 * The last row of a partition's snapshot that was delivered. Rows are ordered by unsigned bytes,
 * locks before keys, and the grants of a lock by token.
 *
 * @param lastToken that of a shared grant after which its lock may have more, or {@link
 *     #WHOLE_NAME}
 * @param coveredIndex the snapshot replaces expired history, and omits the rows up to this index;
 *     otherwise 0
 * @param coveredRanges further rows that such a snapshot omits
 */
@SuppressWarnings("ArrayRecordComponent")
record SnapshotBound(
    boolean locksComplete,
    byte[] lastName,
    long lastToken,
    long coveredIndex,
    List<CoveredRange> coveredRanges)
    implements Comparable<SnapshotBound> {
  static final long WHOLE_NAME = Long.MAX_VALUE;

  static final SnapshotBound BEFORE_LOCKS = new SnapshotBound(false, new byte[0]);
  static final SnapshotBound BEFORE_KEYS = new SnapshotBound(true, new byte[0]);

  SnapshotBound(boolean locksComplete, byte[] lastName) {
    this(locksComplete, lastName, WHOLE_NAME);
  }

  SnapshotBound(boolean locksComplete, byte[] lastName, long lastToken) {
    this(locksComplete, lastName, lastToken, 0, List.of());
  }

  /** Returns the name after which the next page of locks starts. It may repeat the last lock. */
  byte[] computeLockPageStart() {
    if (lastToken == WHOLE_NAME) {
      return lastName;
    }
    int lastIndex = lastName.length - 1;
    if (lastName[lastIndex] == 0) {
      return Arrays.copyOf(lastName, lastIndex);
    }
    // No UTF-8 text has the byte 0xFF, so no name lies between the result and lastName.
    byte[] start = Arrays.copyOf(lastName, Math.min(lastName.length + 1, Limits.MAX_KEY_BYTES));
    start[start.length - 1] = (byte) 0xFF;
    start[lastIndex] = (byte) (lastName[lastIndex] - 1);
    return start;
  }

  SnapshotBound withCoverage(long index, List<CoveredRange> ranges) {
    return new SnapshotBound(locksComplete, lastName, lastToken, index, ranges);
  }

  /** Returns the bound at the row that a put or a grant wrote. */
  static SnapshotBound of(EncodedChange change) {
    return new SnapshotBound(
        change.getEffectKind() == EffectKind.PUT,
        change.copyKeyBytes(),
        change.isShared() ? change.token() : WHOLE_NAME);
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
    if (locksComplete != other.locksComplete) {
      return Boolean.compare(locksComplete, other.locksComplete);
    }
    int order = Arrays.compareUnsigned(lastName, other.lastName);
    return order != 0 ? order : Long.compare(lastToken, other.lastToken);
  }
}
