package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Rates, throttles and starts the replica moves of one planning round. A move replaces the target
 * at one index of a configuration.
 */
final class ReplicaMoves {
  /** The least scatter cost of a move that takes a node past the scatter width. */
  static final int OVERFLOW_COST = 3;

  /** Bounds the time for which one round occupies the event loop. */
  private static final int MAX_RATED_CANDIDATES = 200_000;

  /** The fraction of the mean replica count that one unit of scatter cost outweighs. */
  private static final double SCATTER_COST_WEIGHT = 0.08;

  /** Ranks the nodes that are not lightly used after the others, by their utilization. */
  private static final double UTILIZATION_COST = 1e6;

  /** Ranks a node without room last. */
  private static final double FULL_DISK_COST = 1e9;

  private final ClusterState state;
  private final Plan plan;
  private final FailureDomains expectedDomains;
  private final FailureDomains availableDomains;
  private final IntPredicate hasDiskSpace;
  private final int maxMovesPerNode;

  /** Zero if the cluster is too small for the setting to matter. */
  private final int scatterWidth;

  private final double meanReplicaCount;

  /** For each node, the weights of its moves; see {@link SpacePlan#getMoveWeight}. */
  private final double[] incomingWeights;

  private final double[] outgoingWeights;
  private int ratedCandidateCount;

  /**
   * Rates moves against the layout of {@code expectedNodeIds}: the available nodes, and those that
   * keep their replicas while they restart. So a restart makes no other replica misplaced.
   */
  ReplicaMoves(
      ClusterState state,
      Plan plan,
      int[] expectedNodeIds,
      IntPredicate hasDiskSpace,
      int maxMovesPerNode) {
    this.hasDiskSpace = hasDiskSpace;
    this.state = state;
    this.plan = plan;
    this.maxMovesPerNode = maxMovesPerNode;
    expectedDomains = new FailureDomains(state, expectedNodeIds);
    availableDomains = new FailureDomains(state, plan.getAvailableNodeIds());
    scatterWidth =
        state.getSettings().getScatterWidth() < expectedNodeIds.length - 1
            ? state.getSettings().getScatterWidth()
            : 0;
    meanReplicaCount =
        Arrays.stream(expectedNodeIds).map(plan::getReplicaCount).average().orElse(0);
    incomingWeights = new double[state.getNodeCount()];
    outgoingWeights = new double[state.getNodeCount()];
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.getConfig(partition);
      if (!Plan.hasSurplus(config) || !state.isHealthy(config.primary())) {
        continue;
      }
      for (int nodeId : Plan.getTargets(config)) {
        if (state.isUp(nodeId) && !state.isHealthyInSync(config, nodeId)) {
          countMove(config, nodeId);
        }
      }
    }
  }

  double getMeanReplicaCount() {
    return meanReplicaCount;
  }

  boolean isScatterBounded() {
    return scatterWidth != 0;
  }

  /**
   * Returns whether the hosts and zones permit {@code nodeId} as the target at {@code index}. A
   * repair cannot wait for the absent nodes, so it may use what the others permit.
   */
  boolean isAllowed(PartitionConfig config, int index, int nodeId) {
    return isAllowedForBalancing(config, index, nodeId)
        || isAllowedBy(availableDomains, config, index, nodeId);
  }

  /** Like {@link #isAllowed}, for a move that must still be right once the absent nodes return. */
  boolean isAllowedForBalancing(PartitionConfig config, int index, int nodeId) {
    return isAllowedBy(expectedDomains, config, index, nodeId);
  }

  private static boolean isAllowedBy(
      FailureDomains domains, PartitionConfig config, int index, int nodeId) {
    return domains.allowsReplica(
        nodeId, Plan.getOtherTarget(config, index, 1), Plan.getOtherTarget(config, index, 2));
  }

  boolean canSend(PartitionConfig config) {
    return outgoingWeights[config.primary().nodeId()] < maxMovesPerNode;
  }

  boolean isReceiving(int nodeId) {
    return incomingWeights[nodeId] > 0;
  }

  boolean canReceive(int nodeId) {
    return incomingWeights[nodeId] < maxMovesPerNode
        && acceptsReplicas(nodeId)
        && !state.isSuppressed(nodeId);
  }

  boolean acceptsReplicas(int nodeId) {
    return hasDiskSpace(nodeId) && !plan.getSpace().isRefusing(nodeId);
  }

  boolean hasDiskSpace(int nodeId) {
    return hasDiskSpace.test(nodeId);
  }

  /** Returns false once {@link #findReceiver} has used this round's time. */
  boolean canRateCandidates() {
    return ratedCandidateCount < MAX_RATED_CANDIDATES;
  }

  /**
   * Returns the best unassigned node that {@code isCandidate} accepts as the target at {@code
   * index}: a lightly used one with few replicas and no new peers, or else the least used.
   */
  int findReceiver(PartitionConfig config, int index, IntPredicate isCandidate) {
    if (!canRateCandidates()) {
      return PartitionConfig.NO_NODE;
    }
    ratedCandidateCount += plan.getAvailableNodeIds().length;
    SpacePlan space = plan.getSpace();
    long diskBytes = space.getSize(config.partition()).getDiskBytes();
    int bestId = PartitionConfig.NO_NODE;
    double bestCost = Double.MAX_VALUE;
    for (int nodeId : plan.getAvailableNodeIds()) {
      if (plan.getReplicaCount(nodeId) < bestCost
          && isCandidate.test(nodeId)
          && !config.assigned().contains(nodeId)) {
        double utilization = space.getUtilization(nodeId, diskBytes);
        boolean light =
            utilization <= SpacePlan.LOW_UTILIZATION && space.fitsMove(nodeId, config.partition());
        double cost =
            plan.getReplicaCount(nodeId)
                + SCATTER_COST_WEIGHT * meanReplicaCount * getScatterCost(config, index, nodeId)
                + (light ? 0 : UTILIZATION_COST * (1 + Math.min(utilization, 100)))
                + (acceptsReplicas(nodeId) ? 0 : FULL_DISK_COST);
        if (cost < bestCost) {
          bestId = nodeId;
          bestCost = cost;
        }
      }
    }
    return bestId;
  }

  /**
   * Returns the number of new peer pairs that the move creates, plus {@link #OVERFLOW_COST} for
   * each node that it takes past the scatter width.
   */
  int getScatterCost(PartitionConfig config, int index, int nodeId) {
    if (scatterWidth == 0) {
      return 0;
    }
    int newPairCount = 0;
    int overflowCount = 0;
    for (int offset = 1; offset < ClusterSettings.REPLICA_COUNT; offset++) {
      int peerId = Plan.getOtherTarget(config, index, offset);
      if (plan.getSharedCount(nodeId, peerId) == 0) {
        newPairCount++;
        overflowCount += plan.getPeerCount(peerId) >= scatterWidth ? 1 : 0;
      }
    }
    overflowCount +=
        newPairCount > 0 && plan.getPeerCount(nodeId) + newPairCount > scatterWidth ? 1 : 0;
    return newPairCount + OVERFLOW_COST * overflowCount;
  }

  /** Makes {@code nodeId} the target at {@code index}, and the previous target surplus. */
  void startMove(PartitionConfig config, int index, int nodeId) {
    List<Integer> assigned = new ArrayList<>(config.assigned());
    assigned.remove(Integer.valueOf(nodeId));
    assigned.add(assigned.set(index, nodeId));
    plan.addAssignment(config, assigned, config.handoverTarget());
    countMove(config, nodeId);
  }

  private void countMove(PartitionConfig config, int receiverId) {
    double weight = plan.getSpace().getMoveWeight(config.partition());
    incomingWeights[receiverId] += weight;
    outgoingWeights[config.primary().nodeId()] += weight;
  }
}
