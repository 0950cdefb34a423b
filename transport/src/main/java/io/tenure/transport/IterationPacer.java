package io.tenure.transport;

import java.util.concurrent.TimeUnit;

/**
 * Gives a loaded loop a minimum iteration period, so that each poll, socket write and sync serves
 * more requests. See journal/loop-pacing.md.
 *
 * <p>Callers that wait for each response would lose throughput to the delay. So each cycle measures
 * the request rate for one window without pacing and one with it, and continues to pace only if the
 * rate held.
 *
 * <p>A loop that waits for a CPU at each wake-up paces at lower rates too, and with a longer
 * period.
 */
final class IterationPacer {
  static final long MIN_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Linux's default timer slack, which it adds to every sleep. */
  static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int WINDOWS_PER_CYCLE = 25;
  private static final double MIN_REQUESTS_PER_SECOND = 20_000;
  private static final double MIN_PACED_RATE_FRACTION = 0.85;

  // A machine that is short of CPUs. The longer window has enough requests to compare rates.
  static final long MAX_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MIN_CONTENDED_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final int CPU_WAITS_PER_PERIOD = 5;
  private static final long CONTENDED_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double MIN_CONTENDED_REQUESTS_PER_SECOND = 1_500;

  // At a low rate that period rarely has two frames for one peer, so it is stretched.
  private static final int MAX_STRETCH_FACTOR = 4;
  private static final int REQUESTS_PER_STRETCHED_PERIOD = 16;

  /** A moving average of the period that the waits for a CPU justify. */
  private long contendedPeriodNanos;

  private long windowStartNanos;
  private int windowIndex;
  private int windowRequestCount;
  private double unpacedRequestsPerSecond;
  private boolean pacing;

  boolean isPacing() {
    return pacing;
  }

  void countRequest() {
    windowRequestCount++;
  }

  /** Adds the mean time for which the loop has recently been runnable before it got a CPU. */
  void recordCpuWait(long waitNanos) {
    long targetNanos = Math.min(MAX_PERIOD_NANOS, CPU_WAITS_PER_PERIOD * waitNanos);
    contendedPeriodNanos += (targetNanos - contendedPeriodNanos) / 4;
  }

  private boolean isContended() {
    return contendedPeriodNanos >= MIN_CONTENDED_PERIOD_NANOS;
  }

  /** Ends the iteration from {@code startNanos} to {@code nowNanos}, and returns the next start. */
  long computeWakeNanos(long startNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= (isContended() ? CONTENDED_WINDOW_NANOS : WINDOW_NANOS)) {
      completeWindow(windowRequestCount * 1e9 / (nowNanos - windowStartNanos));
      windowRequestCount = 0;
      windowStartNanos = nowNanos;
    }
    long periodNanos = isContended() ? computeStretchedPeriodNanos() : MIN_PERIOD_NANOS;
    return pacing ? Math.max(nowNanos, startNanos + periodNanos - TIMER_SLACK_NANOS) : nowNanos;
  }

  private long computeStretchedPeriodNanos() {
    long fullPeriodNanos =
        (long) (REQUESTS_PER_STRETCHED_PERIOD * 1e9 / Math.max(1, unpacedRequestsPerSecond));
    return Math.max(
        contendedPeriodNanos, Math.min(fullPeriodNanos, MAX_STRETCH_FACTOR * contendedPeriodNanos));
  }

  private void completeWindow(double requestsPerSecond) {
    if (windowIndex == 0) {
      unpacedRequestsPerSecond = requestsPerSecond;
      pacing = true;
    } else if (windowIndex == 1) {
      pacing &= requestsPerSecond >= MIN_PACED_RATE_FRACTION * unpacedRequestsPerSecond;
    }
    windowIndex = (windowIndex + 1) % WINDOWS_PER_CYCLE;
    pacing &=
        windowIndex != 0
            && requestsPerSecond
                >= (isContended() ? MIN_CONTENDED_REQUESTS_PER_SECOND : MIN_REQUESTS_PER_SECOND);
  }
}
