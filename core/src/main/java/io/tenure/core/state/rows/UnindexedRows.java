package io.tenure.core.state.rows;

import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;

/**
 * The rows of one batch that were appended without the {@link RowIndex}, in the order of their
 * changes. A key can have several.
 */
final class UnindexedRows {
  private static final int SEGMENT_INDEX_BITS = Integer.SIZE - RowCache.OFFSET_BITS;
  private static final int[] NO_LINKS = {};

  interface RowVisitor {
    void visitRow(RowSegment segment, int offset);
  }

  private final List<RowSegment> segments;

  /** Each has a row's hash, the index of its segment in {@link #segments}, and its offset. */
  private final LongArrayList entries = new LongArrayList();

  // Hash chains, newest first, which the first search builds. A link is an entry's index plus 1.
  private int[] buckets = NO_LINKS;
  private int[] links = NO_LINKS;

  UnindexedRows(List<RowSegment> segments) {
    this.segments = segments;
  }

  void addRow(int hash, int segmentIndex, int offset) {
    Objects.checkIndex(segmentIndex, 1 << SEGMENT_INDEX_BITS);
    entries.addLong(
        (long) hash << Integer.SIZE
            | (long) segmentIndex << RowCache.OFFSET_BITS
            | offset >>> RowSegment.ALIGNMENT_BITS);
  }

  /**
   * Returns the address of the last row of {@code key}, or {@link RowIndex#NO_ADDRESS}. No row may
   * be added afterwards.
   */
  long findAddress(int hash, byte[] key) {
    if (links.length == 0) {
      linkEntries();
    }
    for (int link = buckets[hash & (buckets.length - 1)]; link != 0; link = links[link - 1]) {
      long entry = entries.getLong(link - 1);
      if (getHash(entry) == hash && getSegment(entry).hasKey(RowCache.getOffset(entry), key)) {
        return RowCache.createAddress(getSegment(entry), RowCache.getOffset(entry));
      }
    }
    return RowIndex.NO_ADDRESS;
  }

  /** Reads no row, and so takes a few nanoseconds for each. */
  private void linkEntries() {
    buckets = new int[Integer.highestOneBit(entries.size()) * 2];
    links = new int[entries.size()];
    for (int i = 0; i < links.length; i++) {
      int bucketIndex = getHash(entries.getLong(i)) & (buckets.length - 1);
      links[i] = buckets[bucketIndex];
      buckets[bucketIndex] = i + 1;
    }
  }

  /** Visits the last row of each key. The writer may call it once no row is added. */
  void visitLatestRows(RowVisitor visitor) {
    // A slot holds the index of a visited entry plus 1.
    int[] slots = new int[Integer.highestOneBit(entries.size() + 1) * 4];
    int mask = slots.length - 1;
    for (int i = entries.size() - 1; i >= 0; i--) {
      long entry = entries.getLong(i);
      int slotIndex = getHash(entry) & mask;
      while (slots[slotIndex] != 0 && !hasSameKey(entry, entries.getLong(slots[slotIndex] - 1))) {
        slotIndex = (slotIndex + 1) & mask;
      }
      if (slots[slotIndex] == 0) {
        slots[slotIndex] = i + 1;
        visitor.visitRow(getSegment(entry), RowCache.getOffset(entry));
      }
    }
  }

  private boolean hasSameKey(long entry, long other) {
    return getHash(entry) == getHash(other)
        && getSegment(entry)
            .hasSameKey(RowCache.getOffset(entry), getSegment(other), RowCache.getOffset(other));
  }

  private RowSegment getSegment(long entry) {
    return segments.get((int) entry >>> RowCache.OFFSET_BITS);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
