package io.tenure.storage.valuelog;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import io.tenure.storage.DiskErrors;
import io.tenure.storage.disk.FileCache;
import io.tenure.storage.log.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The segments that all partitions share. Records are appended to four heads, which keep new rows
 * apart from relocated ones, and rows that will be read apart from cold ones. Thread-safe, with one
 * appender of new rows and one of relocated rows at a time.
 */
final class ValueLog {
  /** Ids that the garbage collector can still use when new rows no longer enter the log. */
  private static final int RESERVED_SEGMENT_COUNT = 4096;

  /** Where a buffer was appended. */
  record Chunk(Segment segment, int offset) {
    /** Converts a location within the buffer. */
    long resolveLocation(long bufferLocation) {
      return Location.withPosition(
          bufferLocation, segment.id, offset + Location.getOffset(bufferLocation));
    }
  }

  final Directory directory;
  final ValueLogOptions options;

  private final Function<String, FileCache> cacheOpener;
  private final Set<Segment> segments = ConcurrentHashMap.newKeySet();
  private final AtomicReferenceArray<@Nullable Segment> segmentsById =
      new AtomicReferenceArray<>(Location.MAX_SEGMENT_ID + 1);
  private final AtomicLong totalBytes = new AtomicLong();
  private final @Nullable Segment[] heads = new Segment[4];
  private final Object directorySyncLock = new Object();
  private volatile long lastSequence;
  private long syncedSequence;
  private int lastId;

  ValueLog(Directory directory, Function<String, FileCache> cacheOpener, ValueLogOptions options) {
    this.directory = directory;
    this.cacheOpener = cacheOpener;
    this.options = options;
  }

  /** Opens the files of an earlier process, which take no more records. */
  synchronized void openSegments() throws IOException {
    for (String name : directory.listFiles()) {
      int id = Segment.parseName(name);
      if (id > 0 && id <= Location.MAX_SEGMENT_ID) {
        openSegment(id, /* relocated= */ false);
      }
    }
  }

  /** Counts a record that the recovered index refers to. */
  void restoreRecord(long location) {
    Segment segment = findSegment(location);
    if (segment == null || segment.byteCount < Location.getEndOffset(location)) {
      throw new UncheckedIOException(
          new DataDamagedException(
              "state store: file %s is missing or ends before offset %d"
                  .formatted(
                      Segment.formatName(Location.getSegmentId(location)),
                      Location.getEndOffset(location))));
    }
    segment.liveBytes.addAndGet(Location.getRecordBytes(location));
  }

  Segment getSegment(long location) {
    return Objects.requireNonNull(findSegment(location));
  }

  @Nullable Segment findSegment(long location) {
    return segmentsById.get(Location.getSegmentId(location));
  }

  Collection<Segment> getSegments() {
    return segments;
  }

  long getLastSequence() {
    return lastSequence;
  }

  long getTotalBytes() {
    return totalBytes.get();
  }

  boolean isFull() {
    return segments.size() > Location.MAX_SEGMENT_ID - RESERVED_SEGMENT_COUNT;
  }

  /** Returns whether cold rows would displace others from the page cache. */
  boolean exceedsPageCache() {
    return totalBytes.get() > options.pageCacheBytes() / 2;
  }

  /**
   * Appends {@code records}, which count as live until {@link #releaseRecord}.
   *
   * @throws DiskFullException if nothing was appended for lack of space
   */
  Chunk appendRecords(RecordBuffer records, boolean relocated, boolean cold) throws IOException {
    int length = records.getSize();
    Chunk chunk = null;
    long unsyncedBytes;
    try {
      chunk = reserveChunk(length, relocated, cold);
      unsyncedBytes = chunk.segment.writeRange(chunk.offset, records.getArray(), length);
    } catch (IOException failure) {
      if (chunk != null) {
        addBytes(chunk.segment, -length);
      }
      throw DiskErrors.reportsFullDisk(failure) ? new DiskFullException(failure) : failure;
    }
    // A large sync at the next flush would delay those of the journal.
    if (unsyncedBytes >= options.getChunkBytes()) {
      chunk.segment.syncWrites();
      if (cold && exceedsPageCache()) {
        chunk.segment.evictWrittenPages();
      }
    }
    return chunk;
  }

  /** Notes that the index no longer refers to {@code location}, or never will. */
  void releaseRecord(long location) {
    getSegment(location).liveBytes.addAndGet(-Location.getRecordBytes(location));
  }

  /** Makes durable the records that were appended before this call. */
  void syncRecords() throws IOException {
    for (Segment segment : segments) {
      segment.syncWrites();
    }
    synchronized (directorySyncLock) {
      long sequence = lastSequence;
      if (sequence > syncedSequence) {
        directory.sync();
        syncedSequence = sequence;
      }
    }
  }

  /** Appends no more to {@code segment}. */
  synchronized void sealSegment(Segment segment) {
    Collections.replaceAll(Arrays.asList(heads), segment, null);
  }

  /** Returns whether {@code segment} has no live record and will get none. */
  synchronized boolean isDead(Segment segment) {
    return segment.liveBytes.get() == 0 && !Arrays.asList(heads).contains(segment);
  }

  /** Deletes an obsolete segment. If a power loss restores the file, the next start deletes it. */
  void deleteSegment(Segment segment) throws IOException {
    directory.deleteUnusedFile(Segment.formatName(segment.id));
    segments.remove(segment);
    segmentsById.set(segment.id, null);
    totalBytes.addAndGet(-segment.byteCount);
    segment.close();
  }

  void close() throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
    segments.clear();
  }

  private synchronized Chunk reserveChunk(int length, boolean relocated, boolean cold)
      throws IOException {
    int headIndex = (relocated ? 2 : 0) + (cold ? 1 : 0);
    Segment head = heads[headIndex];
    if (head == null || head.byteCount >= options.segmentBytes()) {
      head = openSegment(findUnusedId(), relocated);
      heads[headIndex] = head;
    }
    Chunk chunk = new Chunk(head, head.byteCount);
    addBytes(head, length);
    return chunk;
  }

  private synchronized void addBytes(Segment head, int addedBytes) {
    head.byteCount += addedBytes;
    head.liveBytes.addAndGet(addedBytes);
    totalBytes.addAndGet(addedBytes);
  }

  private int findUnusedId() throws IOException {
    for (int i = 0; i < Location.MAX_SEGMENT_ID; i++) {
      int id = (lastId + i) % Location.MAX_SEGMENT_ID + 1;
      if (segmentsById.get(id) == null) {
        return id;
      }
    }
    throw new IOException(
        "state store: the value log has its maximum of %d files".formatted(segments.size()));
  }

  private Segment openSegment(int id, boolean relocated) throws IOException {
    String name = Segment.formatName(id);
    DiskFile file = directory.openFile(name);
    Segment segment = new Segment(id, lastSequence + 1, relocated, file, cacheOpener.apply(name));
    segmentsById.set(id, segment);
    segments.add(segment);
    lastSequence = segment.sequence;
    lastId = id;
    segment.byteCount = (int) Math.min(file.getSize(), Integer.MAX_VALUE);
    totalBytes.addAndGet(segment.byteCount);
    return segment;
  }
}
