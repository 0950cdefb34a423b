package io.tenure.storage.state;

import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.function.Consumer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * A RocksDB snapshot. Its methods are synchronized because the use of a released native handle
 * would crash the process.
 */
final class RocksView implements StateStore.View {
  private final RocksDB database;
  private final RocksScanner scanner;
  private final Snapshot snapshot;
  private final Consumer<RocksView> closeListener;
  private boolean closed;

  RocksView(RocksDB database, RocksScanner scanner, Consumer<RocksView> closeListener) {
    this.database = database;
    this.scanner = scanner;
    this.snapshot = database.getSnapshot();
    this.closeListener = closeListener;
  }

  @Override
  public synchronized void scanRows(
      byte[] fromKey, byte[] toKey, boolean reverse, StateStore.RowVisitor visitor)
      throws IOException {
    Invariants.checkInvariant(!closed, "the state store view is closed");
    try {
      if (reverse) {
        scanner.scanRowsInReverse(snapshot, fromKey, toKey, visitor);
      } else {
        scanner.scanRows(snapshot, fromKey, toKey, visitor);
      }
    } catch (RocksDBException failure) {
      throw RocksCalls.translateFailure(failure);
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      database.releaseSnapshot(snapshot);
      closeListener.accept(this);
    }
  }
}
