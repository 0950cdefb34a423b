package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The assignments of one planning round, and the layout that results from them.
 *
 * <p>The first three assigned nodes of a partition are its <em>targets</em>. Any further ones are
 * <em>surplus</em>: they keep their replica until all targets are in sync. The order is part of the
 * configuration, so a new leader continues a move.
 */
final class Plan {
  private final ClusterState state;
  private final IntPredicate isLinked;
  private final int[] availableNodeIds;
  private final BitSet available = new BitSet();
  private final int[] replicaCounts;
  private final SpacePlan space;

  /** For each node, how many partitions it shares with each peer. */
  private final Int2IntCounterMap[] sharedCounts;

  private final BitSet changedPartitions = new BitSet();
  private final List<Assignment> assignments = new ArrayList<>();

  Plan(ClusterState state, int[] availableNodeIds, IntPredicate isLinked, SpacePlan space) {
    this.space = space;
    this.state = state;
    this.isLinked = isLinked;
    this.availableNodeIds = availableNodeIds;
    Arrays.stream(availableNodeIds).forEach(available::set);
    replicaCounts = new int[state.getNodeCount()];
    sharedCounts = new Int2IntCounterMap[state.getNodeCount()];
    Arrays.setAll(sharedCounts, _ -> new Int2IntCounterMap(32, 0.65f, 0));
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      countReplicas(partition, state.getConfig(partition).assigned(), 1);
    }
  }

  static List<Integer> getTargets(PartitionConfig config) {
    return config.assigned().subList(0, ClusterSettings.REPLICA_COUNT);
  }

  static boolean hasSurplus(PartitionConfig config) {
    return config.assigned().size() > ClusterSettings.REPLICA_COUNT;
  }

  /**
   * Returns the target that is {@code offset} positions after the one at {@code index}, cyclically.
   */
  static int getOtherTarget(PartitionConfig config, int index, int offset) {
    return config.assigned().get((index + offset) % ClusterSettings.REPLICA_COUNT);
  }

  /** Returns the nodes that may be given replicas: those that are active, up and linked. */
  int[] getAvailableNodeIds() {
    return availableNodeIds;
  }

  SpacePlan getSpace() {
    return space;
  }

  boolean isAvailable(int nodeId) {
    return available.get(nodeId);
  }

  /**
   * Returns whether the partition is unchanged in this round and has a primary that would learn of
   * a change.
   */
  boolean canChange(PartitionConfig config) {
    return !changedPartitions.get(config.partition())
        && state.isHealthy(config.primary())
        && isLinked.test(config.primary().nodeId());
  }

  /** Returns the number of partitions that have the node as a target. */
  int getReplicaCount(int nodeId) {
    return replicaCounts[nodeId];
  }

  int getPeerCount(int nodeId) {
    return sharedCounts[nodeId].size();
  }

  int getSharedCount(int nodeId, int peerId) {
    return sharedCounts[nodeId].get(peerId);
  }

  void addAssignment(PartitionConfig config, List<Integer> assigned, int handoverTarget) {
    changedPartitions.set(config.partition());
    countReplicas(config.partition(), config.assigned(), -1);
    countReplicas(config.partition(), assigned, 1);
    assignments.add(
        Assignment.newBuilder()
            .setPartition(config.partition())
            .setBaseEpoch(config.epoch())
            .addAllNodeIds(assigned)
            .setHandoverTarget(handoverTarget)
            .build());
  }

  List<Assignment> getAssignments() {
    return assignments;
  }

  private void countReplicas(int partition, List<Integer> assigned, int delta) {
    space.countReplicas(partition, assigned, delta);
    for (int index = 0; index < ClusterSettings.REPLICA_COUNT; index++) {
      int nodeId = assigned.get(index);
      int peerId = assigned.get((index + 1) % ClusterSettings.REPLICA_COUNT);
      replicaCounts[nodeId] += delta;
      sharedCounts[nodeId].addAndGet(peerId, delta);
      sharedCounts[peerId].addAndGet(nodeId, delta);
    }
  }
}
