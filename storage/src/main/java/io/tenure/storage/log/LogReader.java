package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.core.ProgressTimer;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plans reads on the event loop and runs them on workers. Reads of the journal have their own
 * worker, so they do not queue behind backlogged readers.
 */
final class LogReader implements Closeable {
  private final Journal journal;
  private final BlockRepairs repairs;
  private final ArchiveReader archiveReader;
  private final Worker journalWorker;
  private final Worker archiveWorker;
  private final SequencedSet<Plan> pendingPlans = new LinkedHashSet<>();
  private long lastPlanId;

  /** Where a read starts, and how it treats damage. */
  enum Mode {
    FORWARD,
    BACKWARD,
    /** See {@link io.tenure.core.store.LogStore#readIntactBackward}. */
    INTACT_BACKWARD
  }

  /** Blocking work that reads consecutive records. */
  private interface Step {
    void readInto(RecordCollector collector) throws IOException;
  }

  LogReader(NodeContext context, LogDirectory directory, Journal journal, BlockRepairs repairs) {
    this.journal = journal;
    this.repairs = repairs;
    this.archiveReader = new ArchiveReader(directory);
    this.journalWorker = context.workers().createWorker("journal-read");
    this.archiveWorker = context.workers().createWorker("archive-read");
  }

  /**
   * Reads about {@code maxBytes} of the records from {@code fromIndex} to {@code toIndex}, starting
   * at {@code toIndex} unless {@code mode} is forward.
   */
  void read(
      PartitionLog log,
      long fromIndex,
      long toIndex,
      Mode mode,
      int maxBytes,
      Consumer<List<LogRecord>> callback) {
    Runnable retry = () -> read(log, fromIndex, toIndex, mode, maxBytes, callback);
    boolean backward = mode != Mode.FORWARD;
    long startIndex = backward ? toIndex : fromIndex;
    long durableIndex =
        log.toLastIndex(log.journalRecords.countBefore(journal.getDurablePosition()));
    if (startIndex > durableIndex && startIndex <= log.getLastIndex()) {
      journal.requestSync(retry);
      return;
    }
    Plan plan =
        new Plan(
            log,
            Math.max(fromIndex, mode == Mode.INTACT_BACKWARD ? 1 : log.getFirstIndex()),
            Math.min(toIndex, durableIndex),
            backward,
            maxBytes);
    plan.addSteps(startIndex);
    long removalCount = log.removalCount;
    boolean retained = log.isRetained(startIndex);
    Worker worker = plan.readsArchive ? archiveWorker : journalWorker;
    pendingPlans.add(plan);
    worker.submit(
        plan::runSteps,
        records -> {
          pendingPlans.remove(plan);
          // The result describes the log at the time of the callback.
          if (log.removalCount != removalCount || log.isRetained(startIndex) != retained) {
            retry.run();
          } else if (plan.failure == null) {
            callback.accept(records);
          } else {
            repairs.reportBlock(log, plan.failure.location, plan.failure.lastIndex, plan.failure);
            if (mode == Mode.INTACT_BACKWARD) {
              callback.accept(records);
            } else {
              repairs.awaitRepair(plan.failure.location, retry);
            }
          }
        });
  }

  long getOldestReadId() {
    if (pendingPlans.isEmpty()) {
      return ProgressTimer.IDLE;
    }
    Plan oldest = pendingPlans.getFirst();
    return (oldest.id << Integer.SIZE) + oldest.collector.getDiskReadCount();
  }

  /** Runs {@code callback} once the reads planned so far have finished. */
  void awaitReads(Runnable callback) {
    journalWorker.run(() -> {}, () -> archiveWorker.run(() -> {}, callback));
  }

  /**
   * Runs {@code callback} once the reads planned so far no longer use the archive file {@code
   * fileId}.
   */
  void releaseFile(int fileId, Runnable callback) {
    archiveWorker.run(() -> archiveReader.closeFile(fileId), callback);
  }

  @Override
  public void close() throws IOException {
    archiveReader.close();
  }

  /** The steps of one read. They hold copies, so the log may change while they run. */
  private final class Plan {
    private final long id = ++lastPlanId;
    private final RecordCollector collector;
    private final PartitionLog log;
    private final long minIndex;
    private final long maxIndex;
    private final boolean backward;
    private final int direction;
    private final int maxBytes;
    private final List<Step> steps = new ArrayList<>();
    private long plannedBytes;
    private boolean readsArchive;
    private @Nullable DamagedBlockException failure;

    Plan(PartitionLog log, long minIndex, long maxIndex, boolean backward, int maxBytes) {
      this.log = log;
      this.minIndex = minIndex;
      this.maxIndex = maxIndex;
      this.backward = backward;
      this.direction = backward ? -1 : 1;
      this.maxBytes = Math.max(1, maxBytes);
      this.collector = new RecordCollector(backward, maxBytes);
    }

    void addSteps(long startIndex) {
      long index = startIndex;
      while (needsRecord(index)) {
        if (log.isPending(index)) {
          index = addMemoryStep(index);
        } else if (index > log.archivedIndex) {
          index = addJournalStep(index);
        } else if (log.archiveIndex.hasIndex(index)) {
          index = addArchiveStep(index);
        } else {
          return;
        }
      }
    }

    List<LogRecord> runSteps() throws IOException {
      try {
        for (int i = 0; i < steps.size() && !collector.isFull(); i++) {
          steps.get(i).readInto(collector);
        }
      } catch (DamagedBlockException exception) {
        failure = exception;
      }
      return collector.getRecords();
    }

    private boolean needsRecord(long index) {
      return index >= minIndex && index <= maxIndex && plannedBytes < maxBytes;
    }

    /** Like the other two kinds of step, returns the index at which the next step starts. */
    private long addMemoryStep(long index) {
      LogRecord record = log.getPendingRecord(index);
      steps.add(collector -> collector.addRecords(List.of(record)));
      plannedBytes += record.getSize();
      return backward ? record.getPreviousIndex() : record.getIndex() + 1;
    }

    private long addArchiveStep(long index) {
      ArchiveIndex.Extent extent = log.archiveIndex.getExtent(index);
      long fromIndex = backward ? Math.max(minIndex, extent.firstIndex()) : index;
      long toIndex = backward ? index : Math.min(maxIndex, extent.lastIndex());
      // The first extent may contribute a single record, and rawBytes includes length prefixes.
      plannedBytes += steps.isEmpty() || extent.truncated() ? 0 : extent.rawBytes() / 2;
      steps.add(
          collector ->
              archiveReader.readChain(log.partition, extent, fromIndex, toIndex, collector));
      readsArchive = true;
      return backward ? fromIndex - 1 : toIndex + 1;
    }

    private long addJournalStep(long startIndex) {
      RecordLocations locations = log.journalRecords;
      int first = log.toJournalIndex(startIndex);
      JournalSegment segment = journal.findSegment(locations.getPosition(first));
      int next = first;
      long index = startIndex;
      while (index > log.archivedIndex && needsRecord(index)) {
        long position = locations.getPosition(next);
        if (position < segment.startPosition || position >= segment.getEndPosition()) {
          break;
        }
        plannedBytes += locations.getLength(next);
        index = backward ? log.toLastIndex(next) : log.toLastIndex(next + 1) + 1;
        next += direction;
      }
      int last = next - direction;
      RecordLocations range = locations.copyRange(Math.min(first, last), Math.max(first, last) + 1);
      steps.add(
          collector -> collector.addRecords(range.readRecords(segment, collector::countDiskRead)));
      return index;
    }
  }
}
