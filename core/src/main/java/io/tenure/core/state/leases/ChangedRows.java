package io.tenure.core.state.leases;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.log.Effect;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The rows of a {@link LeaseTable} that differ from the store. */
final class ChangedRows {
  private record RowVersion(MetadataRow<?> row, Effect effect, long deadlineIndex) {}

  private List<MetadataRow<?>> rows = new ArrayList<>();
  private long storedBytes;

  int getSize() {
    return rows.size();
  }

  /** Returns the sum of {@link MetadataRow#estimateStoredBytes}, with the removed rows. */
  long getStoredBytes() {
    return storedBytes;
  }

  void addRow(MetadataRow<?> row) {
    if (row.changedRowIndex < 0) {
      row.changedRowIndex = rows.size();
      rows.add(row);
      storedBytes += row.estimateStoredBytes();
    }
  }

  /** A row that ends before it is stored never reaches the store. */
  void markRemoved(MetadataRow<?> row) {
    row.removed = true;
    if (row.stored) {
      addRow(row);
      return;
    }
    storedBytes -= row.estimateStoredBytes();
    MetadataRow<?> last = rows.removeLast();
    if (row.changedRowIndex < rows.size()) {
      last.changedRowIndex = row.changedRowIndex;
      rows.set(row.changedRowIndex, last);
    }
  }

  /**
   * Copies only what can change. The writer encodes the rows, so the event loop has little work for
   * each, and the batch holds no copy of a name that no memory limit would count.
   */
  void drainRows(Keyspace keyspace, long agesIndex, StoreBatch batch) {
    if (rows.isEmpty()) {
      return;
    }
    List<MetadataRow<?>> removedRows = new ArrayList<>();
    List<RowVersion> versions = new ArrayList<>(rows.size());
    long byteCount = 0;
    for (MetadataRow<?> row : rows) {
      markStored(row);
      if (row.removed) {
        removedRows.add(row);
      } else {
        versions.add(new RowVersion(row, row.toEffect(), row.getStoredDeadlineIndex(agesIndex)));
        byteCount += row.estimateStoredBytes();
      }
    }
    rows = new ArrayList<>();
    storedBytes = 0;
    batch.addBytes(byteCount);
    batch.addChange(target -> writeRows(keyspace, removedRows, versions, target));
  }

  private static void writeRows(
      Keyspace keyspace,
      List<MetadataRow<?>> removedRows,
      List<RowVersion> versions,
      StateStore.Batch target) {
    // A removed row and its successor may have the same store key.
    removedRows.forEach(row -> target.delete(row.createStoreKey(keyspace)));
    // The store inserts neighbouring keys faster.
    versions.sort(Comparator.comparingLong(version -> version.effect.leaseId()));
    ByteWriter value = new ByteWriter();
    for (RowVersion version : versions) {
      value.truncate(0);
      version.effect.encode(value);
      Lease.encodeDeadlineIndex(version.deadlineIndex, value);
      target.put(version.row.createStoreKey(keyspace), value.toByteArray(), 0, value.getSize());
    }
  }

  void markAllStored() {
    rows.forEach(ChangedRows::markStored);
    rows = new ArrayList<>();
    storedBytes = 0;
  }

  private static void markStored(MetadataRow<?> row) {
    row.stored = true;
    row.changedRowIndex = -1;
  }
}
