package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the next journal segment pre-written, in the file of an archived one where possible. Used
 * on the event loop.
 */
final class SegmentPool implements Closeable {
  static final int INITIAL_CAPACITY_BYTES = 1 << 20;

  /** Segments grow while they fill faster than this. */
  private static final long GROWTH_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int GROWTH_FACTOR = 4;
  private static final int MIN_SEGMENTS_PER_DISK = 128;

  private final EventLoop loop;
  private final LogDirectory directory;
  private final DiskSpace space;
  private final Worker worker;
  private final int sectorBytes;
  private final int maxCapacityBytes;
  private final ArrayDeque<String> recyclableNames = new ArrayDeque<>();
  private int capacityBytes;
  private int nextGeneration;
  private long lastTakeNanos;
  private boolean preparing;
  private @Nullable JournalSegment spare;
  private Runnable spareListener = () -> {};

  SegmentPool(
      NodeContext context, LogDirectory directory, DiskSpace space, JournalSegment current) {
    this.loop = context.loop();
    this.directory = directory;
    this.space = space;
    this.worker = context.workers().createWorker("journal-allocate");
    this.sectorBytes = current.sectorBytes;
    this.maxCapacityBytes =
        (int)
            Math.min(
                context.settings().journalSegmentBytes,
                Math.max(INITIAL_CAPACITY_BYTES, space.getTotalBytes() / MIN_SEGMENTS_PER_DISK));
    this.capacityBytes =
        Math.min(
            maxCapacityBytes,
            Math.max(INITIAL_CAPACITY_BYTES, current.fileBytes - current.getFirstOffset()));
    this.nextGeneration = current.generation + 1;
    this.lastTakeNanos = loop.getNanos();
  }

  void setSpareListener(Runnable listener) {
    spareListener = listener;
  }

  boolean hasSpare() {
    return spare != null;
  }

  /**
   * Returns the next segment, which {@link #hasSpare} has reported, and starts to prepare its
   * successor.
   */
  JournalSegment takeSpare() {
    JournalSegment segment = Objects.requireNonNull(spare);
    spare = null;
    nextGeneration = Math.incrementExact(nextGeneration);
    if (loop.getNanos() - lastTakeNanos < GROWTH_INTERVAL_NANOS && space.getAvailableBytes() > 0) {
      capacityBytes = Math.min(maxCapacityBytes, capacityBytes * GROWTH_FACTOR);
    }
    lastTakeNanos = loop.getNanos();
    prepareSpare();
    return segment;
  }

  /** Starts to prepare the next segment, unless that is done or under way. */
  void prepareSpare() {
    if (preparing || spare != null) {
      return;
    }
    preparing = true;
    String sourceName = recyclableNames.poll();
    if (sourceName == null) {
      createSpare();
      return;
    }
    String targetName = JournalSegment.formatName(nextGeneration);
    space.submitWrite(
        worker,
        () -> {
          directory.renameFile(sourceName, targetName);
          return true;
        },
        _ -> createSpare(),
        () -> worker.run(() -> directory.directory().deleteFile(sourceName), this::createSpare));
  }

  private void createSpare() {
    int generation = nextGeneration;
    int capacity = capacityBytes;
    long salt = loop.getRandom().nextLong();
    space.submitWrite(
        worker,
        () -> JournalSegment.create(directory, generation, salt, sectorBytes, capacity),
        segment -> {
          preparing = false;
          spare = segment;
          spareListener.run();
        },
        () -> preparing = false);
  }

  /** Takes over a segment that neither recovery nor a read needs. */
  void recycleSegment(JournalSegment segment) {
    worker.run(segment::close, this::prepareSpare);
    recyclableNames.add(segment.name);
    deleteSurplusFiles();
  }

  /**
   * A deletion blocks every sync while the file system discards the blocks, so files wait for reuse
   * unless the disk is short of space. They are never more than the journal once needed.
   */
  void deleteSurplusFiles() {
    while (recyclableNames.size() > 1 && space.getAvailableBytes() <= 0) {
      String name = recyclableNames.removeLast();
      worker.run(() -> directory.directory().deleteFile(name), this::prepareSpare);
    }
  }

  @Override
  public void close() throws IOException {
    if (spare != null) {
      spare.close();
    }
  }
}
