package io.tenure.storage.state;

import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * A RocksDB snapshot. Its methods are synchronized because the use of a released native handle
 * would crash the process.
 */
final class RocksView implements StateStore.View {
  private final RocksScanner scanner;
  private final SharedSnapshot snapshot;
  private final Consumer<RocksView> closeListener;
  private boolean used;
  private boolean closed;

  RocksView(SharedSnapshot snapshot, RocksScanner scanner, Consumer<RocksView> closeListener) {
    this.scanner = scanner;
    this.snapshot = snapshot;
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
    } finally {
      markUsed();
    }
  }

  private void markUsed() {
    if (!used) {
      used = true;
      snapshot.markViewUsed();
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      markUsed();
      snapshot.removeView();
      closeListener.accept(this);
    }
  }
}
