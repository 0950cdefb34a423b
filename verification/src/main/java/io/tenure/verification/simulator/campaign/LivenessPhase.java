package io.tenure.verification.simulator.campaign;

import io.tenure.core.Counters;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.fault.FaultInjector;
import io.tenure.verification.simulator.invariant.IntentsFollowDecisions;
import io.tenure.verification.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Requires that the cluster repairs itself once the faults have ended. */
final class LivenessPhase {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * Covers the longest rebuild delay, lease period and readmission backoff of a {@link RunPlan}.
   */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Service must not wait for any of those. */
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration OPERATOR_DELAY = Duration.ofSeconds(3);

  /** How long a partition has to replace a damaged primary from its log. */
  private static final Duration DAMAGE_DELAY = Duration.ofSeconds(10);

  /** How long a partition has to close a gap of its history, or to raise its floor past it. */
  private static final Duration HISTORY_DELAY = Duration.ofSeconds(15);

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private final List<Integer> partitions;
  private final List<SimulatedNode> declaredNodes = new ArrayList<>();
  private final Map<Integer, Long> gapStartNanosByPartition = new HashMap<>();
  private boolean recoveredByForce;
  private long startNanos;

  LivenessPhase(SimulatedCluster cluster, Workload workload, FaultInjector faults) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    this.partitions = IntStream.range(0, cluster.getSpec().partitionCount).boxed().toList();
  }

  void awaitRecovery() {
    faults.stop();
    startNanos = cluster.getNanos();
    awaitCondition(
        "every partition serves",
        SERVICE_TIMEOUT,
        () -> partitions.stream().allMatch(this::canCommit));
    workload.stopWriting();
    awaitCondition(
        "every manager is current",
        TIMEOUT,
        () -> cluster.getManagers().stream().allMatch(SimulatedManager::isCurrent));
    awaitCondition("every call has ended", TIMEOUT, workload::hasStoppedWriting);
    awaitCondition(
        "every intent and decision has ended",
        TIMEOUT,
        () -> !IntentsFollowDecisions.hasOpenEntries(cluster));
    awaitCondition(
        "every lease and TTL has ended",
        TIMEOUT,
        () -> recoveredByForce || !workload.hasExpiringEntries());
    awaitCondition(
        "draining nodes are empty",
        TIMEOUT,
        () -> partitions.stream().allMatch(this::isOnActiveNodes));
    awaitCondition("every partition has three in-sync replicas", TIMEOUT, cluster::isHealthy);
    // The floor follows each trim with a delay, so the partitions need not be complete at once.
    Set<Integer> incompletePartitions = new TreeSet<>(partitions);
    awaitCondition(
        "a member has each partition's history",
        TIMEOUT,
        () -> {
          incompletePartitions.removeIf(this::hasCompleteMember);
          return incompletePartitions.isEmpty() || !cluster.getMap().getMode().hasLevel3();
        });
    awaitCondition(
        "unassigned replicas are deleted",
        TIMEOUT,
        () -> partitions.stream().allMatch(this::isOnlyOnAssignedNodes));
    Set<Integer> unverifiedPartitions = new TreeSet<>(partitions);
    awaitCondition(
        "replica states agree",
        TIMEOUT,
        () -> {
          List.copyOf(unverifiedPartitions)
              .forEach(
                  partition ->
                      compareStates(partition, () -> unverifiedPartitions.remove(partition)));
          return unverifiedPartitions.isEmpty();
        });
    awaitCondition("every reader has caught up", SERVICE_TIMEOUT, workload::areReadersCaughtUp);
  }

  private void awaitCondition(String description, Duration timeout, BooleanSupplier condition) {
    cluster.addTraceLine("waiting until %s", description);
    long deadlineNanos = cluster.getNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (cluster.getNanos() > deadlineNanos) {
        throw new AssertionError(
            "Liveness: '%s' is still false after %d s (seed %d)"
                .formatted(description, timeout.toSeconds(), cluster.getSimulation().getSeed()));
      }
      cluster.runFor(POLL_INTERVAL);
      partitions.stream()
          .filter(this::hasOnlyDamagedPrimary)
          .forEach(this::recoverFromDamagedPrimary);
      declareEmptyManagersLost();
      declareDestroyedNodesLost();
      partitions.stream()
          .filter(this::lacksHistoryOnAllMembers)
          .forEach(partition -> declareDestroyedNodesLost(cluster.getConfig(partition).assigned()));
      partitions.stream().filter(this::hasLostHistory).forEach(this::declareHistoryLost);
      partitions.stream().filter(this::needsOperator).forEach(this::recoverPartition);
    }
  }

  /** A cold start waits for the store of a manager that runs without one (R17). */
  private void declareEmptyManagersLost() {
    if (cluster.getManagers().stream().noneMatch(SimulatedManager::isLeader)) {
      for (SimulatedManager manager : cluster.getManagers()) {
        if (manager.isAlive()
            && !manager.hasStore()
            && cluster.awaitResult(cluster.getOperator().declareLost(manager))) {
          cluster.getCoverage().increment("operator.managers_declared_lost");
        }
      }
    }
  }

  private boolean canCommit(int partition) {
    return cluster.isServing(partition)
        && cluster.getConfig(partition).inSync().stream().allMatch(cluster::isRunning);
  }

  private boolean hasCompleteMember(int partition) {
    return findLowestFirstIndex(partition) <= cluster.getCommittedLog(partition).getFloorIndex();
  }

  private long findLowestFirstIndex(int partition) {
    return cluster.getConfig(partition).inSync().stream()
        .filter(cluster::isRunning)
        .mapToLong(member -> cluster.getNode(member.nodeId()).getFirstRetainedIndex(partition))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isOnlyOnAssignedNodes(int partition) {
    return cluster.getNodes().stream()
        .filter(node -> node.findReplicas() != null && node.getLog(partition).getLastIndex() > 0)
        .allMatch(node -> cluster.getConfig(partition).assigned().contains(node.getNodeId()));
  }

  /** Returns whether a lost disk has left a gap above the floor that no running node can close. */
  private boolean hasLostHistory(int partition) {
    if (!cluster.getMap().getMode().hasLevel3()
        || !canCommit(partition)
        || hasCompleteMember(partition)) {
      gapStartNanosByPartition.remove(partition);
      return false;
    }
    long gapStartNanos =
        gapStartNanosByPartition.computeIfAbsent(partition, _ -> cluster.getNanos());
    if (cluster.getNanos() - gapStartNanos < HISTORY_DELAY.toNanos()) {
      return false;
    }
    long missingIndex = findLowestFirstIndex(partition) - 1;
    return cluster.getNodes().stream()
            .anyMatch(node -> faults.isDestroyed(node) || node.mayHaveLostHistory())
        && cluster.getNodes().stream()
            .filter(node -> node.findReplicas() != null)
            .noneMatch(
                node ->
                    node.getFirstRetainedIndex(partition) <= missingIndex
                        && node.getLog(partition).getCommitIndex() >= missingIndex);
  }

  private void declareHistoryLost(int partition) {
    if (cluster.awaitResult(
        cluster
            .getOperator()
            .declareHistoryLost(partition)
            .handle((reply, failure) -> failure == null && reply.hasHistoryFloor()))) {
      cluster.getCoverage().increment("operator.history_declared_lost");
    }
  }

  /**
   * At feature level 2 the leader then keeps a replaced node assigned, because that may return with
   * the history.
   */
  private boolean lacksHistoryOnAllMembers(int partition) {
    PartitionConfig config = cluster.getConfig(partition);
    return !cluster.getMap().getMode().hasLevel3()
        && config.inSync().size() >= ClusterSettings.REPLICA_COUNT
        && config.inSync().stream()
            .allMatch(
                member ->
                    cluster.isRunning(member)
                        && cluster.getNode(member.nodeId()).mayLackHistory(partition));
  }

  private boolean isOnActiveNodes(int partition) {
    return cluster.getConfig(partition).assigned().stream()
        .allMatch(
            nodeId -> cluster.getMap().getNode(nodeId).lifecycle() == NodeInfo.Lifecycle.ACTIVE);
  }

  /**
   * Returns whether R7 leaves the partition down: no in-sync process is left, and no member has
   * kept its data.
   */
  private boolean needsOperator(int partition) {
    List<Member> members = cluster.getConfig(partition).inSync();
    return members.stream().noneMatch(cluster::isRunning)
        && members.stream().noneMatch(this::isIntact);
  }

  /**
   * Returns whether the only running in-sync member cannot be copied: it stores a damaged row of
   * this partition, and its node has raised the alert.
   */
  private boolean hasOnlyDamagedPrimary(int partition) {
    PartitionConfig config = cluster.getConfig(partition);
    return cluster.getNanos() - startNanos > DAMAGE_DELAY.toNanos()
        && cluster.isRunning(config.primary())
        && config.inSync().stream().filter(cluster::isRunning).count() == 1
        && cluster.getPrimary(partition).getCounters().getCount(Counters.Event.STATE_CORRUPTIONS)
            > 0
        && !canCommit(partition)
        && cluster.getPrimary(partition).hasAlteredRow(partition);
  }

  /**
   * Follows the runbook. If the manager refuses, the primary restarts while the other members are
   * stopped, or R7 would promote it again.
   */
  private void recoverFromDamagedPrimary(int partition) {
    cluster.getCoverage().increment("operator.damaged_primaries");
    terminateClients();
    if (requestRecovery(partition)) {
      return;
    }
    SimulatedNode primary = cluster.getPrimary(partition);
    List<SimulatedNode> others =
        cluster.getConfig(partition).inSync().stream()
            .map(member -> cluster.getNode(member.nodeId()))
            .filter(node -> node.isAlive() && !node.equals(primary))
            .toList();
    others.forEach(SimulatedNode::pause);
    primary.kill();
    primary.start();
    cluster.runFor(OPERATOR_DELAY);
    requestRecovery(partition);
    others.forEach(SimulatedNode::resume);
  }

  /**
   * Declares the destroyed nodes and stores that R7 waits for in a partition with an intact member,
   * and the destroyed nodes that leave one with no candidate for a forced recovery.
   */
  private void declareDestroyedNodesLost() {
    for (int partition : partitions) {
      PartitionConfig config = cluster.getConfig(partition);
      List<Member> members = config.inSync();
      if (config.assigned().stream().map(cluster::getNode).allMatch(faults::isDestroyed)) {
        declareDestroyedNodesLost(config.assigned());
      } else if (members.stream().noneMatch(cluster::isRunning)
          && members.stream().anyMatch(this::isIntact)) {
        declareDestroyedNodesLost(members.stream().map(Member::nodeId).toList());
        members.forEach(this::declareDestroyedStoreLost);
      }
    }
  }

  private void declareDestroyedNodesLost(List<Integer> nodeIds) {
    nodeIds.stream()
        .map(cluster::getNode)
        .filter(node -> faults.isDestroyed(node) && !declaredNodes.contains(node))
        .forEach(this::declareLost);
  }

  /** The manager refuses this unless the node has registered with another store. */
  private void declareDestroyedStoreLost(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    if (node.hasLostData(member)
        && node.findReplicas() != null
        && cluster.awaitResult(
            cluster
                .getOperator()
                .declareStoresLost(node)
                .handle((reply, failure) -> failure == null && reply.hasLossDeclared()))) {
      cluster.getCoverage().increment("operator.stores_declared_lost");
    }
  }

  private void declareLost(SimulatedNode node) {
    if (cluster.awaitResult(
        cluster
            .getOperator()
            .declareLost(node)
            // For a node that still counts as connected, the reply covers only earlier stores.
            .handle(
                (reply, failure) ->
                    failure == null
                        && reply.hasLossDeclared()
                        && !reply.getLossDeclared().getStoresOnly()))) {
      declaredNodes.add(node);
      cluster.getCoverage().increment("operator.nodes_declared_lost");
    }
  }

  private boolean isIntact(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return !node.hasLostData(member) && !faults.isDestroyed(node);
  }

  /**
   * Follows the runbook: waits for every surviving node, stops the lock holders, and recovers from
   * the best candidate.
   */
  private void recoverPartition(int partition) {
    if (cluster.getNodes().stream()
        .allMatch(
            node ->
                faults.isDestroyed(node)
                    || (node.findReplicas() != null
                        && cluster.getMap().getNode(node.getNodeId()).up()))) {
      terminateClients();
      requestRecovery(partition);
    }
  }

  private void terminateClients() {
    if (!recoveredByForce) {
      recoveredByForce = true;
      workload.terminateClients();
      cluster.runFor(OPERATOR_DELAY);
    }
  }

  private boolean requestRecovery(int partition) {
    boolean recovered =
        cluster.awaitResult(
            cluster
                .getOperator()
                .recoverPartition(partition, true)
                .handle((reply, failure) -> failure == null && reply.hasMapVersion()));
    if (recovered) {
      cluster.getCoverage().increment("operator.forced_recoveries");
    }
    return recovered;
  }

  /**
   * Runs {@code onEqual} later if all in-sync replicas have applied the whole committed log, and
   * have equal digests.
   */
  private void compareStates(int partition, Runnable onEqual) {
    if (!cluster.isHealthy(partition)) {
      return;
    }
    long lastIndex = cluster.getPrimary(partition).getLog(partition).getLastIndex();
    List<PartitionState> states =
        cluster.getConfig(partition).inSync().stream()
            .map(member -> cluster.getNode(member.nodeId()).getState(partition))
            .toList();
    if (states.stream().allMatch(state -> state.getAppliedPosition().index() == lastIndex)) {
      List<Long> digests = new ArrayList<>();
      states.forEach(
          state ->
              state.computeDigest(
                  digest -> {
                    digests.add(digest);
                    if (Collections.frequency(digests, digest) == states.size()) {
                      onEqual.run();
                    }
                  }));
    }
  }
}
