package io.tenure.verification.simulator.scenario;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.verification.simulator.ClusterSpec;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** R11: a replica that rejoins takes the primary's time, also if that lacks a freeze. */
class FrozenPrimaryRejoinTest extends ScriptedPartition {
  private static final Duration PERIOD = Duration.ofSeconds(20);
  private static final Duration FREEZE = Duration.ofSeconds(2);

  @Test
  void endsLeaseLateByFreezeIfOnlyOtherMemberFailedMeanwhile() {
    LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync("lock", LockOptions.ttl(PERIOD).withoutRenewal()));
    long freezeEndNanos = cluster.getNanos() + FREEZE.toNanos();
    nodeA.freeze();
    nodeB.losePower();
    cluster.blockLink(nodeC, nodeA);
    cluster.commitChanges(createEvictionOfNodeC());
    cluster.runFor(Duration.ofNanos(freezeEndNanos - cluster.getNanos()));
    nodeA.unfreeze();
    awaitEpoch(nodeA, getConfig().epoch());
    cluster.healNetwork();
    cluster.runUntil(() -> getConfig().inSync().contains(nodeC.getMember()));
    markNodesDown(nodeB);
    commitWrite();
    commitWrite();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty(), PERIOD.multipliedBy(2));
    timeline.assertExpiredOnTime(lock, PERIOD.plus(FREEZE));
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
