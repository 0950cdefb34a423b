package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.invariant.DeposedPrimariesCannotRead;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R4 and R5: who is promoted, which messages are stale, and what is truncated. */
class FencingRulesTest extends ScriptedPartition {
  @Test
  void promotesNeitherIncarnationOfRolledBackMember() {
    evictNodeC();
    Member listed = nodeB.getMember();
    SimulatedServer.Backup backup = nodeB.takeBackup();
    long index = commitWrite();
    holdAppends(nodeA, nodeB);
    restartNode(nodeB, backup::restoreDisk);
    assertThat(getConfig().inSync()).contains(listed);
    assertThat(nodeB.getLog(0).getLastIndex()).isLessThan(index);

    assertIgnored(createPromotion(listed));
    assertIgnored(createPromotion(nodeB.getMember()));
    stopNodes(nodeA);
    markNodesDown(nodeA);

    assertNoPromotion();
    assertRecovery();
  }

  @Test
  void rejectsOldPrimaryBeforeMapNamesNewOne() {
    FrameRules.Rule staleAppend = holdAppends(nodeA, nodeC);
    holdAppends(nodeA, nodeB);
    holdAppends(nodeB, nodeA);
    long index = startWrite(nodeA);
    holdLaterMaps(nodeC);
    // C must not learn that the epoch-start record has committed, which would protect it too.
    rules.holdFrames(selectAppends(nodeC, append -> append.commitIndex() >= index));
    markNodesDown(nodeA);
    assertThat(getConfig().primary()).isEqualTo(nodeB.getMember());
    cluster.runUntil(() -> getCommitIndex() == index);
    deliverMessages();
    FrameRules.Rule rejection =
        rules.countFrames(
            FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT)
                .and(
                    frame ->
                        Acknowledgement.decode(frame.body()).primaryEpoch()
                            == getConfig().primaryEpoch()));

    staleAppend.remove();
    deliverMessages();

    assertThat(nodeC.findKnownConfig(0).primary()).isEqualTo(nodeA.getMember());
    assertThat(rejection.hasMatched()).as("C rejects the append").isTrue();
    assertThat(nodeC.getLog(0).findRecord(index))
        .isEqualTo(cluster.getCommittedLog(0).findRecord(index));
    assertRecovery();
  }

  /**
   * A stale append cannot reach a restarted node: a link belongs to one incarnation, and the map
   * that names the new one also deposes the sender. So the old primary gets as far as the
   * handshake.
   */
  @Test
  void takesPrimaryEpochFromManagerAfterRestart() {
    commitWrite();
    nodeC.losePower();
    cluster.partitionNetwork(List.of(nodeA), List.of(nodeB));
    long index = startWrite(nodeA);
    holdLaterMaps(nodeA);
    holdAppends(nodeB, nodeC);
    promoteNode(nodeB);

    startNodes(nodeC);
    assertThat(nodeC.findReplicas().getLastPosition(0).primaryEpoch()).isOne();
    assertThat(nodeC.findKnownConfig(0).primaryEpoch()).isEqualTo(getConfig().primaryEpoch());
    awaitFrame(FrameRules.selectFrames(nodeA, nodeC, FrameTypes.HELLO));
    deliverMessages();

    assertThat(nodeA.isServing(0)).isTrue();
    assertThat(nodeC.getLog(0).getLastIndex()).as("last index of C").isLessThan(index);
    assertRecovery();
  }

  /**
   * A connection never reorders appends, so the append that ends below the follower's last record
   * is the first one of a new primary with a shorter log.
   */
  @Test
  void truncatesOnlyAtConflictingRecord() {
    holdAppends(nodeA, nodeB);
    long index = startWrite(nodeC);
    FrameRules.Rule epochStart = holdEpochStartRecords();

    promoteNode(nodeB);
    awaitFrame(
        selectAppends(
            nodeC, append -> append.primaryEpoch() > 1 && append.previous().index() < index));
    assertThat(nodeC.getLog(0).getDurableIndex()).as("durable index of C").isEqualTo(index);

    epochStart.remove();
    cluster.runUntil(() -> getCommitIndex() >= index);
    assertThat(getCount(nodeC, Counters.Event.LOG_TRUNCATIONS)).isOne();
    assertRecovery();
  }

  @Test
  void ignoresPromotionBelowPrimaryEpochOfAppend() {
    FrameRules.Rule stalePromotion = holdLaterMaps(nodeB);
    promoteNode(nodeB);
    long staleEpoch = getConfig().epoch();
    cluster.runUntil(stalePromotion::hasMatched);
    holdLaterMaps(nodeB);
    promoteNode(nodeA);
    awaitEpoch(nodeA, getConfig().epoch());
    long index = commitWrite();

    stalePromotion.remove();
    awaitEpoch(nodeB, staleEpoch);
    deliverMessages();

    assertThat(nodeB.findKnownConfig(0).primary()).isEqualTo(nodeB.getMember());
    assertThat(getCount(nodeB, Counters.Event.PROMOTIONS)).as("promotions of B").isZero();
    assertThat(nodeB.getLog(0).getLastIndex()).isEqualTo(index);
    assertRecovery();
  }

  @Test
  void startsEpochOnlyAfterReadLeaseOfOldPrimary() {
    cluster.getMonitor().addObserver(new DeposedPrimariesCannotRead(cluster));
    long index = commitWrite();
    // Reads renew both leases at half-life.
    for (int i = 0; i < 5; i++) {
      deliverMessages();
      cluster.awaitResult(client.getAsync("key-0"));
    }
    cluster.isolateHost(nodeA);

    markNodesDown(nodeA);
    cluster.runUntil(() -> getCommitIndex() > index);
    deliverMessages();

    assertThat(cluster.getCoverage().getCounts()).containsKey("node.deposed_primary_reads");
    assertThat(nodeA.isServing(0)).isTrue();
    assertRecovery();
  }

  @Override
  boolean usesReadLease() {
    return true;
  }
}
