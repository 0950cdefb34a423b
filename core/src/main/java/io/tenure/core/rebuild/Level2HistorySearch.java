package io.tenure.core.rebuild;

import io.tenure.core.NodeContext;
import io.tenure.core.replication.HistoryState;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.Secondary;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the history that a replica lacks below feature level 3, where a partition has no floor. It
 * continues until every other assigned node has answered that it has nothing older.
 */
final class Level2HistorySearch implements HistoryCopier {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A source may have obtained older records since its answer, so the sources are asked again. */
  private static final long MIN_RECHECK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_RECHECK_NANOS = TimeUnit.MINUTES.toNanos(10);

  /**
   * After one source has sent all it has, an unreachable second source delays a join or a reader
   * only by this many attempts.
   */
  private static final int MAX_LATER_SOURCE_FAILURES = 3;

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final LogStore store;
  private final Transfers transfers;
  private final Replica replica;
  private final LongSupplier checkedPrimaryEpoch;
  private final int partition;

  /** The incarnations that had no record before {@link #firstIndex}. */
  private final Set<Member> exhaustedSources = new HashSet<>();

  private List<Member> sources = List.of();
  private @Nullable HistoryDownload download;
  private @Nullable Member lastFailedSource;

  /** The log's first index when it was last examined. A higher one shows a new loss. */
  private long firstIndex;

  /** Whether all sources were exhausted. A later one counts only once it has sent a record. */
  private boolean verified;

  private boolean limitedBySpace;
  private boolean delayingJoin = true;
  private int failureCount;
  private long retryNanos = Long.MIN_VALUE;
  private long recheckNanos;
  private long recheckIntervalNanos = MIN_RECHECK_NANOS;

  Level2HistorySearch(
      NodeContext node,
      Member self,
      ClusterMap map,
      LogStore store,
      Transfers transfers,
      Replica replica,
      LongSupplier checkedPrimaryEpoch) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.store = store;
    this.transfers = transfers;
    this.replica = replica;
    this.checkedPrimaryEpoch = checkedPrimaryEpoch;
    this.partition = replica.getLog().getPartition();
    this.firstIndex = store.getFirstIndex(partition);
  }

  @Override
  public boolean isDelayingJoin() {
    return delayingJoin && mayLackHistory();
  }

  @Override
  public boolean isNeededSource(Member source) {
    return mayLackHistory() && !isWaitingForSpace() && !exhaustedSources.contains(source);
  }

  @Override
  public boolean hasRunningNeededSource() {
    PartitionConfig config = map.findConfig(partition);
    // The next continueSearch discards the answers that precede a new loss.
    if (config == null || store.getFirstIndex(partition) > firstIndex) {
      return mayLackHistory();
    }
    return !verified
        && !areLaterSourcesUnreachable()
        && listSources(config).stream().filter(this::isAvailable).anyMatch(this::isNeededSource);
  }

  FeedNotice.GapState getGapState() {
    long storedFirstIndex = store.getFirstIndex(partition);
    if (!mayLackHistory() || isWaitingForSpace()) {
      return FeedNotice.GapState.NONE;
    }
    boolean confirmed = verified && storedFirstIndex == firstIndex;
    if (store.getFirstIntactIndex(partition) >= storedFirstIndex) {
      return confirmed ? FeedNotice.GapState.NONE : FeedNotice.GapState.START_UNCONFIRMED;
    }
    return confirmed ? FeedNotice.GapState.CONFIRMED : FeedNotice.GapState.UNCONFIRMED;
  }

  /** A download from a suspected source would hold one of the node's slots until its timeout. */
  private boolean isAvailable(Member source) {
    return map.isRunning(source) && transfers.isReachable(source);
  }

  private boolean areLaterSourcesUnreachable() {
    return !exhaustedSources.isEmpty() && failureCount >= MAX_LATER_SOURCE_FAILURES;
  }

  @Override
  public void restartSearch() {
    resetSearch();
    limitedBySpace = false;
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
  public HistoryState continueSearch() {
    if (replica.getTransfer().isReplacing()) {
      return HistoryState.MISSING;
    }
    if (!mayLackHistory()) {
      cancelDownload();
      firstIndex = store.getFirstIndex(partition);
      allowJoin();
      return HistoryState.COMPLETE;
    }
    if (store.getFirstIndex(partition) > firstIndex) {
      resetSearch();
      limitedBySpace = true;
    }
    if (isWaitingForSpace()) {
      allowJoin();
      return HistoryState.LIMITED_BY_SPACE;
    }
    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      return HistoryState.MISSING;
    }
    updateSources(config);
    List<Member> remaining =
        sources.stream().filter(source -> !exhaustedSources.contains(source)).toList();
    List<Member> running = remaining.stream().filter(this::isAvailable).toList();
    if ((!exhaustedSources.isEmpty() && running.isEmpty()) || areLaterSourcesUnreachable()) {
      allowJoin();
    }
    if (download != null
        && !download.isStoringChunk()
        && !transfers.isReachable(download.getSource())) {
      cancelDownload();
    }
    if (download == null && node.loop().getNanos() >= retryNanos) {
      startDownload(running.isEmpty() ? listSourcesToRecheck() : running, config.primary());
    }
    verified |= remaining.isEmpty();
    return verified ? HistoryState.SOURCES_EXHAUSTED : HistoryState.MISSING;
  }

  @Override
  public void handleChunkStored(Member source) {
    replica.getTransfer().recordHistoryChunk();
    firstIndex = Math.min(firstIndex, store.getFirstIndex(partition));
    exhaustedSources.remove(source);
    if (store.getFirstIntactIndex(partition) < store.getFirstIndex(partition)) {
      // A source that lacks the end of this gap may have its start.
      exhaustedSources.clear();
    }
    verified = false;
    limitedBySpace = false;
  }

  @Override
  public void restartDownload() {
    exhaustedSources.clear();
    endDownload(0);
  }

  @Override
  public void handleChunkRefused() {
    limitedBySpace = true;
    endDownload(RETRY_NANOS);
  }

  @Override
  public void handleSourceExhausted(Member source) {
    exhaustedSources.add(source);
    recheckNanos = node.loop().getNanos() + recheckIntervalNanos;
    endDownload(0);
  }

  @Override
  public void handleFailure() {
    lastFailedSource = download == null ? null : download.getSource();
    failureCount += exhaustedSources.isEmpty() ? 0 : 1;
    endDownload(RETRY_NANOS);
  }

  private boolean mayLackHistory() {
    if (!store.mayLackHistory(partition)) {
      return false;
    }
    PartitionConfig config = map.findConfig(partition);
    return config == null || store.getFirstIndex(partition) > config.generationIndex() + 1;
  }

  private boolean isWaitingForSpace() {
    return limitedBySpace && !store.hasCapacityForHistory();
  }

  private void resetSearch() {
    cancelDownload();
    exhaustedSources.clear();
    firstIndex = store.getFirstIndex(partition);
    verified = false;
    failureCount = 0;
    retryNanos = Long.MIN_VALUE;
    recheckIntervalNanos = MIN_RECHECK_NANOS;
  }

  private void updateSources(PartitionConfig config) {
    for (Member source : sources) {
      if (!verified
          && !config.assigned().contains(source.nodeId())
          && !exhaustedSources.contains(source)) {
        // The others may have copied its history since they answered.
        exhaustedSources.clear();
      }
    }
    sources = listSources(config);
    exhaustedSources.retainAll(sources);
  }

  private List<Member> listSources(PartitionConfig config) {
    return config.assigned().stream()
        .filter(nodeId -> nodeId != self.nodeId())
        .map(nodeId -> map.getNode(nodeId).toMember())
        .toList();
  }

  private List<Member> listSourcesToRecheck() {
    if (node.loop().getNanos() < recheckNanos) {
      return List.of();
    }
    recheckIntervalNanos = Math.min(MAX_RECHECK_NANOS, 2 * recheckIntervalNanos);
    recheckNanos = node.loop().getNanos() + recheckIntervalNanos;
    return sources.stream().filter(this::isAvailable).toList();
  }

  /**
   * The first attempt goes to the primary, which has just proved to be reachable. A retry goes to
   * another source if there is one, because each attempt at a silent source takes a timeout.
   */
  private void startDownload(List<Member> availableSources, Member primary) {
    if (availableSources.isEmpty()) {
      return;
    }
    List<Member> candidates =
        availableSources.stream()
            .filter(source -> availableSources.size() == 1 || !source.equals(lastFailedSource))
            .toList();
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
