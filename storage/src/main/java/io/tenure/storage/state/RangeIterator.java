package io.tenure.storage.state;

import java.nio.ByteBuffer;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * An iterator whose bounds can change before each seek. Reusing it saves its construction, and the
 * decompression of a block that two ranges share. Not thread-safe.
 */
final class RangeIterator implements AutoCloseable {
  final RocksIterator iterator;

  private final ByteBuffer lowerBuffer;
  private final ByteBuffer upperBuffer;
  private final DirectSlice lowerBound;
  private final DirectSlice upperBound;
  private final ReadOptions options;

  RangeIterator(RocksDB database, Snapshot snapshot, int maxBoundBytes) {
    lowerBuffer = ByteBuffer.allocateDirect(maxBoundBytes);
    upperBuffer = ByteBuffer.allocateDirect(maxBoundBytes);
    lowerBound = new DirectSlice(lowerBuffer, 0);
    upperBound = new DirectSlice(upperBuffer, 0);
    // A scan bypasses the block cache, so that a snapshot transfer does not evict hot rows.
    options =
        new ReadOptions()
            .setSnapshot(snapshot)
            .setIterateLowerBound(lowerBound)
            .setIterateUpperBound(upperBound)
            .setFillCache(false);
    iterator = database.newIterator(options);
  }

  int getMaxBoundBytes() {
    return lowerBuffer.capacity();
  }

  /** The next call on {@link #iterator} must be a seek. */
  void setBounds(byte[] fromKey, byte[] toKey) {
    lowerBuffer.put(0, fromKey);
    lowerBound.setLength(fromKey.length);
    upperBuffer.put(0, toKey);
    upperBound.setLength(toKey.length);
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    lowerBound.close();
    upperBound.close();
  }
}
