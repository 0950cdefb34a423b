package io.tenure.core.log;

import io.tenure.core.NodeSettings;
import io.tenure.runtime.ProcessLimits;

/** Measures whether a node's disk keeps up with its logs. */
public final class DiskLoad {
  /** A queued record is in its log's tail and in the journal's buffer, which grows by copying. */
  private static final int HEAP_DIVISOR = 16;

  private final ReplicaLogs logs;
  private final long maxQueuedBytes;
  private long appliedBytesBeforeBacklog;

  public DiskLoad(NodeSettings settings, ReplicaLogs logs) {
    this(settings, logs, ProcessLimits.getHeapShareBytes());
  }

  DiskLoad(NodeSettings settings, ReplicaLogs logs, long heapBytes) {
    this.logs = logs;
    this.maxQueuedBytes = Math.min(2 * settings.maxUncommittedBytes, heapBytes / HEAP_DIVISOR);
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

  public boolean isReserveLow() {
    return logs.getStore().isReserveLow();
  }

  /** Returns whether so much waits for the disk that further records from peers must be dropped. */
  public boolean isDiskBehind() {
    return logs.getUnsyncedBytes() > maxQueuedBytes
        || logs.getAppliedBytes() - appliedBytesBeforeBacklog > maxQueuedBytes;
  }
}
