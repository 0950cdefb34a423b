package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.classifier.ClusterCondition;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.LoadReport;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans the first placement, repairs and balancing on the leader. Each round starts from the
 * applied state.
 */
public final class PlacementPlanner {
  private static final Logger logger = LoggerFactory.getLogger(PlacementPlanner.class);

  /** The interval between rounds while the map does not change. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The least interval between rounds, per partition, which bounds their share of the CPU. */
  private static final long MIN_INTERVAL_NANOS_PER_PARTITION = TimeUnit.MICROSECONDS.toNanos(10);

  /**
   * The factor by which a mass failure lengthens the rebuild delay and lowers the rebuild
   * concurrency.
   */
  private static final int MASS_FAILURE_SLOWDOWN = 4;

  /**
   * How long a node must be down during an outage before even a blocked partition replaces it.
   * Nodes return seconds apart, and copies would only slow them down.
   */
  private static final long OUTAGE_REPAIR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long CONGESTED_REPAIR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Spans several reports of a node's space, however short {@code rebuild_delay} is. */
  private static final long MIN_SHORTAGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClusterState state;
  private final ManagerSettings settings;
  private final NodeHistory history;
  private final IntPredicate isLinked;
  private final IntPredicate acceptsReplicas;
  private final ReplicaReports reports;
  private final RandomGenerator random;
  private final PartitionWeights weights;
  private final JoinProgress joinProgress;
  private final SpaceTable spaceTable;
  private final SpaceBalancer spaceBalancer;
  private final ReplicaBalancer replicaBalancer;
  private final PrimaryBalancer primaryBalancer;
  private long lastRoundNanos = -IDLE_INTERVAL_NANOS;
  private long lastRoundVersion;

  public PlacementPlanner(
      ClusterState state,
      ManagerSettings settings,
      NodeHistory history,
      IntPredicate isLinked,
      IntPredicate acceptsReplicas,
      ReplicaReports reports,
      RandomGenerator random) {
    this.state = state;
    this.settings = settings;
    this.history = history;
    this.isLinked = isLinked;
    this.acceptsReplicas = acceptsReplicas;
    this.reports = reports;
    this.random = random;
    weights =
        new PartitionWeights(
            state.getPartitionCount(), (double) settings.hotPartitionRequestsPerSecond);
    joinProgress = new JoinProgress(state);
    spaceTable =
        new SpaceTable(state, Math.max(MIN_SHORTAGE_NANOS, settings.rebuildDelay.toNanos()));
    spaceBalancer = new SpaceBalancer(state);
    replicaBalancer = new ReplicaBalancer(state);
    primaryBalancer = new PrimaryBalancer(state, history, weights);
  }

  /** Returns why the first placement cannot be made with these running nodes, or null if it can. */
  public static @Nullable String findPlacementError(
      int initialNodeCount, int nodeCount, int hostCount) {
    if (nodeCount < initialNodeCount) {
      return "the first placement waits for %d nodes; %d are up"
          .formatted(initialNodeCount, nodeCount);
    }
    return hostCount >= ClusterSettings.getReplicaCount(initialNodeCount)
        ? null
        : "the first placement needs nodes on %d hosts; the %d nodes that are up have %d distinct host labels"
            .formatted(ClusterSettings.REPLICA_COUNT, nodeCount, hostCount);
  }

  public void onMapChanged(MapChange change) {
    joinProgress.onMapChanged(change);
    if (!change.previousNodes().isEmpty()) {
      replicaBalancer.onNodesChanged();
      spaceBalancer.onNodesChanged();
    }
  }

  public void recordSpace(Member sender, SpaceReport report) {
    spaceTable.recordReport(sender, report);
  }

  public void recordCopyProgress(int nodeId, List<Integer> partitions) {
    partitions.forEach(partition -> joinProgress.recordCopyProgress(nodeId, partition));
  }

  /** Replaces the partitions whose snapshots do not fit on the node. */
  public void recordRefusals(int nodeId, List<Integer> partitions, long nowNanos) {
    spaceTable.recordRefusals(nodeId, partitions, nowNanos);
  }

  /**
   * Returns why the other nodes have no room for the node's replicas, or null. Those of a node that
   * is down are rebuilt wherever they fit, drained or not.
   */
  public @Nullable String findDrainRefusal(int nodeId, long nowNanos) {
    return state.isPlaced()
            && state.isUp(nodeId)
            && state.getNode(nodeId).getLifecycle() == NodeLifecycle.ACTIVE
            && !state.getConfigsOfNode(nodeId).isEmpty()
        ? new DrainCheck(state, new SpacePlan(state, spaceTable, nowNanos), nodeId).findRefusal()
        : null;
  }

  public void recordLoad(Member sender, LoadReport report) {
    for (LoadReport.Entry entry : report.getEntriesList()) {
      PartitionConfig config = state.findConfig(entry.getPartition());
      if (config != null && config.primary().equals(sender)) {
        weights.recordRate(entry.getPartition(), entry.getRequestsPerSecond());
      }
    }
  }

  /**
   * Runs a round if one is due, and returns its changes. The caller applies them before it calls
   * again.
   */
  public List<Change> planChanges(ClusterCondition condition, long nowNanos) {
    boolean mapChanged = state.getVersion() != lastRoundVersion;
    if (nowNanos - lastRoundNanos
        < (mapChanged
            ? MIN_INTERVAL_NANOS_PER_PARTITION * state.getPartitionCount()
            : IDLE_INTERVAL_NANOS)) {
      return List.of();
    }
    lastRoundNanos = nowNanos;
    lastRoundVersion = state.getVersion();
    int[] availableNodeIds =
        IntStream.range(0, state.getNodeCount())
            .filter(
                nodeId ->
                    state.getNode(nodeId).getLifecycle() == NodeLifecycle.ACTIVE
                        && state.isUp(nodeId)
                        && isLinked.test(nodeId))
            .toArray();
    if (availableNodeIds.length == 0) {
      return List.of();
    }
    List<Assignment> assignments =
        state.getSettings().getInitialNodeCount() == ClusterSettings.SINGLE_COPY_NODE_COUNT
            ? InitialPlacement.placeSingleCopies(state, availableNodeIds[0])
            : state.isPlaced()
                ? planMaintenance(availableNodeIds, condition, nowNanos)
                : planFirstPlacement(availableNodeIds, mapChanged);
    return assignments.stream()
        .map(assignment -> Change.newBuilder().setAssignment(assignment).build())
        .toList();
  }

  private List<Assignment> planFirstPlacement(int[] nodeIds, boolean mapChanged) {
    FailureDomains domains = new FailureDomains(state, nodeIds);
    int initialNodeCount = state.getSettings().getInitialNodeCount();
    String error = findPlacementError(initialNodeCount, nodeIds.length, domains.getHostCount());
    if (error == null) {
      logger.info("Placing {} partitions on {} nodes", state.getPartitionCount(), nodeIds.length);
      return InitialPlacement.placePartitions(state, nodeIds, domains, random);
    }
    if (mapChanged && nodeIds.length >= initialNodeCount) {
      logger.error("No partition is placed: {}", error);
    }
    return List.of();
  }

  private List<Assignment> planMaintenance(
      int[] availableNodeIds, ClusterCondition condition, long nowNanos) {
    Plan plan =
        new Plan(state, availableNodeIds, isLinked, new SpacePlan(state, spaceTable, nowNanos));
    int slowdown = condition.massFailure() ? MASS_FAILURE_SLOWDOWN : 1;
    long repairDelayNanos =
        condition.outage()
            ? OUTAGE_REPAIR_DELAY_NANOS
            : condition.isCongested() ? CONGESTED_REPAIR_DELAY_NANOS : 0;
    BitSet leavingNodeIds = new BitSet();
    BitSet awaitedNodeIds = new BitSet();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      awaitedNodeIds.set(
          nodeId,
          !state.isUp(nodeId) && history.getUnchangedNanos(nodeId, nowNanos) < repairDelayNanos);
      boolean expired =
          !state.isUp(nodeId)
              && history.getUnchangedNanos(nodeId, nowNanos)
                  >= slowdown * settings.rebuildDelay.toNanos();
      leavingNodeIds.set(
          nodeId,
          expired
              || state.isLostForGood(nodeId)
              || state.getNode(nodeId).getLifecycle() != NodeLifecycle.ACTIVE);
    }
    int[] expectedNodeIds =
        IntStream.range(0, state.getNodeCount())
            .filter(
                nodeId ->
                    plan.isAvailable(nodeId)
                        || (!leavingNodeIds.get(nodeId) && plan.getReplicaCount(nodeId) > 0))
            .toArray();
    ReplicaMoves moves =
        new ReplicaMoves(
            state,
            plan,
            expectedNodeIds,
            acceptsReplicas,
            Math.max(1, settings.maxRebuildsPerNode / slowdown));
    BitSet stalledNodeIds =
        joinProgress.findStalledNodes(slowdown * settings.rebuildDelay.toNanos(), nowNanos);
    new RepairPlanner(
            state,
            plan,
            moves,
            reports,
            leavingNodeIds,
            awaitedNodeIds,
            stalledNodeIds,
            joinProgress)
        .planRepairs(random.nextInt(state.getPartitionCount()));
    weights.updateWeights(nowNanos);
    if (!condition.outage()) {
      spaceBalancer.planMoves(plan, moves, nowNanos);
      replicaBalancer.planMoves(plan, moves, nowNanos);
    }
    primaryBalancer.planHandovers(plan, moves, condition.isCongested(), nowNanos);
    return plan.getAssignments();
  }

  /** Returns the partition's smoothed requests per second. */
  public double getRequestRate(int partition) {
    return weights.getRate(partition);
  }
}
