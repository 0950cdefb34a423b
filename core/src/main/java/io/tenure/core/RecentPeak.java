package io.tenure.core;

import java.util.concurrent.TimeUnit;

/** The longest sample of the last 5 to 10 s. */
public final class RecentPeak {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long previousNanos;
  private long currentNanos;
  private long windowEndNanos;

  public void addSample(long sampleNanos, long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      previousNanos = currentNanos;
      currentNanos = 0;
      windowEndNanos = nowNanos + WINDOW_NANOS;
    }
    currentNanos = Math.max(currentNanos, sampleNanos);
  }

  public long getPeakNanos() {
    return Math.max(previousNanos, currentNanos);
  }
}
