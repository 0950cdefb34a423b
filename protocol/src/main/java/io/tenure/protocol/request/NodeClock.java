package io.tenure.protocol.request;

import io.tenure.protocol.Limits;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Samples of one node process's monotonic clock, and the bounds that follow from them (R21). The
 * node read each sample between the local times at which it was requested and received.
 */
public final class NodeClock {
  /** The local clock may be slewed by 10%, and the node's may drift. */
  private static final long MAX_RATE_ERROR_PERCENT = 12;

  /**
   * The default read lease is renewed after 50 ms, so the current one began after the sample. The
   * estimate from a sample of twice this age still ends within that lease on a clock that is 10%
   * fast.
   */
  private static final long MIN_RANGE_SAMPLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** The upper estimate from an older sample lies beyond a lease that is due for renewal. */
  private static final long MAX_RANGE_SAMPLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final class Sample {
    long nodeNanos;
    long requestNanos;
    long receiveNanos;

    /** The unslewed clock, at {@link #requestNanos} or before. Set for range samples only. */
    long unslewedNanos;

    void copyFrom(Sample other) {
      nodeNanos = other.nodeNanos;
      requestNanos = other.requestNanos;
      receiveNanos = other.receiveNanos;
      unslewedNanos = other.unslewedNanos;
    }

    long getRoundTripNanos() {
      return receiveNanos - requestNanos;
    }
  }

  private final Sample latestSample = new Sample();
  private final Sample rangeSample = new Sample();

  /** Replaces {@link #rangeSample} once it is old enough. */
  private final Sample nextRangeSample = new Sample();

  private final @Nullable UnslewedTime unslewedTime;
  private boolean hasNextRangeSample;
  private long lastRequestNanos;

  public NodeClock(long nodeNanos, long requestNanos, long nowNanos) {
    this(nodeNanos, requestNanos, nowNanos, null);
  }

  public NodeClock(
      long nodeNanos, long requestNanos, long nowNanos, @Nullable UnslewedTime unslewedTime) {
    this.unslewedTime = unslewedTime;
    lastRequestNanos = requestNanos;
    addSample(nodeNanos, requestNanos, nowNanos);
    rangeSample.copyFrom(nextRangeSample);
  }

  /** Returns a clock with the same samples, which later ones of this clock do not change. */
  public NodeClock createCopy() {
    NodeClock copy = new NodeClock(0, 0, 0, unslewedTime);
    copy.latestSample.copyFrom(latestSample);
    copy.rangeSample.copyFrom(rangeSample);
    copy.nextRangeSample.copyFrom(nextRangeSample);
    copy.hasNextRangeSample = hasNextRangeSample;
    copy.lastRequestNanos = lastRequestNanos;
    return copy;
  }

  /** Replaces the lower bound even by a lower one, because the node may have been frozen. */
  public void addSample(long nodeNanos, long requestNanos, long nowNanos) {
    latestSample.nodeNanos = nodeNanos;
    latestSample.requestNanos = requestNanos;
    latestSample.receiveNanos = nowNanos;
    lastRequestNanos = Math.max(lastRequestNanos, requestNanos);
    advanceRangeSample(nowNanos);
    if (!hasNextRangeSample
        || 2 * latestSample.getRoundTripNanos() < nextRangeSample.getRoundTripNanos()) {
      nextRangeSample.copyFrom(latestSample);
      nextRangeSample.unslewedNanos =
          unslewedTime == null ? 0 : unslewedTime.getLowerBound(requestNanos);
      hasNextRangeSample = true;
    }
  }

  /** Returns an upper bound of the time since the node read the latest sample. */
  public long getSampleAgeNanos(long nowNanos) {
    return nowNanos - lastRequestNanos;
  }

  /** Returns the local time at which the latest sample arrived. */
  public long getLatestReceiveNanos() {
    return latestSample.receiveNanos;
  }

  /** Returns a time that the node's clock has reached even if it has been frozen since. */
  public long getLatestSampleNanos() {
    return latestSample.nodeNanos;
  }

  /**
   * Returns a time that the node's clock, unless frozen, has reached when the local clock shows
   * {@code localNanos}.
   */
  public long getLowerBound(long localNanos) {
    long elapsedNanos = localNanos - latestSample.receiveNanos;
    return latestSample.nodeNanos + elapsedNanos - getMaxErrorNanos(elapsedNanos);
  }

  public ClockRange createRange(long nowNanos) {
    advanceRangeSample(nowNanos);
    long elapsedNanos = nowNanos - rangeSample.requestNanos;
    if (unslewedTime != null && elapsedNanos > 2 * MIN_RANGE_SAMPLE_AGE_NANOS) {
      long unslewedNanos = unslewedTime.getNanos() - rangeSample.unslewedNanos;
      long driftNanos = unslewedNanos - Limits.discountDrift(unslewedNanos);
      return new ClockRange(
          rangeSample.nodeNanos, rangeSample.nodeNanos + unslewedNanos + driftNanos);
    }
    return new ClockRange(
        rangeSample.nodeNanos,
        rangeSample.nodeNanos + elapsedNanos + getMaxErrorNanos(elapsedNanos));
  }

  private void advanceRangeSample(long nowNanos) {
    if (hasNextRangeSample
        && (nowNanos - nextRangeSample.receiveNanos >= MIN_RANGE_SAMPLE_AGE_NANOS
            || (unslewedTime == null
                && nowNanos - rangeSample.requestNanos > MAX_RANGE_SAMPLE_AGE_NANOS))) {
      rangeSample.copyFrom(nextRangeSample);
      hasNextRangeSample = false;
    }
  }

  static long getMaxErrorNanos(long elapsedNanos) {
    return (elapsedNanos / 100 + 1) * MAX_RATE_ERROR_PERCENT;
  }
}
