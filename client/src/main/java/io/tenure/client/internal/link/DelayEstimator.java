package io.tenure.client.internal.link;

import java.util.concurrent.TimeUnit;

/**
 * Estimates one client's response time by RFC 6298. Its timeout decides when an attempt is stalled
 * and a connection silent, so a slow machine or network does not cause watches and probes.
 */
public final class DelayEstimator {
  /** The interval of the checks of incomplete calls, which is the RFC's clock granularity. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Below the servers' failure timeout, so that a watch is in place before the promotion. */
  static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  public static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long smoothedNanos = -1;
  private long variationNanos;

  public void addSample(long delayNanos) {
    if (smoothedNanos < 0) {
      smoothedNanos = delayNanos;
      variationNanos = delayNanos / 2;
    } else {
      variationNanos += (Math.abs(smoothedNanos - delayNanos) - variationNanos) / 4;
      smoothedNanos += (delayNanos - smoothedNanos) / 8;
    }
  }

  public long getTimeoutNanos() {
    long timeoutNanos = smoothedNanos + Math.max(TICK_NANOS, 4 * variationNanos);
    return Math.min(Math.max(timeoutNanos, MIN_TIMEOUT_NANOS), MAX_TIMEOUT_NANOS);
  }

  int getTimeoutTicks() {
    return (int) ((getTimeoutNanos() + TICK_NANOS - 1) / TICK_NANOS);
  }
}
