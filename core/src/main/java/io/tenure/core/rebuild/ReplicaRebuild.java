package io.tenure.core.rebuild;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.MemoryPool;
import io.tenure.core.history.ReplicaHistory;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.HistoryState;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.ReplicaTransfer;
import io.tenure.core.replication.Secondary;
import io.tenure.core.state.PartitionState;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.ReplicaSize;
import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a replica's data as a whole: by a snapshot and the history before it (R6), by nothing,
 * or by a new generation (R15).
 */
final class ReplicaRebuild implements ReplicaTransfer {
  private final NodeContext node;
  private final ClusterMap map;
  private final MemoryPool memory;
  private final LogStore store;
  private final Transfers transfers;
  private final Replica replica;
  private final ReplicaLog log;
  private final LostRecords lostRecords;
  private final ReplicaHistory history;
  private final FloorCopier floorCopier;
  private final TransferAdmission admission;
  private final LearnerProgress progress;

  /** Null from feature level 3 on. */
  private @Nullable Level2HistorySearch level2Search;

  private @Nullable SnapshotDownload snapshotDownload;

  private boolean replacing;

  /** The index of the last snapshot that this process has installed, or 0. */
  private long installedIndex;

  ReplicaRebuild(
      NodeContext node,
      Member self,
      ClusterMap map,
      LogStore store,
      Transfers transfers,
      Replica replica,
      ReplicaHistory history) {
    this.node = node;
    this.map = map;
    this.memory = node.admission().memory().getRetained();
    this.store = store;
    this.transfers = transfers;
    this.replica = replica;
    this.log = replica.getLog();
    this.lostRecords = new LostRecords(log, store, node.counters());
    this.history = history;
    this.progress = new LearnerProgress(() -> transfers.markAdvanced(log.getPartition()));
    this.admission = new TransferAdmission(node.loop(), map, transfers, replica);
    this.floorCopier =
        new FloorCopier(
            node,
            self,
            map,
            store,
            transfers,
            replica,
            history,
            lostRecords::getCheckedPrimaryEpoch);
    this.level2Search =
        new Level2HistorySearch(
            node, self, map, store, transfers, replica, lostRecords::getCheckedPrimaryEpoch);
  }

  /** Returns null once the map or an applied floor shows feature level 3. */
  private @Nullable Level2HistorySearch findLevel2Search() {
    if (level2Search != null && (map.getMode().hasLevel3() || history.hasStoredFloor())) {
      level2Search.cancelDownload();
      level2Search = null;
    }
    return level2Search;
  }

  private HistoryCopier getCopier() {
    return Objects.requireNonNullElse(findLevel2Search(), floorCopier);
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

  @Override
  public boolean hasLostState() {
    return lostRecords.isStateLost();
  }

  @Override
  public boolean mayHaveLostRecord(long index) {
    return hasLostState() && index > lostRecords.getLastKeptIndex();
  }

  @Override
  public void handlePromotion(long primaryEpoch) {
    lostRecords.markCurrent(primaryEpoch);
  }

  @Override
  public boolean isHistoryIncomplete() {
    return getCopier().isDelayingJoin();
  }

  @Override
  public void recordCatchUp(long missingCount) {
    progress.recordMissingCount(missingCount);
  }

  @Override
  public void recordHistoryChunk() {
    progress.recordFirstIndex(store.getFirstIndex(log.getPartition()));
  }

  @Override
  public void resetProgress() {
    progress.reset();
  }

  void recordSnapshotBytes(long storedBytes) {
    progress.recordSnapshotBytes(storedBytes);
  }

  @Override
  public void downloadSnapshot(int sourceNodeId, long primaryEpoch, boolean urgent) {
    if (!admission.mayRequestSnapshot(urgent)) {
      return;
    }
    if (snapshotDownload == null) {
      snapshotDownload =
          new SnapshotDownload(
              node.loop(), memory, transfers, this, admission, log, sourceNodeId, primaryEpoch);
      if (installedIndex > 0 && installedIndex == log.getLastIndex()) {
        // The records after that snapshot left the primary's disk before it had arrived. At the
        // same rate, that would repeat for ever.
        snapshotDownload.removeThrottle();
      }
    }
    transfers.getDownloads().addDownload(snapshotDownload, urgent);
  }

  @Override
  public boolean tryReserveReplay(long byteCount, long replayedBytes, long remainingBytes) {
    return admission.tryReserveReplay(byteCount, replayedBytes, remainingBytes);
  }

  @Override
  public long estimateNodeRebuildNanos() {
    double byteCount = (double) log.getState().estimateStoredBytes() * transfers.getReplicaCount();
    return (long) (1e9 * byteCount / node.settings().rebuildBytesPerSecond);
  }

  @Override
  public boolean isSnapshotRefused() {
    return admission.isRefused();
  }

  @Override
  public void cancelSnapshotDownload() {
    if (snapshotDownload != null) {
      snapshotDownload.cancel();
      snapshotDownload = null;
    }
  }

  /** Gives the staged rows up at once, because other learners may fit without them. */
  void postponeSnapshot(@Nullable ReplicaSize size, boolean urgent) {
    admission.recordRefusal(size, urgent);
    cancelSnapshotDownload();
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
    if (!log.getAges().isStarted()
        && (secondary == null || !secondary.isTimeCountedThrough(position.index()))) {
      // The snapshot may have deadlines that were set without this replica's time (R11).
      log.replaceTime(0, node.loop().getNanos());
    }
    if (!hasLostState() && log.containsPosition(position)) {
      sink.abort();
      log.advanceCommitIndex(position.index());
      requestResend();
      return;
    }
    if (log.getAges().isStarted()) {
      log.limitAgesForSnapshot(findCommonIndex(position));
    }
    long keptIndex = Math.min(findKeptIndex(), position.index());
    beginReplacement();
    installedIndex = position.index();
    log.getState().setSourceNodeId(sourceNodeId);
    // After a restart, the snapshot's deadlines must not meet an older clock sample (R11).
    store.keepHistory(log.getPartition(), keptIndex, () -> commitSnapshot(sink));
  }

  /** Returns the last record that a snapshot must keep as history (R23), or 0. */
  private long findKeptIndex() {
    return findLevel2Search() == null ? lostRecords.getLastKeptIndex() : 0;
  }

  /**
   * Returns the last index up to which the snapshot at {@code position} is known to cover the log.
   */
  private long findCommonIndex(LogPosition position) {
    if (log.getLastPosition().primaryEpoch() == position.primaryEpoch()) {
      return Math.min(log.getLastIndex(), position.index());
    }
    PartitionConfig config = map.findConfig(log.getPartition());
    boolean keepsCommittedRecords =
        config != null
            && !lostRecords.isStateLost()
            && config.primaryEpoch() >= position.primaryEpoch()
            && log.getCommitIndex() > config.generationIndex();
    return keepsCommittedRecords ? log.getCommitIndex() : 0;
  }

  private void commitSnapshot(PartitionState.SnapshotSink sink) {
    sink.commit(
        () ->
            resetLog(
                () -> {
                  node.counters().increment(Counters.Event.SNAPSHOTS_INSTALLED);
                  endReplacement();
                  getCopier().restartSearch();
                }));
  }

  @Override
  public boolean deleteData() {
    cancelSnapshotDownload();
    if (log.getLastIndex() == 0) {
      return false;
    }

    node.counters().increment(Counters.Event.REPLICAS_DELETED);
    if (store.isNearlyFull() && findLevel2Search() == null) {
      store.markTrimmed(log.getPartition());
    }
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
  public HistoryState reviewHistory() {
    if (snapshotDownload == null) {
      admission.reviewRefusal();
    }
    if (findLevel2Search() == null) {
      history.reviewHistory();
    }
    return getCopier().continueSearch();
  }

  @Override
  public long getHistoryFloor() {
    return findLevel2Search() == null ? history.getFloor() : 0;
  }

  @Override
  public void requestFloorReview() {
    history.requestFloorReview();
  }

  @Override
  public long getInitialFloor(long generationIndex) {
    return map.getMode().hasLevel3()
            && !history.hasStoredFloor()
            && store.getFirstIndex(log.getPartition()) <= generationIndex + 1
        ? generationIndex + 1
        : 0;
  }

  @Override
  public void invalidateState() {
    lostRecords.invalidateState();
  }

  @Override
  public void invalidateHistory() {
    lostRecords.invalidateHistory();
  }

  @Override
  public void confirmDiscard(Member learner, Runnable action) {
    if (findLevel2Search() != null) {
      action.run();
    } else {
      history.confirmDiscard(learner, action);
    }
  }

  @Override
  public boolean isHistorySource(Member member) {
    return getCopier().isNeededSource(member);
  }

  @Override
  public boolean isRepairingHistory() {
    return getCopier().hasRunningNeededSource();
  }

  @Override
  public FeedNotice.GapState getGapState() {
    Level2HistorySearch search = findLevel2Search();
    return search == null ? FeedNotice.GapState.UNCONFIRMED : search.getGapState();
  }

  @Override
  public void restoreHistory() {
    getCopier().restartSearch();
  }

  private void beginReplacement() {
    replacing = true;
    getCopier().cancelDownload();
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
