package io.tenure.core.state.rows;

import java.util.ArrayDeque;

/**
 * Bounds the memory of all of a node's {@link RowTable}s, by second-chance eviction of unpinned
 * entries.
 */
public final class RowCache {
  public final long hashSeed;

  private final long capacityBytes;
  private final ArrayDeque<CacheEntry> evictionQueue = new ArrayDeque<>();
  private long usedBytes;

  public RowCache(long capacityBytes, long hashSeed) {
    this.hashSeed = hashSeed;
    this.capacityBytes = capacityBytes;
  }

  void addEntry(CacheEntry entry) {
    usedBytes += entry.getByteCount();
  }

  void setCommittedRow(CacheEntry entry, Row row) {
    usedBytes -= entry.getByteCount();
    entry.setCommittedRow(row);
    usedBytes += entry.getByteCount();
  }

  void unpinEntry(CacheEntry entry) {
    if (--entry.pinCount == 0 && !entry.inEvictionQueue) {
      entry.inEvictionQueue = true;
      evictionQueue.add(entry);
    }
  }

  /** Evicts down to the capacity. The caller must not hold an unpinned entry. */
  public void evictEntries() {
    while (usedBytes > capacityBytes && !evictionQueue.isEmpty()) {
      CacheEntry entry = evictionQueue.remove();
      if (entry.pinCount > 0) {
        entry.inEvictionQueue = false;
      } else if (entry.referenced) {
        entry.referenced = false;
        evictionQueue.add(entry);
      } else {
        entry.table.removeEntry(entry);
        usedBytes -= entry.getByteCount();
      }
    }
  }

  public long getUsedBytes() {
    return usedBytes;
  }
}
