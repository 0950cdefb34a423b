package io.tenure.client.internal.link;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Schedules the repetitions of one failing call or connection, by exponential backoff with full
 * jitter. A repetition costs a retry token. Without one, it waits for as long again as the failure
 * has lasted, so that other failures cannot starve it.
 */
public final class Backoff {
  private static final int MAX_DOUBLINGS = 4;
  private static final long MAX_FREE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private int failureCount;
  private long firstFailureNanos;
  private long dueNanos;
  private long freeNanos;

  /** Draws a delay of up to one tick after the first failure, and up to 16 after the fifth. */
  public void recordFailure(long nowNanos, long minDelayNanos, RandomGenerator random) {
    if (failureCount == 0) {
      firstFailureNanos = nowNanos;
    }
    long maxJitterNanos = DelayEstimator.TICK_NANOS << Math.min(failureCount++, MAX_DOUBLINGS);
    dueNanos = nowNanos + minDelayNanos + random.nextLong(maxJitterNanos);
    long durationNanos = Math.max(nowNanos - firstFailureNanos, RetryTokens.REFILL_NANOS);
    freeNanos = nowNanos + Math.min(durationNanos, MAX_FREE_DELAY_NANOS);
  }

  public boolean isDue(long nowNanos) {
    return nowNanos >= dueNanos;
  }

  /** Returns whether the repetition may start now, and takes its token. */
  public boolean tryRetry(long nowNanos, RetryTokens tokens) {
    return isDue(nowNanos) && (nowNanos >= freeNanos || tokens.tryAcquire(nowNanos));
  }

  int getFailureCount() {
    return failureCount;
  }

  void reset() {
    failureCount = 0;
    dueNanos = 0;
    freeNanos = 0;
  }
}
