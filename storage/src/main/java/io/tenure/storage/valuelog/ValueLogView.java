package io.tenure.storage.valuelog;

import io.tenure.core.state.format.DamagedRowException;
import io.tenure.core.state.format.UnreadableRowException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A view of the ordered store, with the locations that its markers had when it was opened. */
final class ValueLogView implements StateStore.View {
  /** A scan reads ahead by twice as many rows each time, up to these limits. */
  private static final int MAX_READ_AHEAD_ROWS = 64;

  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  private final StateStore.View orderedView;
  private final ValueLog log;
  private final KeyHasher hasher;
  private final byte[] lowerKey;
  private final byte[] upperKey;
  private final Consumer<ValueLogView> closeListener;
  private final Map<Long, UndoTable> undoTablesByGroup = new HashMap<>();
  private boolean closed;

  /** The caller holds the commit lock. */
  ValueLogView(
      StateStore ordered,
      ValueLog log,
      RowIndex index,
      byte[] lowerKey,
      byte[] upperKey,
      Consumer<ValueLogView> closeListener)
      throws IOException {
    this.orderedView = ordered.openView();
    this.log = log;
    this.hasher = index.hasher;
    this.lowerKey = lowerKey.clone();
    this.upperKey = limitKey(upperKey).clone();
    this.closeListener = closeListener;
    for (RowGroup group : index.findGroups(lowerKey, upperKey)) {
      undoTablesByGroup.put(group.id, group.addUndoTable());
    }
  }

  /** Returns the end of a range without the rows of the index. */
  static byte[] limitKey(byte[] toKey) {
    return Arrays.compareUnsigned(toKey, IndexJournal.FIRST_KEY) < 0
        ? toKey
        : IndexJournal.FIRST_KEY;
  }

  @Override
  public synchronized void scanRows(
      byte[] fromKey, byte[] toKey, boolean reverse, StateStore.RowVisitor visitor)
      throws IOException {
    Invariants.checkInvariant(!closed, "the state store view is closed");
    byte[] endKey = limitKey(toKey);
    if (Arrays.compareUnsigned(fromKey, endKey) >= 0) {
      return;
    }
    Invariants.checkInvariant(
        Arrays.compareUnsigned(lowerKey, fromKey) <= 0
            && Arrays.compareUnsigned(endKey, upperKey) <= 0,
        "a scan is outside the range of its view");
    try (RowReads reads = new RowReads(log)) {
      Scan scan = new Scan(reads, visitor);
      orderedView.scanRows(fromKey, endKey, reverse, scan);
      scan.visitReadRows();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      undoTablesByGroup.values().forEach(undoTable -> undoTable.group.removeUndoTable(undoTable));
      closeListener.accept(this);
      orderedView.close();
    }
  }

  private final class Scan implements StateStore.RowVisitor {
    private final RowReads reads;
    private final StateStore.RowVisitor visitor;
    private int readAheadRows = 1;
    private boolean stopped;

    Scan(RowReads reads, StateStore.RowVisitor visitor) {
      this.reads = reads;
      this.visitor = visitor;
    }

    @Override
    public boolean visitRow(byte[] key, byte[] value) {
      if (BatchWriter.isMarker(key, value)) {
        UndoTable undoTable = undoTablesByGroup.get(RowGroup.computeId(key));
        long location =
            undoTable == null
                ? Location.NONE
                : undoTable.group.acquireLocation(
                    hasher.computeHash(key), undoTable, /* mayBlock= */ true);
        if (location == Location.NONE) {
          reads.addValue(key, null);
        } else if (Location.getRecordBytes(location) > LARGE_VALUE_BYTES) {
          addLargeRow(key, location);
        } else {
          reads.addLocation(key, location);
        }
      } else {
        reads.addValue(key, value);
      }
      if (reads.getRowCount() >= readAheadRows || reads.getByteCount() >= MAX_READ_AHEAD_BYTES) {
        readAheadRows = Math.min(MAX_READ_AHEAD_ROWS, 2 * readAheadRows);
        visitReadRows();
      }
      return !stopped;
    }

    /** Reads the value only if the visitor accepts it after the earlier rows. */
    private void addLargeRow(byte[] key, long location) {
      boolean accepted = false;
      try {
        visitReadRows();
        accepted = !stopped && visitor.acceptLargeRow(key);
      } finally {
        if (accepted) {
          reads.addLocation(key, location);
        } else {
          stopped = true;
          log.getSegment(location).releaseReference();
        }
      }
    }

    void visitReadRows() {
      try {
        for (int i = 0; i < reads.getRowCount() && !stopped; i++) {
          byte[] value;
          try {
            value = reads.getValue(i);
          } catch (UnreadableDataException failure) {
            throw new UnreadableRowException(reads.getKey(i), failure);
          }
          if (value == null) {
            throw new DamagedRowException(reads.getKey(i));
          }
          stopped = !visitor.visitRow(reads.getKey(i), value);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      reads.removeRows();
    }
  }
}
