package io.tenure.core.replication;

import io.tenure.core.NodeSettings;
import io.tenure.core.log.ReplicaLogs;
import java.util.concurrent.TimeUnit;

/**
 * A node's judgement of itself: whether it was paused, whether its disk keeps up, and whether it
 * should be a primary.
 */
final class LocalHealth {
  private static final long PAUSE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A tick interval of this length means that the event loop is congested. */
  private static final long CONGESTED_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The time constant of {@link #recentBytes} and {@link #loopDelayNanos}. */
  private static final double DECAY_NANOS = 2e9;

  /** Corresponds to a disk that writes 250 MB/s. */
  private static final int SYNC_ALLOWANCE_NANOS_PER_BYTE = 4;

  private static final long MAX_SYNC_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final ReplicaLogs logs;
  private final boolean adaptive;
  private final long maxQueuedBytes;
  private final long startNanos;
  private long lastTickNanos;
  private long runningNanos;
  private long lastTickRunningNanos;
  private long lastAppliedBytes;
  private double recentBytes;
  private double loopDelayNanos;
  private long slowUntilNanos;
  private long appliedBytesBeforeBacklog;
  private boolean stopping;
  private boolean reviewRequested;

  LocalHealth(NodeSettings settings, ReplicaLogs logs, long nowNanos) {
    this.logs = logs;
    this.adaptive = settings.adaptiveTimeouts;
    this.lastAppliedBytes = logs.getAppliedBytes();
    this.maxQueuedBytes = 2 * settings.maxUncommittedBytes;
    this.startNanos = nowNanos;
    this.lastTickNanos = nowNanos;
    this.appliedBytesBeforeBacklog = logs.getAppliedBytes();
  }

  void handleTick(long nowNanos) {
    long intervalNanos = nowNanos - lastTickNanos;
    lastTickNanos = nowNanos;
    lastTickRunningNanos = Math.min(intervalNanos, PAUSE_THRESHOLD_NANOS);
    runningNanos += lastTickRunningNanos;
    double decayFactor = Math.max(0, 1 - intervalNanos / DECAY_NANOS);
    recentBytes = recentBytes * decayFactor + (logs.getAppliedBytes() - lastAppliedBytes);
    lastAppliedBytes = logs.getAppliedBytes();
    loopDelayNanos = Math.max(loopDelayNanos * decayFactor, (double) intervalNanos);
    if (!logs.getStates().isBacklogged()) {
      appliedBytesBeforeBacklog = logs.getAppliedBytes();
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  /**
   * Returns a coarse clock that omits this process's pauses. Peers are timed by it, so that a
   * paused node blames nobody.
   */
  long getRunningNanos() {
    return runningNanos;
  }

  /** Returns by how much the last tick advanced {@link #getRunningNanos}. */
  long getLastTickRunningNanos() {
    return lastTickRunningNanos;
  }

  /**
   * Returns how long a sync may take on a healthy disk, because the archive and the state store are
   * writing the recent records again. It exceeds the default replica timeout above 31 MB/s.
   */
  long getSyncAllowanceNanos() {
    return adaptive
        ? Math.min((long) (recentBytes * SYNC_ALLOWANCE_NANOS_PER_BYTE), MAX_SYNC_ALLOWANCE_NANOS)
        : 0;
  }

  /**
   * Returns the recent duration of a sync, or 0 if it is unknown. The event loop measures it, so a
   * congested loop would otherwise look like a slow disk.
   */
  long getSyncLatencyNanos(long nowNanos) {
    long latencyNanos = logs.getSyncLatencyNanos(nowNanos);
    return loopDelayNanos >= CONGESTED_TICK_NANOS && latencyNanos < 2 * loopDelayNanos
        ? 0
        : latencyNanos;
  }

  /** Returns whether so much waits for the disk that further records from peers must be dropped. */
  boolean isDiskBehind() {
    return logs.getUnsyncedBytes() > maxQueuedBytes
        || logs.getAppliedBytes() - appliedBytesBeforeBacklog > maxQueuedBytes;
  }

  void markSlow() {
    reviewRequested |= !isSlow();
    slowUntilNanos = runningNanos + SLOW_PERIOD_NANOS;
  }

  void markStopping() {
    stopping = true;
    requestReview();
  }

  boolean isStopping() {
    return stopping;
  }

  boolean shouldHandOver() {
    return stopping || isSlow();
  }

  /**
   * Asks that every primary reconsider its membership, because the health of this node or of a peer
   * changed.
   */
  void requestReview() {
    reviewRequested = true;
  }

  boolean takeReviewRequest() {
    boolean requested = reviewRequested;
    reviewRequested = false;
    return requested;
  }

  private boolean isSlow() {
    return runningNanos < slowUntilNanos;
  }
}
