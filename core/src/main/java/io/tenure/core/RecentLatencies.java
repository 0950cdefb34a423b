package io.tenure.core;

import java.util.concurrent.TimeUnit;

/** The samples of the last 15 to 30 s. They must be spread evenly over time, and not over calls. */
public final class RecentLatencies {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final double TAIL_QUANTILE = 0.98;

  /** With fewer samples, a single stall would be the tail. */
  private static final int MIN_SAMPLE_COUNT = 100;

  private LatencyHistogram previous = new LatencyHistogram();
  private LatencyHistogram current = new LatencyHistogram();
  private long windowEndNanos;

  public void addSample(long sampleNanos, long nowNanos) {
    advanceWindow(nowNanos);
    current.addSample(sampleNanos);
  }

  /** Returns the 98th percentile, or 0 if there are too few samples. */
  public long computeTailNanos(long nowNanos) {
    advanceWindow(nowNanos);
    LatencyHistogram recent = previous.createSum(current);
    return recent.countSamples() < MIN_SAMPLE_COUNT
        ? 0
        : recent.computeQuantileNanos(TAIL_QUANTILE);
  }

  private void advanceWindow(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      previous = nowNanos - windowEndNanos < WINDOW_NANOS ? current : new LatencyHistogram();
      current = new LatencyHistogram();
      windowEndNanos = nowNanos + WINDOW_NANOS;
    }
  }
}
