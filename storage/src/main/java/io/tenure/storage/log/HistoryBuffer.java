package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects prepended history of all partitions in memory, so that many calls share one archive
 * file. Used on the event loop.
 */
final class HistoryBuffer {
  private static final int MAX_FLUSH_BYTES = 16 << 20;

  private final EventLoop loop;
  private final LogTable table;
  private final Retention retention;
  private final int flushBytes;
  private final List<Runnable> delayedCallbacks = new ArrayList<>();

  /** The callbacks of records that close a gap in their log. They run after the next flush. */
  private final List<Runnable> gapCallbacks = new ArrayList<>();

  private final List<Runnable> flushingGapCallbacks = new ArrayList<>();
  private long bufferedBytes;
  private long flushingBytes;
  private int idleTickCount;

  /** The records that one flush writes for {@code log}, in ascending order. */
  record Chunk(PartitionLog log, long replacementCount, List<LogRecord> records) {}

  HistoryBuffer(NodeContext context, LogTable table, Retention retention) {
    this.loop = context.loop();
    this.table = table;
    this.retention = retention;
    this.flushBytes = Math.min(MAX_FLUSH_BYTES, context.settings().journalSegmentBytes);
  }

  /**
   * Implements {@link LogStore#prependHistory}. While the buffer is full, {@code callback} waits
   * for the next flush to start. Records that the archive still has before a gap are not added.
   */
  void addRecords(PartitionLog log, List<LogRecord> copied, Consumer<Boolean> callback) {
    List<LogRecord> records = new ArrayList<>();
    long byteCount = 0;
    long expectedIndex = log.getFirstIndex() - 1;
    boolean adjoining = log.damagedIndex == 0;
    for (LogRecord record : copied.reversed()) {
      adjoining &= record.getIndex() == expectedIndex;
      if (log.archiveIndex.hasIndex(expectedIndex)) {
        break;
      }
      records.add(record);
      expectedIndex = record.getPreviousIndex();
      byteCount += record.getSize();
    }
    long ageNanos =
        records.isEmpty()
            ? 0
            : RecordRun.computeAgeNanos(
                log.getTimeMicros(loop.getNanos()), records.getFirst().getTimeMicros());
    if (!adjoining
        || !retention.acceptsHistory(flushingBytes + bufferedBytes + byteCount, ageNanos)) {
      if (adjoining) {
        log.raiseTrimIndex(log.getFirstIndex());
      }
      loop.execute(() -> callback.accept(false));
      return;
    }
    log.pendingHistory.addAll(records);
    bufferedBytes += byteCount;
    idleTickCount = 0;
    log.historyUnsaved |= !records.isEmpty();
    log.lowerBase();
    log.trimIndex = Math.min(log.trimIndex, log.getFirstIndex());
    boolean closesGap = !log.pendingHistory.isEmpty() && log.archiveIndex.hasIndex(expectedIndex);
    (closesGap ? gapCallbacks : delayedCallbacks).add(() -> callback.accept(true));
    if (bufferedBytes < flushBytes) {
      releaseCallbacks();
    }
  }

  void onTick() {
    idleTickCount++;
  }

  boolean isFlushDue() {
    return bufferedBytes >= flushBytes
        || !gapCallbacks.isEmpty()
        || (bufferedBytes > 0 && idleTickCount > 1);
  }

  /** Returns the buffered records, which stay readable in memory until {@link #completeFlush}. */
  List<Chunk> startFlush() {
    flushingBytes = bufferedBytes;
    bufferedBytes = 0;
    flushingGapCallbacks.addAll(gapCallbacks);
    gapCallbacks.clear();
    releaseCallbacks();
    return table.getLogs().stream()
        .filter(log -> !log.pendingHistory.isEmpty())
        .map(
            log -> new Chunk(log, log.replacementCount, List.copyOf(log.pendingHistory.reversed())))
        .toList();
  }

  void completeFlush(List<Chunk> chunks) {
    flushingBytes = 0;
    for (Chunk chunk : chunks) {
      if (chunk.log.replacementCount == chunk.replacementCount) {
        chunk.log.pendingHistory.subList(0, chunk.records.size()).clear();
        chunk.log.base = new LogPosition(0, chunk.records.getFirst().getPreviousIndex());
        chunk.log.lowerBase();
      }
    }
    flushingGapCallbacks.forEach(loop::execute);
    flushingGapCallbacks.clear();
  }

  void abortFlush() {
    gapCallbacks.addAll(flushingGapCallbacks);
    flushingGapCallbacks.clear();
    bufferedBytes += flushingBytes;
    flushingBytes = 0;
  }

  void releaseCallbacks() {
    delayedCallbacks.forEach(loop::execute);
    delayedCallbacks.clear();
  }
}
