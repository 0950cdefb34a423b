package io.tenure.core.state.rows;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects puts and passes them on in key order, in which the store inserts them faster. It sorts
 * numbers made of key bytes, because comparing scattered keys mostly waits for memory.
 */
final class SortedRows {
  private static final int INDEX_BITS = 23;
  private static final int BYTES_PER_PASS = 5;

  /** Sorting deeper into equal prefixes would not speed up the store. */
  private static final int MAX_SORTED_KEY_BYTES = 80;

  private final List<byte[]> keys = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();

  /** Adds a present row, for a key that no earlier row has. */
  void addRow(byte[] key, Row row) {
    keys.add(key);
    rows.add(row);
  }

  void writeRows(Keyspace keyspace, StateStore.Batch batch) {
    int rowCount = rows.size();
    Invariants.checkInvariant(rowCount <= 1 << INDEX_BITS, "rowCount %d is too large", rowCount);
    long[] order = new long[rowCount];
    Arrays.setAll(order, index -> index);
    sortRange(order, 0, rowCount, 0);
    ByteWriter value = new ByteWriter();
    for (long element : order) {
      int index = getIndex(element);
      value.truncate(0);
      rows.get(index).encode(value);
      batch.put(
          keyspace.createKey(Keyspace.KEYS, keys.get(index)), value.getArray(), 0, value.getSize());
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
    byte[] key = keys.get(index);
    long bytes = 0;
    for (int offset = keyOffset; offset < keyOffset + BYTES_PER_PASS; offset++) {
      bytes = (bytes << Byte.SIZE) | (offset < key.length ? key[offset] & 0xFF : 0);
    }
    return bytes;
  }

  private static int getIndex(long element) {
    return (int) element & ((1 << INDEX_BITS) - 1);
  }
}
