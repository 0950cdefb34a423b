package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.core.Counters;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R11: each rule of the record ages. */
class RecordAgesTest extends AgesScenario {
  @Test
  void endsOlderAndNewerPeriodsOnTimeAfterFreezeAndFailover() {
    startPeriods("old");
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");

    replaceNodeA(nodeB);
    startPeriods("newest");

    assertPeriodsEndOnTime();
  }

  @Test
  void endsPeriodsOnTimeAfterSixFreezesAndFailover() {
    for (int index = 0; index < 6; index++) {
      cluster.healNetwork();
      cluster.awaitHealthy();
      startPeriods("before-" + index, ofSeconds(60));
      isolateNodeC();
      freezeNodes(ofSeconds(2), nodeA, nodeB);
      commitWrite();
    }

    replaceNodeA(nodeB);

    // C states its last sample first for its commit index, and then for its whole log.
    assertThat(
            listSamples(nodeB).stream()
                .map(sample -> Math.round(sample.leadMicros() / 1e6))
                .distinct())
        .containsExactly(12L, 10L, 8L, 6L, 4L, 2L);
    assertPeriodsEndOnTime();
    cluster.runFor(ofSeconds(13));
    commitWrite();
    assertThat(listSamples(nodeB)).isEmpty();
    assertThat(listSamples(nodeC)).isEmpty();
  }

  @Test
  void takesAgesFromLearnerThatCannotJoin() {
    startPeriods("old");
    FrameRules.Rule appends = disconnectNodeC();
    nodeC.getDisk().setSyncStuck(true);
    freezeNodes(FREEZE, nodeA, nodeB);

    appends.remove();

    assertPeriodsEndOnTime();
    assertThat(getConfig().inSync()).hasSize(2);
  }

  /** The members are ahead, and their answers reach the primary only after the put. */
  @Test
  void keepsWholePeriodThatLaggingPrimaryStarts() {
    startPeriods("old");
    rules.holdFrames(frame -> frame.type() == FrameTypes.PONG);
    freezeNodes(ofMillis(1_500), nodeA);

    startPeriods("new", ofSeconds(3));

    rules.removeRules();
    assertPeriodsEndOnTime();
  }

  @Test
  void makesUpForFreezeOfIdlePrimary() {
    startPeriods("old");
    cluster.runFor(ofSeconds(5));

    freezeNodes(ofMillis(1_500), nodeA);

    assertPeriodsEndOnTime();
  }

  @Test
  void passesAgesToFrozenSecondaryOfIdlePartition() {
    startPeriods("old");
    isolateNodeC();
    nodeC.kill();
    freezeNodes(ofSeconds(2), nodeB);
    cluster.runFor(ofSeconds(2));

    assertThat(
            nodeA.getRecordTimeMicros(0, getCommitIndex())
                - nodeB.getRecordTimeMicros(0, getCommitIndex()))
        .isLessThan(100_000);
  }

  @Test
  void keepsAgesWhenSecondariesGetDelayedAppendBeforeFailover() {
    startPeriods("old");
    List.of(nodeB, nodeC).forEach(SimulatedNode::pause);
    startWrite(nodeA);
    deliverMessages();
    nodeA.kill();
    cluster.runFor(FREEZE);
    List.of(nodeB, nodeC).forEach(SimulatedNode::resume);
    deliverMessages();

    markNodesDown(nodeA);

    assertPeriodsEndOnTime();
  }

  /** Each append is only 15 ms later than the one before. */
  @Test
  void keepsAgesWhileDelayOfAppendsCreepsUp() {
    startPeriods("old");
    for (int step = 1; step <= 100; step++) {
      for (SimulatedNode node : List.of(nodeB, nodeC)) {
        cluster
            .getNetwork()
            .setExtraDelay(nodeA.getMachine(), node.getMachine(), ofMillis(15L * step));
      }
      startWrite(nodeA);
      cluster.runFor(ofMillis(20));
    }
    awaitSync(nodeB, nodeA.getLog(0).getLastIndex());
    awaitSync(nodeC, nodeA.getLog(0).getLastIndex());

    replaceNodeA(nodeB);

    assertPeriodsEndOnTime();
  }

  @Test
  void dropsSampleThatAddsLeastBeyondMaximumCount() {
    startPeriods("old");
    for (int step = 1; step <= 80; step++) {
      // The first sample adds a second, and each later one 60 ms.
      cluster
          .getNetwork()
          .setExtraDelay(nodeA.getMachine(), nodeB.getMachine(), ofMillis(1_000 + 60L * step));
      startWrite(nodeA);
    }
    awaitSync(nodeB, nodeA.getLog(0).getLastIndex());

    assertThat(listSamples(nodeB)).hasSize(AgeSample.MAX_COUNT);
    replaceNodeA(nodeB);
    assertPeriodsEndOnTime();
  }

  @Test
  void needsNoSampleForDriftOnBusyPartition() {
    nodeA.getMachine().setClockDrift(-0.001);
    nodeB.getMachine().setClockDrift(0.001);
    startPeriods("old", ofSeconds(100));

    for (int i = 0; i < 600; i++) {
      commitWrite();
      cluster.runFor(ofMillis(100));
      assertThat(listSamples(nodeB)).isEmpty();
    }
  }

  @Test
  void keepsIndexOfDeadlineThroughIncrementRevocationAndRestart() {
    cluster.getSpec().nodeSettings.checkpointInterval = ofMillis(10);
    Lock lock = startPeriods("old");
    keys.putKey("counter", PERIOD);
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    cluster.awaitResult(client.incrementAsync("counter", 1));
    cluster.awaitResult(client.incrementAsync("counter", 1));
    Result.Found found =
        (Result.Found)
            submitOperation(new Operation.Get("counter".getBytes(StandardCharsets.UTF_8)));
    assertThat(found.leaseId()).isZero();
    cluster.awaitResult(client.revokeLeaseAsync(lock.leaseId()));
    startPeriods("new");
    cluster.runFor(ofSeconds(1));

    List.of(nodeA, nodeB).forEach(SimulatedNode::kill);
    startNodes(nodeA, nodeB);
    cluster.healNetwork();

    assertPeriodsEndOnTime();
  }

  /** C has five records that B lacks, and a sample that covers them. B reuses their indexes. */
  @Test
  void movesSampleBackAtTruncation() {
    startPeriods("old");
    holdAppends(nodeA, nodeB);
    SimulatedClient lostCaller = cluster.connectClient();
    for (int count = 0; count < 5; count++) {
      var _ = lostCaller.getApi().putAsync("lost", "value");
    }
    awaitSync(nodeC, getCommitIndex() + 5);
    nodeC.pause();
    var _ = lostCaller.getApi().putAsync("lost", "value");
    deliverMessages();
    lostCaller.kill();
    cluster.runFor(ofSeconds(1));
    nodeC.resume();
    awaitSync(nodeC, getCommitIndex() + 6);
    assertThat(listSamples(nodeC)).isNotEmpty();
    cluster.partitionNetwork(List.of(nodeA, nodeB), List.of(nodeC));
    cluster.commitChanges(createEvictionOfNodeC());
    promoteNode(nodeB);
    cluster.runUntil(() -> nodeB.isServing(0));
    cluster.getManagers().forEach(SimulatedHost::kill);
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");

    cluster.healNetwork();

    assertPeriodsEndOnTime();
    assertThat(getCount(nodeC, Counters.Event.LOG_TRUNCATIONS)).isOne();
  }

  @Test
  void movesSampleBackAtSnapshot() {
    cluster.getSpec().nodeSettings.retentionBytes = 1024;
    startPeriods("old");
    FrameRules.Rule droppedAppends = disconnectNodeC();
    writeBeyondRetention();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");
    FrameRules.Rule chunks = rules.holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_CHUNK);
    droppedAppends.remove();
    cluster.runUntil(chunks::hasMatched);
    FrameRules.Rule appends = holdAppends(nodeA, nodeC);
    chunks.remove();

    cluster.runUntil(() -> getCount(nodeC, Counters.Event.SNAPSHOTS_INSTALLED) == 1);

    assertThat(AgeSample.findLeadMicros(listSamples(nodeC), 0))
        .isGreaterThan(FREEZE.toNanos() / 1000 - 100_000);
    appends.remove();
    assertPeriodsEndOnTime();
  }

  @Test
  void keepsSamplesThroughRestartOfAllProcesses() {
    startPeriods("old");
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");
    cluster.healNetwork();
    cluster.awaitHealthy();

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.runFor(ofSeconds(5));
    startNodes(nodeA, nodeB, nodeC);

    assertPeriodsEndOnTime();
  }

  @Test
  void keepsOnlyStoredAgeAfterPowerLoss() {
    long index = startPeriods("old").fencingToken();
    long grantMicros = nodeC.getRecordTimeMicros(0, index);
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    commitWrite();
    cluster.healNetwork();
    cluster.awaitHealthy();
    long ageMicros = nodeC.getRecordTimeMicros(0, index) - grantMicros;
    holdAppends(nodeA, nodeC);

    stopNodes(nodeC);
    cluster.runFor(FREEZE);
    startNodes(nodeC);

    assertThat(nodeC.getRecordTimeMicros(0, index) - grantMicros)
        .isBetween(ageMicros - 1_100_000, ageMicros + 500_000);
  }

  /** The invariant fails if C restarts with the time from before the lease. */
  @Test
  void storesLoweredTimeWithItsRecords() {
    startPeriods("old");
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    long index = startPeriods("new").fencingToken();
    cluster.healNetwork();
    awaitSync(nodeC, index);

    nodeC.kill();
    startNodes(nodeC);

    assertPeriodsEndOnTime();
  }

  @Test
  void needsNoRuleForOldDiskCopy() {
    startPeriods("old");
    SimulatedServer.Backup copy = nodeC.takeBackup();
    isolateNodeC();
    nodeC.kill();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");
    copy.restoreDisk();

    cluster.healNetwork();
    startNodes(nodeC);

    assertPeriodsEndOnTime();
  }

  @Test
  void admitsNoLearnerUntilItsSamplesAreSynced() {
    startPeriods("old");
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    commitWrite();
    cluster.healNetwork();
    cluster.awaitHealthy();
    FrameRules.Rule appends = evictNodeC();
    nodeC.getDisk().setSyncStuck(true);
    cluster.runFor(ofMillis(1_100));
    long joinCount = getCount(nodeA, Counters.Event.JOINS_PROPOSED);
    freezeNodes(ofSeconds(2), nodeC);
    appends.remove();
    cluster.runFor(ofSeconds(1));

    assertJoinCount(nodeA, joinCount);
    nodeC.getDisk().setSyncStuck(false);
    cluster.awaitHealthy();
    assertPeriodsEndOnTime();
  }

  @Test
  void statesWholePeriodAfterSlowCommit() {
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync("lock", LockOptions.ttl(PERIOD).withoutRenewal()));
    FrameRules.Rule appends = holdAppends(nodeA, nodeB);
    CompletableFuture<Result> renewal =
        OperationClient.of(client).submitOperation(new Operation.RenewLease(lock.leaseId()), null);
    cluster.runFor(ofMillis(700));
    appends.remove();

    assertThat(((Result.LeaseGranted) cluster.awaitResult(renewal)).remainingMillis())
        .isEqualTo(PERIOD.toMillis());
  }

  @Test
  void statesOnlyTimeLeftToRepeatedRequestWithIdempotencyKey() {
    Operation renewal = new Operation.RenewLease(startPeriods("old").leaseId());
    IdempotencyKey key = IdempotencyKey.fromHash(new byte[32], Long.MAX_VALUE / 2);
    Result first = cluster.awaitResult(OperationClient.of(client).submitOperation(renewal, key));
    cluster.runFor(FREEZE);

    Result repeated = cluster.awaitResult(OperationClient.of(client).submitOperation(renewal, key));

    assertThat(((Result.LeaseGranted) first).remainingMillis()).isEqualTo(PERIOD.toMillis());
    assertThat(((Result.LeaseGranted) repeated).remainingMillis()).isBetween(29_900L, 30_100L);
  }

  @Test
  void putsKeyWithTtlWithoutConfirmation() {
    commitWrite();
    rules.holdFrames(frame -> frame.type() == FrameTypes.PONG);
    long index = getCommitIndex() + 1;

    var _ = client.putAsync("key", "value", PutOptions.defaults().ttl(PERIOD));
    deliverMessages();

    assertThat(nodeA.getLog(0).getLastIndex()).isEqualTo(index);
  }

  @Test
  void proposesNoLearnerOnDelayedAppend() {
    FrameRules.Rule appends = evictNodeC();
    startPeriods("old");
    cluster.runFor(ofSeconds(2));
    long nowMicros = nodeA.getRecordTimeMicros(0, getCommitIndex());
    FrameRules.Rule laterAppends =
        rules.holdFrames(
            selectAppends(nodeC, append -> append.timeMicros() > nowMicros - 1_000_000));
    appends.remove();
    awaitSync(nodeC, getCommitIndex());

    assertJoinCount(nodeA, 0);
    laterAppends.remove();
    cluster.awaitHealthy();
    replaceNodeA(nodeC);
    assertPeriodsEndOnTime();
  }

  /** C joins on its last answer, and gets the next append 20 s late. */
  @Test
  void endsPeriodsOnTimeAfterPausedLearnerIsPromoted() {
    FrameRules.Rule proposals = holdProposals();
    evictNodeC().remove();
    startPeriods("old");
    nodeC.pause();
    startWrite(nodeA);
    proposals.remove();
    cluster.runUntil(() -> getConfig().inSync().size() == 3);
    List.of(nodeA, nodeB).forEach(SimulatedNode::losePower);
    cluster.runFor(ofSeconds(20));
    nodeC.resume();
    deliverMessages();

    promoteNode(nodeC);
    startNodes(nodeA, nodeB);

    assertPeriodsEndOnTime();
  }
}
