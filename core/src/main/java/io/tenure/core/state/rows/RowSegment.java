package io.tenure.core.state.rows;

import io.tenure.runtime.ProcessLimits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An array of consecutive cached rows, which is one object to the garbage collector. Each row is a
 * header, the key and the value, and is named by its offset.
 */
final class RowSegment {
  /** What may happen to a segment's rows. */
  enum State {
    /** The rows are not in the store yet, and may be overwritten in place. */
    DIRTY,
    /** The store's writer reads the rows, so only their use counts and table ids may change. */
    WRITING,
    /** The rows may be evicted. */
    CLEAN
  }

  static final int ALIGNMENT_BITS = 3;

  /** The stored deadline of a row whose key was not cached when it was overwritten. */
  static final long UNKNOWN_DEADLINE = -1;

  /** The heap size of a segment, its array's header and the references to it. */
  private static final int OVERHEAD_BYTES = 88;

  private static final int LARGE_PAGE_BYTES = 2 << 20;
  private static final long MAX_HEAP_BYTES = ProcessLimits.MAX_HEAP_BYTES;
  private static final int MAX_USE_COUNT = 3;

  // The offsets of the header's fields.
  private static final int TABLE_ID = 0;
  private static final int CHANGE_INDEX = 8;
  private static final int LEASE_ID = 16;
  private static final int DEADLINE = 24;
  private static final int STORED_DEADLINE = 32;
  private static final int ALLOCATED_BYTES = 40;
  private static final int VALUE_LENGTH = 44;
  private static final int KEY_LENGTH = 48;
  private static final int HASH = 52;
  private static final int USE_COUNT = 56;
  private static final int SUPERSEDED = 57;
  private static final int HEADER_BYTES = 58;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] EMPTY = {};

  final int id;

  /** Whether this holds one large row, whose array is never reused, so readers need no copy. */
  final boolean dedicated;

  State state;
  byte[] array;
  int endOffset;

  /** False while the {@link RowIndex} has had none of the rows. */
  boolean indexed = true;

  /** Whether an {@link UnindexedRows} lists the rows, and so needs their keys. */
  boolean listed;

  /** The size with which this segment joined its eviction queue. */
  int queuedBytes;

  RowSegment(int id, byte[] array, boolean dedicated, State state) {
    this.id = id;
    this.array = array;
    this.dedicated = dedicated;
    this.state = state;
  }

  static int computeRowBytes(int keyLength, int valueLength) {
    int mask = (1 << ALIGNMENT_BITS) - 1;
    return (HEADER_BYTES + keyLength + Math.max(0, valueLength) + mask) & ~mask;
  }

  int getByteCount() {
    return estimateHeapBytes(array.length, MAX_HEAP_BYTES);
  }

  /**
   * Returns the heap size of a segment. ZGC gives whole pages to an array above an eighth of its
   * medium page size, so in a heap below 512 MiB a value of 1 MiB takes twice that.
   */
  static int estimateHeapBytes(int arrayLength, long maxHeapBytes) {
    int byteCount = OVERHEAD_BYTES + arrayLength;
    int mediumPageBytes = Integer.highestOneBit(Math.clamp(maxHeapBytes / 32, 2 << 20, 32 << 20));
    return byteCount <= mediumPageBytes / 8
        ? byteCount
        : Math.ceilDiv(byteCount, LARGE_PAGE_BYTES) * LARGE_PAGE_BYTES;
  }

  boolean hasSpace(int rowBytes) {
    return rowBytes <= array.length - endOffset;
  }

  /** Drops all rows, and returns the number of bytes released. */
  int releaseArray() {
    int previousBytes = getByteCount();
    array = EMPTY;
    endOffset = 0;
    return previousBytes - getByteCount();
  }

  /** Appends a row with a use count of 0, and returns its offset. */
  int appendRow(long tableId, int hash, byte[] key, Row row, long storedDeadlineMicros) {
    int offset = allocateRow(computeRowBytes(key.length, row.valueLength()));
    setTableId(offset, tableId);
    setInt(offset + HASH, hash);
    setLong(offset + STORED_DEADLINE, storedDeadlineMicros);
    setInt(offset + ALLOCATED_BYTES, endOffset - offset);
    setInt(offset + KEY_LENGTH, key.length);
    array[offset + USE_COUNT] = 0;
    array[offset + SUPERSEDED] = 0;
    System.arraycopy(key, 0, array, offset + HEADER_BYTES, key.length);
    overwriteRow(offset, row);
    return offset;
  }

  /** Appends a row of {@code source} without its unused bytes, and returns the new offset. */
  int appendCopy(RowSegment source, int sourceOffset) {
    int rowBytes = source.getRowBytes(sourceOffset);
    int offset = allocateRow(rowBytes);
    System.arraycopy(source.array, sourceOffset, array, offset, rowBytes);
    setInt(offset + ALLOCATED_BYTES, rowBytes);
    return offset;
  }

  boolean canOverwrite(int offset, Row row) {
    return state == State.DIRTY
        && !dedicated
        && computeRowBytes(getKeyLength(offset), row.valueLength())
            <= getInt(offset + ALLOCATED_BYTES);
  }

  void overwriteRow(int offset, Row row) {
    setLong(offset + CHANGE_INDEX, row.changeIndex());
    setLong(offset + LEASE_ID, row.leaseField());
    setLong(offset + DEADLINE, row.deadlineMicros());
    setInt(offset + VALUE_LENGTH, row.valueLength());
    System.arraycopy(
        row.array(),
        row.valueOffset(),
        array,
        getValueOffset(offset),
        Math.max(0, row.valueLength()));
  }

  /** Returns a row that later changes do not affect. */
  Row readRow(int offset) {
    if (dedicated) {
      return viewRow(offset);
    }
    int start = getValueOffset(offset);
    int end = start + Math.max(0, getInt(offset + VALUE_LENGTH));
    return createRow(offset, Arrays.copyOfRange(array, start, end), 0);
  }

  /** Returns a row whose value is in {@link #array}, directly after the key. */
  Row viewRow(int offset) {
    return createRow(offset, array, getValueOffset(offset));
  }

  boolean hasKey(int offset, long tableId, byte[] key) {
    return getLong(offset + TABLE_ID) == tableId && hasKey(offset, key);
  }

  boolean hasKey(int offset, byte[] key) {
    return Arrays.equals(array, offset + HEADER_BYTES, getValueOffset(offset), key, 0, key.length);
  }

  boolean hasSameKey(int offset, RowSegment other, int otherOffset) {
    return Arrays.equals(
        array,
        offset + HEADER_BYTES,
        getValueOffset(offset),
        other.array,
        otherOffset + HEADER_BYTES,
        other.getValueOffset(otherOffset));
  }

  void setTableId(int offset, long tableId) {
    setLong(offset + TABLE_ID, tableId);
  }

  byte[] copyKey(int offset) {
    return Arrays.copyOfRange(array, offset + HEADER_BYTES, getValueOffset(offset));
  }

  int getKeyLength(int offset) {
    return getInt(offset + KEY_LENGTH);
  }

  int getHash(int offset) {
    return getInt(offset + HASH);
  }

  int getRowBytes(int offset) {
    return computeRowBytes(getKeyLength(offset), getInt(offset + VALUE_LENGTH));
  }

  int getNextOffset(int offset) {
    return offset + getInt(offset + ALLOCATED_BYTES);
  }

  long getDeadlineMicros(int offset) {
    return getLong(offset + DEADLINE);
  }

  /**
   * Returns the TTL deadline of the stored row that a dirty row replaces, or {@link
   * #UNKNOWN_DEADLINE}.
   */
  long getStoredDeadlineMicros(int offset) {
    return getLong(offset + STORED_DEADLINE);
  }

  int getUseCount(int offset) {
    return array[offset + USE_COUNT];
  }

  void addUses(int offset, int useCount) {
    array[offset + USE_COUNT] = (byte) Math.min(MAX_USE_COUNT, getUseCount(offset) + useCount);
  }

  /** Returns whether a later row of the same batch replaces this one. */
  boolean isSuperseded(int offset) {
    return array[offset + SUPERSEDED] != 0;
  }

  void markSuperseded(int offset) {
    array[offset + SUPERSEDED] = 1;
  }

  private int allocateRow(int rowBytes) {
    int offset = endOffset;
    endOffset += rowBytes;
    return offset;
  }

  private Row createRow(int offset, byte[] valueArray, int valueOffset) {
    return new Row(
        valueArray,
        valueOffset,
        getInt(offset + VALUE_LENGTH),
        getLong(offset + CHANGE_INDEX),
        getLong(offset + LEASE_ID),
        getDeadlineMicros(offset));
  }

  private int getValueOffset(int offset) {
    return offset + HEADER_BYTES + getKeyLength(offset);
  }

  private int getInt(int offset) {
    return (int) INT_VIEW.get(array, offset);
  }

  private void setInt(int offset, int value) {
    INT_VIEW.set(array, offset, value);
  }

  private long getLong(int offset) {
    return (long) LONG_VIEW.get(array, offset);
  }

  private void setLong(int offset, long value) {
    LONG_VIEW.set(array, offset, value);
  }
}
