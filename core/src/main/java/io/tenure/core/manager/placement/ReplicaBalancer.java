package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Moves replicas to the nodes that have fewer than the mean of their possible donors, as far as
 * their space allows. A move that adds peers needs a larger difference between donor and receiver
 * than one that does not, so a new node takes over whole copysets.
 */
final class ReplicaBalancer {
  // The least difference in replica counts, as a fraction of the mean, that justifies each kind of
  // move.
  private static final double MIN_DIFFERENCE = 0.03;
  private static final double MIN_DIFFERENCE_FOR_SAME_PEERS = 0.1;
  private static final double MIN_DIFFERENCE_FOR_NEW_PEERS = 0.2;
  private static final double MIN_DIFFERENCE_FOR_OVERFLOW = 0.35;

  /**
   * Under a scatter width a donor may fall to this fraction of the mean, so that it can give up a
   * whole copyset.
   */
  private static final double MIN_DONOR_FRACTION = 0.85;

  /** Bounds the time for which one round occupies the event loop. */
  private static final int MAX_RATED_PARTITIONS = 131_072;

  // A search can fail for a brief cause, such as a lost link, so its retries start soon.
  private static final long MIN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final ClusterState state;

  /** For each node, the time before which another search would find no move. */
  private final long[] nextSearchNanos = new long[ClusterSettings.MAX_NODES];

  private final long[] retryNanos = new long[ClusterSettings.MAX_NODES];

  ReplicaBalancer(ClusterState state) {
    this.state = state;
  }

  void onNodesChanged() {
    Arrays.fill(nextSearchNanos, 0);
  }

  void planMoves(Plan plan, ReplicaMoves moves, long nowNanos) {
    int maxCount =
        Arrays.stream(plan.getAvailableNodeIds()).map(plan::getReplicaCount).max().orElse(0);
    IntPredicate needsReplicas =
        nodeId ->
            maxCount - plan.getReplicaCount(nodeId) >= getMinDifference(0, moves)
                && moves.canReceive(nodeId)
                && nowNanos >= nextSearchNanos[nodeId];
    Deque<Integer> receiverIds =
        Arrays.stream(plan.getAvailableNodeIds())
            .filter(needsReplicas)
            .boxed()
            .sorted(Comparator.comparingInt(plan::getReplicaCount))
            .collect(Collectors.toCollection(ArrayDeque::new));
    if (receiverIds.isEmpty()) {
      return;
    }
    List<PartitionConfig> configs =
        IntStream.range(0, state.getPartitionCount())
            .mapToObj(state::getConfig)
            .filter(
                config ->
                    state.isHealthy(config.primary())
                        && Plan.getTargets(config).stream().allMatch(plan::isAvailable))
            .toList();
    for (int searchCount = MAX_RATED_PARTITIONS / state.getPartitionCount();
        searchCount > 0 && !receiverIds.isEmpty();
        searchCount--) {
      int receiverId = receiverIds.removeFirst();
      if (moveReplica(plan, moves, configs, receiverId, nowNanos)
          && needsReplicas.test(receiverId)) {
        receiverIds.addLast(receiverId);
      }
    }
  }

  /**
   * Starts the move with the lowest scatter cost, from the fullest donor. If all such moves are
   * throttled, the receiver waits.
   */
  private boolean moveReplica(
      Plan plan, ReplicaMoves moves, List<PartitionConfig> configs, int receiverId, long nowNanos) {
    double meanCount = computeMeanCount(plan, moves, configs, receiverId);
    if (plan.getReplicaCount(receiverId) >= meanCount) {
      postponeSearch(receiverId, nowNanos);
      return false;
    }
    double minDonorCount = moves.isScatterBounded() ? MIN_DONOR_FRACTION * meanCount : meanCount;
    int bestCost = Integer.MAX_VALUE;
    PartitionConfig bestConfig = null;
    int bestIndex = 0;
    double bestPriority = 0;
    for (PartitionConfig config : configs) {
      for (int index = 0; index < ClusterSettings.REPLICA_COUNT; index++) {
        int donorId = config.assigned().get(index);
        int donorCount = plan.getReplicaCount(donorId);
        int difference = donorCount - plan.getReplicaCount(receiverId);
        if (difference < 2
            || donorCount <= minDonorCount
            || !moves.isAllowedForBalancing(config, index, receiverId)
            || !plan.getSpace().allowsBalancing(config.partition(), donorId, receiverId)) {
          continue;
        }
        int cost = moves.getScatterCost(config, index, receiverId);
        if (cost > bestCost
            || difference < getMinDifference(cost, moves)
            || (cost > 0 && donorCount <= meanCount)) {
          continue;
        }
        if (cost < bestCost) {
          bestCost = cost;
          bestConfig = null;
          bestPriority = 0;
        }
        double priority = donorCount + computeTieBreaker(plan, config, index);
        if (priority > bestPriority
            && moves.canSend(config)
            && plan.canChange(config)
            && isFullyReplicated(config)) {
          bestConfig = config;
          bestIndex = index;
          bestPriority = priority;
        }
      }
    }
    if (bestConfig != null) {
      moves.startMove(bestConfig, bestIndex, receiverId);
      retryNanos[receiverId] = 0;
    } else if (bestCost == Integer.MAX_VALUE) {
      postponeSearch(receiverId, nowNanos);
    }
    return bestConfig != null;
  }

  private void postponeSearch(int receiverId, long nowNanos) {
    retryNanos[receiverId] =
        Math.clamp(2 * retryNanos[receiverId], MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    nextSearchNanos[receiverId] = nowNanos + retryNanos[receiverId];
  }

  /**
   * Returns the mean replica count of the receiver and the nodes that can give it a replica, which
   * may be only those of its zone or host. It leaves out a node whose disk keeps its count low.
   */
  private static double computeMeanCount(
      Plan plan, ReplicaMoves moves, List<PartitionConfig> configs, int receiverId) {
    SpacePlan space = plan.getSpace();
    BitSet donorIds = new BitSet();
    donorIds.set(receiverId);
    for (PartitionConfig config : configs) {
      for (int index = 0; index < ClusterSettings.REPLICA_COUNT; index++) {
        int donorId = config.assigned().get(index);
        if (!donorIds.get(donorId) && moves.isAllowedForBalancing(config, index, receiverId)) {
          donorIds.set(donorId);
        }
      }
    }
    // Other new nodes have no replica yet, but will get their share.
    Arrays.stream(plan.getAvailableNodeIds())
        .filter(nodeId -> plan.getReplicaCount(nodeId) == 0 && moves.acceptsReplicas(nodeId))
        .forEach(donorIds::set);
    return donorIds.stream()
        .filter(
            nodeId ->
                space.isLightlyUsed(nodeId)
                    || space.getUtilization(nodeId, 0) <= space.getUtilization(receiverId, 0)
                    || plan.getReplicaCount(nodeId) >= moves.getMeanReplicaCount())
        .map(plan::getReplicaCount)
        .average()
        .orElse(0);
  }

  /**
   * Ranks one donor's replicas, from 0 to 1: first those shared with its least used peers, which
   * frees those peers, and then secondaries, which need no handover.
   */
  private static double computeTieBreaker(Plan plan, PartitionConfig config, int index) {
    int donorId = config.assigned().get(index);
    int sharedCount =
        plan.getSharedCount(donorId, Plan.getOtherTarget(config, index, 1))
            + plan.getSharedCount(donorId, Plan.getOtherTarget(config, index, 2));
    return 1.0 / (2 + 2 * sharedCount + (donorId == config.primary().nodeId() ? 1 : 0));
  }

  private boolean isFullyReplicated(PartitionConfig config) {
    return !Plan.hasSurplus(config)
        && config.assigned().stream().allMatch(nodeId -> state.isHealthyInSync(config, nodeId));
  }

  private static double getMinDifference(int scatterCost, ReplicaMoves moves) {
    if (!moves.isScatterBounded()) {
      return Math.max(2, MIN_DIFFERENCE * moves.getMeanReplicaCount());
    }
    double fraction =
        scatterCost == 0 ? MIN_DIFFERENCE_FOR_SAME_PEERS : MIN_DIFFERENCE_FOR_NEW_PEERS;
    // Filling copysets leaves differences of up to 2.
    return Math.max(
        3,
        moves.getMeanReplicaCount()
            * (scatterCost >= ReplicaMoves.OVERFLOW_COST ? MIN_DIFFERENCE_FOR_OVERFLOW : fraction));
  }
}
