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
 * <p>A table owns its segments until the store has their rows. Only then do they join a queue, so
 * eviction never waits for the writer. The policy is W-TinyLFU over whole segments: new rows pass
 * through a small window, and are copied to the main queue only if their keys are used often. The
 * main queue is a clock. Rows that nobody reads leave first unless they are hot. Those that were
 * never indexed, as on a secondary, wait in that queue only so that their arrays are reused.
 *
 * <p>An address is a segment's id and a row's offset. It is valid until the next change or
 * eviction.
 */
public final class RowCache {
  /** A larger row has its own array, which its readers share. */
  public static final int MAX_COPIED_ROW_BYTES = 4096;

  static final int OFFSET_BITS = 13;

  private static final int MAX_SEGMENT_BYTES = 1 << (OFFSET_BITS + RowSegment.ALIGNMENT_BITS);
  private static final int MAX_SEGMENT_COUNT = 1 << (RowIndex.ADDRESS_BITS - OFFSET_BITS);
  private static final int MIN_SEGMENTS_PER_CACHE = 16;
  private static final int MAX_SPARE_ARRAYS = 4;

  /** After this many, a call evicts used rows too, so that it stays short if all are used. */
  private static final int MAX_RETAINED_ROWS_PER_EVICTION = 2048;

  /** Limits the loaded values that cannot be evicted yet. No caller is charged for them. */
  private static final int MAX_LOADED_BYTES = 4 << 20;

  /** The window has this fraction of the capacity. */
  private static final int WINDOW_DIVISOR = 10;

  /** The recent uses of its key with which a row enters a full main queue. */
  private static final int MIN_ADMITTED_USES = 2;

  /** The overwrites with which a row that nobody reads may stay, for the case of a failover. */
  private static final int MIN_UNREAD_USES = 2;

  /** Segments in order of eviction. */
  private final class SegmentQueue {
    final ArrayDeque<RowSegment> segments = new ArrayDeque<>();
    long byteCount;

    /** The segment that receives further rows. */
    private @Nullable RowSegment openSegment;

    /** Returns a segment of this queue with space for {@code rowBytes}. */
    RowSegment getSegment(int rowBytes) {
      RowSegment segment = needsDedicatedSegment(rowBytes) ? null : openSegment;
      if (segment == null || !segment.hasSpace(rowBytes)) {
        segment = createSegment(rowBytes, segmentBytes, State.CLEAN);
        addSegment(segment);
        openSegment = segment.dedicated ? openSegment : segment;
      }
      return segment;
    }

    void addSegment(RowSegment segment) {
      segments.add(segment);
      segment.queuedBytes = segment.getByteCount();
      byteCount += segment.queuedBytes;
    }

    @SuppressWarnings("ReferenceEquality") // Segments have identity.
    RowSegment removeOldestSegment() {
      RowSegment segment = segments.remove();
      byteCount -= segment.queuedBytes;
      openSegment = segment == openSegment ? null : openSegment;
      return segment;
    }
  }

  public final long hashSeed;

  final RowIndex index;

  /** Keeps the compiler from removing the loads that only fill the CPU's cache. */
  long prefetchedSum;

  private final long capacityBytes;
  private final int segmentBytes;
  private final List<@Nullable RowSegment> segmentsById = new ArrayList<>();
  private final ArrayDeque<Integer> freeSegmentIds = new ArrayDeque<>();
  private final ArrayDeque<byte[]> spareArrays = new ArrayDeque<>();
  private final SegmentQueue unread = new SegmentQueue();
  private final SegmentQueue window = new SegmentQueue();
  private final SegmentQueue main = new SegmentQueue();

  /** It gets its size when the cache is full. */
  private FrequencySketch sketch = new FrequencySketch(1);

  private long allocatedBytes;
  private long pinnedValueBytes;
  private int retainedRowCount;
  private long lastTableId;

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

  long allocateTableId() {
    return ++lastTableId;
  }

  /** Counts memory outside the segments against the capacity. */
  void addBytes(long addedBytes) {
    allocatedBytes += addedBytes;
  }

  /** Like {@link #addBytes}, for the values of {@link PinnedKey}s. */
  void addPinnedValueBytes(long addedBytes) {
    pinnedValueBytes += addedBytes;
    addBytes(addedBytes);
  }

  /** Returns whether the values that wait for their tasks are so large that loads must pause. */
  boolean hasPinnedValueBacklog() {
    return pinnedValueBytes > MAX_LOADED_BYTES;
  }

  /** Returns whether a further load must wait for {@link #evictRows}. */
  boolean needsEviction() {
    return getUsedBytes() > capacityBytes + MAX_LOADED_BYTES;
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
    return window.getSegment(rowBytes);
  }

  /** Makes {@code segment} evictable, before all rows that are read unless {@code isRead}. */
  void addWrittenSegment(RowSegment segment, boolean isRead) {
    segment.state = State.CLEAN;
    (isRead ? window : unread).addSegment(segment);
  }

  /** Evicts down to the capacity, or until only unwritten rows and pinned keys remain. */
  public void evictRows() {
    retainedRowCount = 0;
    while (getUsedBytes() > capacityBytes) {
      boolean windowIsDue =
          window.byteCount > capacityBytes / WINDOW_DIVISOR || main.byteCount == 0;
      SegmentQueue queue = unread.byteCount > 0 ? unread : windowIsDue ? window : main;
      if (queue.byteCount == 0) {
        return;
      }
      evictSegment(queue);
    }
  }

  public long getUsedBytes() {
    return allocatedBytes + index.getByteCount() + sketch.getByteCount();
  }

  private void evictSegment(SegmentQueue queue) {
    int rowCount = Math.max(1, index.getRowCount());
    if (rowCount > 2L * sketch.getWordCount() || rowCount < sketch.getWordCount() / 2) {
      sketch = new FrequencySketch(rowCount);
    }
    RowSegment segment = queue.removeOldestSegment();
    int endOffset = segment.indexed ? segment.endOffset : 0;
    // The CPU overlaps the cache misses of this short loop.
    for (int offset = 0; offset < endOffset; offset = segment.getNextOffset(offset)) {
      int hash = segment.getHash(offset);
      prefetchedSum += index.prefetchSlot(hash) + sketch.prefetchWord(hash);
    }
    for (int offset = 0; offset < endOffset; offset = segment.getNextOffset(offset)) {
      int hash = segment.getHash(offset);
      long address = createAddress(segment, offset);
      if (!index.containsAddress(hash, address)) {
        continue; // The key has a newer row, or that one was evicted.
      }
      if (!shouldRetain(queue, segment, offset)
          || retainedRowCount >= MAX_RETAINED_ROWS_PER_EVICTION) {
        index.removeAddress(hash, address);
        continue;
      }
      retainedRowCount++;
      if (segment.dedicated) {
        main.addSegment(segment);
        return;
      }
      RowSegment target = main.getSegment(segment.getRowBytes(offset));
      index.replaceAddress(
          hash, address, createAddress(target, target.appendCopy(segment, offset)));
    }
    freeSegment(segment);
  }

  /** Decides on a row that leaves {@code queue}, and spends the uses that it counts. */
  @SuppressWarnings("ReferenceEquality") // Queues have identity.
  private boolean shouldRetain(SegmentQueue queue, RowSegment segment, int offset) {
    int useCount = segment.getUseCount(offset);
    if ((queue == unread && useCount < MIN_UNREAD_USES) || (queue == main && useCount == 0)) {
      return false;
    }

    segment.addUses(offset, -Math.min(useCount, 1));
    // The load or write that put a row in the window is a use too.
    int recentUses = sketch.addUses(segment.getHash(offset), queue == main ? 1 : 1 + useCount);
    return queue == main || recentUses >= MIN_ADMITTED_USES;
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
