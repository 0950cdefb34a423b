package io.tenure.storage.state;

import io.tenure.runtime.StateStore;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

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

  void scanRows(Snapshot snapshot, byte[] fromKey, byte[] toKey, StateStore.RowVisitor visitor)
      throws RocksDBException {
    scanRows(snapshot, fromKey, toKey, visitor, this::recordGap);
  }

  void scanRowsInReverse(
      Snapshot snapshot, byte[] fromKey, byte[] toKey, StateStore.RowVisitor visitor)
      throws RocksDBException {
    try (Slice lowerBound = new Slice(fromKey);
        Slice upperBound = new Slice(toKey);
        ReadOptions options =
            new ReadOptions()
                .setSnapshot(snapshot)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setFillCache(false);
        RocksIterator iterator = database.newIterator(options)) {
      iterator.seekToLast();
      while (iterator.isValid() && visitor.visitRow(iterator.key(), iterator.value())) {
        iterator.prev();
      }
      iterator.status();
    }
  }

  /** Returns how many deleted or replaced entries this thread's scans have stepped over. */
  long countSkippedEntries() {
    return countSkippedEntries(database.getPerfContext());
  }

  private static long countSkippedEntries(PerfContext counts) {
    return counts.getInternalDeleteSkippedCount() + counts.getInternalKeySkippedCount();
  }

  private void scanRows(
      @Nullable Snapshot snapshot,
      byte[] fromKey,
      byte[] toKey,
      StateStore.RowVisitor visitor,
      GapListener listener)
      throws RocksDBException {
    database.setPerfLevel(PerfLevel.ENABLE_COUNT);
    PerfContext counts = database.getPerfContext();
    long sequence = snapshot == null ? Long.MAX_VALUE : snapshot.getSequenceNumber();
    byte[] lastKey = null;
    long gapStartCount = countSkippedEntries(counts);
    for (byte[] startKey = fromKey; EmptyRanges.isBelow(startKey, toKey); ) {
      EmptyRanges.Range empty = emptyRanges.findRange(startKey, toKey, sequence);
      byte[] endKey = empty == null ? toKey : empty.fromKey();
      if (EmptyRanges.isBelow(startKey, endKey)) {
        // A scan bypasses the block cache, so that a snapshot transfer does not evict hot rows.
        try (Slice upperBound = new Slice(endKey);
            ReadOptions options =
                new ReadOptions()
                    .setSnapshot(snapshot)
                    .setIterateUpperBound(upperBound)
                    .setFillCache(false);
            RocksIterator iterator = database.newIterator(options)) {
          for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
            byte[] key = iterator.key();
            long count = countSkippedEntries(counts);
            if (count - gapStartCount >= EmptyRanges.MIN_NEW_WEIGHT) {
              listener.onGap(getGapStart(fromKey, lastKey), key, count - gapStartCount);
              count = countSkippedEntries(counts);
            }
            if (!visitor.visitRow(key, iterator.value())) {
              return;
            }
            lastKey = key;
            gapStartCount = count;
          }
          iterator.status();
        }
      }
      gapStartCount -= SEEK_WEIGHT;
      startKey = empty == null ? toKey : empty.toKey();
    }
    long weight = countSkippedEntries(counts) - gapStartCount;
    if (weight >= EmptyRanges.MIN_NEW_WEIGHT) {
      listener.onGap(getGapStart(fromKey, lastKey), toKey, weight);
    }
  }

  private static byte[] getGapStart(byte[] fromKey, byte @Nullable [] lastKey) {
    return lastKey == null ? fromKey : EmptyRanges.getSuccessor(lastKey);
  }

  /** Records the part of a view's gap that is still empty, unless a write is in progress. */
  private void recordGap(byte[] fromKey, byte[] toKey, long weight) throws RocksDBException {
    if (writeLock.isHeldByCurrentThread() || !writeLock.tryLock()) {
      return;
    }
    try {
      byte[][] endKey = {toKey};
      scanRows(
          null,
          fromKey,
          toKey,
          (key, _) -> {
            endKey[0] = key;
            return false;
          },
          (_, _, _) -> {});
      if (EmptyRanges.isBelow(fromKey, endKey[0])) {
        emptyRanges.addRange(
            fromKey.clone(), endKey[0].clone(), database.getLatestSequenceNumber(), weight);
      }
    } finally {
      writeLock.unlock();
    }
  }
}
