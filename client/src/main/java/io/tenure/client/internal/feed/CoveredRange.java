package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.EncodedChange;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a reader had at a position inside a snapshot or a record. The snapshot that
 * replaces that position's expired history omits them.
 *
 * @param index the highest version of those rows
 * @param lastRow the last of those rows in snapshot order, or null if there is no bound
 * @param pendingRowHashes the rows of record {@code index} that the reader did not have
 */
record CoveredRange(long index, @Nullable SnapshotBound lastRow, List<Long> pendingRowHashes) {
  /** Identifies a row within a record. A collision repeats a row, and never skips one. */
  static long computeRowHash(EncodedChange change) {
    SnapshotBound row = SnapshotBound.of(change);
    return UUID.nameUUIDFromBytes(row.lastName()).getMostSignificantBits()
        ^ (row.locksComplete() ? 1 : 0);
  }

  boolean containsRow(EncodedChange row) {
    return (lastRow == null || !lastRow.isLeftToLaterPage(row))
        && (row.index() < index
            || (row.index() == index && !pendingRowHashes.contains(computeRowHash(row))));
  }

  /** Returns whether this range has every row of {@code other}. */
  boolean containsRange(CoveredRange other) {
    return (index > other.index || (index == other.index && pendingRowHashes.isEmpty()))
        && (lastRow == null || (other.lastRow != null && lastRow.compareTo(other.lastRow) >= 0));
  }
}
