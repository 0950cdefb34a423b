package io.tenure.core.log;

import io.tenure.core.NodeSettings;
import java.util.concurrent.TimeUnit;

/** Measures whether a node's disk keeps up with its logs. */
public final class DiskLoad {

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

  private long lastTickNanos;

  private long lastAppliedBytes;
  private double recentBytes;
  private double loopDelayNanos;

  private long appliedBytesBeforeBacklog;

  public DiskLoad(NodeSettings settings, ReplicaLogs logs, long nowNanos) {
    this.logs = logs;
    this.adaptive = settings.adaptiveTimeouts;
    this.lastAppliedBytes = logs.getAppliedBytes();
    this.maxQueuedBytes = 2 * settings.maxUncommittedBytes;

    this.lastTickNanos = nowNanos;
    this.appliedBytesBeforeBacklog = logs.getAppliedBytes();
  }

  public void handleTick(long nowNanos) {
    long intervalNanos = nowNanos - lastTickNanos;
    lastTickNanos = nowNanos;

    double decayFactor = Math.max(0, 1 - intervalNanos / DECAY_NANOS);
    recentBytes = recentBytes * decayFactor + (logs.getAppliedBytes() - lastAppliedBytes);
    lastAppliedBytes = logs.getAppliedBytes();
    loopDelayNanos = Math.max(loopDelayNanos * decayFactor, (double) intervalNanos);
    if (!logs.getStates().isBacklogged()) {
      appliedBytesBeforeBacklog = logs.getAppliedBytes();
    }
  }

  /**
   * Returns how long a sync may take on a healthy disk, because the archive and the state store are
   * writing the recent records again. It exceeds the default replica timeout above 31 MB/s.
   */
  public long getSyncAllowanceNanos() {
    return adaptive
        ? Math.min((long) (recentBytes * SYNC_ALLOWANCE_NANOS_PER_BYTE), MAX_SYNC_ALLOWANCE_NANOS)
        : 0;
  }

  /**
   * Returns the recent duration of a sync, or 0 if it is unknown. The event loop measures it, so a
   * congested loop would otherwise look like a slow disk.
   */
  public long getSyncLatencyNanos(long nowNanos) {
    long latencyNanos = logs.getSyncLatencyNanos(nowNanos);
    return loopDelayNanos >= CONGESTED_TICK_NANOS && latencyNanos < 2 * loopDelayNanos
        ? 0
        : latencyNanos;
  }

  /** Returns whether so much waits for the disk that further records from peers must be dropped. */
  public boolean isDiskBehind() {
    return logs.getUnsyncedBytes() > maxQueuedBytes
        || logs.getAppliedBytes() - appliedBytesBeforeBacklog > maxQueuedBytes;
  }
}
