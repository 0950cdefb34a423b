package io.tenure.core.peer;

import io.tenure.core.LatencyHistogram;
import io.tenure.core.RecentLatencies;
import io.tenure.core.RecentPeak;
import java.util.concurrent.TimeUnit;

/**
 * How much longer than the link's shortest round trip a peer takes to acknowledge a record. That
 * time is the round trip of a ping, which queues behind the appends, plus the sync latency that the
 * peer reports. It needs no records, so it is also known while the peer is evicted.
 */
public final class PeerDelay {
  /** The weight of a sample in the average is the inverse of this, as in RFC 6298. */
  private static final int SMOOTHING_DIVISOR = 8;

  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final long MAX_PEAK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final double PEAK_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The shortest round trip is that of the last one to two windows, since a route can change. */
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(30);

  private static final long UNKNOWN = Long.MAX_VALUE;

  // These only inform operators. The histogram and the peak include the shortest round trip.
  private final LatencyHistogram histogram = new LatencyHistogram();
  private final RecentPeak recentPeak = new RecentPeak();
  private final RecentLatencies recentDelays = new RecentLatencies();
  private final RecentLatencies recentRoundTrips = new RecentLatencies();

  private long lastSyncLatencyNanos;
  private long averageNanos;
  private long peakNanos;
  private long sampleTimeNanos;
  private long lastRoundTripNanos;
  private long windowEndNanos;
  private long windowMinNanos = UNKNOWN;
  private long minNanos = UNKNOWN;

  /** Notes the round trip of any ping. */
  void addRoundTrip(long roundTripNanos, long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      windowEndNanos = nowNanos + WINDOW_NANOS;
      minNanos = windowMinNanos;
      windowMinNanos = UNKNOWN;
    }
    windowMinNanos = Math.min(windowMinNanos, roundTripNanos);
    minNanos = Math.min(minNanos, roundTripNanos);
    lastRoundTripNanos = roundTripNanos;
    recentPeak.addSample(roundTripNanos + lastSyncLatencyNanos, nowNanos);
  }

  /** Adds the last round trip to the average. {@code syncLatencyNanos} is 0 for an idle journal. */
  void addSample(long syncLatencyNanos, long nowNanos) {
    long delayNanos = lastRoundTripNanos - minNanos + syncLatencyNanos;
    lastSyncLatencyNanos = syncLatencyNanos;
    histogram.addSample(lastRoundTripNanos + syncLatencyNanos);
    recentPeak.addSample(lastRoundTripNanos + syncLatencyNanos, nowNanos);
    recentDelays.addSample(delayNanos, nowNanos);
    recentRoundTrips.addSample(lastRoundTripNanos - minNanos, nowNanos);
    averageNanos += (Math.min(delayNanos, MAX_SAMPLE_NANOS) - averageNanos) / SMOOTHING_DIVISOR;
    peakNanos = getPeakNanos(nowNanos);
    // What no timeout would have tolerated was a failure, and says nothing about the load.
    if (delayNanos <= 2 * MAX_SAMPLE_NANOS) {
      peakNanos = Math.max(peakNanos, Math.min(delayNanos, MAX_PEAK_NANOS));
    }
    sampleTimeNanos = nowNanos;
  }

  /** Returns the link's shortest round trip, or 0 before the first. */
  public long getMinRoundTripNanos() {
    return minNanos == UNKNOWN ? 0 : minNanos;
  }

  long getLastRoundTripNanos() {
    return lastRoundTripNanos;
  }

  public LatencyHistogram getHistogram() {
    return histogram;
  }

  public RecentPeak getRecentPeak() {
    return recentPeak;
  }

  public RecentLatencies getRecentDelays() {
    return recentDelays;
  }

  public RecentLatencies getRecentRoundTrips() {
    return recentRoundTrips;
  }

  public long getAverageNanos() {
    return averageNanos;
  }

  /** Returns the longest recent delay. */
  public long getPeakNanos(long nowNanos) {
    return (long) (peakNanos * Math.pow(0.5, (nowNanos - sampleTimeNanos) / PEAK_HALF_LIFE_NANOS));
  }
}
