package io.tenure.core.state.rows;

import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;

/**
 * The rows of one batch that the {@link RowIndex} lacks, in the order of their changes. A key can
 * have several.
 */
final class UnindexedRows {
  private static final int SEGMENT_INDEX_BITS = Integer.SIZE - RowCache.OFFSET_BITS;

  interface RowVisitor {
    void visitRow(RowSegment segment, int offset);
  }

  private final List<RowSegment> segments;

  /** Each has a row's hash, the index of its segment in {@link #segments}, and its offset. */
  private final LongArrayList entries = new LongArrayList();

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

  List<RowSegment> getSegments() {
    return segments;
  }

  /** Visits every row, oldest first. */
  void visitRows(RowVisitor visitor) {
    for (int i = 0; i < entries.size(); i++) {
      visitEntry(entries.getLong(i), visitor);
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
        visitEntry(entry, visitor);
      }
    }
  }

  private void visitEntry(long entry, RowVisitor visitor) {
    visitor.visitRow(getSegment(entry), RowCache.getOffset(entry));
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
