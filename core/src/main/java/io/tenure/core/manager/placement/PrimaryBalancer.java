package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Sets handover targets: away from draining and surplus replicas, and from nodes with more weight
 * to nodes with less.
 */
final class PrimaryBalancer {
  // A handover for balance needs a donor above, or a receiver below, this fraction of the mean
  // weight.
  private static final double MAX_WEIGHT_FRACTION = 1.15;
  private static final double MIN_WEIGHT_FRACTION = 0.95;

  /**
   * Donor and receiver must differ by this multiple of the partition's weight, so that no handover
   * is reversed by noise.
   */
  private static final double MIN_DIFFERENCE_RATIO = 1.5;

  /** A node has up to this fraction of the mean primary count in handover at a time. */
  private static final double MAX_PENDING_FRACTION = 0.02;

  /** In a congested cluster, a move needs a donor with this multiple of the receiver's weight. */
  private static final double CONGESTED_WEIGHT_RATIO = 1.5;

  private static final double OUTAGE_PENDING_FRACTION = 0.25;

  private static final int MIN_PENDING_LIMIT = 2;
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClusterState state;
  private final NodeHistory history;
  private final PartitionWeights weights;
  private Map<PendingHandover, Long> startNanosByHandover = new HashMap<>();

  private record PendingHandover(int partition, long primaryEpoch, int targetId) {}

  PrimaryBalancer(ClusterState state, NodeHistory history, PartitionWeights weights) {
    this.state = state;
    this.history = history;
    this.weights = weights;
  }

  void planHandovers(Plan plan, ReplicaMoves moves, boolean congested, long nowNanos) {
    cancelStalledHandovers(plan, nowNanos);
    Round round = new Round(plan, moves, congested, nowNanos);
    // Donors above the mean go first, which saves handovers that would have to be passed on.
    if (!round.addHandovers(round.meanWeight) && startNanosByHandover.isEmpty()) {
      round.addHandovers(0);
    }
  }

  private void cancelStalledHandovers(Plan plan, long nowNanos) {
    Map<PendingHandover, Long> remaining = new HashMap<>();
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.getConfig(partition);
      int targetId = config.handoverTarget();
      if (targetId == PartitionConfig.NO_NODE || !state.isHealthy(config.primary())) {
        continue;
      }
      PendingHandover handover = new PendingHandover(partition, config.primaryEpoch(), targetId);
      long startNanos = startNanosByHandover.getOrDefault(handover, nowNanos);
      if (plan.canChange(config)
          && (nowNanos - startNanos >= HANDOVER_TIMEOUT_NANOS || !plan.isAvailable(targetId))) {
        history.delayPrimaries(targetId, nowNanos);
        plan.addAssignment(config, config.assigned(), PartitionConfig.NO_NODE);
      } else {
        remaining.put(handover, startNanos);
      }
    }
    startNanosByHandover = remaining;
  }

  private final class Round {
    private final Plan plan;
    private final ReplicaMoves moves;
    private final boolean congested;
    private final long nowNanos;

    /** Each node's weight once the pending handovers are complete. */
    private final double[] nodeWeights = new double[state.getNodeCount()];

    private final int[] pendingCounts = new int[state.getNodeCount()];
    private final int[] primaryCounts = new int[state.getNodeCount()];
    private final double meanCount;
    final double meanWeight;

    Round(Plan plan, ReplicaMoves moves, boolean congested, long nowNanos) {
      this.congested = congested;
      this.plan = plan;
      this.moves = moves;
      this.nowNanos = nowNanos;
      for (int partition = 0; partition < state.getPartitionCount(); partition++) {
        PartitionConfig config = state.getConfig(partition);
        nodeWeights[config.primary().nodeId()] += weights.getWeight(partition);
        primaryCounts[config.primary().nodeId()]++;
        if (config.handoverTarget() != PartitionConfig.NO_NODE
            && state.isHealthy(config.primary())) {
          countHandover(config, config.handoverTarget());
        }
      }
      meanWeight =
          Arrays.stream(plan.getAvailableNodeIds())
              .mapToDouble(nodeId -> nodeWeights[nodeId])
              .average()
              .orElse(0);
      addHotWeightsOfHosts();
      meanCount = (double) state.getPartitionCount() / plan.getAvailableNodeIds().length;
    }

    /**
     * Charges each node a share of the hot partitions on its host's other nodes, with which it
     * shares cores and a network interface.
     */
    private void addHotWeightsOfHosts() {
      double[] hotWeights = new double[state.getNodeCount()];
      for (int partition = 0; partition < state.getPartitionCount(); partition++) {
        hotWeights[state.getConfig(partition).primary().nodeId()] +=
            weights.getWeight(partition) - 1;
      }
      Map<String, List<Integer>> nodeIdsByHost =
          Arrays.stream(plan.getAvailableNodeIds())
              .boxed()
              .collect(Collectors.groupingBy(id -> state.getNode(id).getProcess().getHost()));
      for (List<Integer> nodeIds : nodeIdsByHost.values()) {
        double hostHotWeight = nodeIds.stream().mapToDouble(id -> hotWeights[id]).sum();
        nodeIds.forEach(id -> nodeWeights[id] += (hostHotWeight - hotWeights[id]) / nodeIds.size());
      }
    }

    /** Returns whether it added any handover. */
    boolean addHandovers(double minDonorWeight) {
      boolean added = false;
      for (int partition = 0; partition < state.getPartitionCount(); partition++) {
        PartitionConfig config = state.getConfig(partition);
        int primaryId = config.primary().nodeId();
        boolean leaving =
            !plan.isAvailable(primaryId)
                || (Plan.hasSurplus(config) && !Plan.getTargets(config).contains(primaryId));
        if ((!leaving && nodeWeights[primaryId] <= minDonorWeight)
            || config.handoverTarget() != PartitionConfig.NO_NODE
            || pendingCounts[primaryId] >= getPendingLimit(OUTAGE_PENDING_FRACTION)
            || !plan.canChange(config)) {
          continue;
        }
        int targetId =
            selectTarget(
                config,
                nodeId ->
                    history.acceptsPrimaries(nodeId, nowNanos)
                        || history.acceptsAfterOutage(primaryId, nodeId, nowNanos));
        if (leaving && targetId == PartitionConfig.NO_NODE) {
          targetId =
              selectTarget(config, nodeId -> history.acceptsRequiredHandover(nodeId, nowNanos));
        }
        if (targetId != PartitionConfig.NO_NODE
            && hasPendingCapacity(primaryId, targetId)
            && (leaving ? isReadyToLeave(config) : improvesBalance(config, targetId))) {
          plan.addAssignment(config, config.assigned(), targetId);
          countHandover(config, targetId);
          added = true;
        }
      }
      return added;
    }

    private boolean hasPendingCapacity(int donorId, int targetId) {
      boolean afterOutage = history.acceptsAfterOutage(donorId, targetId, nowNanos);
      return Math.max(pendingCounts[donorId], pendingCounts[targetId])
          < getPendingLimit(afterOutage ? OUTAGE_PENDING_FRACTION : MAX_PENDING_FRACTION);
    }

    private int getPendingLimit(double fraction) {
      return Math.max(MIN_PENDING_LIMIT, (int) (fraction * meanCount));
    }

    /**
     * A draining node hands over at once. A surplus primary first completes the copy that it is
     * sending.
     */
    private boolean isReadyToLeave(PartitionConfig config) {
      return !plan.isAvailable(config.primary().nodeId())
          || Plan.getTargets(config).stream()
              .allMatch(nodeId -> state.isHealthyInSync(config, nodeId));
    }

    private int selectTarget(PartitionConfig config, IntPredicate acceptsPrimary) {
      int bestId = PartitionConfig.NO_NODE;
      for (int index = 0; index < ClusterSettings.REPLICA_COUNT; index++) {
        int nodeId = config.assigned().get(index);
        if (nodeId != config.primary().nodeId()
            && (bestId == PartitionConfig.NO_NODE || isBetterTarget(nodeId, bestId))
            && plan.isAvailable(nodeId)
            && state.isHealthyInSync(config, nodeId)
            && moves.hasDiskSpace(nodeId)
            && acceptsPrimary.test(nodeId)) {
          bestId = nodeId;
        }
      }
      return bestId;
    }

    /** A node that receives replicas is busy with their rows, and may still have a cold JIT. */
    private boolean isBetterTarget(int nodeId, int otherId) {
      return moves.isReceiving(nodeId) == moves.isReceiving(otherId)
          ? nodeWeights[nodeId] < nodeWeights[otherId]
          : moves.isReceiving(otherId);
    }

    /** A hot partition moves other primaries only from a node that it loads. */
    private boolean improvesBalance(PartitionConfig config, int targetId) {
      int donorId = config.primary().nodeId();
      double receiverWeight = nodeWeights[targetId];
      return !moves.isReceiving(targetId)
          && (!congested || nodeWeights[donorId] >= CONGESTED_WEIGHT_RATIO * receiverWeight)
          && (receiverWeight <= history.getWeightLimit(targetId, nowNanos) * meanWeight
              || history.acceptsAfterOutage(donorId, targetId, nowNanos))
          && isImbalance(
              nodeWeights[donorId],
              receiverWeight,
              weights.getWeight(config.partition()),
              meanWeight)
          && (history.isLoaded(donorId, nowNanos)
              || isImbalance(primaryCounts[donorId], primaryCounts[targetId], 1, meanCount));
    }

    private static boolean isImbalance(double donor, double receiver, double moved, double mean) {
      return donor - receiver >= MIN_DIFFERENCE_RATIO * moved
          && (donor > MAX_WEIGHT_FRACTION * mean || receiver < MIN_WEIGHT_FRACTION * mean);
    }

    private void countHandover(PartitionConfig config, int targetId) {
      double weight = weights.getWeight(config.partition());
      nodeWeights[config.primary().nodeId()] -= weight;
      nodeWeights[targetId] += weight;
      pendingCounts[config.primary().nodeId()]++;
      pendingCounts[targetId]++;
      primaryCounts[config.primary().nodeId()]--;
      primaryCounts[targetId]++;
    }
  }
}
