package io.tenure.core.state.leases;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.log.Effect;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The rows of a {@link LeaseTable} that differ from the store. */
final class ChangedRows {
  private List<MetadataRow<?>> rows = new ArrayList<>();

  int getSize() {
    return rows.size();
  }

  void addRow(MetadataRow<?> row) {
    if (row.changedRowIndex < 0) {
      row.changedRowIndex = rows.size();
      rows.add(row);
    }
  }

  /** A row that ends before it is stored never reaches the store. */
  void markRemoved(MetadataRow<?> row) {
    row.removed = true;
    if (row.stored) {
      addRow(row);
      return;
    }
    MetadataRow<?> last = rows.removeLast();
    if (row.changedRowIndex < rows.size()) {
      last.changedRowIndex = row.changedRowIndex;
      rows.set(row.changedRowIndex, last);
    }
  }

  void drainRows(Keyspace keyspace, long agesIndex, StoreBatch batch) {
    // A removed row and its successor may have the same store key.
    rows.stream()
        .filter(row -> row.removed)
        .forEach(row -> batch.deleteRow(row.createStoreKey(keyspace)));
    ByteWriter value = new ByteWriter();
    for (MetadataRow<?> row : rows) {
      if (!row.removed) {
        putRow(keyspace, row, row.getStoredDeadlineIndex(agesIndex), value, batch);
      }
    }
    markAllStored();
  }

  /**
   * The writer encodes the row again. Until then the batch shares the row's name, of which the
   * encoding has two copies that no memory limit counts.
   */
  private static void putRow(
      Keyspace keyspace,
      MetadataRow<?> row,
      long deadlineIndex,
      ByteWriter buffer,
      StoreBatch batch) {
    Effect effect = row.toEffect();
    buffer.truncate(0);
    effect.encode(buffer);
    batch.addBytes((long) row.createStoreKey(keyspace).length + buffer.getSize());
    batch.addChange(
        target -> {
          ByteWriter value = new ByteWriter();
          effect.encode(value);
          Lease.encodeDeadlineIndex(deadlineIndex, value);
          target.put(row.createStoreKey(keyspace), value.toByteArray(), 0, value.getSize());
        });
  }

  void markAllStored() {
    for (MetadataRow<?> row : rows) {
      row.stored = true;
      row.changedRowIndex = -1;
    }
    rows = new ArrayList<>();
  }
}
