package io.tenure.storage.valuelog;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.YieldPoints;
import io.tenure.storage.log.DiskFullException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the space of replaced records. A pass selects empty and old segments, finds their live
 * records in the index and appends them again, group by group, so that a partition's rows stay
 * together. A segment is deleted once a flush has made the index without it durable.
 */
final class GarbageCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);

  /** One read covers records that are at most this far apart. */
  private static final int MAX_READ_GAP_BYTES = 32 << 10;

  /** A group with more live rows in the selected segments is searched again. */
  private static final int MAX_QUEUED_MOVES = 1 << 19;

  /** A pass reads the whole index, so it takes this share of the segments at once. */
  private static final int PASSES_PER_LOG = 32;

  private static final int MIN_PASS_SEGMENTS = 4;

  private static final long UNREADABLE_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Move(RowGroup group, long hashHigh, long hashLow, long source) {
    KeyHash hash() {
      return new KeyHash(hashHigh, hashLow);
    }
  }

  /**
   * A segment that a pass may select.
   *
   * @param age the number of later segments
   */
  private record Candidate(Segment segment, long liveBytes, long byteCount, long age) {
    Candidate(Segment segment, long age) {
      this(segment, segment.liveBytes.get(), segment.byteCount, Math.max(0, age));
    }

    /**
     * Returns the copied bytes per freed byte, less for an old segment. Many rows of a new one will
     * soon be replaced, and need no copy if it waits.
     */
    double computeCost() {
      return (double) liveBytes / (double) (byteCount - liveBytes) / Math.sqrt((double) age + 1);
    }
  }

  /**
   * The sizes of the log's parts.
   *
   * @param garbageBytes in segments that are neither dead nor selected
   * @param unflushedBytes in dead segments that await a flush
   */
  private record Usage(long liveBytes, long garbageBytes, long unflushedBytes, long freeBytes) {}

  /** Keeps the compiler from removing the loads that only fill the CPU's cache. */
  long prefetchedSum;

  private final ValueLog log;
  private final RowIndex index;
  private final RecordBuffer records = new RecordBuffer();
  private final ArrayDeque<RowGroup> unsearchedGroups = new ArrayDeque<>();
  private final ArrayDeque<Move> queuedMoves = new ArrayDeque<>();
  private volatile Set<Segment> selectedSegments = Set.of();
  private boolean[] selectedIds = {};
  private byte[] readBuffer = new byte[0];

  GarbageCollector(ValueLog log, RowIndex index) {
    this.log = log;
    this.index = index;
  }

  /** Returns the garbage as a multiple of its allowance. Passes start above 1. */
  double measurePressure() throws IOException {
    Usage usage = measureUsage();
    return (double) usage.garbageBytes() / computeAllowanceBytes(usage);
  }

  /** Deletes one segment or relocates one chunk. Returns false if it can do neither. */
  synchronized boolean runStep() throws IOException {
    for (Segment segment : log.getSegments()) {
      if (segment.obsolete && segment.referenceCount.get() == 0) {
        log.deleteSegment(segment);
        return true;
      }
    }
    Usage usage = measureUsage();
    if (usage.unflushedBytes() > computeAllowanceBytes(usage) / 4) {
      index.flushChanges(/* paced= */ false);
      return true;
    }
    if (selectedSegments.isEmpty() && !startPass(usage)) {
      return false;
    }
    List<Move> moves = takeMoves();
    if (moves.isEmpty()) {
      boolean emptiedSegment = selectedSegments.stream().anyMatch(log::isDead);
      finishPass();
      return emptiedSegment;
    }
    try {
      relocateRows(moves);
      return true;
    } catch (DiskFullException | UnreadableDataException _) {
      finishPass();
      return false;
    }
  }

  /** Garbage may reach a third of the live bytes, or less if the disk needs the space. */
  private long computeAllowanceBytes(Usage usage) {
    return Math.max(
        usage.liveBytes() / 32 + log.options.getChunkBytes(),
        Math.min(usage.liveBytes() / 3 + 2L * log.options.segmentBytes(), usage.freeBytes() / 4));
  }

  private Usage measureUsage() throws IOException {
    Set<Segment> selected = selectedSegments;
    long liveBytes = 0;
    long garbageBytes = 0;
    long unflushedBytes = 0;
    for (Segment segment : log.getSegments()) {
      long segmentLiveBytes = segment.liveBytes.get();
      liveBytes += segmentLiveBytes;
      if (segmentLiveBytes == 0 && log.isDead(segment)) {
        unflushedBytes += segment.obsolete ? 0 : segment.byteCount;
      } else if (!selected.contains(segment)) {
        garbageBytes += segment.byteCount - segmentLiveBytes;
      }
    }
    return new Usage(liveBytes, garbageBytes, unflushedBytes, log.directory.getFreeBytes());
  }

  private boolean startPass(Usage usage) {
    long allowanceBytes = computeAllowanceBytes(usage);
    if (usage.garbageBytes() <= allowanceBytes) {
      return false;
    }
    // On a disk that is short of space, only the immediate gain counts.
    boolean weighsAge = allowanceBytes > usage.liveBytes() / 3;
    long lastSequence = log.getLastSequence();
    List<Candidate> candidates =
        log.getSegments().stream()
            .filter(segment -> !log.isDead(segment) && System.nanoTime() - segment.retryNanos >= 0)
            .map(segment -> new Candidate(segment, weighsAge ? lastSequence - segment.sequence : 0))
            .filter(candidate -> candidate.liveBytes() < candidate.byteCount())
            .sorted(Comparator.comparingDouble(Candidate::computeCost))
            .toList();
    long excessBytes = usage.garbageBytes() - (allowanceBytes - allowanceBytes / 8);
    long remainingFreeBytes = usage.freeBytes() / 2;
    int maxCount = Math.max(MIN_PASS_SEGMENTS, log.getSegments().size() / PASSES_PER_LOG);
    Set<Segment> selected = new HashSet<>();
    for (Candidate candidate : candidates) {
      if (excessBytes <= 0 || selected.size() == maxCount) {
        break;
      }
      if (candidate.liveBytes() > remainingFreeBytes) {
        continue;
      }
      remainingFreeBytes -= candidate.liveBytes();
      excessBytes -= candidate.byteCount() - candidate.liveBytes();
      log.sealSegment(candidate.segment());
      candidate.segment().referenceCount.incrementAndGet();
      selected.add(candidate.segment());
    }
    selectedSegments = selected;
    if (!selected.isEmpty()) {
      selectedIds = new boolean[Location.MAX_SEGMENT_ID + 1];
      selected.forEach(segment -> selectedIds[segment.id] = true);
      // A chunk goes to one head, so groups with the same hint follow each other.
      Map<Boolean, List<RowGroup>> groupsByHint =
          index.getGroups().stream().collect(Collectors.partitioningBy(group -> group.cold));
      groupsByHint.values().forEach(unsearchedGroups::addAll);
    }
    return !selected.isEmpty();
  }

  /** A segment keeps the records of a batch that was not yet committed, until a later pass. */
  private void finishPass() {
    selectedSegments.forEach(Segment::releaseReference);
    selectedSegments = Set.of();
    unsearchedGroups.clear();
    queuedMoves.clear();
  }

  private List<Move> takeMoves() {
    List<Move> moves = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < log.options.getChunkBytes()) {
      Move move = queuedMoves.peek();
      if (move == null) {
        RowGroup group = unsearchedGroups.peek();
        // Rows that were taken are still at their old locations, so a search would repeat them.
        if (group == null || (!moves.isEmpty() && moves.getLast().group().equals(group))) {
          break;
        }
        searchNextGroup();
      } else if (moves.isEmpty() || move.group().cold == moves.getFirst().group().cold) {
        moves.add(queuedMoves.remove());
        byteCount += Location.getRecordBytes(move.source());
      } else {
        break;
      }
    }
    return moves;
  }

  private void searchNextGroup() {
    YieldPoints.yieldIfDue();
    RowGroup group = unsearchedGroups.element();
    List<Move> moves = new ArrayList<>();
    group.visitEntries(
        selectedIds,
        (high, low, location) -> {
          if (moves.size() < MAX_QUEUED_MOVES) {
            moves.add(new Move(group, high, low, location));
          }
        });
    if (moves.size() < MAX_QUEUED_MOVES) {
      unsearchedGroups.remove();
    }
    // Sorting numbers is several times faster than comparing the scattered objects.
    long[] order = new long[moves.size()];
    Arrays.setAll(order, i -> Location.getPosition(moves.get(i).source()) * MAX_QUEUED_MOVES + i);
    Arrays.sort(order);
    for (long element : order) {
      queuedMoves.add(moves.get((int) (element % MAX_QUEUED_MOVES)));
    }
  }

  private void relocateRows(List<Move> moves) throws IOException {
    boolean cold = moves.getFirst().group().cold;
    long[] targets = copyRecords(moves, cold && log.exceedsPageCache());
    ValueLog.Chunk chunk = log.appendRecords(records, /* relocated= */ true, cold);
    index.commitChange(
        _ -> {
          // The CPU overlaps the cache misses of this loop.
          for (Move move : moves) {
            prefetchedSum += move.group().prefetchSlot(move.hash());
          }
          for (int i = 0; i < targets.length; i++) {
            Move move = moves.get(i);
            long target = chunk.resolveLocation(targets[i]);
            if (move.group().relocateRow(move.hash(), move.source(), target)) {
              index.journal.addChange(move.group(), move.hash(), target);
            }
          }
        });
  }

  /** Fills {@link #records}, and returns each record's location in it. */
  private long[] copyRecords(List<Move> moves, boolean evictsPages) throws IOException {
    records.clear();
    long[] targets = new long[moves.size()];
    for (int start = 0, end; start < targets.length; start = end) {
      YieldPoints.yieldIfDue();
      long first = moves.get(start).source();
      end = start + 1;
      while (end < targets.length
          && canExtendRead(first, moves.get(end - 1).source(), moves.get(end).source())) {
        end++;
      }
      int offset = Location.getOffset(first);
      int length = Location.getEndOffset(moves.get(end - 1).source()) - offset;
      if (readBuffer.length < length) {
        readBuffer = new byte[length + length / 4];
      }
      Segment segment = log.getSegment(first);
      segment.cache.loadRange(offset, length);
      try {
        segment.readRange(offset, readBuffer, length);
      } catch (DataDamagedException _) {
        readRecordsSeparately(segment, offset, moves.subList(start, end));
      } catch (UnreadableDataException failure) {
        // Its rows may be intact, so they stay. A call or the scrub reports a bad sector.
        LOGGER.error("The garbage collector skips a file: {}", failure.getMessage());
        segment.retryNanos = System.nanoTime() + UNREADABLE_RETRY_NANOS;
        throw failure;
      }
      if (evictsPages) {
        segment.cache.evictRange(offset, length);
      }
      for (int i = start; i < end; i++) {
        long source = moves.get(i).source();
        targets[i] = records.addRecord(source, readBuffer, Location.getOffset(source) - offset);
      }
    }
    return targets;
  }

  /**
   * A record beyond the end of its file becomes zeros, so that its row fails its checksum at the
   * next read.
   */
  private void readRecordsSeparately(Segment segment, int bufferOffset, List<Move> moves)
      throws IOException {
    for (Move move : moves) {
      int offset = Location.getOffset(move.source());
      byte[] record = new byte[Location.getRecordBytes(move.source())];
      try {
        segment.readRange(offset, record, record.length);
      } catch (DataDamagedException damage) {
        LOGGER.error("A row of the state store is damaged: {}", damage.getMessage());
        Arrays.fill(record, (byte) 0);
      }
      System.arraycopy(record, 0, readBuffer, offset - bufferOffset, record.length);
    }
  }

  private boolean canExtendRead(long first, long last, long next) {
    int gapBytes = Location.getOffset(next) - Location.getEndOffset(last);
    return Location.getSegmentId(next) == Location.getSegmentId(first)
        && gapBytes >= 0
        && gapBytes <= MAX_READ_GAP_BYTES
        && Location.getEndOffset(next) - Location.getOffset(first) <= log.options.getChunkBytes();
  }
}
