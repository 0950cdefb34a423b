package io.tenure.storage.state;

import io.tenure.runtime.StateStore;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Scans a database around its {@link EmptyRanges}, and records those that it passes through. */
final class RocksScanner {
  /** The cost of an iterator's creation, in skipped entries. */
  private static final int SEEK_WEIGHT = 32;

  private interface GapListener {
    void onGap(byte[] fromKey, byte[] toKey, long weight) throws RocksDBException;
  }

  final EmptyRanges emptyRanges = new EmptyRanges();

  /** Held from before a batch's keys are excluded from the ranges until it is written. */
  final ReentrantLock writeLock = new ReentrantLock();

  private final RocksDB database;

  RocksScanner(RocksDB database) {
    this.database = database;
  }

  void scanRows(
      SharedSnapshot snapshot, byte[] fromKey, byte[] toKey, StateStore.RowVisitor visitor)
      throws RocksDBException {
    new Scan(fromKey, toKey, visitor, this::recordGap).readForward(snapshot);
  }

  void scanRowsInReverse(
      SharedSnapshot snapshot, byte[] fromKey, byte[] toKey, StateStore.RowVisitor visitor)
      throws RocksDBException {
    new Scan(fromKey, toKey, visitor, this::recordGap).readInReverse(snapshot);
  }

  /** Returns how many deleted or replaced entries this thread's scans have stepped over. */
  long countSkippedEntries() {
    return countSkippedEntries(database.getPerfContext());
  }

  private static long countSkippedEntries(PerfContext counts) {
    return counts.getInternalDeleteSkippedCount() + counts.getInternalKeySkippedCount();
  }

  /** One scan, in either direction. */
  private final class Scan {
    private final StateStore.RowVisitor visitor;
    private final GapListener listener;
    private final PerfContext counts;
    private final byte[] fromKey;
    private final byte[] toKey;
    private byte @Nullable [] lastKey;
    private long gapStartCount;

    Scan(byte[] fromKey, byte[] toKey, StateStore.RowVisitor visitor, GapListener listener) {
      database.setPerfLevel(PerfLevel.ENABLE_COUNT);
      this.fromKey = fromKey;
      this.toKey = toKey;
      this.visitor = visitor;
      this.listener = listener;
      this.counts = database.getPerfContext();
      this.gapStartCount = countSkippedEntries(counts);
    }

    void readForward(SharedSnapshot snapshot) throws RocksDBException {
      for (byte[] startKey = fromKey; EmptyRanges.isBelow(startKey, toKey); ) {
        EmptyRanges.Range empty = emptyRanges.findRange(startKey, toKey, snapshot.sequence);
        byte[] endKey = empty == null ? toKey : empty.fromKey();
        if (!readRange(snapshot, startKey, endKey, /* reverse= */ false)) {
          return;
        }
        startKey = empty == null ? toKey : empty.toKey();
      }
      endGap(null, /* reverse= */ false);
    }

    void readInReverse(SharedSnapshot snapshot) throws RocksDBException {
      for (byte[] endKey = toKey; EmptyRanges.isBelow(fromKey, endKey); ) {
        EmptyRanges.Range empty = emptyRanges.findLastRange(fromKey, endKey, snapshot.sequence);
        byte[] startKey = empty == null ? fromKey : empty.toKey();
        if (!readRange(snapshot, startKey, endKey, /* reverse= */ true)) {
          return;
        }
        endKey = empty == null ? fromKey : empty.fromKey();
      }
      endGap(null, /* reverse= */ true);
    }

    /** Returns false if the visitor has ended the scan. */
    private boolean readRange(
        SharedSnapshot snapshot, byte[] startKey, byte[] endKey, boolean reverse)
        throws RocksDBException {
      boolean continued =
          !EmptyRanges.isBelow(startKey, endKey)
              || snapshot.readRange(
                  startKey, endKey, iterator -> readRows(iterator, startKey, reverse));
      gapStartCount -= SEEK_WEIGHT;
      return continued;
    }

    private boolean readRows(RocksIterator iterator, byte[] startKey, boolean reverse)
        throws RocksDBException {
      if (reverse) {
        iterator.seekToLast();
      } else {
        iterator.seek(startKey);
      }
      while (iterator.isValid()) {
        byte[] key = iterator.key();
        endGap(key, reverse);
        if (!visitor.visitRow(key, iterator.value())) {
          return false;
        }
        lastKey = key;
        if (reverse) {
          iterator.prev();
        } else {
          iterator.next();
        }
      }
      return true;
    }

    /** Reports the keys between the last row and {@code key}, or the end of the scan if null. */
    private void endGap(byte @Nullable [] key, boolean reverse) throws RocksDBException {
      long count = countSkippedEntries(counts);
      if (count - gapStartCount >= EmptyRanges.MIN_NEW_WEIGHT) {
        byte[] lowerKey = reverse ? key : lastKey;
        byte[] upperKey = reverse ? lastKey : key;
        listener.onGap(
            lowerKey == null ? fromKey : EmptyRanges.getSuccessor(lowerKey),
            upperKey == null ? toKey : upperKey,
            count - gapStartCount);
        count = countSkippedEntries(counts);
      }
      gapStartCount = count;
    }
  }

  /** Records the part of a view's gap that is still empty, unless a write is in progress. */
  private void recordGap(byte[] fromKey, byte[] toKey, long weight) throws RocksDBException {
    if (writeLock.isHeldByCurrentThread() || !writeLock.tryLock()) {
      return;
    }
    SharedSnapshot latest = new SharedSnapshot(database);
    try {
      latest.markViewUsed();
      byte[][] endKey = {toKey};
      new Scan(
              fromKey,
              toKey,
              (key, _) -> {
                endKey[0] = key;
                return false;
              },
              (_, _, _) -> {})
          .readForward(latest);
      if (EmptyRanges.isBelow(fromKey, endKey[0])) {
        emptyRanges.addRange(fromKey.clone(), endKey[0].clone(), latest.sequence, weight);
      }
    } finally {
      latest.removeView();
      writeLock.unlock();
    }
  }
}
