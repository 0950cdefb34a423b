package io.tenure.storage.state;

import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * The snapshot of all views that were opened between two writes, as a scan of many partitions opens
 * them. They pass one iterator on. Thread-safe.
 */
final class SharedSnapshot {
  interface RangeReader {
    /** Returns whether it reached the end of the range. */
    boolean readRows(RocksIterator iterator) throws RocksDBException;
  }

  /** Lets the next range have somewhat longer bounds. */
  private static final int SPARE_BOUND_BYTES = 32;

  final long sequence;

  private final RocksDB database;
  private final Snapshot snapshot;
  private int viewCount = 1;

  /** An iterator pins memtables and files, so one is kept only for views that have not scanned. */
  private int unusedViewCount = 1;

  private @Nullable RangeIterator idleIterator;

  /** Creates a snapshot for one view. */
  SharedSnapshot(RocksDB database) {
    this.database = database;
    this.snapshot = database.getSnapshot();
    this.sequence = snapshot.getSequenceNumber();
  }

  /** Returns false if this snapshot is released, or lacks a write. */
  synchronized boolean tryAddView() {
    if (viewCount == 0 || sequence != database.getLatestSequenceNumber()) {
      return false;
    }
    viewCount++;
    unusedViewCount++;
    return true;
  }

  /** Each view calls it once, after its first scan or before {@link #removeView}. */
  synchronized void markViewUsed() {
    if (--unusedViewCount == 0 && idleIterator != null) {
      idleIterator.close();
      idleIterator = null;
    }
  }

  synchronized void removeView() {
    if (--viewCount == 0) {
      database.releaseSnapshot(snapshot);
    }
  }

  /** Runs {@code reader} with an iterator over the range, which must seek first. */
  boolean readRange(byte[] fromKey, byte[] toKey, RangeReader reader) throws RocksDBException {
    RangeIterator range = acquireIterator(fromKey, toKey);
    boolean succeeded = false;
    try {
      boolean result = reader.readRows(range.iterator);
      range.iterator.status();
      succeeded = true;
      return result;
    } finally {
      releaseIterator(range, /* reusable= */ succeeded);
    }
  }

  private synchronized RangeIterator acquireIterator(byte[] fromKey, byte[] toKey) {
    int boundBytes = Math.max(fromKey.length, toKey.length);
    RangeIterator iterator = idleIterator;
    idleIterator = null;
    if (iterator != null && iterator.getMaxBoundBytes() < boundBytes) {
      iterator.close();
      iterator = null;
    }
    if (iterator == null) {
      iterator = new RangeIterator(database, snapshot, boundBytes + SPARE_BOUND_BYTES);
    }
    iterator.setBounds(fromKey, toKey);
    return iterator;
  }

  private synchronized void releaseIterator(RangeIterator iterator, boolean reusable) {
    if (reusable && unusedViewCount > 0 && idleIterator == null) {
      idleIterator = iterator;
    } else {
      iterator.close();
    }
  }
}
