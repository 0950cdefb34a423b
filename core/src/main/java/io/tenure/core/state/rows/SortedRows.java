package io.tenure.core.state.rows;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.util.Arrays;

/**
 * Collects puts in one array and passes them on in key order, in which the store inserts them
 * faster. It sorts numbers made of key bytes, because comparing scattered keys mostly waits for
 * memory.
 */
final class SortedRows {
  private static final int INDEX_BITS = 23;
  private static final int BYTES_PER_PASS = 5;

  /** Sorting deeper into equal prefixes would not speed up the store. */
  private static final int MAX_SORTED_KEY_BYTES = 80;

  private final ByteWriter rows = new ByteWriter();

  /** The start of each row's key and of its value, then the end of the last row. */
  private final int[] offsets;

  private int rowCount;

  SortedRows(int maxRowCount) {
    Invariants.checkInvariant(
        maxRowCount <= 1 << INDEX_BITS, "maxRowCount %d is too large", maxRowCount);
    offsets = new int[2 * maxRowCount + 1];
  }

  /** Adds a present row whose array starts with its key, which no earlier row has. */
  void addRow(Row row) {
    rows.writeRaw(row.array(), 0, row.valueOffset());
    offsets[2 * rowCount + 1] = rows.getSize();
    row.encode(rows);
    offsets[2 * ++rowCount] = rows.getSize();
  }

  void writeRows(Keyspace keyspace, StateStore.Batch batch) {
    long[] order = new long[rowCount];
    Arrays.setAll(order, index -> index);
    sortRange(order, 0, rowCount, 0);
    for (long element : order) {
      int index = getIndex(element);
      int valueOffset = offsets[2 * index + 1];
      byte[] key = Arrays.copyOfRange(rows.getArray(), offsets[2 * index], valueOffset);
      batch.put(
          keyspace.createKey(Keyspace.KEYS, key),
          rows.getArray(),
          valueOffset,
          offsets[2 * index + 2] - valueOffset);
    }
  }

  /** Sorts elements whose keys are equal before {@code keyOffset}. */
  private void sortRange(long[] order, int fromIndex, int toIndex, int keyOffset) {
    if (toIndex - fromIndex < 2 || keyOffset >= MAX_SORTED_KEY_BYTES) {
      return;
    }
    for (int i = fromIndex; i < toIndex; i++) {
      int index = getIndex(order[i]);
      order[i] = (readKeyBytes(index, keyOffset) << INDEX_BITS) | index;
    }
    Arrays.sort(order, fromIndex, toIndex);
    for (int start = fromIndex, end; start < toIndex; start = end) {
      end = start + 1;
      while (end < toIndex && order[end] >>> INDEX_BITS == order[start] >>> INDEX_BITS) {
        end++;
      }
      sortRange(order, start, end, keyOffset + BYTES_PER_PASS);
    }
  }

  /** Returns the bytes of one pass, with zeros after the key's end. */
  private long readKeyBytes(int index, int keyOffset) {
    byte[] array = rows.getArray();
    int start = offsets[2 * index] + keyOffset;
    long bytes = 0;
    for (int offset = start; offset < start + BYTES_PER_PASS; offset++) {
      bytes = (bytes << Byte.SIZE) | (offset < offsets[2 * index + 1] ? array[offset] & 0xFF : 0);
    }
    return bytes;
  }

  private static int getIndex(long element) {
    return (int) element & ((1 << INDEX_BITS) - 1);
  }
}
