package io.tenure.core.state.rows;

import java.util.Arrays;

/**
 * Maps hashes to row addresses by linear probing, with no object per row. A hash's top bits select
 * one of many shards, so that a resize is short. A slot holds the other bits and the address.
 */
final class RowIndex {
  /** Tells the keys of one hash apart. */
  interface KeyMatcher {
    boolean hasKey(long address, long tableId, byte[] key);
  }

  static final int ADDRESS_BITS = 40;
  static final long NO_ADDRESS = 0;

  private static final int TAG_BITS = Long.SIZE - ADDRESS_BITS;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
  private static final int MAX_SHARD_COUNT = 1 << (Integer.SIZE - TAG_BITS);
  private static final int CACHE_BYTES_PER_SHARD = 256 << 10;
  private static final int MIN_SLOT_COUNT = 8;

  private final KeyMatcher matcher;
  private final long[][] shards;
  private final int[] rowCounts;
  private long slotCount;
  private int totalRowCount;

  RowIndex(long cacheBytes, KeyMatcher matcher) {
    this.matcher = matcher;
    int shardCount =
        Integer.highestOneBit(Math.clamp(cacheBytes / CACHE_BYTES_PER_SHARD, 1, MAX_SHARD_COUNT));
    shards = new long[shardCount][];
    Arrays.setAll(shards, _ -> new long[MIN_SLOT_COUNT]);
    rowCounts = new int[shardCount];
    slotCount = (long) shardCount * MIN_SLOT_COUNT;
  }

  int getRowCount() {
    return totalRowCount;
  }

  long getByteCount() {
    return slotCount * Long.BYTES;
  }

  /** Returns the address of the key's row, or {@link #NO_ADDRESS}. */
  long findAddress(int hash, long tableId, byte[] key) {
    long[] slots = shards[getShardIndex(hash)];
    int mask = slots.length - 1;
    for (int i = hash & TAG_MASK & mask; slots[i] != 0; i = (i + 1) & mask) {
      long address = slots[i] & ADDRESS_MASK;
      if (getTag(slots[i]) == (hash & TAG_MASK) && matcher.hasKey(address, tableId, key)) {
        return address;
      }
    }
    return NO_ADDRESS;
  }

  /** Returns the address of the first row with {@code hash}, or {@link #NO_ADDRESS}. */
  long findFirstAddress(int hash) {
    long[] slots = shards[getShardIndex(hash)];
    int mask = slots.length - 1;
    int i = hash & TAG_MASK & mask;
    while (slots[i] != 0 && getTag(slots[i]) != (hash & TAG_MASK)) {
      i = (i + 1) & mask;
    }
    return slots[i] & ADDRESS_MASK;
  }

  /** Returns the slot at which a search for {@code hash} starts, without a dependent branch. */
  long prefetchSlot(int hash) {
    long[] slots = shards[getShardIndex(hash)];
    return slots[hash & TAG_MASK & (slots.length - 1)];
  }

  boolean containsAddress(int hash, long address) {
    long[] slots = shards[getShardIndex(hash)];
    return slots[findSlotIndex(slots, encodeSlot(hash, address))] != 0;
  }

  /** Adds the address of a key that has none. */
  void addAddress(int hash, long address) {
    int shardIndex = getShardIndex(hash);
    int length = shards[shardIndex].length;
    totalRowCount++;
    if (++rowCounts[shardIndex] > length - length / 4) {
      resizeShard(shardIndex, 2 * length);
    }
    insertSlot(shards[shardIndex], encodeSlot(hash, address));
  }

  /** Replaces an address that is present. */
  void replaceAddress(int hash, long address, long newAddress) {
    long[] slots = shards[getShardIndex(hash)];
    slots[findSlotIndex(slots, encodeSlot(hash, address))] = encodeSlot(hash, newAddress);
  }

  /** Removes an address that is present. */
  void removeAddress(int hash, long address) {
    int shardIndex = getShardIndex(hash);
    long[] slots = shards[shardIndex];
    int mask = slots.length - 1;
    int emptyIndex = findSlotIndex(slots, encodeSlot(hash, address));
    // Moves back each later slot whose search would otherwise stop at the empty one.
    for (int i = (emptyIndex + 1) & mask; slots[i] != 0; i = (i + 1) & mask) {
      if (((i - getTag(slots[i])) & mask) >= ((i - emptyIndex) & mask)) {
        slots[emptyIndex] = slots[i];
        emptyIndex = i;
      }
    }
    slots[emptyIndex] = 0;
    totalRowCount--;
    if (--rowCounts[shardIndex] < slots.length / 8 && slots.length > MIN_SLOT_COUNT) {
      resizeShard(shardIndex, slots.length / 2);
    }
  }

  private void resizeShard(int shardIndex, int length) {
    long[] resized = new long[length];
    for (long slot : shards[shardIndex]) {
      if (slot != 0) {
        insertSlot(resized, slot);
      }
    }
    slotCount += length - shards[shardIndex].length;
    shards[shardIndex] = resized;
  }

  private static void insertSlot(long[] slots, long slot) {
    slots[findSlotIndex(slots, slot)] = slot;
  }

  /** Returns the index of {@code slot}, or of the empty slot at which its search ends. */
  private static int findSlotIndex(long[] slots, long slot) {
    int mask = slots.length - 1;
    int i = getTag(slot) & mask;
    while (slots[i] != 0 && slots[i] != slot) {
      i = (i + 1) & mask;
    }
    return i;
  }

  private static long encodeSlot(int hash, long address) {
    return ((long) hash << ADDRESS_BITS) | address;
  }

  private static int getTag(long slot) {
    return (int) (slot >>> ADDRESS_BITS);
  }

  private int getShardIndex(int hash) {
    return (hash >>> TAG_BITS) & (shards.length - 1);
  }
}
