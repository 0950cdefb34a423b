package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.proto.Change;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** R1 and R2: what a commit waits for, and what becomes of a proposal. */
class CommitRulesTest extends ScriptedPartition {
  @Test
  void waitsForProposedMemberBeforeSeeingItsAdmission() {
    FrameRules.Rule appendsToC = evictNodeC();
    holdLaterMaps(nodeA);
    appendsToC.remove();
    cluster.runUntil(() -> getConfig().inSync().contains(nodeC.getMember()));
    holdAppends(nodeA, nodeC);

    long index = startWrite(nodeB);

    assertUncommitted(index);
    assertThat(nodeA.findKnownConfig(0).inSync()).doesNotContain(nodeC.getMember());
    assertThat(nodeC.getLog(0).getLastIndex()).isLessThan(index);
    promoteNode(nodeC);
    assertRecovery();
  }

  @Test
  void waitsForOldIncarnationWhileItsReplacementIsPending() {
    evictNodeC();
    FrameRules.Rule proposals = holdProposals();
    restartNode(nodeB);
    cluster.runUntil(proposals::hasMatched);

    assertUncommitted(startWrite(nodeB));
    assertThat(getConfig().inSync()).doesNotContain(nodeB.getMember());
    assertRecovery();
  }

  @Test
  void commitsInheritedRecordOnlyWithEpochStartRecord() {
    // A fresh read lease makes B replicate its tail before it appends the epoch-start record.
    awaitFrame(FrameRules.selectFrames(nodeA, nodeB, FrameTypes.PING));
    holdAppends(nodeA, nodeC);
    long index = startWrite(nodeB);
    FrameRules.Rule epochStart = holdEpochStartRecords();
    FrameRules.Rule syncedOnA = rules.countFrames(selectAcknowledgements(nodeA, index));
    FrameRules.Rule syncedOnC = rules.countFrames(selectAcknowledgements(nodeC, index));

    promoteNode(nodeB);
    cluster.runUntil(
        () -> epochStart.hasMatched() && syncedOnA.hasMatched() && syncedOnC.hasMatched());

    assertUncommitted(index);
    assertRecovery();
  }

  @Test
  void makesNoSecondProposalInOneEpoch() {
    FrameRules.Rule appendsToC = evictNodeC();
    FrameRules.Rule appendsToB = holdAppends(nodeA, nodeB);
    restartNode(nodeB);
    holdLaterMaps(nodeA);
    // An acknowledgement from a later epoch would not qualify B.
    holdLaterMaps(nodeB);
    deliverMessages();
    appendsToC.remove();
    cluster.runUntil(() -> getConfig().inSync().contains(nodeC.getMember()));
    assertThat(getConfig().inSync()).containsExactly(nodeA.getMember(), nodeC.getMember());

    // C fails and B catches up, so that A would now prefer B.
    nodeC.kill();
    appendsToB.remove();
    long index = startWrite(nodeB);

    assertUncommitted(index);
    assertJoinCount(nodeA, 1);
    assertRecovery();
  }

  @Test
  void raisesEpochWhenProposedLearnerHasRestartedAgain() {
    evictNodeC();
    PartitionConfig base = getConfig();
    FrameRules.Rule proposals = holdProposals();
    restartNode(nodeB);
    cluster.runUntil(proposals::hasMatched);
    holdAppends(nodeA, nodeB);
    restartNode(nodeB);

    proposals.remove();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getConfig().epoch()).as("epoch").isEqualTo(base.epoch() + 1);
    assertThat(getConfig().inSync()).isEqualTo(base.inSync());
    assertRecovery();
  }

  @Test
  void keepsLastIntactMemberDespiteProposalOfWipedPrimary() {
    commitProposalAfterRestartOfProposer(nodeB::wipeDisk);
  }

  @Test
  void keepsOnlyCopyOfWriteDespiteProposalOfWipedPrimary() {
    commitProposalAfterRestartOfProposer(nodeB.takeBackup()::restoreDisk);
  }

  /** C is down meanwhile, because its promotion would make the proposal fail by its epoch alone. */
  private void commitProposalAfterRestartOfProposer(Runnable diskFaultOfB) {
    commitWrite();
    Change eviction = createEvictionOfNodeC();
    nodeC.pause();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB, nodeC);
    nodeA.wipeDisk();
    diskFaultOfB.run();
    startNodes(nodeA, nodeB);
    assertThat(getConfig().epoch()).isEqualTo(eviction.getProposal().getBaseEpoch());

    assertIgnored(eviction);
    assertNoPromotion();

    nodeC.resume();
    cluster.runUntil(() -> getConfig().primary().equals(nodeC.getMember()));
    assertRecovery();
  }

  @Override
  boolean usesReadLease() {
    return true;
  }
}
