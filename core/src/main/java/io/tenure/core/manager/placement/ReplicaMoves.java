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

  private final ClusterState state;
  private final Plan plan;
  private final FailureDomains expectedDomains;
  private final FailureDomains availableDomains;
  private final IntPredicate acceptsReplicas;
  private final int maxMovesPerNode;

  /** Zero if the cluster is too small for the setting to matter. */
  private final int scatterWidth;

  private final double meanReplicaCount;
  private final int[] incomingCounts;
  private final int[] outgoingCounts;

  /**
   * Rates moves against the layout of {@code expectedNodeIds}: the available nodes, and those that
   * keep their replicas while they restart. So a restart makes no other replica misplaced.
   */
  ReplicaMoves(
      ClusterState state,
      Plan plan,
      int[] expectedNodeIds,
      IntPredicate acceptsReplicas,
      int maxMovesPerNode) {
    this.acceptsReplicas = acceptsReplicas;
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
    incomingCounts = new int[state.getNodeCount()];
    outgoingCounts = new int[state.getNodeCount()];
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.getConfig(partition);
      if (!Plan.hasSurplus(config) || !state.isHealthy(config.primary())) {
        continue;
      }
      for (int nodeId : Plan.getTargets(config)) {
        if (state.isUp(nodeId) && !state.isHealthyInSync(config, nodeId)) {
          incomingCounts[nodeId]++;
          outgoingCounts[config.primary().nodeId()]++;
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
    return outgoingCounts[config.primary().nodeId()] < maxMovesPerNode;
  }

  boolean isReceiving(int nodeId) {
    return incomingCounts[nodeId] > 0;
  }

  boolean canReceive(int nodeId) {
    return incomingCounts[nodeId] < maxMovesPerNode
        && hasDiskSpace(nodeId)
        && !state.isSuppressed(nodeId);
  }

  boolean hasDiskSpace(int nodeId) {
    return acceptsReplicas.test(nodeId);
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
    incomingCounts[nodeId]++;
    outgoingCounts[config.primary().nodeId()]++;
  }
}
