package io.tenure.core.log;

import io.tenure.core.NodeSettings;

/** Measures whether a node's disk keeps up with its logs. */
public final class DiskLoad {
  private final ReplicaLogs logs;
  private final long maxQueuedBytes;
  private long appliedBytesBeforeBacklog;

  public DiskLoad(NodeSettings settings, ReplicaLogs logs) {
    this.logs = logs;
    this.maxQueuedBytes = 2 * settings.maxUncommittedBytes;
    this.appliedBytesBeforeBacklog = logs.getAppliedBytes();
  }

  public void handleTick() {
    if (!logs.getStates().isBacklogged()) {
      appliedBytesBeforeBacklog = logs.getAppliedBytes();
    }
  }

  /** Returns the recent duration of a sync, or 0 if the journal is idle. */
  public long getSyncLatencyNanos(long nowNanos) {
    return logs.getSyncLatencyNanos(nowNanos);
  }

  public boolean isNearlyFull() {
    return logs.getStore().isNearlyFull();
  }

  /** Returns whether so much waits for the disk that further records from peers must be dropped. */
  public boolean isDiskBehind() {
    return logs.getUnsyncedBytes() > maxQueuedBytes
        || logs.getAppliedBytes() - appliedBytesBeforeBacklog > maxQueuedBytes;
  }
}
