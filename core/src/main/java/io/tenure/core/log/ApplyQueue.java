package io.tenure.core.log;

import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Lets the secondaries of a node apply their committed records in batches, for which a partition's
 * objects enter the CPU's cache once. No call waits for those records. See
 * journal/secondary-apply.md.
 *
 * <p>The journal's syncs and the node's ticks start the steps, so no node wakes up for them.
 */
final class ApplyQueue {
  /** A log's records are due this long after the first of them has committed. */
  static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The delay on a node with so many logs that most get only a few records a second. */
  static final long LONG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  static final int MIN_LONG_DELAY_LOGS = 1024;

  /** A step ends after this many records, plus twice the number deferred since the last step. */
  static final int MIN_STEP_RECORDS = 32;

  private record Entry(ReplicaLog log, long dueNanos) {}

  private final EventLoop loop;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Runnable stepTask = this::runStep;
  private long newRecordCount;
  private boolean stepScheduled;

  ApplyQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Adds a log that is not in this queue, on a node with {@code logCount} logs. */
  void addLog(ReplicaLog log, int logCount) {
    long delayNanos = logCount < MIN_LONG_DELAY_LOGS ? DELAY_NANOS : LONG_DELAY_NANOS;
    entries.add(new Entry(log, loop.getNanos() + delayNanos));
  }

  void countDeferredRecords(long recordCount) {
    newRecordCount += recordCount;
  }

  /** Schedules a step in this iteration if a log is due. */
  void checkDueLogs(long nowNanos) {
    if (!stepScheduled && hasDueLog(nowNanos)) {
      stepScheduled = true;
      loop.defer(stepTask);
    }
  }

  private void runStep() {
    long nowNanos = loop.getNanos();
    long remainingCount = MIN_STEP_RECORDS + 2 * newRecordCount;
    newRecordCount = 0;
    while (remainingCount > 0 && hasDueLog(nowNanos)) {
      remainingCount -= Math.max(1, entries.remove().log().applyDeferredRecords());
    }
    stepScheduled = hasDueLog(nowNanos);
    if (stepScheduled) {
      loop.execute(stepTask);
    }
  }

  private boolean hasDueLog(long nowNanos) {
    return !entries.isEmpty() && entries.element().dueNanos() <= nowNanos;
  }
}
