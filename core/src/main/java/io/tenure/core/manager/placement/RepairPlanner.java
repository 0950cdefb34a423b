package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.replication.HistoryState;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One round of replacing the targets that are down, stalled, full, leaving or in a shared failure
 * domain, and of unassigning surplus replicas.
 */
final class RepairPlanner {
  private final ClusterState state;
  private final Plan plan;
  private final ReplicaMoves moves;
  private final ReplicaReports reports;
  private final BitSet leavingNodeIds;

  /** The down nodes that are expected to return soon. */
  private final BitSet awaitedNodeIds;

  /**
   * See {@link JoinProgress}. Only balancing, which keeps three replicas meanwhile, assigns them.
   */
  private final BitSet stalledNodeIds;

  private final JoinProgress joinProgress;

  RepairPlanner(
      ClusterState state,
      Plan plan,
      ReplicaMoves moves,
      ReplicaReports reports,
      BitSet leavingNodeIds,
      BitSet awaitedNodeIds,
      BitSet stalledNodeIds,
      JoinProgress joinProgress) {
    this.joinProgress = joinProgress;
    this.stalledNodeIds = stalledNodeIds;
    this.state = state;
    this.plan = plan;
    this.moves = moves;
    this.reports = reports;
    this.leavingNodeIds = leavingNodeIds;
    this.awaitedNodeIds = awaitedNodeIds;
  }

  /**
   * Plans repairs from {@code firstPartition} on. The partitions that R3 blocks go first and are
   * not throttled.
   */
  void planRepairs(int firstPartition) {
    List<PartitionConfig> unblockedConfigs = new ArrayList<>();
    for (int offset = 0; offset < state.getPartitionCount(); offset++) {
      PartitionConfig config =
          state.getConfig((firstPartition + offset) % state.getPartitionCount());
      if (!plan.canChange(config)) {
        if (hasLostAllReplicas(config)) {
          replaceTarget(config, true);
        }
        continue;
      }
      if (countUpHosts(config) < PartitionConfig.MIN_IN_SYNC) {
        replaceTarget(config, true);
      } else if (Plan.hasSurplus(config)
          || !reports.needsSpare().test(config.partition())
          || !addSpare(config)) {
        unblockedConfigs.add(config);
      }
    }
    for (PartitionConfig config : unblockedConfigs) {
      List<Integer> keptNodeIds =
          Plan.hasSurplus(config) && isMoveComplete(config)
              ? listNeededNodes(config)
              : config.assigned();
      if (keptNodeIds.size() < config.assigned().size()) {
        plan.addAssignment(config, keptNodeIds, config.handoverTarget());
      } else {
        replaceTarget(config, false);
      }
    }
  }

  /**
   * Returns whether no assigned node will return. A forced recovery promotes only an assigned node,
   * so such a partition needs a new one, although it has no primary that could fill the replica.
   */
  private boolean hasLostAllReplicas(PartitionConfig config) {
    return config.assigned().stream().allMatch(state::isLostForGood);
  }

  private int countUpHosts(PartitionConfig config) {
    Set<String> upHosts = new HashSet<>();
    for (int nodeId : config.assigned()) {
      if (state.isUp(nodeId)) {
        upHosts.add(state.getHost(nodeId));
      }
    }
    return upHosts.size();
  }

  private boolean isMoveComplete(PartitionConfig config) {
    List<Integer> targets = Plan.getTargets(config);
    return targets.contains(config.primary().nodeId())
        && targets.stream()
            .allMatch(nodeId -> plan.isAvailable(nodeId) && state.isHealthyInSync(config, nodeId));
  }

  /**
   * Returns the targets. A partition that has run at feature level 2 and has no history floor yet
   * searches only its assigned nodes. So if no target has the whole history, this adds the surplus
   * nodes that run or can return. Once an in-sync surplus node has all of it, it omits those that
   * are down.
   */
  private List<Integer> listNeededNodes(PartitionConfig config) {
    List<Integer> targets = Plan.getTargets(config);
    List<HistoryState> states =
        targets.stream()
            .map(nodeId -> reports.history().getState(nodeId, config.partition()))
            .toList();
    if (states.contains(HistoryState.COMPLETE) || !states.contains(HistoryState.MISSING)) {
      return targets;
    }
    List<HistoryState> sourceStates =
        config.inSync().stream()
            .filter(state::isHealthy)
            .map(member -> reports.history().getState(member.nodeId(), config.partition()))
            .toList();
    return config.assigned().stream()
        .filter(
            nodeId ->
                targets.contains(nodeId)
                    || (state.isUp(nodeId)
                        ? mayHaveLastCopy(nodeId, states)
                        : !state.isLostForGood(nodeId) && mayHaveLastCopy(nodeId, sourceStates)))
        .toList();
  }

  /**
   * Returns whether the node may have history that the replicas with {@code states} lack. If it has
   * changed its store, it may have answered them from an empty mount point.
   */
  private boolean mayHaveLastCopy(int nodeId, List<HistoryState> states) {
    return !states.contains(HistoryState.COMPLETE)
        && (!states.contains(HistoryState.SOURCES_EXHAUSTED) || state.hasChangedStore(nodeId));
  }

  private void replaceTarget(PartitionConfig config, boolean blocked) {
    for (int index = 0; index < ClusterSettings.REPLICA_COUNT; index++) {
      int targetId = config.assigned().get(index);
      boolean down = !state.isUp(targetId);
      boolean required =
          leavingNodeIds.get(targetId)
              || (stalledNodeIds.get(targetId) && needsReplica(config, targetId))
              || (blocked && down && !isAwaited(config, targetId))
              || isRefused(config, targetId)
              || (!Plan.hasSurplus(config) && !moves.isAllowed(config, index, targetId));
      // A move to a node that is down is reversed. Any other target may only be restarting.
      boolean reversed = down && joinProgress.isNewReplica(config.partition(), targetId);
      int replacementId =
          required || reversed ? findSurplusReplacement(config, index) : PartitionConfig.NO_NODE;
      if (replacementId == PartitionConfig.NO_NODE
          && required
          && (blocked || moves.canSend(config))) {
        replacementId = findNewReplacement(config, index, blocked);
      }
      if (replacementId != PartitionConfig.NO_NODE) {
        moves.startMove(config, index, replacementId);
        return;
      }
    }
  }

  /**
   * Replaces the target that is least likely to end a stall, and returns whether it did. Only a
   * target that is down rules out a general overload, so the other moves are throttled.
   */
  private boolean addSpare(PartitionConfig config) {
    int targetId =
        config.assigned().stream()
            .filter(nodeId -> nodeId != config.primary().nodeId())
            .min(
                Comparator.<Integer, Boolean>comparing(state::isUp)
                    .thenComparing(nodeId -> state.isHealthyInSync(config, nodeId)))
            .orElseThrow();
    boolean blocked = !state.isUp(targetId);
    if (isAwaited(config, targetId) || !(blocked || moves.canSend(config))) {
      return false;
    }
    int index = config.assigned().indexOf(targetId);
    int replacementId = findNewReplacement(config, index, blocked);
    if (replacementId == PartitionConfig.NO_NODE) {
      return false;
    }
    moves.startMove(config, index, replacementId);
    return true;
  }

  /** An operator who has forced the partition's recovery expects none of its nodes back. */
  private boolean isAwaited(PartitionConfig config, int targetId) {
    return awaitedNodeIds.get(targetId)
        && config.inSync().stream().noneMatch(Member::isPlaceholder);
  }

  /** An earlier member keeps its partition through a brief shortage, as through a restart. */
  private boolean isRefused(PartitionConfig config, int targetId) {
    return plan.getSpace().isRefusing(targetId)
        && plan.getSpace()
            .isRefused(
                targetId,
                config,
                /* lasting= */ !joinProgress.isNewReplica(config.partition(), targetId));
  }

  private boolean needsReplica(PartitionConfig config, int targetId) {
    return !state.isHealthyInSync(config, targetId) && JoinProgress.lacksReplica(state, config);
  }

  private boolean canReplace(PartitionConfig config, int index, int nodeId) {
    return !stalledNodeIds.get(nodeId) && moves.isAllowed(config, index, nodeId);
  }

  /** Returns a surplus node that can be a target again, which copies no data. */
  private int findSurplusReplacement(PartitionConfig config, int index) {
    return config.assigned().stream()
        .skip(ClusterSettings.REPLICA_COUNT)
        .filter(nodeId -> plan.isAvailable(nodeId) && canReplace(config, index, nodeId))
        .filter(nodeId -> config.findInSync(nodeId) != null || !plan.getSpace().isRefusing(nodeId))
        .findFirst()
        .orElse(PartitionConfig.NO_NODE);
  }

  /**
   * Returns the best unassigned node with room, or for a blocked partition the best of all. If it
   * is throttled the partition waits, because the next best would add peers.
   */
  private int findNewReplacement(PartitionConfig config, int index, boolean blocked) {
    SpacePlan space = plan.getSpace();
    boolean repair = JoinProgress.lacksReplica(state, config);
    int bestId =
        moves.findReceiver(
            config,
            index,
            nodeId ->
                canReplace(config, index, nodeId)
                    && (blocked
                        || (repair
                            ? space.fitsRepair(nodeId, config.partition())
                            : space.fitsMove(nodeId, config.partition()))));
    return bestId != PartitionConfig.NO_NODE && (blocked || moves.canReceive(bestId))
        ? bestId
        : PartitionConfig.NO_NODE;
  }
}
