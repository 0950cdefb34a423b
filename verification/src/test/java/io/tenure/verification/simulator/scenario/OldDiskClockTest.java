package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockOptions;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.invariant.LeasesExpireOnTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R11, R19: C returns on a store whose time includes an outage that the partition has missed. */
class OldDiskClockTest extends ScriptedPartition {
  private static final Duration PERIOD = Duration.ofSeconds(30);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);

  @Test
  void keepsLeaseWhenCopyFromBeforeFreezeReturns() {
    assertLeaseSurvives(nodeC::takeBackup, this::freezeMembers, () -> {});
  }

  @Test
  void keepsLeaseWhenCopyFromBeforePowerOutageReturns() {
    assertLeaseSurvives(
        nodeC::takeBackup,
        () -> {
          stopNodes(nodeA, nodeB);
          cluster.runFor(PERIOD);
          startNodes(nodeA, nodeB);
          cluster.runUntil(() -> cluster.isServing(0));
        },
        () -> {});
  }

  @Test
  void keepsLeaseWhenVolumeReturnsAfterNodeJoinedWithoutIt() {
    assertLeaseSurvives(
        nodeC::unmountVolume,
        this::freezeMembers,
        () -> {
          cluster.runFor(Duration.ofSeconds(2));
          declareLost(nodeC);
        });
  }

  @Test
  void keepsLeaseWhenCopyIsRestartedAgain() {
    assertLeaseSurvives(
        nodeC::takeBackup,
        this::freezeMembers,
        () -> {
          cluster.runFor(Duration.ofSeconds(1));
          nodeC.kill();
          startNodes(nodeC);
        });
  }

  /** No heartbeat of C follows the copy, so only the join can commit a higher counter. */
  @Test
  void keepsLeaseWhenCopyFromJustBeforeJoinReturns() {
    commitWrite();
    FrameRules.Rule heldAppends = evictNodeC();
    freezeMembers();
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedServer.Backup copy = takeRecentCopy(nodeC);
    heldAppends.remove();
    cluster.runUntil(() -> getConfig().inSync().size() == 3);
    assertLeaseSurvivesRestart(copy, () -> {});
  }

  /** Until that sync, the counter of C is also that of a copy with the higher time. */
  @Test
  void admitsNoIdleLearnerUntilItsLoweredTimeIsSynced() {
    commitWrite();
    cluster.runFor(Duration.ofSeconds(2));
    FrameRules.Rule heldAppends = evictNodeC();
    freezeMembers();
    cluster.runFor(Duration.ofSeconds(3));
    nodeC.getDisk().setSyncStuck(true);
    heldAppends.remove();
    cluster.runFor(Duration.ofMillis(500));
    assertJoinCount(nodeA, 0);

    nodeC.getDisk().setSyncStuck(false);
    assertJoinCount(nodeA, 1);
  }

  /** The primary's time passes the stored one while the acknowledgement is in transit. */
  @Test
  void admitsNoLearnerWhoseDelayedAcknowledgementHidesItsStoredLead() {
    commitWrite();
    cluster.runFor(Duration.ofSeconds(2));
    FrameRules.Rule heldAppends = evictNodeC();
    freezeMembers(Duration.ofMillis(100));
    cluster.runFor(Duration.ofSeconds(1));
    nodeC.getDisk().setSyncStuck(true);
    cluster
        .getNetwork()
        .setExtraDelay(nodeC.getMachine(), nodeA.getMachine(), Duration.ofMillis(150));
    heldAppends.remove();
    cluster.runFor(Duration.ofSeconds(1));
    assertJoinCount(nodeA, 0);

    nodeC.getDisk().setSyncStuck(false);
    cluster.runUntil(() -> getConfig().inSync().size() == 3);
  }

  /** The history checker excuses each listed outage. */
  @ParameterizedTest(name = "keepsPower={0} outageCount={1}")
  @CsvSource({"true,0", "false,1"})
  void listsOutageAfterPromotionOnCopyUnlessIntactMemberKeptTime(
      boolean keepsPower, int outageCount) {
    commitWrite();
    // Only the copy has this record, so R7 promotes it.
    List.of(nodeB, nodeC).forEach(SimulatedNode::pause);
    var _ = client.putAsync("uncommitted", "value");
    cluster.runFor(Duration.ofMillis(20));
    List.of(nodeB, nodeC).forEach(keepsPower ? SimulatedNode::kill : SimulatedNode::losePower);
    SimulatedServer.Backup copy = nodeA.takeBackup();
    nodeA.kill();
    copy.restoreDisk();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getConfig().inSync()).hasSize(3);

    startNodes(nodeA, nodeB, nodeC);
    cluster.runUntil(() -> cluster.isServing(0));

    assertThat(cluster.getPrimary(0)).isEqualTo(nodeA);
    assertThat(cluster.getMonitor().getObserver(LeasesExpireOnTime.class).listPowerOutages())
        .hasSize(outageCount);
  }

  private void freezeMembers() {
    freezeMembers(PERIOD);
  }

  private void freezeMembers(Duration duration) {
    List<SimulatedHost> hosts = new ArrayList<>(List.of(nodeA, nodeB));
    hosts.addAll(cluster.getManagers());
    hosts.forEach(SimulatedHost::freeze);
    cluster.runFor(duration);
    hosts.forEach(SimulatedHost::unfreeze);
  }

  private void assertLeaseSurvives(
      Supplier<SimulatedServer.Backup> saveStore, Runnable outage, Runnable afterReturn) {
    commitWrite();
    cluster.runFor(Duration.ofSeconds(2));
    nodeC.kill();
    SimulatedServer.Backup store = saveStore.get();
    cluster.runUntil(() -> getConfig().inSync().size() == 2);
    outage.run();
    startNodes(nodeC);
    cluster.awaitHealthy();
    cluster.runFor(Duration.ofSeconds(3));
    assertLeaseSurvivesRestart(store, afterReturn);
  }

  private void assertLeaseSurvivesRestart(SimulatedServer.Backup store, Runnable afterReturn) {
    cluster.awaitResult(client.acquireLockAsync("lock", LockOptions.ttl(PERIOD).withoutRenewal()));
    long grantNanos = cluster.getNanos();

    cluster.getNodes().forEach(SimulatedNode::kill);
    store.restoreDisk();
    startNodes(nodeC);
    afterReturn.run();
    startNodes(nodeA, nodeB);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(PERIOD.minusMillis(100), PERIOD.plusMillis(600));
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
