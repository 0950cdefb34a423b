package io.tenure.client.internal.call;

import java.util.concurrent.TimeUnit;

/**
 * The age of an attempt at which the client starts to watch for a new primary. It rises while most
 * responses are slow: the client's own machine or network is then overloaded, and a watch for every
 * call would triple its packets.
 */
final class StallThreshold {
  private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MEDIAN_MULTIPLE = 4;

  /** Each sample moves the estimate of the median by this fraction of it. */
  private static final int STEP_DIVISOR = 8;

  /**
   * The threshold falls by this multiple of the time since the last response. A congested client
   * keeps receiving responses, whereas the end of a burst leaves only the calls to failed nodes.
   */
  private static final int SILENCE_MULTIPLE = 2;

  private long thresholdNanos = MIN_NANOS;
  private long lastResponseNanos;

  long getNanos(long nowNanos) {
    return Math.max(MIN_NANOS, thresholdNanos - SILENCE_MULTIPLE * (nowNanos - lastResponseNanos));
  }

  void addResponseTime(long responseNanos, long nowNanos) {
    lastResponseNanos = nowNanos;
    long stepNanos = thresholdNanos / STEP_DIVISOR;
    thresholdNanos =
        responseNanos * MEDIAN_MULTIPLE > thresholdNanos
            ? Math.min(MAX_NANOS, thresholdNanos + stepNanos)
            : Math.max(MIN_NANOS, thresholdNanos - stepNanos);
  }
}
