package io.tenure.core.node;

import com.google.protobuf.ByteString;
import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.feed.CommittedLogs;
import io.tenure.core.health.HealthMonitor;
import io.tenure.core.health.StallDetector;
import io.tenure.core.history.HistoryService;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.Proposal;
import io.tenure.core.manager.proto.ReplicaReport;
import io.tenure.core.peer.Peers;
import io.tenure.core.rebuild.Transfers;
import io.tenure.core.replication.HistoryState;
import io.tenure.core.replication.Primaries;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.ProgressListener;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.Secondary;
import io.tenure.core.standby.SiteService;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.StateService;
import io.tenure.core.store.HistoryBounds;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The replicas of a registered node, connected to their peers, transfers and health. */
public final class Replicas implements CommittedLogs {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A periodic scan visits this many replicas per tick, which takes about 0.1 ms. */
  private static final int REPLICAS_PER_TICK = 96;

  /** For this long after a change or any sign of a fault, a scan takes at most ten ticks. */
  private static final long PROMPT_SCAN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int PROMPT_SCAN_TICKS = 10;

  /** How long a secondary that gets no map waits for an append before it asks for one. */
  private static final long APPEND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Receives commits and changes of role. */
  public interface Listener extends CommittedLogs.Listener {
    /**
     * Reports that {@code partition} started or stopped serving. {@code unansweredCalls} were
     * evaluated and may still take effect.
     */
    void onServingChanged(int partition, List<ClientCall> unansweredCalls);
  }

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final ManagerLink manager;
  private final ReplicaLogs logs;
  private final Listener listener;
  private final Events events = new Events();
  private final long startNanos;
  private final RunningClock runningClock;
  private final DiskLoad diskLoad;
  private final Peers peers;
  private final Transfers transfers;
  private final HealthMonitor health;
  private final StallDetector stalls;
  private final Primaries primaries;
  private final SiteService site;
  private final @Nullable Replica[] replicasByPartition;
  private final List<Replica> replicas = new ArrayList<>();
  private final SlicedScan<Replica> review = new SlicedScan<>(replicas, this::reviewReplica);
  private final SlicedScan<Replica> maintenance = new SlicedScan<>(replicas, this::runMaintenance);
  private final ReplicaReport.Builder report = ReplicaReport.newBuilder();
  private final BitSet inSyncPartitions = new BitSet();
  private long nextReportNanos;
  private long promptScanEndNanos;
  private long lastAttachedNanos;

  /** True from a start before the first placement until all of this node's primaries serve. */
  private boolean starting;

  private boolean startCheckDeferred;

  public Replicas(
      NodeContext node,
      Member self,
      ClusterMap map,
      ManagerLink manager,
      ReplicaLogs logs,
      Listener listener) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.manager = manager;
    this.logs = logs;
    this.listener = listener;
    this.replicasByPartition = new Replica[map.getPartitionCount()];
    this.startNanos = node.loop().getNanos();
    this.nextReportNanos = startNanos;
    this.lastAttachedNanos = startNanos;
    this.starting = map.findConfig(0) == null;
    this.runningClock = new RunningClock(startNanos);
    this.diskLoad = new DiskLoad(node.settings(), logs);
    DiskBucket rebuildLimiter = node.admission().disk();
    this.peers = new Peers(node, self, map, runningClock, diskLoad, rebuildLimiter, events);
    this.transfers =
        new Transfers(node, self, map, logs, rebuildLimiter, this::getReplica, peers::isReachable);
    this.health =
        new HealthMonitor(
            node, self, runningClock, diskLoad, peers, manager, this::startMaintenance);
    this.stalls = new StallDetector(runningClock, logs, peers);
    this.primaries =
        new Primaries(node, logs, peers, runningClock, rebuildLimiter, health::createAdvisor);
    this.site =
        new SiteService(node, self, map, manager, logs.getStore(), transfers, this::findReplica);
  }

  /** Acts on the map, and then starts to accept peers (R4). */
  public void start(Acceptor acceptor) {
    logs.listLogs().forEach(log -> getReplica(log.getPartition()));
    handleMapUpdate(map.createUpdate(0));
    acceptor.addService(Role.REPLICATION, peers::acceptConnection);
    acceptor.addService(Role.TRANSFER, (connection, _) -> transfers.acceptConnection(connection));
    acceptor.addService(Role.STANDBY, (connection, _) -> site.acceptConnection(connection));
  }

  public void handleMapUpdate(MapUpdate update) {
    BitSet updatedPartitions = new BitSet();
    for (PartitionConfig config : update.configs()) {
      if (replicasByPartition[config.partition()] != null
          || config.assigned().contains(self.nodeId())) {
        getReplica(config.partition()).applyConfig();
        updatedPartitions.set(config.partition());
      }
    }
    if (!update.nodes().isEmpty()) {
      // A peer's new incarnation needs new streams, even where the configuration is unchanged.
      for (Replica replica : List.copyOf(replicas)) {
        if (!updatedPartitions.get(replica.getLog().getPartition())) {
          replica.applyConfig();
        }
      }
    }
    if (!updatedPartitions.isEmpty() || !update.nodes().isEmpty()) {
      BitSet peerIds = new BitSet();
      for (PartitionConfig config : listAssignedConfigs()) {
        config.assigned().forEach(peerIds::set);
      }
      peerIds.clear(self.nodeId());
      peers.retainLinks(peerIds);
      requestPromptScans();
    }
    if (site.handleMapUpdate(update)) {
      requestPromptScans();
    }
    deferStartCheck();
  }

  public void handleTick(long nowNanos) {
    runningClock.handleTick(nowNanos);
    node.heartbeats().recordTick(nowNanos);
    if (manager.isAttached()) {
      lastAttachedNanos = nowNanos;
    }
    diskLoad.handleTick();
    peers.handleTick(nowNanos);
    for (int partition : logs.getStore().takeDamagedPartitions()) {
      getReplica(partition).getTransfer().restoreHistory();
    }
    primaries.handleTick(nowNanos);
    site.handleTick(nowNanos);
    continueReview(nowNanos);
    peers.resumeThrottledSecondaries();
    health.handleTick(nowNanos, map.getNode(self.nodeId()).suppressed());
    maintenance.visitSlice(getSliceSize(nowNanos));
  }

  /** Reaches every primary at once only if {@code urgent}. */
  private void startMaintenance(boolean urgent) {
    if (urgent || !maintenance.isRunning()) {
      maintenance.startScan();
    }
    if (urgent) {
      maintenance.visitSlice(Integer.MAX_VALUE);
    }
  }

  private void runMaintenance(Replica replica) {
    Primary primary = replica.getPrimary();
    if (primary != null) {
      primary.runMaintenance(node.loop().getNanos());
    }
  }

  private void deferStartCheck() {
    if (starting && !startCheckDeferred) {
      startCheckDeferred = true;
      node.loop().defer(this::endStartIfServing);
    }
  }

  private void endStartIfServing() {
    startCheckDeferred = false;
    if (map.findConfig(0) != null
        && listAssignedConfigs().stream()
            .filter(config -> config.primary().equals(self))
            .allMatch(
                config -> site.isPassive() || findServingPrimary(config.partition()) != null)) {
      starting = false;
      startReview();
      reviewSlice(Integer.MAX_VALUE);
    }
  }

  /**
   * A review of many replicas takes longer than {@link #REPORT_INTERVAL_NANOS} while nothing
   * changes, so that its cost does not grow with their number.
   */
  private void continueReview(long nowNanos) {
    if (nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      stalls.sampleStorage();
      if (!manager.isAttached()
          || starting
          || stalls.isImpaired()
          || primaries.hasStalledPrimary()) {
        requestPromptScans();
      }
      if (!review.isRunning()) {
        startReview();
      }
    }
    reviewSlice(getSliceSize(nowNanos));
  }

  private void requestPromptScans() {
    promptScanEndNanos = node.loop().getNanos() + PROMPT_SCAN_NANOS;
  }

  private int getSliceSize(long nowNanos) {
    return nowNanos < promptScanEndNanos
        ? Math.max(REPLICAS_PER_TICK, replicas.size() / PROMPT_SCAN_TICKS)
        : REPLICAS_PER_TICK;
  }

  private void startReview() {
    getHistory().closeExpiredLinks();
    report.clear();
    inSyncPartitions.clear();
    review.startScan();
  }

  private void reviewSlice(int maxCount) {
    if (review.visitSlice(maxCount)) {
      manager.reportReplicas(
          report
              .setImpaired(stalls.isImpaired())
              .setStarting(starting)
              .setInSyncPartitions(ByteString.copyFrom(inSyncPartitions.toByteArray()))
              .setRetentionMillis(node.settings().retention.toMillis())
              .build());
    }
  }

  private void reviewReplica(Replica replica) {
    int partition = replica.getLog().getPartition();
    Primary primary = replica.getPrimary();
    if (primary != null) {
      primary.setSuspended(mayHaveMissedPromotion(partition));
    }
    Secondary secondary = replica.getSecondary();
    if (secondary != null && getUnconfirmedNanos(secondary) >= APPEND_INTERVAL_NANOS) {
      secondary.requestAppendIfIdle();
    }
    PartitionConfig config = map.findConfig(partition);
    if (config != null && config.primary().equals(self) && stalls.isStalled(primary)) {
      report.addStalledPartitions(partition);
    }
    if (replica.getTransfer().isSnapshotRefused()) {
      report.addRefusedPartitions(partition);
    }
    if (replica.getLog().getLastIndex() > 0) {
      report.setStoredReplicaCount(report.getStoredReplicaCount() + 1);
    }
    if (config != null && !map.getMode().hasLevel3() && isHistoryShortened(config)) {
      report.addShortenedHistoryPartitions(partition);
    }
    inSyncPartitions.set(partition, config != null && config.inSync().contains(self));
    HistoryState historyState = replica.getTransfer().reviewHistory();
    if (historyState == HistoryState.MISSING
        || (config != null && config.inSync().size() < config.assigned().size())) {
      requestPromptScans();
    }
    switch (historyState) {
      case COMPLETE -> {}
      case SOURCES_EXHAUSTED -> report.addExhaustedHistoryPartitions(partition);
      case MISSING -> {
        report.addMissingHistoryPartitions(partition);
        if (replica.getLog().getState().getHistoryFloor() > 0) {
          report.addFloorGapPartitions(partition);
          HistoryBounds bounds = logs.getStore().getHistoryBounds(partition);
          if (bounds.durable()) {
            report.putFirstIndexesByGapPartition(partition, bounds.getStartIndex());
          }
        }
      }
      case LIMITED_BY_SPACE -> report.addLimitedHistoryPartitions(partition);
    }
  }

  /** Returns whether {@code retention_bytes}, or an earlier, lower limit, has deleted history. */
  private boolean isHistoryShortened(PartitionConfig config) {
    LogStore store = logs.getStore();
    int partition = config.partition();
    return store.getFirstIndex(partition) > config.generationIndex() + 1
        && !store.mayLackHistory(partition)
        && store.getMissingHistoryAge(partition).compareTo(node.settings().retention) < 0;
  }

  /** Makes every primary hand over. */
  public void beginShutdown() {
    health.getLocalHealth().markStopping();
  }

  /** Returns whether this node has no primary left that a running secondary could take over. */
  public boolean canStop() {
    return listAssignedConfigs().stream()
        .filter(config -> config.primary().equals(self))
        .noneMatch(config -> config.inSync().stream().anyMatch(this::isRunningPeer));
  }

  /**
   * Returns the state that evaluates requests for {@code primaryEpoch}, if this node serves that
   * epoch now.
   */
  public @Nullable PartitionState findServingState(int partition, long primaryEpoch) {
    Primary primary = findServingPrimary(partition);
    return primary != null && primary.getMembership().getConfig().primaryEpoch() == primaryEpoch
        ? getReplica(partition).getLog().getState()
        : null;
  }

  /**
   * Returns whether the partition's serving primary has long been waiting for a replica that it
   * cannot evict.
   */
  public boolean isStalled(int partition) {
    Primary primary = findServingPrimary(partition);
    return primary != null && primary.isStalled();
  }

  /**
   * Returns the position that the replica reports under R7, or null while its data is being
   * replaced.
   */
  public @Nullable LogPosition getLastPosition(int partition) {
    Replica replica = getReplica(partition);
    return replica.getTransfer().isReplacing() ? null : replica.getLog().getLastPosition();
  }

  void checkRows(int partition, Consumer<Boolean> callback) {
    getReplica(partition).getLog().getState().checkRows(callback);
  }

  public boolean isStateDamaged(int partition) {
    return getReplica(partition).isDivergent();
  }

  @Override
  public int getNodeId() {
    return self.nodeId();
  }

  @Override
  public ClusterMap getMap() {
    return map;
  }

  StateService getStates() {
    return logs.getStates();
  }

  @Override
  public long getAppliedIndex(int partition) {
    Replica replica = replicasByPartition[partition];
    return replica == null ? 0 : replica.getLog().getAppliedIndex();
  }

  @Override
  public long getAppliedEpoch(int partition) {
    return getReplica(partition).getLog().getState().getAppliedPosition().primaryEpoch();
  }

  public ReplicaLog getLog(int partition) {
    return logs.getLog(partition);
  }

  @Override
  public long getTimeMicros(int partition) {
    return getReplica(partition).getLog().getClock().getTimeMicros(node.loop().getNanos());
  }

  @Override
  public boolean isRepairingHistory(int partition) {
    Replica replica = replicasByPartition[partition];
    return replica != null && replica.getTransfer().isRepairingHistory();
  }

  @Override
  public long getHistoryFloor(int partition) {
    Replica replica = replicasByPartition[partition];
    return replica == null ? 0 : replica.getTransfer().getHistoryFloor();
  }

  @Override
  public @Nullable LogPosition findChangelessEnd(int partition, LogPosition position) {
    Replica replica = replicasByPartition[partition];
    return replica == null || replica.getTransfer().hasLostState()
        ? null
        : replica.getLog().getState().findChangelessEnd(position);
  }

  @Override
  public void requestFloorReview(int partition) {
    getReplica(partition).getTransfer().requestFloorReview();
    requestPromptScans();
  }

  HistoryService getHistory() {
    return transfers.getHistory();
  }

  List<Integer> takeAdvancedPartitions() {
    return transfers.takeAdvancedPartitions();
  }

  @Override
  public FeedNotice.GapState getGapState(int partition) {
    Replica replica = replicasByPartition[partition];
    return replica == null ? FeedNotice.GapState.NONE : replica.getTransfer().getGapState();
  }

  @Override
  public boolean isCurrent(int partition) {
    Replica replica = replicasByPartition[partition];
    if (replica == null
        || site.isPassive()
        || replica.getTransfer().isReplacing()
        || stalls.isLogReadStalled()
        || mayHaveMissedPromotion(partition)) {
      return false;
    }
    Primary primary = replica.getPrimary();
    if (primary != null) {
      // A primary that hears from no secondary cannot know whether it was deposed.
      return !primary.getMembership().needsReplacement();
    }
    Secondary secondary = replica.getSecondary();
    return secondary != null
        && secondary.getLink().isAlive()
        && replica.isInSync()
        && getUnconfirmedNanos(secondary)
            < APPEND_INTERVAL_NANOS + 2 * peers.getTimeouts().getFailureTimeoutNanos()
        && !replica.getTransfer().hasLostState();
  }

  @Override
  public boolean hasRecentChange() {
    return node.loop().getNanos() < promptScanEndNanos;
  }

  @Override
  public void confirmCommitIndex(int partition, LongConsumer callback) {
    if (findServingPrimary(partition) == null) {
      callback.accept(-1);
      return;
    }
    // The reply to a transaction precedes the records of its participants (T6).
    getLog(partition)
        .getState()
        .awaitIntents(
            resolved -> {
              if (resolved) {
                readCommitIndex(partition, ClockRange.NONE, callback);
              } else {
                callback.accept(-1);
              }
            });
  }

  /** Gives {@code callback} the commit index under R8 and R21, or -1 if this node cannot serve. */
  public void readCommitIndex(int partition, ClockRange clockRange, LongConsumer callback) {
    Primary primary = findServingPrimary(partition);
    if (primary == null || primary.isStalled()) {
      callback.accept(-1);
    } else {
      primary.readCommitIndex(clockRange, callback);
    }
  }

  /** A member that this node cannot hear may have been promoted, which only the map would show. */
  private boolean mayHaveMissedPromotion(int partition) {
    PartitionConfig config = map.findConfig(partition);
    return !manager.isAttached()
        && config != null
        && config.inSync().stream().anyMatch(peers::isLost);
  }

  /**
   * Returns for how long neither the map nor an append could have shown that {@code secondary} was
   * evicted or removed. Its primary's connection stays open for other partitions.
   */
  private long getUnconfirmedNanos(Secondary secondary) {
    return manager.isAttached()
        ? 0
        : node.loop().getNanos() - Math.max(lastAttachedNanos, secondary.getListedNanos());
  }

  private boolean isRunningPeer(Member member) {
    return !member.equals(self) && map.isRunning(member);
  }

  private List<PartitionConfig> listAssignedConfigs() {
    List<PartitionConfig> configs = new ArrayList<>();
    for (Replica replica : replicas) {
      PartitionConfig config = map.findConfig(replica.getLog().getPartition());
      if (config != null && config.assigned().contains(self.nodeId())) {
        configs.add(config);
      }
    }
    return configs;
  }

  /** Returns the longest recent delays of what a call in {@code partition} waits for, by name. */
  Map<String, Long> collectPeakDelays(int partition) {
    PartitionConfig config = map.findConfig(partition);
    return health.collectPeakDelays(config == null ? List.of() : config.assigned());
  }

  public Peers getPeers() {
    return peers;
  }

  @Nullable Replica findReplica(int partition) {
    return partition < replicasByPartition.length ? replicasByPartition[partition] : null;
  }

  private @Nullable Primary findServingPrimary(int partition) {
    Replica replica = replicasByPartition[partition];
    Primary primary = replica == null ? null : replica.getPrimary();
    return primary != null && primary.isServing() ? primary : null;
  }

  /**
   * Returns the partition's replica. A new one starts with the epochs in the map, and none is ever
   * dropped, so that fences survive a deletion.
   */
  private Replica getReplica(int partition) {
    if (partition >= replicasByPartition.length) {
      throw new MalformedDataException(
          "partition is %d; the cluster has %d partitions"
              .formatted(partition, replicasByPartition.length));
    }
    Replica replica = replicasByPartition[partition];
    if (replica == null) {
      replica =
          new Replica(
              node,
              self,
              map,
              logs.getLog(partition),
              primaries,
              events,
              transfers::createTransfer,
              startNanos);
      replicasByPartition[partition] = replica;
      replicas.add(replica);
      replica.applyConfig();
    }
    return replica;
  }

  private final class Events implements ProgressListener, Peers.Listener {
    @Override
    public void onCommitted(int partition, LogRecord record) {
      listener.onCommitted(partition, record);
      site.handleCommit(partition, record);
    }

    @Override
    public void onCopyReplicated(int partition) {
      site.handleReplication(partition);
    }

    @Override
    public void onLogReset(int partition) {
      listener.onLogReset(partition);
      site.handleLogReset(partition);
    }

    @Override
    public void onServingChanged(int partition, List<ClientCall> unansweredCalls) {
      listener.onServingChanged(partition, unansweredCalls);
      deferStartCheck();
    }

    @Override
    public void onProposed(Proposal proposal) {
      manager.submitProposal(proposal);
    }

    @Override
    public void onDivergenceFound() {
      health.getLocalHealth().requestReview();
    }

    @Override
    public Replica getReplica(int partition) {
      return Replicas.this.getReplica(partition);
    }

    @Override
    public void onSuspectsChanged(List<Member> suspects) {
      manager.reportSuspects(suspects);
      health.getLocalHealth().requestReview();
    }
  }
}
