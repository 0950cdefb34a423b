package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A partition on record ages, whose leases and keys are timed. */
abstract class AgesScenario extends ScriptedPartition {
  static final Duration PERIOD = ofSeconds(40);
  static final Duration FREEZE = ofSeconds(10);

  final KeyTimeline keys = cluster.getMonitor().addObserver(new KeyTimeline(cluster, client));
  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);
  private final Map<Lock, Duration> periodsByLock = new LinkedHashMap<>();

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = true;
  }

  /** Acquires a lock without renewal, and puts a key with the same period. */
  Lock startPeriods(String name) {
    return startPeriods(name, PERIOD);
  }

  Lock startPeriods(String name, Duration period) {
    keys.putKey(name, period);
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync(name, LockOptions.ttl(period).withoutRenewal()));
    periodsByLock.put(lock, period);
    return lock;
  }

  void assertPeriodsEndOnTime() {
    cluster.runUntil(
        () ->
            periodsByLock.keySet().stream()
                .allMatch(lock -> timeline.getExpiredLeaseIds().contains(lock.leaseId())),
        Duration.ofMinutes(5));
    periodsByLock.forEach(timeline::assertExpiredOnTime);
    keys.assertAllExpireOnTime();
  }

  /** Cuts C off and evicts it, and then commits a record that it lacks. */
  void isolateNodeC() {
    commitWrite();
    cluster.partitionNetwork(List.of(nodeA, nodeB), List.of(nodeC));
    evictNodeC().remove();
    commitWrite();
  }

  /** Like {@link #isolateNodeC}, but appends are lost, not delayed, until the rule is removed. */
  FrameRules.Rule disconnectNodeC() {
    commitWrite();
    FrameRules.Rule appends = rules.dropFrames(selectAppends(nodeC, _ -> true));
    evictNodeC().remove();
    commitWrite();
    return appends;
  }

  void freezeNodes(Duration duration, SimulatedNode... nodes) {
    List.of(nodes).forEach(SimulatedNode::freeze);
    cluster.runFor(duration);
    List.of(nodes).forEach(SimulatedNode::unfreeze);
  }

  /** Kills A, and waits until {@code successor} serves. */
  void replaceNodeA(SimulatedNode successor) {
    nodeA.kill();
    promoteNode(successor);
    cluster.healNetwork();
    cluster.runUntil(() -> successor.isServing(0));
  }

  Result submitOperation(Operation operation) {
    return cluster.awaitResult(OperationClient.of(client).submitOperation(operation, null));
  }

  static List<AgeSample> listSamples(SimulatedNode node) {
    return node.findLogWithAges(0).getAges().listSamples();
  }

  void writeBeyondRetention() {
    for (int i = 0; i < 40; i++) {
      cluster.awaitResult(client.putAsync("filler", new byte[100_000]));
    }
    cluster.runUntil(() -> nodeA.getFirstRetainedIndex(0) > 10);
  }
}
