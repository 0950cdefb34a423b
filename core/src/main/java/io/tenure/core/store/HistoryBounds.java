package io.tenure.core.store;

/**
 * Where one replica's history starts (R23).
 *
 * @param intactIndex the lowest index on disk, which may precede a gap
 * @param firstIndex the log has no gap from here on
 * @param trimIndex the trim mark: retention has deleted or refused the records below it. It exceeds
 *     {@code firstIndex} while a deletion is deferred, and after the replica was deleted
 * @param durable false while a crash could lose copied records, and so raise {@code firstIndex}
 */
public record HistoryBounds(long intactIndex, long firstIndex, long trimIndex, boolean durable) {
  /** Returns the first index that is neither missing nor awaiting a deferred deletion. */
  public long getStartIndex() {
    return Math.max(firstIndex, trimIndex);
  }

  /** Returns whether retention accounts for all the records that the log lacks. */
  public boolean isTrimmed() {
    return firstIndex <= trimIndex;
  }
}
