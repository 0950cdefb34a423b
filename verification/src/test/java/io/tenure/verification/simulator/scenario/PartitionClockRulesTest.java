package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.core.Counters;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R11: leases end on time, whatever happens to the replicas and their clocks. */
class PartitionClockRulesTest extends ScriptedPartition {
  private static final double MAX_DRIFT = 0.001;

  /** Exceeds by over 1 s the time that a power loss can take from a node with a blocked journal. */
  private static final Duration LEAD_BEFORE_RESTART = Duration.ofSeconds(4);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);

  @Test
  void keepsDeadlineWhenSecondariesGetDelayedAppendBeforeFailover() {
    Duration period = Duration.ofSeconds(60);
    Lock lock = acquireLock(period);
    cluster.runFor(Duration.ofSeconds(32));
    nodeB.pause();
    nodeC.pause();
    startWrite(nodeA);
    deliverMessages();
    nodeA.kill();
    cluster.runFor(Duration.ofSeconds(15));
    nodeB.resume();
    nodeC.resume();
    deliverMessages();
    markNodesDown(nodeA);

    assertExpiry(lock, period);
  }

  @Test
  void endsOneHourLeaseOnTimeThroughFailoversRejoinsAndRestarts() {
    setDrifts(-MAX_DRIFT, -MAX_DRIFT, -MAX_DRIFT);
    Duration period = Duration.ofHours(1);
    Lock lock = acquireLock(period);
    for (int round = 0; round < 5; round++) {
      cluster.runFor(Duration.ofMinutes(11));
      restartNode(cluster.getPrimary(0));
      cluster.awaitHealthy();
      cluster.getNodes().forEach(SimulatedNode::kill);
      cluster.runFor(Duration.ofSeconds(20));
      startNodes(nodeA, nodeB, nodeC);
      cluster.awaitHealthy();
    }

    assertExpiry(lock, period);
  }

  @Test
  void countsTimeUpToPowerLossOfIdlePartition() {
    // With drift, the raises would save recent samples.
    setDrifts(0, 0, 0);
    Duration period = Duration.ofSeconds(60);
    acquireLock(period);
    long grantNanos = cluster.getNanos();
    cluster.runFor(Duration.ofSeconds(50));
    stopNodes(nodeA, nodeB, nodeC);
    startNodes(nodeA, nodeB, nodeC);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());

    // The machines were off for a second, and had noted the time within the second before.
    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(period, period.plusMillis(2_620));
  }

  @Test
  void advancesNoFasterThanFastestClock() {
    setDrifts(MAX_DRIFT, -MAX_DRIFT, MAX_DRIFT);
    commitWrite();
    long startNanos = cluster.getNanos();
    long startMicros = getTimeMicros(nodeA);
    for (int i = 0; i < 2_000; i++) {
      commitWrite();
      cluster.runFor(Duration.ofMillis(10));
    }

    double elapsedMicros = (cluster.getNanos() - startNanos) / 1e3;
    assertThat((double) (getTimeMicros(nodeA) - startMicros))
        .isBetween(elapsedMicros, elapsedMicros * (1 + MAX_DRIFT) + 2);
  }

  /** The invariant fails if B ends the lease before the time that A had left at its commit. */
  @Test
  void adoptsMembersTimeBeforeCommittingLeaseAfterFreeze() {
    rules.holdFrames(frame -> frame.type() == FrameTypes.PONG);
    freezeNodes(Duration.ofMillis(400), nodeA);
    acquireLock(Duration.ofSeconds(10));
    rules.removeRules();

    promoteNode(nodeB);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
  }

  @Test
  void reschedulesExpiryAfterPrimaryWasFrozen() {
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLock(period);
    for (int i = 0; i < 4; i++) {
      freezeNodes(Duration.ofMillis(300), nodeA);
      cluster.runFor(Duration.ofMillis(1_500));
    }

    assertExpiry(lock, period);
    assertThat(getConfig().primaryEpoch()).isOne();
  }

  @Test
  void grantsWholePeriodAfterIdleTimeDespiteDrift() {
    setDrifts(-MAX_DRIFT, MAX_DRIFT, MAX_DRIFT);
    cluster.runFor(Duration.ofSeconds(100));
    acquireLock(Duration.ofSeconds(1));
    long grantNanos = cluster.getNanos();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());

    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isGreaterThan(Duration.ofMillis(990));
  }

  @Test
  void raisesTimeOfFrozenSecondaryInIdlePartition() {
    commitWrite();
    deliverMessages();
    freezeNodes(Duration.ofSeconds(2), nodeB);

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getTimeMicros(nodeA) - getTimeMicros(nodeB)).isLessThan(100_000);
  }

  @Test
  void replacesTimeOfJoiningReplicaThatIsAhead() {
    FrameRules.Rule answersOfC =
        rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    evictNodeC().remove();
    deliverMessages();
    freezeNodes(Duration.ofSeconds(2), nodeA, nodeB);
    assertThat(getTimeMicros(nodeC) - getTimeMicros(nodeA)).isGreaterThan(1_900_000);
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLock(period);

    answersOfC.remove();
    cluster.awaitHealthy();

    assertExpiry(lock, period);
  }

  @Test
  void proposesNoLearnerWhoseTimeCameFromDelayedAppend() {
    FrameRules.Rule appendsToC =
        rules.holdFrames(
            selectAppends(nodeC, append -> append.timeOrder() == Append.TimeOrder.REPLACE));
    evictNodeC().remove();
    cluster.runFor(Duration.ofSeconds(2));
    FrameRules.Rule proposals = holdProposals();
    FrameRules.Rule laterAppends =
        rules.holdFrames(
            selectAppends(nodeC, append -> append.timeMicros() > getTimeMicros(nodeA) - 1_950_000));
    appendsToC.remove();

    assertJoinCount(nodeA, 0);
    assertThat(getTimeMicros(nodeA) - getTimeMicros(nodeC)).isGreaterThan(1_900_000);

    laterAppends.remove();
    cluster.runUntil(() -> getCount(nodeA, Counters.Event.JOINS_PROPOSED) == 1);
    assertThat(getTimeMicros(nodeA) - getTimeMicros(nodeC)).isLessThan(250_000);
    proposals.remove();
    assertRecovery();
  }

  /** C takes the grant as a member, but it commits without C's later time. */
  @Test
  void ignoresTimeOfReplicaThatWasEvictedBeforeItAcknowledgedLease() {
    // The managers replace a silent primary only soon after a change of its configuration.
    cluster.runFor(Duration.ofSeconds(5));
    rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    awaitSync(nodeC, startWrite(nodeB));
    freezeNodes(Duration.ofSeconds(2), nodeA, nodeB);
    Duration period = Duration.ofSeconds(10);
    long grantIndex = nodeA.getLog(0).getLastIndex() + 1;
    CompletableFuture<Lock> grant =
        client.acquireLockAsync("lock", LockOptions.ttl(period).withoutRenewal());
    awaitSync(nodeC, grantIndex);
    holdAppends(nodeA, nodeC);
    evictNodeC().remove();
    Lock lock = cluster.awaitResult(grant);

    replaceNodeAByNodeB();

    assertExpiry(lock, period);
  }

  @Test
  void ignoresTimeOfLearnerThatWasAheadWhenItCommittedLease() {
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLockWithoutLearner(period, Duration.ofSeconds(2));
    deliverMessages();
    assertThat(nodeC.findReplicas().getAppliedIndex(0)).isEqualTo(lock.fencingToken());

    replaceNodeAByNodeB();

    assertExpiry(lock, period);
  }

  @Test
  void ignoresSavedTimeOfLearnerThatRestartedAfterFlushingLease() {
    cluster.getSpec().nodeSettings.checkpointInterval = Duration.ofMillis(1);
    FrameRules.Rule commits =
        rules.holdFrames(
            selectAppends(
                nodeC,
                append -> append.order() == Append.Order.COMMIT && append.commitIndex() > 1));
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLockWithoutLearner(period, LEAD_BEFORE_RESTART);
    awaitSync(nodeC, lock.fencingToken());
    blockOnlyJournal(nodeC);
    commits.remove();
    awaitLoweredTimeOfNodeC();
    holdAppends(nodeA, nodeC);
    restartNode(nodeC);
    assertTimeOfNodeCAhead();

    replaceNodeAByNodeB();

    assertExpiry(lock, period);
  }

  @Test
  void admitsNoLearnerUntilItsLoweredTimeIsDurable() {
    rules.holdFrames(
        selectAppends(
            nodeC, append -> append.order() == Append.Order.COMMIT && append.commitIndex() > 1));
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLockWithoutLearner(period, Duration.ofSeconds(2));
    awaitSync(nodeC, lock.fencingToken());
    blockJournal(nodeC);
    rules.removeRules();
    cluster.runFor(Duration.ofSeconds(1));

    assertJoinCount(nodeA, 0);
    nodeC.getDisk().setSyncStuck(false);
    cluster.awaitHealthy();

    assertExpiry(lock, period);
  }

  /** A commit lowers the time of C while the sync of the grant is in progress. */
  @Test
  void ignoresSavedTimeOfLearnerWhoseTimeDroppedAfterOrderedReplacement() {
    FrameRules.Rule answersOfC =
        rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    evictNodeC().remove();
    // The managers replace a silent primary only soon after a change of its configuration.
    cluster.runFor(Duration.ofSeconds(5));
    // The managers would evict the restarted node, but a pending proposal still lists it.
    FrameRules.Rule proposals = holdProposals();
    freezeNodes(Duration.ofSeconds(2), nodeA, nodeB);
    nodeC.getDisk().setSyncStuck(true);
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLock(period);
    deliverMessages();
    answersOfC.remove();
    nodeC.getDisk().setSyncStuck(false);
    awaitSync(nodeC, lock.fencingToken());
    nodeC.getDisk().setSyncStuck(true);
    assertJoinCount(nodeA, 0);

    restartNode(nodeC, () -> nodeC.getDisk().setSyncStuck(false));
    deliverMessages();
    proposals.remove();

    assertExpiry(lock, period);
  }

  @Test
  void keepsKeyForWholeTtlAfterPrimaryWasFrozen() {
    commitWrite();
    for (Duration freeze : List.of(Duration.ofMillis(400), Duration.ofSeconds(5))) {
      freezeNodes(freeze, nodeA);
      cluster.awaitResult(
          client.putAsync("expiring", "value", PutOptions.defaults().ttl(Duration.ofSeconds(3))));
      cluster.runFor(Duration.ofMillis(2_950));
      assertThat(cluster.awaitResult(client.getAsync("expiring"))).isPresent();
      cluster.runFor(Duration.ofMillis(60));
      assertThat(cluster.awaitResult(client.getAsync("expiring"))).isEmpty();
    }
  }

  @Test
  void keepsOrderOfWritesBehindTtlThatAwaitsMembersTimes() {
    commitWrite();
    FrameRules.Rule pongs = rules.holdFrames(frame -> frame.type() == FrameTypes.PONG);
    cluster.runFor(Duration.ofMillis(200));
    CompletableFuture<Long> first =
        client
            .transaction()
            .put("key", new byte[1], PutOptions.defaults().ttl(Duration.ofSeconds(3)))
            .commitAsync();
    CompletableFuture<Long> second = client.putAsync("other", "second");
    deliverMessages();
    assertThat(first).isNotDone();

    pongs.remove();

    assertThat(cluster.awaitResult(second)).isGreaterThan(cluster.awaitResult(first));
  }

  /** The time of the learner C is {@code lead} ahead until it commits the lock. */
  private Lock acquireLockWithoutLearner(Duration period, Duration lead) {
    rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    evictNodeC().remove();
    deliverMessages();
    freezeNodes(lead, nodeA, nodeB);
    return acquireLock(period);
  }

  @Test
  void ignoresTimeOfLearnerThatWasAheadWhenItInstalledLease() {
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLockInSnapshotOfNodeC(period, Duration.ofSeconds(2));
    cluster.runUntil(() -> getCount(nodeC, Counters.Event.SNAPSHOTS_INSTALLED) == 1);

    replaceNodeAByNodeB();

    assertExpiry(lock, period);
  }

  @Test
  void ignoresSavedTimeOfLearnerThatRestartedWhileInstallingLease() {
    Duration period = Duration.ofSeconds(10);
    FrameRules.Rule chunks = rules.holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_CHUNK);
    Lock lock = acquireLockInSnapshotOfNodeC(period, LEAD_BEFORE_RESTART);
    blockOnlyJournal(nodeC);
    chunks.remove();
    awaitLoweredTimeOfNodeC();
    restartNode(nodeC);
    assertTimeOfNodeCAhead();

    replaceNodeAByNodeB();

    assertExpiry(lock, period);
  }

  @Test
  void ignoresTimeOfEvictedReplicaWithStaleMapThatInstalledLease() {
    cluster.getSpec().nodeSettings.retentionBytes = 1024;
    FrameRules.Rule maps = holdLaterMaps(nodeC);
    FrameRules.Rule appends = rules.dropFrames(selectAppends(nodeC, _ -> true));
    evictNodeC().remove();
    writeBeyondRetention();
    FrameRules.Rule downloads =
        rules.holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_REQUEST);
    appends.remove();
    cluster.runUntil(downloads::hasMatched);
    holdAppends(nodeA, nodeC);
    freezeNodes(Duration.ofSeconds(2), nodeA, nodeB);
    Duration period = Duration.ofSeconds(10);
    Lock lock = acquireLock(period);
    downloads.remove();
    cluster.runUntil(() -> getCount(nodeC, Counters.Event.SNAPSHOTS_INSTALLED) == 1);
    assertThat(nodeC.findKnownConfig(0).findInSync(nodeC.getNodeId())).isNotNull();
    maps.remove();

    replaceNodeAByNodeB();

    assertExpiry(lock, period);
  }

  /**
   * Returns once the sync of the next counter (R19) hangs, so that later entries stay in memory.
   */
  private void blockJournal(SimulatedNode node) {
    node.getDisk().setSyncStuck(true);
    cluster.runFor(Duration.ofMillis(1_100));
  }

  /**
   * Like {@link #blockJournal} until a restart, but flushes of the state store complete. Otherwise
   * a power loss would keep a random part of them.
   */
  private void blockOnlyJournal(SimulatedNode node) {
    node.getDisk().setSyncLatency(Duration.ofHours(1), Duration.ofHours(1));
    cluster.runFor(Duration.ofMillis(1_100));
    node.getDisk().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(1));
  }

  /** Runs until C has lowered its time in memory, and any flush that follows has completed. */
  private void awaitLoweredTimeOfNodeC() {
    assertTimeOfNodeCAhead();
    cluster.runUntil(() -> getTimeMicros(nodeC) - getTimeMicros(nodeA) < 100_000);
    cluster.runFor(Duration.ofMillis(100));
  }

  private void assertTimeOfNodeCAhead() {
    assertThat(getTimeMicros(nodeC) - getTimeMicros(nodeA))
        .as("lead of the time of C in microseconds")
        .isGreaterThan(1_000_000);
  }

  private void writeBeyondRetention() {
    // The commit of a later floor record would replace the learner's time too.
    rules.dropFrames(frame -> frame.type() == FrameTypes.HISTORY_REQUEST);
    for (int i = 0; i < 40; i++) {
      cluster.awaitResult(client.putAsync("filler", new byte[100_000]));
    }
    cluster.runUntil(() -> nodeA.getFirstRetainedIndex(0) > 10);
  }

  /** Returns when the learner C, whose time is {@code lead} ahead, starts to download the lock. */
  private Lock acquireLockInSnapshotOfNodeC(Duration period, Duration lead) {
    cluster.getSpec().nodeSettings.retentionBytes = 1024;
    nodeC.kill();
    evictNodeC().remove();
    writeBeyondRetention();
    FrameRules.Rule downloads =
        rules.holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_REQUEST);
    startNodes(nodeC);
    cluster.runUntil(downloads::hasMatched);
    holdAppends(nodeA, nodeC);
    freezeNodes(lead, nodeA, nodeB);
    Lock lock = acquireLock(period);
    downloads.remove();
    return lock;
  }

  /** Fails over so that C, which is a learner, acknowledges the new epoch before it starts. */
  private void replaceNodeAByNodeB() {
    nodeA.kill();
    markNodesDown(nodeA);
    cluster.runUntil(() -> getConfig().inSync().contains(nodeC.getMember()));
  }

  private Lock acquireLock(Duration period) {
    return cluster.awaitResult(
        client.acquireLockAsync("lock", LockOptions.ttl(period).withoutRenewal()));
  }

  private void assertExpiry(Lock lock, Duration period) {
    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty(), period.multipliedBy(2));
    timeline.assertExpiredOnTime(lock, period);
  }

  private void freezeNodes(Duration duration, SimulatedNode... nodes) {
    for (SimulatedNode node : nodes) {
      node.freeze();
    }
    cluster.runFor(duration);
    for (SimulatedNode node : nodes) {
      node.unfreeze();
    }
  }

  private void setDrifts(double driftA, double driftB, double driftC) {
    nodeA.getMachine().setClockDrift(driftA);
    nodeB.getMachine().setClockDrift(driftB);
    nodeC.getMachine().setClockDrift(driftC);
  }

  private static long getTimeMicros(SimulatedNode node) {
    return node.findReplicas().getTimeMicros(0);
  }

  @Override
  boolean usesReadLease() {
    return true;
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
