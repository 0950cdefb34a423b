package io.tenure.client.internal.support;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter. */
public final class Backoff {
  private static final long INITIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_DOUBLINGS = 4;

  private Backoff() {}

  /** Returns 25 to 50 ms after the first failure, doubling up to 400 to 800 ms. */
  public static long getDelayNanos(int failureCount, RandomGenerator random) {
    long maxDelayNanos =
        INITIAL_DELAY_NANOS << Math.min(Math.max(failureCount - 1, 0), MAX_DOUBLINGS);
    return random.nextLong(maxDelayNanos / 2, maxDelayNanos);
  }
}
