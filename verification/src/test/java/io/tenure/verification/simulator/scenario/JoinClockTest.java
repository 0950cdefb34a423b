package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.core.Counters;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** R11: a learner joins only with a time that neither a delayed append nor a restart lowers. */
class JoinClockTest extends ScriptedPartition {
  private static final Duration PERIOD = ofSeconds(30);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);

  @Test
  void endsLeaseOnTimeAfterLearnerIsPausedBeforeCommitOrder() {
    Lock lock = acquireLock();
    FrameRules.Rule appends = evictNodeC();
    // C answers the replacement of its time, and the primary gets that after the next commit.
    FrameRules.Rule replacement =
        rules.holdFrames(
            selectAppends(nodeC, append -> append.timeOrder() == Append.TimeOrder.REPLACE));
    appends.remove();
    cluster.runUntil(replacement::hasMatched);
    FrameRules.Rule answers = rules.holdFrames(selectAcknowledgements(nodeC, 0));
    replacement.remove();
    FrameRules.Rule commits =
        rules.holdFrames(selectAppends(nodeC, append -> append.order() == Append.Order.COMMIT));
    awaitSync(nodeC, commitWrite());
    cluster.runUntil(commits::hasMatched);
    nodeC.pause();
    commits.remove();
    answers.remove();
    deliverMessages();
    boolean joined = getCount(nodeA, Counters.Event.JOINS_PROPOSED) > 0;
    nodeA.kill();
    cluster.runFor(ofSeconds(20));
    nodeC.resume();
    deliverMessages();

    assertThat(joined).as("join of the paused learner").isFalse();
    markNodesDown(nodeA);
    assertExpiry(lock);
  }

  @Test
  void keepsTimeOfLearnerThatRestartsJustAfterItsJoin() {
    acquireLock();
    deliverMessages();
    FrameRules.Rule appends = evictNodeC();
    nodeC.getDisk().setSyncStuck(true);
    cluster.runFor(ofMillis(1_100));
    nodeC.freeze();
    cluster.runFor(ofSeconds(2));
    nodeC.unfreeze();
    appends.remove();
    cluster.runFor(ofSeconds(1));
    assertJoinCount(nodeA, 0);

    nodeC.getDisk().setSyncStuck(false);
    cluster.runUntil(() -> getCount(nodeA, Counters.Event.JOINS_PROPOSED) == 1);
    holdAppends(nodeA, nodeC);
    nodeC.kill();
    startNodes(nodeC);

    assertThat(nodeA.findReplicas().getTimeMicros(0) - nodeC.findReplicas().getTimeMicros(0))
        .isLessThan(250_000);
  }

  @Test
  void admitsDistantLearnerUnderSteadyWrites() {
    assertDistantLearnerJoins();
  }

  @Test
  void admitsDistantLearnerUnderSteadyWritesOnRecordAges() {
    cluster.getSpec().nodeSettings.recordAges = true;
    cluster.runUntil(() -> nodeC.findLogWithAges(0) != null);

    assertDistantLearnerJoins();
  }

  @Test
  void statesTimeLeftWithoutToleratedLead() {
    Operation renewal = new Operation.RenewLease(acquireLock().leaseId());

    Result result = cluster.awaitResult(OperationClient.of(client).submitOperation(renewal, null));

    assertThat(((Result.LeaseGranted) result).remainingMillis())
        .isBetween(PERIOD.toMillis() - 20, PERIOD.toMillis() - 10);
  }

  private void assertDistantLearnerJoins() {
    commitWrite();
    cluster.getNetwork().setExtraDelay(nodeA.getMachine(), nodeC.getMachine(), ofMillis(75));
    cluster.getNetwork().setExtraDelay(nodeC.getMachine(), nodeA.getMachine(), ofMillis(75));

    // C gets each record well before the commit index that covers it.
    cluster.getNetwork().setExtraDelay(nodeB.getMachine(), nodeA.getMachine(), ofMillis(15));

    for (int intervalMicros = 300; intervalMicros < 30_000; intervalMicros *= 2) {
      cluster.runFor(ofSeconds(5));
      FrameRules.Rule appends = evictNodeC();
      commitWrite();
      appends.remove();
      long endNanos = cluster.getNanos() + ofMillis(1_500).toNanos();
      while (cluster.getNanos() < endNanos && getConfig().inSync().size() < 3) {
        var _ = client.putAsync("key", "value");
        cluster.runFor(Duration.ofNanos(1000L * intervalMicros));
      }

      assertThat(getConfig().inSync())
          .as("members at a put every %d us", intervalMicros)
          .hasSize(3);
    }
  }

  private Lock acquireLock() {
    return cluster.awaitResult(
        client.acquireLockAsync("lock", LockOptions.ttl(PERIOD).withoutRenewal()));
  }

  private void assertExpiry(Lock lock) {
    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty(), PERIOD.multipliedBy(2));
    timeline.assertExpiredOnTime(lock, PERIOD);
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
