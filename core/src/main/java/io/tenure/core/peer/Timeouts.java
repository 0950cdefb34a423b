package io.tenure.core.peer;

import io.tenure.core.NodeSettings;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The failure and replica timeouts in force. They exceed the settings while this node or most of
 * its peers are congested, or two nodes have paused or synced late recently, because a failover
 * then only adds load. One slow peer, or one pause of this process, does not change them. See
 * journal/scale.md and journal/eviction.md.
 */
public final class Timeouts {
  /**
   * The replica timeout is at least this multiple of the delay, and the failure timeout twice that.
   */
  private static final int DELAY_FACTOR = 6;

  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final double DECAY_NANOS = 3e9;

  /** A longer pause is a failure, and says nothing about the next one. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int PAUSE_FACTOR = 2;
  private static final double PAUSE_DECAY_NANOS = 15e9;

  private static final int SYNC_DELAY_FACTOR = 3;
  private static final double SYNC_DELAY_DECAY_NANOS = 5e9;
  private static final long MAX_TOLERATED_NANOS = DELAY_FACTOR * MAX_DELAY_NANOS;

  private final boolean adaptive;
  private final long minPauseNanos;
  private final long failureTimeoutNanos;
  private final long replicaTimeoutNanos;
  private long lastTickNanos;
  private long lastIntervalNanos;

  /** The decaying peak of the delay. */
  private long delayNanos;

  private final NodePeaks pauses = new NodePeaks(PAUSE_DECAY_NANOS);
  private final NodePeaks syncDelays = new NodePeaks(SYNC_DELAY_DECAY_NANOS);

  Timeouts(NodeSettings settings, long nowNanos) {
    this.failureTimeoutNanos = settings.failureTimeout.toNanos();
    this.replicaTimeoutNanos = settings.replicaTimeout.toNanos();
    this.adaptive = settings.adaptiveTimeouts;
    this.minPauseNanos = Math.max(replicaTimeoutNanos, 2 * settings.heartbeatInterval.toNanos());
    this.lastTickNanos = nowNanos;
  }

  /** Reports that a peer, or this node as {@code NO_NODE}, runs again after {@code pauseNanos}. */
  void recordPause(int nodeId, long pauseNanos) {
    if (pauseNanos >= minPauseNanos && pauseNanos <= MAX_PAUSE_NANOS) {
      pauses.addSample(nodeId, pauseNanos);
    }
  }

  /** Reports that a node has not synced a record that was appended {@code delayNanos} ago. */
  public void recordSyncDelay(int nodeId, long delayNanos) {
    syncDelays.addSample(nodeId, delayNanos);
  }

  /** Takes the last round-trip time to each peer, and reorders that array. */
  void handleTick(long nowNanos, long[] roundTripNanos) {
    long intervalNanos = nowNanos - lastTickNanos;
    Arrays.sort(roundTripNanos);
    long medianNanos =
        roundTripNanos.length < 2 ? 0 : roundTripNanos[(roundTripNanos.length - 1) / 2];
    long sampleNanos = Math.max(medianNanos, Math.min(intervalNanos, lastIntervalNanos));
    long decayedNanos = (long) (delayNanos * Math.max(0, 1 - intervalNanos / DECAY_NANOS));
    delayNanos = Math.clamp(sampleNanos, decayedNanos, MAX_DELAY_NANOS);
    lastTickNanos = nowNanos;
    lastIntervalNanos = intervalNanos;
    pauses.decayPeaks(intervalNanos);
    syncDelays.decayPeaks(intervalNanos);
    recordPause(PartitionConfig.NO_NODE, intervalNanos);
  }

  long getFailureTimeoutNanos() {
    return Math.max(failureTimeoutNanos, 2 * getToleratedNanos());
  }

  public long getReplicaTimeoutNanos() {
    long syncDelayNanos = adaptive ? syncDelays.getSecondPeakNanos() : 0;
    return Math.max(
        Math.max(replicaTimeoutNanos, getToleratedNanos()),
        Math.min(SYNC_DELAY_FACTOR * syncDelayNanos, MAX_TOLERATED_NANOS));
  }

  private long getToleratedNanos() {
    return adaptive
        ? Math.clamp(
            PAUSE_FACTOR * pauses.getSecondPeakNanos(),
            DELAY_FACTOR * delayNanos,
            MAX_TOLERATED_NANOS)
        : 0;
  }
}
