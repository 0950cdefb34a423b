package io.tenure.core.peer;

import io.tenure.core.NodeSettings;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long a peer may be silent. The settings apply unless most peers have recently been delayed,
 * because a failover then only adds load. No minority can change it. See journal/health.md.
 */
public final class SilenceTimeout {
  public static final long MAX_REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** The replica timeout is at least this multiple of the median peer's longest recent delay. */
  static final int PEAK_FACTOR = 3;

  private final NodeSettings settings;
  private long toleratedNanos;

  SilenceTimeout(NodeSettings settings) {
    this.settings = settings;
  }

  /** Takes the peak delay of each peer, and reorders that array. */
  void updateTimeouts(long[] peakNanos) {
    Arrays.sort(peakNanos);
    toleratedNanos =
        settings.adaptiveTimeouts && peakNanos.length > 1
            ? PEAK_FACTOR * peakNanos[(peakNanos.length - 1) / 2]
            : 0;
  }

  /** Returns how long a secondary may acknowledge nothing before it is evicted. */
  public long getReplicaTimeoutNanos() {
    return Math.max(settings.replicaTimeout.toNanos(), toleratedNanos);
  }

  /** Returns how long a peer may send nothing before it is reported to the manager. */
  public long getFailureTimeoutNanos() {
    return Math.max(settings.failureTimeout.toNanos(), 2 * toleratedNanos);
  }
}
