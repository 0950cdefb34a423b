package io.tenure.core.peer;

import java.util.concurrent.TimeUnit;

/**
 * How long a peer takes to acknowledge a record: the round trip of a ping, which queues behind the
 * appends, plus the sync latency that the peer reports. It needs no records, so it is also known
 * while the peer is evicted.
 */
public final class PeerDelay {
  /** The weight of a sample in the average is the inverse of this, as in RFC 6298. */
  private static final int SMOOTHING_DIVISOR = 8;

  private static final double PEAK_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long averageNanos;
  private long peakNanos;
  private long sampleTimeNanos;
  private boolean syncing;

  /** Adds the answer to a ping. {@code syncLatencyNanos} is 0 if the peer's journal is idle. */
  void addSample(long roundTripNanos, long syncLatencyNanos, long nowNanos) {
    long delayNanos = roundTripNanos + syncLatencyNanos;
    long limitNanos = SilenceTimeout.MAX_REPLICA_TIMEOUT_NANOS;
    averageNanos += (Math.min(delayNanos, limitNanos) - averageNanos) / SMOOTHING_DIVISOR;
    peakNanos =
        (long) (peakNanos * Math.pow(0.5, (nowNanos - sampleTimeNanos) / PEAK_HALF_LIFE_NANOS));
    // What no timeout would have tolerated was a failure, and says nothing about the load.
    if (delayNanos <= 2 * limitNanos) {
      peakNanos =
          Math.max(peakNanos, Math.min(delayNanos, limitNanos / SilenceTimeout.PEAK_FACTOR));
    }
    sampleTimeNanos = nowNanos;
    syncing = syncLatencyNanos > 0;
  }

  public long getAverageNanos() {
    return averageNanos;
  }

  /** Returns the longest recent delay. */
  long getPeakNanos() {
    return peakNanos;
  }

  /** Returns whether the last sample included a sync. */
  public boolean isSyncing() {
    return syncing;
  }
}
