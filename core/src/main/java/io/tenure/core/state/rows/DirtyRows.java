package io.tenure.core.state.rows;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.core.state.rows.RowSegment.State;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.YieldPoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments with a table's rows that changed since its last write-back. */
final class DirtyRows {
  private final Keyspace keyspace;
  private final RowCache cache;
  private final StateStore store;

  /** The unindexed rows that are not written yet, newest batch first. */
  private final ArrayDeque<UnindexedRows> unwrittenBatches = new ArrayDeque<>(0);

  private List<RowSegment> segments = new ArrayList<>();

  /** The first of {@link #unwrittenBatches}, until it is drained. */
  private @Nullable UnindexedRows unindexedRows;

  private @Nullable RowSegment openSegment;
  private int openSegmentIndex;
  private long byteCount;

  DirtyRows(Keyspace keyspace, RowCache cache, StateStore store) {
    this.store = store;
    this.keyspace = keyspace;
    this.cache = cache;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Appends a row that the caller adds to the index, and returns its address. */
  long appendRow(long tableId, int hash, byte[] key, Row row, long storedDeadlineMicros) {
    RowSegment segment = segments.get(findSegmentIndex(key, row));
    return RowCache.createAddress(
        segment, segment.appendRow(tableId, hash, key, row, storedDeadlineMicros));
  }

  /** Appends a row without regard to earlier ones of its key. No dirty row may be indexed. */
  void appendUnindexedRow(int hash, byte[] key, Row row) {
    if (unindexedRows == null) {
      unindexedRows = new UnindexedRows(segments);
      unwrittenBatches.addFirst(unindexedRows);
    }
    int segmentIndex = findSegmentIndex(key, row);
    RowSegment segment = segments.get(segmentIndex);
    segment.indexed = false;
    segment.listed = true;
    unindexedRows.addRow(
        hash,
        segmentIndex,
        segment.appendRow(/* tableId= */ 0, hash, key, row, RowSegment.UNKNOWN_DEADLINE));
  }

  /** Keeps the rows of {@link #appendRow} out of the segments of unindexed rows. */
  void closeSegment() {
    openSegment = null;
  }

  /** Returns whether the store may lack a row of {@link #appendUnindexedRow}. */
  boolean hasUnindexedRows() {
    return !unwrittenBatches.isEmpty();
  }

  /** Returns the address of the last of those rows that has {@code key}, or {@code NO_ADDRESS}. */
  long findUnindexedAddress(int hash, byte[] key) {
    for (UnindexedRows rows : unwrittenBatches) {
      long address = rows.findAddress(hash, key);
      if (address != RowIndex.NO_ADDRESS) {
        return address;
      }
    }
    return RowIndex.NO_ADDRESS;
  }

  /** Returns the index of a segment with space for the row. */
  private int findSegmentIndex(byte[] key, Row row) {
    int rowBytes = RowSegment.computeRowBytes(key.length, row.valueLength());
    if (openSegment != null
        && openSegment.hasSpace(rowBytes)
        && !cache.needsDedicatedSegment(rowBytes)) {
      return openSegmentIndex;
    }
    // Segments start small, because a node can have thousands of tables with a few rows each.
    RowSegment segment = cache.createSegment(rowBytes, byteCount / 2, State.DIRTY);
    byteCount += segment.getByteCount();
    if (!segment.dedicated) {
      openSegment = segment;
      openSegmentIndex = segments.size();
    }
    segments.add(segment);
    return segments.size() - 1;
  }

  /** Drops a row of this table that a dirty row has replaced, unless the writer still needs it. */
  void discardRow(RowSegment segment, int offset) {
    if (segment.state == State.WRITING) {
      return;
    }
    segment.markSuperseded(offset);
    if (segment.dedicated && !segment.listed) {
      int releasedBytes = segment.releaseArray();
      cache.addBytes(-releasedBytes);
      byteCount -= segment.state == State.DIRTY ? releasedBytes : 0;
    }
  }

  /**
   * Adds the rows to {@code batch}. They become evictable when it is written.
   *
   * @param isRead whether the table's rows are being read
   * @param hasDeadlines whether the stored deadline index may have entries that no sweep has passed
   */
  void drainRows(StoreBatch batch, boolean isRead, boolean hasDeadlines) {
    List<RowSegment> drained = segments;
    UnindexedRows unindexed = unindexedRows;
    drained.forEach(segment -> segment.state = State.WRITING);
    batch.addChange(target -> writeRows(drained, unindexed, hasDeadlines, target));
    batch.addCallback(() -> drained.forEach(segment -> cache.addWrittenSegment(segment, isRead)));
    if (unindexed != null) {
      batch.addCallback(() -> unwrittenBatches.removeLastOccurrence(unindexed));
    }
    batch.addBytes(byteCount);
    segments = new ArrayList<>();
    unindexedRows = null;
    openSegment = null;
    byteCount = 0;
  }

  /** Runs on the writer. */
  private void writeRows(
      List<RowSegment> drained,
      @Nullable UnindexedRows unindexed,
      boolean hasDeadlines,
      StateStore.Batch batch) {
    SortedRows presentRows = new SortedRows();
    UnindexedRows.RowVisitor writer =
        (segment, offset) -> {
          if (!segment.isSuperseded(offset)) {
            writeRow(segment, offset, hasDeadlines, presentRows, batch);
          }
        };
    if (unindexed != null) {
      unindexed.visitLatestRows(writer);
    }
    for (RowSegment segment : drained) {
      int endOffset = segment.listed ? 0 : segment.endOffset;
      for (int offset = 0; offset < endOffset; offset = segment.getNextOffset(offset)) {
        writer.visitRow(segment, offset);
      }
    }
    presentRows.writeRows(keyspace, batch);
  }

  private void writeRow(
      RowSegment segment,
      int offset,
      boolean hasDeadlines,
      SortedRows presentRows,
      StateStore.Batch batch) {
    YieldPoints.yieldIfDue();
    Row row = segment.viewRow(offset);
    byte[] key = segment.copyKey(offset);
    long storedDeadlineMicros = segment.getStoredDeadlineMicros(offset);
    if (storedDeadlineMicros == RowSegment.UNKNOWN_DEADLINE) {
      storedDeadlineMicros = hasDeadlines ? readStoredDeadline(key) : 0;
    }
    if (row.isPresent()) {
      presentRows.addRow(key, row);
    } else {
      batch.delete(keyspace.createKey(Keyspace.KEYS, key));
    }
    if (storedDeadlineMicros != 0) {
      batch.delete(keyspace.createOrderedKey(Keyspace.DEADLINES, storedDeadlineMicros, key));
    }
    if (row.deadlineMicros() != 0) {
      batch.put(
          keyspace.createOrderedKey(Keyspace.DEADLINES, row.deadlineMicros(), key), key, 0, 0);
    }
  }

  /** Returns the TTL deadline of the stored row of {@code key}, or 0. Runs on the writer. */
  private long readStoredDeadline(byte[] key) {
    byte[] storeKey = keyspace.createKey(Keyspace.KEYS, key);
    try {
      byte[] stored =
          store.mayHaveDeadline(storeKey) ? store.getValues(List.of(storeKey)).getFirst() : null;
      return stored == null ? 0 : Row.decode(stored).deadlineMicros();
    } catch (DataDamagedException _) {
      return 0; // This batch replaces the row, and a sweep removes its index entry.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
