package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reader's position in one partition.
 *
 * @param index the last record that was passed completely, or {@link #UNRESOLVED}
 * @param primaryEpoch that of the last record that was passed, also partly; 0 if it is unknown
 * @param nextOrdinal the changes of the following record with a lower ordinal were delivered
 * @param snapshotBound null unless a snapshot is in progress
 * @param pendingRowHashes the undelivered rows of the following record, or null unless one of its
 *     rows was delivered. A snapshot row has no ordinal, so only these tell it apart.
 */
record Position(
    long index,
    long primaryEpoch,
    int nextOrdinal,
    @Nullable SnapshotBound snapshotBound,
    @Nullable List<Long> pendingRowHashes) {
  /** Opening a reader replaces this index, so only a cursor of format version 1 contains it. */
  static final long UNRESOLVED = -1;

  static final Position UNRESOLVED_LOG = new Position(UNRESOLVED, 0, 0, null);
  static final Position UNRESOLVED_SNAPSHOT = UNRESOLVED_LOG.withBound(SnapshotBound.BEFORE_LOCKS);

  /** Of a partition that cannot have changes for the cursor's filter. */
  static final Position UNREAD = new Position(0, 0, 0, null);

  Position(long index, long primaryEpoch, int nextOrdinal, @Nullable SnapshotBound snapshotBound) {
    this(index, primaryEpoch, nextOrdinal, snapshotBound, null);
  }

  boolean isResolved() {
    return index != UNRESOLVED;
  }

  Position advanceTo(long newIndex, long newPrimaryEpoch) {
    return new Position(newIndex, newPrimaryEpoch, 0, snapshotBound);
  }

  Position withBound(@Nullable SnapshotBound newBound) {
    return new Position(
        index,
        primaryEpoch,
        nextOrdinal,
        newBound == null || snapshotBound == null
            ? newBound
            : newBound.withCoverage(snapshotBound.coveredIndex(), snapshotBound.coveredRanges()),
        pendingRowHashes);
  }

  /** Returns the start of a snapshot of the rows that this position does not cover. */
  Position createFallbackStart() {
    List<CoveredRange> ranges = new ArrayList<>(getCoveredRanges());
    if (pendingRowHashes != null
        || (snapshotBound != null && snapshotBound.compareTo(SnapshotBound.BEFORE_LOCKS) > 0)) {
      CoveredRange range =
          new CoveredRange(
              pendingRowHashes == null ? index : index + 1,
              snapshotBound == null ? null : snapshotBound.withCoverage(0, List.of()),
              pendingRowHashes == null ? List.of() : pendingRowHashes);
      ranges.removeIf(range::containsRange);
      ranges.add(range);
    }
    return UNRESOLVED_LOG.withBound(
        SnapshotBound.BEFORE_LOCKS.withCoverage(getCoveredIndex(), List.copyOf(ranges)));
  }

  List<CoveredRange> getCoveredRanges() {
    return snapshotBound == null ? List.of() : snapshotBound.coveredRanges();
  }

  /** Returns the highest index whose rows the reader has, or has never asked for. */
  long getCoveredIndex() {
    return snapshotBound == null ? index : snapshotBound.coveredIndex();
  }

  /** The page of an exact name also returns a row up to the bound. */
  boolean needsRow(EncodedChange row) {
    return row.index() > getCoveredIndex()
        && snapshotBound != null
        && snapshotBound.isLeftToLaterPage(row)
        && snapshotBound.coveredRanges().stream().noneMatch(range -> range.containsRow(row));
  }

  LogPosition getLastRecord() {
    return new LogPosition(primaryEpoch, nextOrdinal > 0 ? index + 1 : index);
  }

  /**
   * Returns false for a log change after {@code index} that was delivered already, or that a later
   * snapshot page will reflect.
   */
  boolean needsChange(EncodedChange change) {
    return (change.index() > index + 1 || change.ordinal() >= nextOrdinal)
        && (snapshotBound == null || !snapshotBound.isLeftToLaterPage(change));
  }

  boolean hasReached(Position other) {
    return (index > other.index || (index == other.index && nextOrdinal >= other.nextOrdinal))
        && (snapshotBound == null
            || (other.snapshotBound != null && snapshotBound.compareTo(other.snapshotBound) >= 0));
  }
}
