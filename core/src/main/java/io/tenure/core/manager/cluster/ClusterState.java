package io.tenure.core.manager.cluster;

import com.google.protobuf.ByteString;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.Bootstrap;
import io.tenure.core.manager.proto.FailoverRecord;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.NodeRecord;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.core.manager.proto.RevocationChange;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.core.manager.proto.StoreRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replicated nodes and configurations. Only the rule classes of this package change them. */
public final class ClusterState {
  static final int MAX_FAILOVER_RECORDS = 32;

  private final Bootstrap settings;
  private final List<NodeRecord> nodes = new ArrayList<>();
  private final @Nullable PartitionConfig[] configs;
  private final int[] primaryCounts = new int[ClusterSettings.MAX_NODES];
  private final Map<Integer, BitSet> partitionsByNodeId = new HashMap<>();
  private final List<FailoverRecord> failovers = new ArrayList<>();
  private final LeaderHistory leaderHistory = new LeaderHistory();
  private final ConsumerRegistry consumers = new ConsumerRegistry(this);

  /** The state as of the last complete command. */
  private final ClusterMap map;

  private ClusterMode mode;
  private Revocations revocations = Revocations.getDefaultInstance();
  private int revocationsHash;
  private SiteRecord site = SiteRecord.getDefaultInstance();
  private List<PartitionSiteReport> promotionReports = List.of();
  private ByteString restoreManifestHash = ByteString.EMPTY;
  private final BitSet changedNodeIds = new BitSet();
  private final BitSet changedPartitions = new BitSet();

  ClusterState(Bootstrap settings) {
    this.settings = settings;
    this.mode = new ClusterMode(0, settings.getAwaitsRestore() ? 1 : 0);
    this.configs = new PartitionConfig[settings.getPartitionCount()];
    this.map = new ClusterMap(settings.getPartitionCount());
  }

  static ClusterState fromSnapshot(StateSnapshot snapshot) {
    ClusterState state = new ClusterState(snapshot.getBootstrap());
    state.mode = new ClusterMode(snapshot.getFeatureLevel(), snapshot.getRestoreId());
    state.mode.checkSupported();
    state.setSite(snapshot.getSite());
    state.promotionReports = snapshot.getPromotionReportsList();
    state.restoreManifestHash = snapshot.getRestoreManifestHash();
    MapUpdate update = StoredMap.decodeMap(snapshot, state.mode);
    state.consumers.restoreFrom(snapshot);
    state.applyRevocationChange(
        RevocationChange.newBuilder().setAdded(snapshot.getRevocations()).build());
    state.nodes.addAll(snapshot.getNodesList());
    state.failovers.addAll(snapshot.getFailoversList());
    state.leaderHistory.restoreRecords(snapshot.getLeadersList());
    update.configs().forEach(state::putConfig);
    state.changedPartitions.clear();
    new StoreRules(state).addMissingStores();
    state.map.applyUpdate(update);
    return state;
  }

  StateSnapshot toSnapshot() {
    MapUpdate update = map.createUpdate(0);

    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
    if (site.getVersion() > 0) {
      snapshot.setSite(site).addAllPromotionReports(promotionReports);
    }
    return consumers
        .addTo(snapshot)
        .setBootstrap(settings)
        .setRevocations(revocations)
        .addAllLeaders(leaderHistory.getRecords())
        .addAllNodes(nodes)
        .setMap(StoredMap.encodeMap(update))
        .addAllWindows(StoredMap.encodeWindows(update))
        .addAllFailovers(failovers)
        .setFeatureLevel(mode.featureLevel())
        .setRestoreId(mode.restoreId())
        .setRestoreManifestHash(restoreManifestHash)
        .build();
  }

  public Bootstrap getSettings() {
    return settings;
  }

  /** Returns the map, which the caller must not update. */
  public ClusterMap getMap() {
    return map;
  }

  public long getVersion() {
    return map.getVersion();
  }

  public SiteRecord getSite() {
    return site;
  }

  void setSite(SiteRecord record) {
    if (site.getVersion() == 0 && SiteRecords.isStandby(record)) {
      // The standby of a restored cluster copies a completed restore.
      mode = new ClusterMode(mode.featureLevel(), 0);
    }
    site = record;
    mode = mode.withSite(SiteRecords.toSiteState(record));
  }

  /** Returns the reports from which the site was last promoted, if that was by force. */
  public List<PartitionSiteReport> getPromotionReports() {
    return promotionReports;
  }

  void setPromotionReports(List<PartitionSiteReport> reports) {
    promotionReports = reports;
  }

  public ConsumerRegistry getConsumers() {
    return consumers;
  }

  /** Returns the credentials that every server refuses. The instance changes only with them. */
  public Revocations getRevocations() {
    return revocations;
  }

  public int getRevocationsHash() {
    return revocationsHash;
  }

  void applyRevocationChange(RevocationChange change) {
    revocations = RevocationSets.applyChange(revocations, change);
    revocationsHash = RevocationSets.computeHash(revocations);
  }

  public LeaderHistory getLeaderHistory() {
    return leaderHistory;
  }

  /** Returns whether this state has passed through the version that {@code leaderId} wrote. */
  public boolean hasMapVersion(long version, long leaderId) {
    return version <= getVersion() && leaderHistory.isWrittenBy(version, leaderId);
  }

  public int getPartitionCount() {
    return configs.length;
  }

  /** Returns the number of node ids issued, those of removed nodes included. */
  public int getNodeCount() {
    return nodes.size();
  }

  public NodeRecord getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public String getNodeName(int nodeId) {
    return nodes.get(nodeId).getProcess().getName();
  }

  public String getHost(int nodeId) {
    return nodes.get(nodeId).getProcess().getHost();
  }

  /**
   * Returns the node with {@code name}, or else the removed one with the highest id, or {@link
   * PartitionConfig#NO_NODE}.
   */
  public int findNodeId(String name) {
    int foundId = PartitionConfig.NO_NODE;
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      if (getNodeName(nodeId).equals(name)) {
        foundId = nodeId;
        if (nodes.get(nodeId).getLifecycle() != NodeLifecycle.REMOVED) {
          break;
        }
      }
    }
    return foundId;
  }

  /** Returns the node under its current incarnation. */
  public Member getMember(int nodeId) {
    return new Member(nodeId, nodes.get(nodeId).getIncarnation());
  }

  /** Returns whether the first placement, which covers every partition, has been applied. */
  public boolean isPlaced() {
    return configs[0] != null;
  }

  /** Returns the configuration, or null if {@code partition} is out of range or has none. */
  public @Nullable PartitionConfig findConfig(int partition) {
    return partition >= 0 && partition < configs.length ? configs[partition] : null;
  }

  /** Returns the configuration if it has {@code epoch}, which is the comparison of R2. */
  public @Nullable PartitionConfig findConfigAtEpoch(int partition, long epoch) {
    PartitionConfig config = findConfig(partition);
    return config != null && config.epoch() == epoch ? config : null;
  }

  public PartitionConfig getConfig(int partition) {
    return Objects.requireNonNull(configs[partition]);
  }

  /** Returns the configurations that are assigned to the node. */
  public List<PartitionConfig> getConfigsOfNode(int nodeId) {
    return getPartitions(nodeId).stream().mapToObj(this::getConfig).toList();
  }

  public int getPrimaryCount(int nodeId) {
    return primaryCounts[nodeId];
  }

  /** Returns the most recent failovers, oldest first. */
  public List<FailoverRecord> getFailovers() {
    return Collections.unmodifiableList(failovers);
  }

  /** Returns whether {@code member} is the latest incarnation of a node that was not removed. */
  public boolean isCurrent(Member member) {
    if (member.nodeId() < 0 || member.nodeId() >= nodes.size()) {
      return false;
    }
    NodeRecord node = nodes.get(member.nodeId());
    return node.getIncarnation() == member.incarnation()
        && node.getLifecycle() != NodeLifecycle.REMOVED;
  }

  public boolean isUp(int nodeId) {
    return nodes.get(nodeId).getLiveness() == Liveness.UP;
  }

  public boolean isSuppressed(int nodeId) {
    return nodes.get(nodeId).getSuppressed();
  }

  /** Returns whether {@code member} is current and up, and so may be promoted. */
  public boolean isHealthy(Member member) {
    return isCurrent(member) && isUp(member.nodeId());
  }

  /**
   * Returns whether {@code member} is superseded or down. A stopping member is neither healthy nor
   * failed.
   */
  public boolean isFailed(Member member) {
    return !isCurrent(member)
        || (!isUp(member.nodeId())
            && nodes.get(member.nodeId()).getLiveness() != Liveness.STOPPING);
  }

  public boolean isHealthyInSync(PartitionConfig config, int nodeId) {
    Member member = config.findInSync(nodeId);
    return member != null && isHealthy(member);
  }

  /**
   * Returns whether the store that its node now uses holds all that {@code member} synced (R19).
   */
  public boolean isIntact(Member member) {
    return nodes
        .get(member.nodeId())
        .getStoresList()
        .getLast()
        .getIncarnationsList()
        .contains(member.incarnation());
  }

  /** Returns whether the node is listed in the in-sync set, as a member that is intact. */
  public boolean isIntact(PartitionConfig config, int nodeId) {
    Member member = config.findInSync(nodeId);
    return member != null && isIntact(member);
  }

  /** Returns whether the operator has stated that the node will not return. */
  public boolean isLostForGood(int nodeId) {
    NodeRecord node = nodes.get(nodeId);
    return node.getDeclaredLost() || node.getLifecycle() == NodeLifecycle.REMOVED;
  }

  /**
   * Returns whether the node of the listed {@code member} last registered with a store that the
   * member did not write, such as an empty mount point or a new disk.
   */
  public boolean isOnOtherStore(Member member) {
    return !member.isPlaceholder()
        && !nodes.get(member.nodeId()).getProcess().getStoreId().equals(findStoreId(member));
  }

  /** Returns whether the node has registered with another store than that of its first start. */
  public boolean hasChangedStore(int nodeId) {
    return nodes.get(nodeId).getLossIncarnation() > 1;
  }

  /** Returns whether the operator has stated that the store of {@code member} will not return. */
  public boolean isDeclaredLost(Member member) {
    return isLostForGood(member.nodeId())
        || nodes.get(member.nodeId()).getLostIncarnationsList().contains(member.incarnation());
  }

  /** Returns whether the store of the listed {@code member} is not in use, and may return (R7). */
  public boolean isStoreAbsent(Member member) {
    return isOnOtherStore(member) && !isDeclaredLost(member);
  }

  /** Returns the store that the listed {@code member} wrote, or null if it was not recorded. */
  @Nullable String findStoreId(Member member) {
    NodeRecord node = nodes.get(member.nodeId());
    for (StoreRecord store : node.getStoresList()) {
      if (store.getIncarnationsList().contains(member.incarnation())) {
        return store.getStoreId();
      }
    }
    return node.getStoreIdsByIncarnationMap().get(member.incarnation());
  }

  /** Replaces a node in fields that the map does not show, so that it needs no new version. */
  void putNodeOutsideMap(int nodeId, NodeRecord node) {
    nodes.set(nodeId, node);
  }

  /** Returns whether no restore has started, or one of the backup with {@code manifestHash}. */
  public boolean acceptsBackup(ByteString manifestHash) {
    return restoreManifestHash.isEmpty() || restoreManifestHash.equals(manifestHash);
  }

  void applyRestoreChange(RestoreChange change) {
    if (mode.isRestoring()
        && mode.restoreId() == change.getExpectedId()
        && acceptsBackup(change.getManifestHash())) {
      mode = new ClusterMode(mode.featureLevel(), change.getNextId(), mode.site());
      restoreManifestHash = change.getManifestHash();
    }
  }

  /**
   * Returns the highest feature level that every node supports which the cluster may still need.
   * Any other is refused at its next registration until it is upgraded.
   */
  public int getCommonNodeFeatureLevel() {
    return getCommonNodeFeatureLevel(/* skipsDepartedNodes= */ true);
  }

  private int getCommonNodeFeatureLevel(boolean skipsDepartedNodes) {
    return IntStream.range(0, nodes.size())
        .filter(nodeId -> nodes.get(nodeId).getLifecycle() != NodeLifecycle.REMOVED)
        .filter(nodeId -> !(skipsDepartedNodes && hasDeparted(nodeId)))
        .map(nodeId -> nodes.get(nodeId).getProcess().getMaxFeatureLevel())
        .min()
        .orElse(0);
  }

  /** Returns whether the node is down, and is drained or declared lost. */
  public boolean hasDeparted(int nodeId) {
    return isFailed(getMember(nodeId))
        && (isLostForGood(nodeId)
            || (nodes.get(nodeId).getLifecycle() == NodeLifecycle.DRAINING
                && getPartitions(nodeId).isEmpty()));
  }

  public int getFeatureLevel() {
    return mode.featureLevel();
  }

  /** A manager that has returned to an older release since it reported the level stops here. */
  void raiseFeatureLevel(int level, boolean skipsDepartedNodes) {
    if (level > mode.featureLevel() && level <= getCommonNodeFeatureLevel(skipsDepartedNodes)) {
      setFeatureLevel(level);
    }
  }

  void setFeatureLevel(int level) {
    mode = mode.withFeatureLevel(level);
    mode.checkSupported();
  }

  /** Replaces a node, or adds one if {@code nodeId} is the node count. */
  void putNode(int nodeId, NodeRecord node) {
    if (nodeId == nodes.size()) {
      nodes.add(node);
    } else {
      nodes.set(nodeId, node);
    }
    changedNodeIds.set(nodeId);
  }

  void putConfig(PartitionConfig config) {
    PartitionConfig previous = configs[config.partition()];
    if (previous != null) {
      primaryCounts[previous.primary().nodeId()]--;
      previous.assigned().forEach(nodeId -> getPartitions(nodeId).clear(config.partition()));
    }
    primaryCounts[config.primary().nodeId()]++;
    config.assigned().forEach(nodeId -> getPartitions(nodeId).set(config.partition()));
    configs[config.partition()] = config;
    changedPartitions.set(config.partition());
  }

  /**
   * Returns the configurations that are assigned to a node that the current command has changed.
   */
  List<PartitionConfig> getConfigsOfChangedNodes() {
    BitSet partitions = new BitSet();
    changedNodeIds.stream().forEach(nodeId -> partitions.or(getPartitions(nodeId)));
    return partitions.stream().mapToObj(this::getConfig).toList();
  }

  /** Counts the replacement of one primary on {@code nodeId}. */
  void recordFailover(int nodeId, FailoverRecord.Cause cause) {
    long version = map.getVersion() + 1;
    String nodeName = getNodeName(nodeId);
    for (int i = failovers.size() - 1; i >= 0 && failovers.get(i).getMapVersion() == version; i--) {
      FailoverRecord failover = failovers.get(i);
      if (failover.getCause() == cause && failover.getNodeName().equals(nodeName)) {
        failovers.set(
            i, failover.toBuilder().setPartitionCount(failover.getPartitionCount() + 1).build());
        return;
      }
    }
    failovers.add(
        FailoverRecord.newBuilder()
            .setMapVersion(version)
            .setNodeName(nodeName)
            .setCause(cause)
            .setPartitionCount(1)
            .build());
    if (failovers.size() > MAX_FAILOVER_RECORDS) {
      failovers.removeFirst();
    }
  }

  /** Ends a command. If it changed anything, the map gets the next version. */
  MapChange publishChanges() {
    List<NodeInfo> previousNodes = new ArrayList<>();
    List<NodeInfo> newNodes = new ArrayList<>();
    for (int nodeId : changedNodeIds.stream().toArray()) {
      NodeRecord node = nodes.get(nodeId);
      NodeInfo previous = map.findNode(nodeId);
      previousNodes.add(
          previous != null
              ? previous
              : toNodeInfo(
                  nodeId, node.toBuilder().setIncarnation(0).setLiveness(Liveness.DOWN).build()));
      newNodes.add(toNodeInfo(nodeId, node));
    }
    List<Integer> partitions = changedPartitions.stream().boxed().toList();
    MapChange change =
        new MapChange(
            previousNodes,
            partitions,
            partitions.stream().map(map::findConfig).filter(Objects::nonNull).toList(),
            !mode.equals(map.getMode()));
    if (!change.isEmpty()) {
      map.applyUpdate(
          new MapUpdate(
              map.getVersion(),
              Math.max(map.getVersion(), SiteState.getFirstNumber(site.getTerm())) + 1,
              configs.length,
              newNodes,
              partitions.stream().map(this::getConfig).toList(),
              mode));
    }
    changedNodeIds.clear();
    changedPartitions.clear();
    return change;
  }

  private BitSet getPartitions(int nodeId) {
    return partitionsByNodeId.computeIfAbsent(nodeId, _ -> new BitSet());
  }

  private static NodeInfo toNodeInfo(int nodeId, NodeRecord node) {
    NodeProcess process = node.getProcess();
    return new NodeInfo(
        nodeId,
        process.getName(),
        Address.parse(process.getAddress()),
        process.getHost(),
        process.getZone(),
        node.getIncarnation(),
        node.getLiveness() == Liveness.UP,
        NodeInfo.Lifecycle.valueOf(node.getLifecycle().name()),
        node.getSuppressed());
  }
}
