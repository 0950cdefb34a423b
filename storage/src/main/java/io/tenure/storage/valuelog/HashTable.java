package io.tenure.storage.valuelog;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tenure.storage.disk.NativeCalls;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * Maps key hashes to locations, by linear probing in native memory. A slot has two words: the
 * hash's high bits, and its low bits with the location. Of all changes, only {@link
 * #replaceLocation} may run beside readers.
 */
final class HashTable {
  static final int SLOT_BYTES = 2 * Long.BYTES;

  /** The memory per entry of a table that has just been resized, at a load of 0.64. */
  static final int ENTRY_BYTES = 25;

  private static final int MIN_CAPACITY = 16;

  /**
   * A reader that sees a replaced location must also see the file that it names. Arm64 needs
   * release and acquire for that, and on x86-64 they are plain accesses.
   */
  private static final VarHandle WORD = JAVA_LONG.arrayElementVarHandle();

  interface EntryVisitor {
    void visitEntry(long high, long low, long location);
  }

  private final long capacity;
  private MemorySegment slots;
  private long entryCount;

  HashTable(long expectedCount) {
    capacity = Math.max(MIN_CAPACITY, expectedCount * ENTRY_BYTES / SLOT_BYTES);
    slots = NativeCalls.allocateZeroed(capacity * SLOT_BYTES);
  }

  long getEntryCount() {
    return entryCount;
  }

  long getByteCount() {
    return slots.byteSize();
  }

  /** Returns whether {@code count} entries would fill at most 0.8 of the slots. */
  boolean hasCapacity(long count) {
    return count * 5 <= capacity * 4;
  }

  boolean isSparse() {
    return capacity > MIN_CAPACITY && entryCount * 2 < capacity;
  }

  HashTable copyTable(long expectedCount) {
    HashTable copy = new HashTable(expectedCount);
    visitEntries(copy::setLocation);
    return copy;
  }

  long readHomeSlot(long high) {
    return getHighWord(getHomeSlot(high));
  }

  long getLocation(long high, long low) {
    return getLowWord(findSlot(high, low)) & Location.MASK;
  }

  /**
   * Returns the previous location. {@link Location#NONE} removes the entry. The caller ensures the
   * capacity.
   */
  long setLocation(long high, long low, long location) {
    long slot = findSlot(high, low);
    long previous = getLowWord(slot) & Location.MASK;
    if (location != Location.NONE) {
      setSlot(slot, high, low | location);
      entryCount += previous == Location.NONE ? 1 : 0;
    } else if (previous != Location.NONE) {
      removeSlot(slot);
      entryCount--;
    }
    return previous;
  }

  /** Changes an entry in one atomic write, and returns the previous location. It adds none. */
  long replaceLocation(long high, long low, long location) {
    long slot = findSlot(high, low);
    long previous = getLowWord(slot) & Location.MASK;
    if (previous != Location.NONE) {
      WORD.setRelease(slots, 0L, 2 * slot + 1, low | location);
    }
    return previous;
  }

  void visitEntries(EntryVisitor visitor) {
    for (long slot = 0; slot < capacity; slot++) {
      long lowWord = getLowWord(slot);
      if (lowWord != 0) {
        visitor.visitEntry(getHighWord(slot), lowWord & ~Location.MASK, lowWord & Location.MASK);
      }
    }
  }

  /**
   * Visits the entries whose segment id is set in {@code selectedIds}. An empty slot has id 0,
   * which is never set, so the loop has one branch, and that is predictable.
   */
  void visitEntries(boolean[] selectedIds, EntryVisitor visitor) {
    MemorySegment words = slots;
    for (long slot = 0; slot < capacity; slot++) {
      long lowWord = words.getAtIndex(JAVA_LONG, 2 * slot + 1);
      if (selectedIds[Location.getSegmentId(lowWord & Location.MASK)]) {
        visitor.visitEntry(getHighWord(slot), lowWord & ~Location.MASK, lowWord & Location.MASK);
      }
    }
  }

  /** A later access fails its bounds check. */
  void freeMemory() {
    NativeCalls.freeMemory(slots);
    slots = MemorySegment.NULL;
  }

  /** Returns the slot of the hash, or the empty one that ends its probe sequence. */
  private long findSlot(long high, long low) {
    for (long slot = getHomeSlot(high); ; slot = getNextSlot(slot)) {
      long lowWord = getLowWord(slot);
      if (lowWord == 0 || (getHighWord(slot) == high && (lowWord & ~Location.MASK) == low)) {
        return slot;
      }
    }
  }

  /** Shifts later entries back, so that no probe sequence is cut. */
  private void removeSlot(long removedSlot) {
    long emptySlot = removedSlot;
    for (long slot = getNextSlot(emptySlot); getLowWord(slot) != 0; slot = getNextSlot(slot)) {
      if (getDistance(getHomeSlot(getHighWord(slot)), slot) >= getDistance(emptySlot, slot)) {
        setSlot(emptySlot, getHighWord(slot), getLowWord(slot));
        emptySlot = slot;
      }
    }
    setSlot(emptySlot, 0, 0);
  }

  private long getDistance(long fromSlot, long toSlot) {
    return toSlot >= fromSlot ? toSlot - fromSlot : toSlot + capacity - fromSlot;
  }

  private long getHomeSlot(long high) {
    return Math.unsignedMultiplyHigh(high, capacity);
  }

  private long getNextSlot(long slot) {
    return slot + 1 == capacity ? 0 : slot + 1;
  }

  private long getHighWord(long slot) {
    return slots.getAtIndex(JAVA_LONG, 2 * slot);
  }

  private long getLowWord(long slot) {
    return (long) WORD.getAcquire(slots, 0L, 2 * slot + 1);
  }

  private void setSlot(long slot, long highWord, long lowWord) {
    slots.setAtIndex(JAVA_LONG, 2 * slot, highWord);
    slots.setAtIndex(JAVA_LONG, 2 * slot + 1, lowWord);
  }
}
