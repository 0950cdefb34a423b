package io.tenure.core.rebuild;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.ReplicaTransfer;
import io.tenure.core.replication.Secondary;
import io.tenure.core.state.PartitionState;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a replica's data as a whole: by a snapshot and the history before it (R6), by nothing,
 * or by a new generation (R15).
 */
final class ReplicaRebuild implements ReplicaTransfer {
  private static final long HISTORY_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * After one source has sent all it has, an unreachable second source delays a join only by this
   * many attempts.
   */
  private static final int MAX_LATER_SOURCE_FAILURES = 3;

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final LogStore store;
  private final Transfers transfers;
  private final Replica replica;
  private final ReplicaLog log;
  private final LostRecords lostRecords;
  private @Nullable SnapshotDownload snapshotDownload;

  private @Nullable HistoryDownload historyDownload;
  private final Set<Integer> exhaustedSourceIds = new HashSet<>();
  private int laterSourceFailureCount;
  private boolean replacing;

  /** Whether history was lost during the current download, which may therefore end too early. */
  private boolean historyRestartDue;

  ReplicaRebuild(
      NodeContext node,
      Member self,
      ClusterMap map,
      LogStore store,
      Transfers transfers,
      Replica replica) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.store = store;
    this.transfers = transfers;
    this.replica = replica;
    this.log = replica.getLog();
    this.lostRecords = new LostRecords(log, store, node.counters());
  }

  @Override
  public boolean isReplacing() {
    return replacing;
  }

  @Override
  public void saveLostRecords(List<RecoveryPoint> recoveries) {
    if (!replacing && lostRecords.startSaving(recoveries, this::endReplacement)) {
      replacing = true;
      cancelSnapshotDownload();
    }
  }

  /** Returns the primary epoch of the last recovery that this replica has dealt with. */
  long getCheckedPrimaryEpoch() {
    return lostRecords.getCheckedPrimaryEpoch();
  }

  @Override
  public boolean hasLostState() {
    return lostRecords.isStateLost();
  }

  @Override
  public void handlePromotion(long primaryEpoch) {
    lostRecords.markCurrent(primaryEpoch);
  }

  @Override
  public boolean isHistoryIncomplete() {
    return historyDownload != null;
  }

  @Override
  public void downloadSnapshot(int sourceNodeId, long primaryEpoch, boolean urgent) {
    if (snapshotDownload == null) {
      snapshotDownload =
          new SnapshotDownload(node.loop(), transfers, this, log, sourceNodeId, primaryEpoch);
    }
    transfers.getDownloads().addDownload(snapshotDownload, urgent);
  }

  @Override
  public void cancelSnapshotDownload() {
    if (snapshotDownload != null) {
      snapshotDownload.cancel();
      snapshotDownload = null;
    }
  }

  void handleSnapshotFailure() {
    cancelSnapshotDownload();
    requestResend();
  }

  /**
   * Installs the staged snapshot, unless the log reaches it: that log may hold acknowledged records
   * beyond it (R6).
   */
  void installSnapshot(LogPosition position, PartitionState.SnapshotSink sink, int sourceNodeId) {
    snapshotDownload = null;
    Secondary secondary = replica.getSecondary();
    if (secondary == null || !secondary.isTimeCountedThrough(position.index())) {
      // The snapshot may have deadlines that were set without this replica's time (R11).
      log.replaceTime(0, node.loop().getNanos());
    }
    if (!hasLostState() && log.containsPosition(position)) {
      sink.abort();
      log.advanceCommitIndex(position.index());
      requestResend();
      return;
    }
    beginReplacement();
    // After a restart, the snapshot's deadlines must not meet an older clock sample (R11).
    store.requestSync(() -> commitSnapshot(sink, sourceNodeId));
  }

  private void commitSnapshot(PartitionState.SnapshotSink sink, int sourceNodeId) {
    sink.commit(
        () ->
            resetLog(
                () -> {
                  node.counters().increment(Counters.Event.SNAPSHOTS_INSTALLED);
                  downloadHistory(sourceNodeId);
                  endReplacement();
                }));
  }

  @Override
  public boolean deleteData() {
    cancelSnapshotDownload();
    if (log.getLastIndex() == 0) {
      return false;
    }
    node.counters().increment(Counters.Event.REPLICAS_DELETED);
    beginReplacement();
    log.deleteAll(this::endReplacement);
    replica.reportLogReset();
    return true;
  }

  @Override
  public void startGeneration(PartitionConfig config) {
    log.applySyncedRecords();
    long timeMicros = log.getClock().getTimeMicros(node.loop().getNanos());
    long maxLeaseMicros = TimeUnit.MILLISECONDS.toMicros(Limits.MAX_LEASE_MILLIS);
    beginReplacement();
    log.getState()
        .rebase(
            new LogPosition(config.primaryEpoch(), config.generationIndex()),
            timeMicros,
            config.holdersStopped() ? 0 : timeMicros + maxLeaseMicros,
            () -> resetLog(this::endReplacement));
  }

  @Override
  public void resumeHistoryDownload(int sourceNodeId) {
    if (log.takeHistoryUnverified() && historyDownload == null) {
      downloadHistory(sourceNodeId);
    }
  }

  @Override
  public void restoreHistory() {
    if (historyDownload != null) {
      historyRestartDue = true;
    } else if (!replacing) {
      continueHistoryDownload();
    }
  }

  /**
   * A source may have deleted its history for lack of space, so the other in-sync members are asked
   * too.
   */
  void handleSourceExhausted(int sourceNodeId) {
    exhaustedSourceIds.add(sourceNodeId);
    continueHistoryDownload();
  }

  void handleHistoryComplete() {
    if (historyDownload == null) {
      return;
    }
    boolean restartDue = historyRestartDue;
    clearHistoryDownload();
    if (restartDue) {
      continueHistoryDownload();
    }
    Secondary secondary = replica.getSecondary();
    if (secondary != null) {
      secondary.acknowledgeRecords();
    }
  }

  /** Continues a failed download a little later, from another in-sync member. */
  void handleHistoryFailure(HistoryDownload failed) {
    node.loop()
        .schedule(
            HISTORY_RETRY_NANOS,
            () -> {
              if (historyDownload == failed) {
                laterSourceFailureCount += exhaustedSourceIds.isEmpty() ? 0 : 1;
                continueHistoryDownload();
              }
            });
  }

  private void continueHistoryDownload() {
    PartitionConfig config = map.findConfig(log.getPartition());
    List<Integer> sourceIds =
        config == null
            ? List.of()
            : config.inSync().stream()
                .map(Member::nodeId)
                .filter(nodeId -> nodeId != self.nodeId() && !exhaustedSourceIds.contains(nodeId))
                .toList();
    if (config == null && historyDownload != null && exhaustedSourceIds.isEmpty()) {
      downloadHistory(historyDownload.getSourceNodeId());
    } else if (sourceIds.isEmpty()
        || laterSourceFailureCount >= MAX_LATER_SOURCE_FAILURES
        || store.getFirstIndex(log.getPartition()) <= 1) {
      handleHistoryComplete();
    } else {
      downloadHistory(sourceIds.get(node.loop().getRandom().nextInt(sourceIds.size())));
    }
  }

  private void clearHistoryDownload() {
    historyDownload = null;
    exhaustedSourceIds.clear();
    laterSourceFailureCount = 0;
    historyRestartDue = false;
  }

  private void downloadHistory(int sourceNodeId) {
    historyDownload =
        new HistoryDownload(node, transfers, store, this, log.getPartition(), sourceNodeId);
    transfers.getDownloads().addDownload(historyDownload, /* urgent= */ false);
  }

  private void beginReplacement() {
    replacing = true;
    if (historyDownload != null) {
      historyDownload.end();
      clearHistoryDownload();
    }
    lostRecords.markCurrent(0);
    log.freeze();
  }

  private void resetLog(Runnable onDurable) {
    log.resetToState(node.loop().getNanos(), onDurable);
    replica.reportLogReset();
  }

  private void endReplacement() {
    replacing = false;
    requestResend();
    replica.applyConfig();
  }

  private void requestResend() {
    Secondary secondary = replica.getSecondary();
    if (secondary != null) {
      secondary.requestResend();
    }
  }
}
