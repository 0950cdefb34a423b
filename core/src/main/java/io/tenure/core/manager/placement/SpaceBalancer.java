package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves replicas off the volumes above {@link SpacePlan#HIGH_UTILIZATION}, the largest first. Each
 * move leaves its receiver clearly less used than the donor was, so none is reversed.
 */
final class SpaceBalancer {
  /** Exceeds the noise of the measurements. */
  private static final double MIN_UTILIZATION_GAIN = 0.05;

  private static final long SEARCH_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClusterState state;

  /** For each node, the time before which another search would find no move. */
  private final long[] nextSearchNanos = new long[ClusterSettings.MAX_NODES];

  SpaceBalancer(ClusterState state) {
    this.state = state;
  }

  void onNodesChanged() {
    Arrays.fill(nextSearchNanos, 0);
  }

  void planMoves(Plan plan, ReplicaMoves moves, long nowNanos) {
    SpacePlan space = plan.getSpace();
    List<Integer> donorIds =
        Arrays.stream(plan.getAvailableNodeIds())
            .filter(nodeId -> space.isOverloaded(nodeId) && nowNanos >= nextSearchNanos[nodeId])
            .boxed()
            .sorted(Comparator.comparingDouble(nodeId -> -space.getUtilization(nodeId, 0)))
            .toList();
    for (int donorId : donorIds) {
      if (!moves.canRateCandidates()) {
        return;
      }
      if (!shedReplicas(plan, moves, donorId, SpacePlan.LOW_UTILIZATION)
          && !shedReplicas(plan, moves, donorId, /* limitUtilization= */ 1)) {
        nextSearchNanos[donorId] = nowNanos + SEARCH_RETRY_NANOS;
      }
    }
  }

  /**
   * Starts moves to nodes that stay within {@code limitUtilization}. Returns whether any has
   * started or is throttled.
   */
  private boolean shedReplicas(
      Plan plan, ReplicaMoves moves, int donorId, double limitUtilization) {
    SpacePlan space = plan.getSpace();
    double firstLimit = computeLimit(space, donorId, limitUtilization);
    if (Arrays.stream(plan.getAvailableNodeIds())
        .noneMatch(nodeId -> space.getUtilization(nodeId, 0) < firstLimit)) {
      return false;
    }
    List<PartitionConfig> configs =
        state.getConfigsOfNode(donorId).stream()
            .filter(config -> canMove(plan, config, donorId))
            .sorted(
                Comparator.comparingLong(
                    config -> -space.getSize(config.partition()).getDiskBytes()))
            .toList();
    boolean found = false;
    for (PartitionConfig config : configs) {
      long diskBytes = space.getSize(config.partition()).getDiskBytes();
      if (!space.isOverloaded(donorId) || diskBytes == 0 || !moves.canRateCandidates()) {
        break;
      }
      if (!moves.canSend(config)) {
        found = true;
        continue;
      }
      int index = config.assigned().indexOf(donorId);
      double maxUtilization = computeLimit(space, donorId, limitUtilization);
      int receiverId =
          moves.findReceiver(
              config,
              index,
              nodeId ->
                  space.fitsMove(nodeId, config.partition())
                      && space.getUtilization(nodeId, diskBytes) <= maxUtilization
                      && moves.acceptsReplicas(nodeId)
                      && moves.isAllowedForBalancing(config, index, nodeId));
      if (receiverId != PartitionConfig.NO_NODE) {
        found = true;
        if (!moves.canReceive(receiverId)) {
          break;
        }
        moves.startMove(config, index, receiverId);
      }
    }
    return found;
  }

  private static double computeLimit(SpacePlan space, int donorId, double limitUtilization) {
    return Math.min(limitUtilization, space.getUtilization(donorId, 0) - MIN_UTILIZATION_GAIN);
  }

  /** The donor itself may be out of sync, because it is full. */
  private boolean canMove(Plan plan, PartitionConfig config, int donorId) {
    return !Plan.hasSurplus(config)
        && plan.canChange(config)
        && config.assigned().contains(donorId)
        && config.assigned().stream()
            .allMatch(
                nodeId ->
                    nodeId == donorId
                        || (plan.isAvailable(nodeId) && state.isHealthyInSync(config, nodeId)));
  }
}
