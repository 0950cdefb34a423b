package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.classifier.ClusterCondition;
import io.tenure.core.manager.classifier.NodeClassifier;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.LoadReport;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.core.replication.HistoryState;
import io.tenure.protocol.map.PartitionConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a planner against a state machine, with primaries that complete every join and handover in
 * one round.
 */
final class PlannerFixture {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);

  final ClusterFixture cluster;
  final ClusterState state;
  final ManagerSettings settings = new ManagerSettings();
  final double[] requestRates;
  final Set<Integer> fullNodeIds = new HashSet<>();
  boolean completesJoins = true;
  boolean completesHandovers = true;

  /** The partitions that node 0 does not join. */
  IntPredicate refusesFirstNode = _ -> false;

  /** What each node reports of the history, for all of its partitions. */
  IntFunction<HistoryState> historyStates = _ -> HistoryState.COMPLETE;

  /** The mean lateness of every event loop, each of which uses 30% of a CPU. */
  Duration loopDelay = Duration.ofMillis(50);

  /** Each node's capacity, which it reports with some noise. Null stands for release 0.2.0. */
  @Nullable IntToLongFunction capacities;

  IntUnaryOperator volumeIds = nodeId -> nodeId;
  IntToLongFunction partitionBytes = _ -> 0;
  long partitionHeapBytes;
  long heapBytes = 1L << 30;
  boolean congested;
  int copyCount;
  int handoverCount;

  private final int nodesPerHost;
  private final int zoneCount;
  private final RandomGenerator random = new SplittableRandom(1);
  private NodeHistory history;
  private PlacementPlanner planner;
  private long nowNanos;

  PlannerFixture(ClusterSettings clusterSettings, int nodesPerHost, int zoneCount) {
    this.nodesPerHost = nodesPerHost;
    this.zoneCount = zoneCount;
    cluster = new ClusterFixture(clusterSettings);
    state = cluster.state;
    requestRates = new double[clusterSettings.partitionCount()];
    replaceLeader();
    addNodes(clusterSettings.initialNodeCount());
    runRound();
  }

  void replaceLeader() {
    history = new NodeHistory(state, settings, nowNanos);
    planner =
        new PlacementPlanner(
            state,
            settings,
            history,
            state::isUp,
            nodeId -> !fullNodeIds.contains(nodeId),
            new ReplicaReports((nodeId, _) -> historyStates.apply(nodeId), _ -> false),
            random);
  }

  void addNodes(int count) {
    for (int i = 0; i < count; i++) {
      int host = state.getNodeCount() / nodesPerHost;
      observeChange(cluster.addNode("host-" + host, "zone-" + host % zoneCount));
    }
  }

  void setLiveness(int nodeId, Liveness liveness) {
    observeChange(cluster.setLiveness(nodeId, liveness));
  }

  void reportSlowness(int nodeId) {
    history.recordSlowness(nodeId, nowNanos);
  }

  void observeChange(MapChange change) {
    history.onMapChanged(change, nowNanos);
    planner.onMapChanged(change);
    for (PartitionConfig previous : change.previousConfigs()) {
      PartitionConfig config = state.getConfig(previous.partition());
      copyCount += previous.assigned().containsAll(config.assigned()) ? 0 : 1;
      handoverCount +=
          config.handedOver() && config.primaryEpoch() != previous.primaryEpoch() ? 1 : 0;
    }
  }

  void runFor(Duration duration) {
    for (long round = duration.dividedBy(ROUND_INTERVAL); round > 0; round--) {
      runRound();
    }
  }

  /** Runs until the map has not changed for 12 s. */
  void runUntilStable() {
    for (int attempt = 0; attempt < 200; attempt++) {
      long version = state.getVersion();
      runFor(Duration.ofSeconds(12));
      if (state.getVersion() == version) {
        return;
      }
    }
    throw new AssertionError(
        "the placement is still changing at map version " + state.getVersion());
  }

  IntSummaryStatistics getReplicaCounts() {
    return summarizeNodes(this::countTargets);
  }

  int countTargets(int nodeId) {
    return (int)
        state.getConfigsOfNode(nodeId).stream()
            .filter(config -> Plan.getTargets(config).contains(nodeId))
            .count();
  }

  /** Returns the bytes of the replicas that are assigned to the node, surplus ones included. */
  long getStoredBytes(int nodeId) {
    return state.getConfigsOfNode(nodeId).stream()
        .mapToLong(config -> partitionBytes.applyAsLong(config.partition()))
        .sum();
  }

  PlacementPlanner getPlanner() {
    return planner;
  }

  long getNanos() {
    return nowNanos;
  }

  private void reportSpace() {
    long[] storedBytes =
        IntStream.range(0, state.getNodeCount()).mapToLong(this::getStoredBytes).toArray();
    Map<Integer, Long> bytesByVolumeId = new HashMap<>();
    for (int nodeId = 0; nodeId < storedBytes.length; nodeId++) {
      bytesByVolumeId.merge(volumeIds.applyAsInt(nodeId), storedBytes[nodeId], Long::sum);
    }
    for (int nodeId = 0; nodeId < storedBytes.length; nodeId++) {
      int volumeId = volumeIds.applyAsInt(nodeId);
      long capacityBytes = Objects.requireNonNull(capacities).applyAsLong(nodeId);
      SpaceReport.Builder report =
          SpaceReport.newBuilder()
              .setVolumeId(volumeId)
              .setUsedBytes(storedBytes[nodeId])
              .setSpareBytes(
                  (long) (capacityBytes * random.nextDouble(0.995, 1.005))
                      - bytesByVolumeId.getOrDefault(volumeId, 0L))
              .setReserveBytes(capacityBytes / 20)
              .setHeapBytes(heapBytes);
      for (PartitionConfig config : state.getConfigsOfNode(nodeId)) {
        report
            .addReplicasBuilder()
            .setPartition(config.partition())
            .setDiskBytes(partitionBytes.applyAsLong(config.partition()))
            .setHeapBytes(partitionHeapBytes);
      }
      planner.recordSpace(state.getMember(nodeId), report.build());
    }
  }

  IntSummaryStatistics getPrimaryCounts() {
    return summarizeNodes(state::getPrimaryCount);
  }

  IntSummaryStatistics getPeerCounts() {
    Map<Integer, Set<Integer>> peers = new HashMap<>();
    cluster
        .getConfigs()
        .forEach(
            config ->
                config
                    .assigned()
                    .forEach(
                        nodeId ->
                            peers
                                .computeIfAbsent(nodeId, _ -> new HashSet<>())
                                .addAll(config.assigned())));
    return summarizeNodes(nodeId -> peers.getOrDefault(nodeId, Set.of(nodeId)).size() - 1);
  }

  private IntSummaryStatistics summarizeNodes(IntFunction<Integer> measure) {
    return IntStream.range(0, state.getNodeCount())
        .filter(
            nodeId ->
                state.isUp(nodeId) && state.getNode(nodeId).getLifecycle() == NodeLifecycle.ACTIVE)
        .map(measure::apply)
        .summaryStatistics();
  }

  private Stream<Integer> listJoinableNodes(PartitionConfig config) {
    return config.assigned().stream()
        .filter(state::isUp)
        .filter(nodeId -> nodeId != 0 || !refusesFirstNode.test(config.partition()));
  }

  private ClusterCondition assessCondition() {
    if (congested) {
      return new ClusterCondition(Duration.ofSeconds(1).toNanos(), false, false, false);
    }
    return new NodeClassifier()
        .classifyNodes(
            IntStream.range(0, state.getNodeCount())
                .mapToObj(nodeId -> history.observeNode(nodeId, nowNanos))
                .toList(),
            nowNanos)
        .condition();
  }

  private void runRound() {
    nowNanos += ROUND_INTERVAL.toNanos();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      history.recordLoopLoad(nodeId, 0.3, loopDelay.toNanos(), nowNanos);
    }
    if (capacities != null) {
      reportSpace();
    }
    observeChange(cluster.applyChanges(planner.planChanges(assessCondition(), nowNanos)));
    List<Change> proposals = new ArrayList<>();
    for (int partition = 0;
        state.isPlaced() && partition < state.getPartitionCount();
        partition++) {
      PartitionConfig config = state.getConfig(partition);
      if (requestRates[partition] > 0) {
        planner.recordLoad(
            config.primary(),
            LoadReport.newBuilder()
                .addEntries(
                    LoadReport.Entry.newBuilder()
                        .setPartition(partition)
                        .setRequestsPerSecond(
                            (float) (requestRates[partition] * random.nextDouble(0.7, 1.3))))
                .build());
      }
      if (completesJoins
          && config.inSync().size() < config.assigned().size()
          && listJoinableNodes(config).anyMatch(nodeId -> config.findInSync(nodeId) == null)) {
        proposals.add(
            ClusterFixture.createProposal(
                    config,
                    config.primary(),
                    listJoinableNodes(config).map(state::getMember).toList())
                .build());
      } else if (completesHandovers && config.handoverTarget() != PartitionConfig.NO_NODE) {
        proposals.add(
            ClusterFixture.createProposal(
                    config, state.getMember(config.handoverTarget()), config.inSync())
                .build());
      }
    }
    observeChange(cluster.applyChanges(proposals));
  }
}
