package io.tenure.core.state.format;

import io.tenure.runtime.StateStore;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The range of store keys that holds one copy of a partition's state. A snapshot is staged under
 * another {@code number}, and the partition's header row names the current one.
 *
 * <pre>
 * 0                                  format version and cluster id
 * 1 partition                        keyspace number and {@link PartitionHeader}
 * 2 partition                        the number of a keyspace that is being staged
 * 3 partition number section suffix  the rows of a keyspace
 * 4 partition                        the node whose snapshot the state is from, until a scrub confirms it
 * </pre>
 */
public record Keyspace(int partition, byte number) {
  public static final byte FORMAT_TAG = 0;
  public static final byte HEADER_TAG = 1;
  public static final byte STAGING_TAG = 2;
  private static final byte ROW_TAG = 3;
  public static final byte SOURCE_TAG = 4;

  // Sections, in the order in which they are restored.
  public static final int LEASES = 0;
  public static final int CLAIMS = 1;
  public static final int ATTACHMENTS = 2;
  public static final int REQUESTS = 3;
  public static final int DEADLINES = 4;
  public static final int KEYS = 5;
  public static final int TRANSACTIONS = 6;
  public static final int SECTION_COUNT = 7;

  public static final int SECTION_OFFSET = 4;
  public static final int SUFFIX_OFFSET = 5;

  public static int decodePartition(byte[] storeKey) {
    return ByteBuffer.wrap(storeKey).getChar(1);
  }

  /** Returns whether a replica keeps all rows of {@code section} in memory. */
  public static boolean isInMemory(int section) {
    return section < DEADLINES || section == TRANSACTIONS;
  }

  /** Returns whether {@code storeKey} is in the section {@link #KEYS} of a keyspace. */
  public static boolean isKeyRow(byte[] storeKey) {
    return storeKey.length >= SUFFIX_OFFSET
        && storeKey[0] == ROW_TAG
        && storeKey[SECTION_OFFSET] == KEYS;
  }

  /**
   * Returns false if the value of a key row has no TTL deadline, which is the third of the
   * variable-length numbers that it starts with.
   */
  public static boolean mayHaveDeadline(byte[] array, int valueOffset, int valueLength) {
    int skippedCount = 0;
    for (int offset = valueOffset; offset < valueOffset + valueLength; offset++) {
      if (skippedCount == 2) {
        return array[offset] != 0;
      }
      skippedCount += array[offset] >= 0 ? 1 : 0;
    }
    return true;
  }

  public byte[] getHeaderKey() {
    return new byte[] {HEADER_TAG, (byte) (partition >> 8), (byte) partition};
  }

  public byte[] getStagingKey() {
    return new byte[] {STAGING_TAG, (byte) (partition >> 8), (byte) partition};
  }

  public byte[] getSourceKey() {
    return new byte[] {SOURCE_TAG, (byte) (partition >> 8), (byte) partition};
  }

  public byte[] getSectionStart(int section) {
    return allocateKey(section, 0);
  }

  public byte[] createKey(int section, byte[] suffix) {
    byte[] key = allocateKey(section, suffix.length);
    System.arraycopy(suffix, 0, key, SUFFIX_OFFSET, suffix.length);
    return key;
  }

  /**
   * Returns a key that sorts by {@code order}, which is not negative, and then by {@code suffix}.
   */
  public byte[] createOrderedKey(int section, long order, byte... suffix) {
    return ByteBuffer.wrap(allocateKey(section, Long.BYTES + suffix.length))
        .position(SUFFIX_OFFSET)
        .putLong(order)
        .put(suffix)
        .array();
  }

  public static long decodeOrder(byte[] orderedKey) {
    return ByteBuffer.wrap(orderedKey).getLong(SUFFIX_OFFSET);
  }

  /** Returns the lowest key above all those that start with the row key {@code prefix}. */
  public static byte[] getPrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  public void deleteRows(StateStore.Batch batch) {
    batch.deleteRange(getSectionStart(0), getSectionStart(SECTION_COUNT));
  }

  public void deleteStagedRows(StateStore.Batch batch) {
    deleteRows(batch);
    batch.delete(getStagingKey());
  }

  private byte[] allocateKey(int section, int suffixLength) {
    byte[] key = new byte[SUFFIX_OFFSET + suffixLength];
    key[0] = ROW_TAG;
    key[1] = (byte) (partition >> 8);
    key[2] = (byte) partition;
    key[3] = number;
    key[SECTION_OFFSET] = (byte) section;
    return key;
  }
}
