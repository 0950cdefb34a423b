package io.tenure.core.log;

import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import java.util.List;

/**
 * Makes the state durable in checkpoints, which bounds replay and lets retention delete the log
 * that the state covers. Each checkpoint writes one partition after another, spread over the time
 * until the next one is due. See journal/spread-write-back.md.
 */
public final class Checkpointer {
  private final NodeSettings settings;
  private final ReplicaLogs logs;
  private long checkpointedBytes = -1;
  private long lastStartNanos;
  private boolean running;

  public Checkpointer(NodeContext node, ReplicaLogs logs) {
    this.settings = node.settings();
    this.logs = logs;
  }

  public void handleTick(long nowNanos) {
    if (!running && logs.getAppliedBytes() != checkpointedBytes) {
      startCheckpoint(nowNanos);
    }
    if (running) {
      logs.getStates()
          .advanceCheckpoint(logs.getStore().needsCheckpoint() ? 1 : computeDueFraction(nowNanos));
    }
  }

  private double computeDueFraction(long nowNanos) {
    return Math.max(
        (double) (logs.getAppliedBytes() - checkpointedBytes) / (double) settings.checkpointBytes,
        (double) (nowNanos - lastStartNanos) / (double) settings.checkpointInterval.toNanos());
  }

  private void startCheckpoint(long nowNanos) {
    running = true;
    lastStartNanos = nowNanos;
    checkpointedBytes = logs.getAppliedBytes();
    List<Runnable> releases = logs.listLogs().stream().map(ReplicaLog::prepareCheckpoint).toList();
    logs.getStates()
        .startCheckpoint(
            () -> {
              running = false;
              releases.forEach(Runnable::run);
            });
  }
}
