package io.tenure.core.state.rows;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.core.state.rows.RowSegment.State;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments with a table's rows that changed since its last write-back. */
final class DirtyRows {
  private final Keyspace keyspace;
  private final RowCache cache;
  private final StateStore store;

  private List<RowSegment> segments = new ArrayList<>();
  private @Nullable RowSegment openSegment;
  private long byteCount;

  DirtyRows(Keyspace keyspace, RowCache cache, StateStore store) {
    this.store = store;
    this.keyspace = keyspace;
    this.cache = cache;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a segment with space for {@code rowBytes}. */
  RowSegment getSegment(int rowBytes) {
    RowSegment segment = cache.needsDedicatedSegment(rowBytes) ? null : openSegment;
    if (segment == null || !segment.hasSpace(rowBytes)) {
      // Segments start small, because a node can have thousands of tables with a few rows each.
      segment = cache.createSegment(rowBytes, byteCount / 2, State.DIRTY);
      segments.add(segment);
      byteCount += segment.getByteCount();
      openSegment = segment.dedicated ? openSegment : segment;
    }
    return segment;
  }

  /** Drops a row of this table that a dirty row has replaced, unless the writer still needs it. */
  void discardRow(RowSegment segment, int offset) {
    if (segment.state == State.WRITING) {
      return;
    }
    segment.markSuperseded(offset);
    if (segment.dedicated) {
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
    drained.forEach(segment -> segment.state = State.WRITING);
    batch.addChange(target -> writeRows(drained, hasDeadlines, target));
    batch.addCallback(() -> drained.forEach(segment -> cache.addWrittenSegment(segment, isRead)));
    batch.addBytes(byteCount);
    segments = new ArrayList<>();
    openSegment = null;
    byteCount = 0;
  }

  /** Runs on the writer. */
  private void writeRows(List<RowSegment> drained, boolean hasDeadlines, StateStore.Batch batch) {
    SortedRows presentRows = new SortedRows();
    for (RowSegment segment : drained) {
      for (int offset = 0; offset < segment.endOffset; offset = segment.getNextOffset(offset)) {
        if (segment.isSuperseded(offset)) {
          continue;
        }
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
    }
    presentRows.writeRows(keyspace, batch);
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
