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
    new Scan(fromKey, visitor, this::recordGap).readUpTo(snapshot, toKey);
  }

  void scanRowsInReverse(
      SharedSnapshot snapshot, byte[] fromKey, byte[] toKey, StateStore.RowVisitor visitor)
      throws RocksDBException {
    snapshot.readRange(
        fromKey,
        toKey,
        iterator -> {
          iterator.seekToLast();
          while (iterator.isValid() && visitor.visitRow(iterator.key(), iterator.value())) {
            iterator.prev();
          }
          return !iterator.isValid();
        });
  }

  /** Returns how many deleted or replaced entries this thread's scans have stepped over. */
  long countSkippedEntries() {
    return countSkippedEntries(database.getPerfContext());
  }

  private static long countSkippedEntries(PerfContext counts) {
    return counts.getInternalDeleteSkippedCount() + counts.getInternalKeySkippedCount();
  }

  /** One forward scan. */
  private final class Scan {
    private final StateStore.RowVisitor visitor;
    private final GapListener listener;
    private final PerfContext counts;
    private final byte[] fromKey;
    private byte @Nullable [] lastKey;
    private long gapStartCount;

    Scan(byte[] fromKey, StateStore.RowVisitor visitor, GapListener listener) {
      database.setPerfLevel(PerfLevel.ENABLE_COUNT);
      this.fromKey = fromKey;
      this.visitor = visitor;
      this.listener = listener;
      this.counts = database.getPerfContext();
      this.gapStartCount = countSkippedEntries(counts);
    }

    void readUpTo(SharedSnapshot snapshot, byte[] toKey) throws RocksDBException {
      for (byte[] startKey = fromKey; EmptyRanges.isBelow(startKey, toKey); ) {
        EmptyRanges.Range empty = emptyRanges.findRange(startKey, toKey, snapshot.sequence);
        byte[] seekKey = startKey;
        byte[] endKey = empty == null ? toKey : empty.fromKey();
        if (EmptyRanges.isBelow(startKey, endKey)
            && !snapshot.readRange(startKey, endKey, iterator -> readRows(iterator, seekKey))) {
          return;
        }
        gapStartCount -= SEEK_WEIGHT;
        startKey = empty == null ? toKey : empty.toKey();
      }
      long weight = countSkippedEntries(counts) - gapStartCount;
      if (weight >= EmptyRanges.MIN_NEW_WEIGHT) {
        listener.onGap(getGapStart(), toKey, weight);
      }
    }

    private boolean readRows(RocksIterator iterator, byte[] startKey) throws RocksDBException {
      for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
        byte[] key = iterator.key();
        long count = countSkippedEntries(counts);
        if (count - gapStartCount >= EmptyRanges.MIN_NEW_WEIGHT) {
          listener.onGap(getGapStart(), key, count - gapStartCount);
          count = countSkippedEntries(counts);
        }
        if (!visitor.visitRow(key, iterator.value())) {
          return false;
        }
        lastKey = key;
        gapStartCount = count;
      }
      return true;
    }

    private byte[] getGapStart() {
      return lastKey == null ? fromKey : EmptyRanges.getSuccessor(lastKey);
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
              (key, _) -> {
                endKey[0] = key;
                return false;
              },
              (_, _, _) -> {})
          .readUpTo(latest, toKey);
      if (EmptyRanges.isBelow(fromKey, endKey[0])) {
        emptyRanges.addRange(fromKey.clone(), endKey[0].clone(), latest.sequence, weight);
      }
    } finally {
      latest.removeView();
      writeLock.unlock();
    }
  }
}
