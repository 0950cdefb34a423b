package io.tenure.client.consumer;

import java.util.concurrent.TimeUnit;

/**
 * The number of changes that an instance can process well within its processing timeout. A batch
 * that outlasts the timeout cannot be committed, so a fixed size would stop a slow instance for
 * good.
 */
final class BatchLimit {
  private static final int TIMEOUT_DIVISOR = 4;

  /** The processing time per change that is assumed for the first batch. */
  private static final long INITIAL_CHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long targetNanos;
  private final int maxChangeCount;
  private volatile int changeCount;

  BatchLimit(ConsumerOptions options) {
    targetNanos = options.getProcessingTimeoutNanos() / TIMEOUT_DIVISOR;
    maxChangeCount = options.maxBatchChanges;
    setChangeCount(targetNanos / INITIAL_CHANGE_NANOS);
  }

  int getChangeCount() {
    return changeCount;
  }

  /** At most doubles the limit, because a few changes say little about the next ones. */
  void recordProcessing(int processedCount, long elapsedNanos) {
    setChangeCount(
        Math.min(2L * changeCount, targetNanos / Math.max(1, elapsedNanos / processedCount)));
  }

  private void setChangeCount(long count) {
    changeCount = (int) Math.max(1, Math.min(count, maxChangeCount));
  }
}
