package io.tenure.core.state.rows;

import io.tenure.core.state.rows.RowSegment.State;
import io.tenure.runtime.Invariants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the committed rows of all of a node's {@link RowTable}s in {@link RowSegment}s, and bounds
 * their memory. See journal/row-segments.md.
 *
 * <p>A table owns its segments until the store has their rows. Only then do they join the eviction
 * queue, so eviction never waits for the writer. It takes the oldest segment, and copies the rows
 * that have been used to the newest one.
 *
 * <p>An address is a segment's id and a row's offset. It is valid until the next change or
 * eviction.
 */
public final class RowCache {
  /** A larger row has its own array, which its readers share. */
  public static final int MAX_COPIED_ROW_BYTES = 4096;

  private static final int OFFSET_BITS = 13;
  private static final int MAX_SEGMENT_BYTES = 1 << (OFFSET_BITS + RowSegment.ALIGNMENT_BITS);
  private static final int MAX_SEGMENT_COUNT = 1 << (RowIndex.ADDRESS_BITS - OFFSET_BITS);
  private static final int MIN_SEGMENTS_PER_CACHE = 16;
  private static final int MAX_SPARE_ARRAYS = 4;

  /** After this many, a call evicts used rows too, so that it stays short if all are used. */
  private static final int MAX_RETAINED_ROWS_PER_EVICTION = 2048;

  public final long hashSeed;

  final RowIndex index;

  private final long capacityBytes;
  private final int segmentBytes;
  private final List<@Nullable RowSegment> segmentsById = new ArrayList<>();
  private final ArrayDeque<Integer> freeSegmentIds = new ArrayDeque<>();
  private final ArrayDeque<byte[]> spareArrays = new ArrayDeque<>();
  private final ArrayDeque<RowSegment> evictionQueue = new ArrayDeque<>();

  /** The segment of the queue that receives loaded and retained rows. */
  private @Nullable RowSegment openSegment;

  private long allocatedBytes;
  private int retainedRowCount;
  private int lastTableId;

  public RowCache(long capacityBytes, long hashSeed) {
    this.hashSeed = hashSeed;
    this.capacityBytes = capacityBytes;
    this.segmentBytes = (int) Math.min(capacityBytes / MIN_SEGMENTS_PER_CACHE, MAX_SEGMENT_BYTES);
    this.index =
        new RowIndex(
            capacityBytes,
            (address, tableId, key) ->
                getSegment(address).hasKey(getOffset(address), tableId, key));
    segmentsById.add(null); // Its first address would be RowIndex.NO_ADDRESS.
  }

  static long createAddress(RowSegment segment, int offset) {
    return ((long) segment.id << OFFSET_BITS) | (offset >>> RowSegment.ALIGNMENT_BITS);
  }

  static int getOffset(long address) {
    return ((int) address & ((1 << OFFSET_BITS) - 1)) << RowSegment.ALIGNMENT_BITS;
  }

  RowSegment getSegment(long address) {
    return Objects.requireNonNull(segmentsById.get((int) (address >>> OFFSET_BITS)));
  }

  int allocateTableId() {
    lastTableId = Math.incrementExact(lastTableId);
    return lastTableId;
  }

  /** Counts memory outside the segments against the capacity. */
  void addBytes(long addedBytes) {
    allocatedBytes += addedBytes;
  }

  boolean needsDedicatedSegment(int rowBytes) {
    return rowBytes > Math.min(segmentBytes, MAX_COPIED_ROW_BYTES);
  }

  /** Returns a segment with space for {@code rowBytes}, and up to {@code preferredBytes} in all. */
  RowSegment createSegment(int rowBytes, long preferredBytes, State state) {
    boolean dedicated = needsDedicatedSegment(rowBytes);
    int length = dedicated ? rowBytes : Math.clamp(preferredBytes, rowBytes, segmentBytes);
    boolean reusesArray = !dedicated && length == segmentBytes && !spareArrays.isEmpty();
    if (freeSegmentIds.isEmpty()) {
      int id = segmentsById.size();
      Invariants.checkInvariant(id < MAX_SEGMENT_COUNT, "the row cache has %d segments", id);
      freeSegmentIds.push(id);
      segmentsById.add(null);
    }
    byte[] array = reusesArray ? spareArrays.pop() : new byte[length];
    RowSegment segment = new RowSegment(freeSegmentIds.pop(), array, dedicated, state);
    segmentsById.set(segment.id, segment);
    allocatedBytes += segment.getByteCount();
    return segment;
  }

  /** Returns an evictable segment with space for {@code rowBytes}. */
  RowSegment getCleanSegment(int rowBytes) {
    RowSegment segment = needsDedicatedSegment(rowBytes) ? null : openSegment;
    if (segment == null || !segment.hasSpace(rowBytes)) {
      segment = createSegment(rowBytes, segmentBytes, State.CLEAN);
      evictionQueue.add(segment);
      openSegment = segment.dedicated ? openSegment : segment;
    }
    return segment;
  }

  /** Makes {@code segment} evictable, before all others if {@code evictFirst}. */
  void addWrittenSegment(RowSegment segment, boolean evictFirst) {
    segment.state = State.CLEAN;
    if (evictFirst) {
      evictionQueue.addFirst(segment);
    } else {
      evictionQueue.addLast(segment);
    }
  }

  /** Evicts down to the capacity, or until only unwritten rows and pinned keys remain. */
  public void evictRows() {
    retainedRowCount = 0;
    while (getUsedBytes() > capacityBytes && !evictionQueue.isEmpty()) {
      evictSegment(evictionQueue.remove());
    }
  }

  public long getUsedBytes() {
    return allocatedBytes + index.getByteCount();
  }

  @SuppressWarnings("ReferenceEquality") // Segments have identity.
  private void evictSegment(RowSegment segment) {
    if (segment == openSegment) {
      openSegment = null;
    }
    for (int offset = 0; offset < segment.endOffset; offset = segment.getNextOffset(offset)) {
      int hash = segment.getHash(offset);
      long address = createAddress(segment, offset);
      if (!index.containsAddress(hash, address)) {
        continue; // The key has a newer row, or that one was evicted.
      }
      if (segment.getUseCount(offset) == 0 || retainedRowCount >= MAX_RETAINED_ROWS_PER_EVICTION) {
        index.removeAddress(hash, address);
        continue;
      }
      retainedRowCount++;
      segment.addUses(offset, -1);
      if (segment.dedicated) {
        evictionQueue.add(segment);
        return;
      }
      RowSegment target = getCleanSegment(segment.getRowBytes(offset));
      index.replaceAddress(
          hash, address, createAddress(target, target.appendCopy(segment, offset)));
    }
    freeSegment(segment);
  }

  private void freeSegment(RowSegment segment) {
    allocatedBytes -= segment.getByteCount();
    segmentsById.set(segment.id, null);
    freeSegmentIds.push(segment.id);
    if (!segment.dedicated
        && segment.array.length == segmentBytes
        && spareArrays.size() < MAX_SPARE_ARRAYS) {
      spareArrays.push(segment.array);
    }
  }
}
