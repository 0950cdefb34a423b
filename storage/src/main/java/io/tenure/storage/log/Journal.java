package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: entries collect in one buffer while the other is written and synced. Used on the
 * event loop.
 *
 * <p>At most one batch is unsynced, so the header of a batch proves that all earlier batches were
 * durable (R16).
 */
final class Journal implements Closeable {
  /** Batches wait while this many full segments are not archived. */
  private static final int MAX_FULL_SEGMENTS = 16;

  /**
   * Batches wait for the next segment once the current one has grown this far beyond its
   * pre-written size.
   */
  private static final int MAX_OVERFLOW_BYTES = 64 << 20;

  private static final int MAX_RETAINED_BUFFER_BYTES = 16 << 20;

  private final EventLoop loop;
  private final DiskSpace space;
  private final SegmentPool pool;
  private final Worker worker;
  private final Listener listener;

  /** The segments that are not archived, oldest first. The last one receives batches. */
  private final List<JournalSegment> segments;

  private final Runnable flushTask = this::flush;
  private ByteWriter openBuffer = resetBuffer(new ByteWriter());
  private ByteWriter idleBuffer = new ByteWriter();
  private final List<Runnable> openCallbacks = new ArrayList<>();
  private long openPosition;
  private long durablePosition;
  private long sequence;
  private boolean syncRequested;
  private boolean rotationRequested;
  private boolean backpressureSuspended;
  private boolean flushDeferred;
  private boolean writing;
  private volatile boolean archivingUrgent;

  /** The batch that is being written, or that waits for disk space. */
  private @Nullable Batch closedBatch;

  /** The previous segment, until its seal is durable. */
  private @Nullable JournalSegment unsealedSegment;

  /** Receives the journal's events. */
  interface Listener {
    /** Allows entries to be added to the batch that is about to be written. */
    void onBatchClosing();

    void onDurable(long sequence);

    void onSegmentFull();
  }

  private record Batch(
      ByteWriter buffer, int payloadBytes, long lastSequence, List<Runnable> callbacks) {}

  Journal(
      NodeContext context,
      DiskSpace space,
      SegmentPool pool,
      List<JournalSegment> segments,
      Listener listener) {
    this.loop = context.loop();
    this.space = space;
    this.pool = pool;
    this.worker = context.workers().createWorker("journal-sync");
    this.listener = listener;
    this.segments = new ArrayList<>(segments);
    this.openPosition = segments.getLast().getEndPosition();
    this.durablePosition = openPosition;
    pool.setSpareListener(this::deferFlush);
  }

  /** Returns the buffer to which the next entry is written. */
  ByteWriter getBuffer() {
    return openBuffer;
  }

  /** Returns the position of the next byte of {@link #getBuffer}. */
  long getPosition() {
    return openPosition + openBuffer.getSize();
  }

  long getDurablePosition() {
    return durablePosition;
  }

  /** Starts to make the entries so far durable, and returns the sequence that will report it. */
  long requestSync() {
    if (!syncRequested) {
      syncRequested = true;
      deferFlush();
    }
    return ++sequence;
  }

  void requestSync(Runnable onDurable) {
    openCallbacks.add(onDurable);
    requestSync();
  }

  /**
   * Exempts the open batch from backpressure. The archive, which relieves the backpressure, must
   * not wait for it.
   */
  void suspendBackpressure() {
    backpressureSuspended = true;
    deferFlush();
  }

  /** Ends the current segment before it is full. */
  void requestRotation() {
    rotationRequested = true;
    requestSync();
  }

  /** Frees what space it can, and repeats the writes that found the disk full. */
  void retryWrites() {
    pool.deleteSurplusFiles();
    pool.prepareSpare();
    deferFlush();
  }

  /** Returns the segment that holds the durable {@code position}. */
  JournalSegment findSegment(long position) {
    int index = segments.size() - 1;
    while (segments.get(index).startPosition > position) {
      index--;
    }
    return segments.get(index);
  }

  /** Returns whether the oldest segment's file will soon be needed for recycling. Thread-safe. */
  boolean isArchivingUrgent() {
    return archivingUrgent;
  }

  /** Returns 0 while the archive keeps up, and rises to 1 before batches must wait for it. */
  double getArchiveBacklog() {
    return Math.clamp(2.0 * segments.size() / MAX_FULL_SEGMENTS - 1, 0, 1);
  }

  boolean hasFullSegment() {
    return segments.size() > 1;
  }

  JournalSegment getOldestSegment() {
    return segments.getFirst();
  }

  void removeOldestSegment() {
    segments.removeFirst();
  }

  void recycleSegment(JournalSegment segment) {
    pool.recycleSegment(segment);
  }

  private void deferFlush() {
    if (!flushDeferred && !writing && (syncRequested || closedBatch != null)) {
      flushDeferred = true;
      loop.deferBatch(flushTask);
    }
  }

  private void flush() {
    flushDeferred = false;
    if (closedBatch == null) {
      if (isBackpressureActive()) {
        return;
      }
      closedBatch = closeBatch();
    }
    writeBatch(closedBatch);
  }

  private boolean isBackpressureActive() {
    JournalSegment current = segments.getLast();
    return !backpressureSuspended
        && (segments.size() > MAX_FULL_SEGMENTS
            || (current.endOffset - current.fileBytes > MAX_OVERFLOW_BYTES && !pool.hasSpare()));
  }

  private Batch closeBatch() {
    listener.onBatchClosing();
    int payloadBytes = openBuffer.getSize() - JournalSegment.BATCH_HEADER_BYTES;
    LogDirectory.appendZeros(
        openBuffer, segments.getLast().getBatchBytes(payloadBytes) - openBuffer.getSize());
    Batch batch = new Batch(openBuffer, payloadBytes, sequence, List.copyOf(openCallbacks));
    openPosition += openBuffer.getSize();
    openBuffer = resetBuffer(idleBuffer);
    openCallbacks.clear();
    syncRequested = false;
    backpressureSuspended = false;
    return batch;
  }

  private void writeBatch(Batch batch) {
    writing = true;
    rotateIfDue(batch.buffer.getSize());
    JournalSegment previous = unsealedSegment;
    JournalSegment segment = segments.getLast();
    int offset = segment.endOffset;
    space.submitWrite(
        worker,
        () -> {
          if (previous != null) {
            previous.writeSeal();
          }
          segment.writeBatch(offset, batch.buffer.getArray(), batch.payloadBytes);
          return batch;
        },
        this::completeBatch,
        () -> writing = false);
  }

  /** Without a spare segment the current one grows: its syncs are slower, but they do not stall. */
  private void rotateIfDue(int batchBytes) {
    JournalSegment current = segments.getLast();
    boolean due = rotationRequested || current.endOffset + batchBytes > current.fileBytes;
    if (due && unsealedSegment == null && pool.hasSpare()) {
      JournalSegment next = pool.takeSpare();
      next.startPosition = current.getEndPosition();
      segments.add(next);
      unsealedSegment = current;
      rotationRequested = false;
      listener.onSegmentFull();
    }
  }

  private void completeBatch(Batch batch) {
    writing = false;
    closedBatch = null;
    unsealedSegment = null;
    JournalSegment current = segments.getLast();
    current.endOffset += batch.buffer.getSize();
    archivingUrgent = segments.size() > 2 || current.endOffset > current.fileBytes / 3;
    durablePosition += batch.buffer.getSize();
    idleBuffer =
        batch.buffer.getArray().length > MAX_RETAINED_BUFFER_BYTES
            ? new ByteWriter()
            : batch.buffer;
    deferFlush();
    listener.onDurable(batch.lastSequence);
    batch.callbacks.forEach(Runnable::run);
  }

  private static ByteWriter resetBuffer(ByteWriter buffer) {
    buffer.truncate(0);
    LogDirectory.appendZeros(buffer, JournalSegment.BATCH_HEADER_BYTES);
    return buffer;
  }

  @Override
  public void close() throws IOException {
    pool.close();
    for (JournalSegment segment : segments) {
      segment.close();
    }
  }
}
