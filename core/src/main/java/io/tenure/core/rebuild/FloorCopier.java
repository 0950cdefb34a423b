package io.tenure.core.rebuild;

import io.tenure.core.NodeContext;
import io.tenure.core.history.ReplicaHistory;
import io.tenure.core.replication.HistoryState;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.ReplicaTransfer;
import io.tenure.core.replication.Secondary;
import io.tenure.core.store.HistoryBounds;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies records until an assigned replica's log reaches the history floor (R23). That no source
 * has a record proves nothing, so the sources are asked again at growing intervals.
 */
final class FloorCopier implements HistoryCopier {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_RECHECK_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_RECHECK_NANOS = TimeUnit.MINUTES.toNanos(10);

  /**
   * Once a source has sent all that it has, the others delay a join or a declared loss only by this
   * many failed attempts. They are still retried.
   */
  private static final int MAX_LATER_SOURCE_FAILURES = 3;

  private static final Member ACTIVE_SITE = new Member(ReplicaTransfer.ACTIVE_SITE_NODE_ID, 1);

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final LogStore store;
  private final Transfers transfers;
  private final Replica replica;
  private final ReplicaHistory history;
  private final LongSupplier checkedPrimaryEpoch;
  private final int partition;

  /** The incarnations that lacked the record before {@link #searchedIndex}. */
  private final Set<Member> exhaustedSources = new HashSet<>();

  private @Nullable HistoryDownload download;
  private long searchedIndex;

  /** Whether the next chunk is requested even if the log starts at the trim mark. */
  private boolean ignoringTrim;

  private boolean delayingJoin = true;
  private int failureCount;
  private long retryNanos = Long.MIN_VALUE;
  private long recheckNanos;
  private long recheckIntervalNanos = MIN_RECHECK_NANOS;

  FloorCopier(
      NodeContext node,
      Member self,
      ClusterMap map,
      LogStore store,
      Transfers transfers,
      Replica replica,
      ReplicaHistory history,
      LongSupplier checkedPrimaryEpoch) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.store = store;
    this.transfers = transfers;
    this.replica = replica;
    this.history = history;
    this.checkedPrimaryEpoch = checkedPrimaryEpoch;
    this.partition = replica.getLog().getPartition();
  }

  @Override
  public HistoryState continueSearch() {
    if (replica.getTransfer().isReplacing()) {
      return HistoryState.MISSING;
    }
    PartitionConfig config = findAssignedConfig();
    if (config == null || !needsRecords()) {
      resetSearch();
      allowJoin();
    } else {
      continueDownloads(config);
    }
    HistoryBounds bounds = store.getHistoryBounds(partition);
    if (config == null || (bounds.durable() && bounds.firstIndex() <= history.getFloor())) {
      return HistoryState.COMPLETE;
    }
    return bounds.durable() && bounds.isTrimmed() && !hasRunningNeededSource()
        ? HistoryState.LIMITED_BY_SPACE
        : HistoryState.MISSING;
  }

  private void continueDownloads(PartitionConfig config) {
    if (store.getFirstIndex(partition) > searchedIndex) {
      resetSearch();
    }
    List<Member> sources = listAvailableSources(config);
    exhaustedSources.retainAll(sources);
    if (!exhaustedSources.isEmpty() && !hasRunningNeededSource()) {
      allowJoin();
    }
    if (download != null && !download.isStoringChunk() && !sources.contains(download.getSource())) {
      cancelDownload();
    }
    if (download == null && node.loop().getNanos() >= retryNanos) {
      List<Member> untried =
          sources.stream().filter(source -> !exhaustedSources.contains(source)).toList();
      startDownload(
          untried.isEmpty() && takeRecheck() ? sources : untried,
          config.primary().equals(self) ? ACTIVE_SITE : config.primary());
    }
  }

  @Override
  public void restartSearch() {
    resetSearch();
    ignoringTrim = true;
    delayingJoin = true;
    continueSearch();
  }

  @Override
  public void cancelDownload() {
    if (download != null) {
      download.end();
      download = null;
    }
  }

  @Override
  public boolean isDelayingJoin() {
    return delayingJoin && needsRecords();
  }

  @Override
  public boolean isNeededSource(Member source) {
    return needsRecords()
        && (store.getFirstIndex(partition) > searchedIndex || !exhaustedSources.contains(source));
  }

  @Override
  public boolean hasRunningNeededSource() {
    PartitionConfig config = findAssignedConfig();
    return config != null
        && failureCount < MAX_LATER_SOURCE_FAILURES
        && needsRecords()
        && listAvailableSources(config).stream().anyMatch(this::isNeededSource);
  }

  @Override
  public void handleChunkStored(Member source) {
    replica.getTransfer().recordHistoryChunk();
    searchedIndex = store.getFirstIndex(partition);
    exhaustedSources.clear();
    failureCount = 0;
    ignoringTrim = true;
    recheckIntervalNanos = MIN_RECHECK_NANOS;
  }

  @Override
  public void handleChunkRefused() {
    ignoringTrim = false;
    endDownload(RETRY_NANOS);
  }

  @Override
  public void handleSourceExhausted(Member source) {
    exhaustedSources.add(source);
    recheckNanos = node.loop().getNanos() + recheckIntervalNanos;
    endDownload(0);
  }

  @Override
  public void restartDownload() {
    endDownload(0);
  }

  @Override
  public void handleFailure() {
    failureCount += exhaustedSources.isEmpty() ? 0 : 1;
    endDownload(RETRY_NANOS);
  }

  /** Returns whether the log lacks a promised record that retention would keep. */
  private boolean needsRecords() {
    long firstIndex = store.getFirstIndex(partition);
    return firstIndex > history.getFloor()
        && store.getMissingHistoryAge(partition).compareTo(node.settings().retention) < 0
        && ((ignoringTrim && firstIndex <= searchedIndex)
            || !store.getHistoryBounds(partition).isTrimmed()
            || store.hasCapacityForHistory());
  }

  private void resetSearch() {
    cancelDownload();
    exhaustedSources.clear();
    searchedIndex = store.getFirstIndex(partition);
    ignoringTrim = false;
    failureCount = 0;
    retryNanos = Long.MIN_VALUE;
    recheckIntervalNanos = MIN_RECHECK_NANOS;
  }

  private @Nullable PartitionConfig findAssignedConfig() {
    PartitionConfig config = map.findConfig(partition);
    return config != null && config.assigned().contains(self.nodeId()) ? config : null;
  }

  /** A download from a suspected source would hold one of the node's slots until its timeout. */
  private List<Member> listAvailableSources(PartitionConfig config) {
    List<Member> sources = new ArrayList<>();
    for (int nodeId : config.assigned()) {
      Member member = map.getNode(nodeId).toMember();
      if (nodeId != self.nodeId() && map.isRunning(member) && transfers.isReachable(member)) {
        sources.add(member);
      }
    }
    history.listUnassignedSources().stream()
        .filter(member -> !config.assigned().contains(member.nodeId()))
        .forEach(sources::add);
    if (map.getMode().site().isStandby() && config.primary().equals(self)) {
      sources.add(ACTIVE_SITE);
    }
    return sources;
  }

  private boolean takeRecheck() {
    if (node.loop().getNanos() < recheckNanos) {
      return false;
    }
    recheckIntervalNanos = Math.min(MAX_RECHECK_NANOS, 2 * recheckIntervalNanos);
    recheckNanos = node.loop().getNanos() + recheckIntervalNanos;
    return true;
  }

  /**
   * The first attempt goes to the source of the snapshot, which has just proved to be reachable.
   */
  private void startDownload(List<Member> candidates, Member primary) {
    if (candidates.isEmpty()) {
      return;
    }
    Member source =
        retryNanos == Long.MIN_VALUE && candidates.contains(primary)
            ? primary
            : candidates.get(node.loop().getRandom().nextInt(candidates.size()));
    download =
        new HistoryDownload(node, transfers, store, this, checkedPrimaryEpoch, partition, source);
    transfers.getDownloads().addDownload(download, /* urgent= */ false);
  }

  private void endDownload(long retryDelayNanos) {
    download = null;
    retryNanos = node.loop().getNanos() + retryDelayNanos;
    continueSearch();
  }

  private void allowJoin() {
    Secondary secondary = replica.getSecondary();
    boolean wasDelaying = delayingJoin;
    delayingJoin = false;
    if (wasDelaying && secondary != null) {
      secondary.acknowledgeRecords();
    }
  }
}
