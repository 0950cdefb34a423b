package io.tenure.core.admission;

import java.util.concurrent.TimeUnit;

/**
 * Limits the uncommitted records of a node's primaries to what it commits in one interval, because
 * lease renewals queue behind them. The limit applies once the backlog has exceeded it for a whole
 * interval, so a burst or a failover causes no refusal. See journal/overload.md.
 */
public final class CommitBacklog {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Keeps the pipeline full where one commit takes longer than an interval. */
  private static final long MIN_RECORD_LIMIT = 4096;

  /** The limit ends after an interval in which the backlog stayed below this fraction of it. */
  private static final int RELEASE_DIVISOR = 4;

  private static final double PEAK_DECAY_FACTOR = 0.97;

  private long recordCount;

  /** The decaying peak of the commits per interval. The last count would shrink with the limit. */
  private long peakCount;

  private long recordLimit = Long.MAX_VALUE;

  // The current interval.
  private long startNanos;
  private long minRecordCount;
  private long removedCount;
  private long maxRecordCount;

  public void addRecord() {
    maxRecordCount = Math.max(maxRecordCount, ++recordCount);
  }

  public void removeRecords(long count) {
    recordCount -= count;
    removedCount += count;
    minRecordCount = Math.min(minRecordCount, recordCount);
  }

  public boolean isFull() {
    return recordCount >= recordLimit;
  }

  public void handleTick(long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    peakCount =
        Math.max(
            (long) (peakCount * PEAK_DECAY_FACTOR), removedCount * INTERVAL_NANOS / elapsedNanos);
    long targetCount = Math.max(MIN_RECORD_LIMIT, peakCount);
    // An interval without a commit is a failure, which eviction handles.
    if (removedCount > 0) {
      boolean overloaded =
          recordLimit == Long.MAX_VALUE
              ? minRecordCount > targetCount
              : maxRecordCount > targetCount / RELEASE_DIVISOR;
      recordLimit = overloaded ? targetCount : Long.MAX_VALUE;
    }
    startNanos = nowNanos;
    minRecordCount = recordCount;
    removedCount = 0;
    maxRecordCount = recordCount;
  }
}
