package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.manager.link.LinkFrame;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.RestartPromotion;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer.Backup;
import io.tenure.verification.simulator.invariant.RestartsKeepCommittedRecords;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R19, and how long R7 waits: old copies, empty directories and nodes that never return. */
class OldDiskRulesTest extends ScriptedPartition {
  private static final Duration TWO_HEARTBEATS = Duration.ofMillis(200);

  /** Covers the interval at which the managers commit counters. */
  private static final Duration COUNTER_STORE_DELAY = Duration.ofSeconds(3);

  private static final Duration LONG_ABSENCE = Duration.ofMinutes(2);

  @Test
  void waitsForPausedPrimaryAfterBothSecondariesReturnOnOldCopies() {
    List<Backup> copies = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    commitWrite();
    cluster.runFor(TWO_HEARTBEATS);
    nodeA.pause();
    stopNodes(nodeB, nodeC);
    copies.forEach(Backup::restoreDisk);
    startNodes(nodeB, nodeC);
    assertOldCopiesDetected();
    nodeA.resume();
    assertRecovery();
  }

  @Test
  void detectsOldCopiesAfterManagersLostPowerToo() {
    List<Backup> copies = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    commitWrite();
    cluster.runFor(COUNTER_STORE_DELAY);
    cluster.getManagers().forEach(SimulatedManager::losePower);
    stopNodes(nodeA, nodeB, nodeC);
    copies.forEach(Backup::restoreDisk);
    cluster.getManagers().forEach(SimulatedManager::start);
    startNodes(nodeB, nodeC);
    assertOldCopiesDetected();
    assertRecovery();
  }

  /**
   * The write's own syncs are never reported, so only the idle nodes' counters reveal the copies.
   */
  @Test
  void detectsCopiesThatWereTakenWhileNodesWereIdle() {
    cluster.runFor(COUNTER_STORE_DELAY);
    List<Backup> copies = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    cluster.runFor(COUNTER_STORE_DELAY);
    FrameRules.Rule heartbeats = dropHeartbeats();
    commitWrite();
    stopAllNodes();
    heartbeats.remove();
    copies.forEach(Backup::restoreDisk);
    startNodes(nodeB, nodeC);
    assertOldCopiesDetected();
    assertRecovery();
  }

  /** By the second start the journal has a counter of the new incarnation, which is higher. */
  @Test
  void keepsOldCopyNotIntactAfterFurtherRestart() {
    List<Backup> copies = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    commitWrite();
    cluster.runFor(TWO_HEARTBEATS);
    stopAllNodes();
    copies.forEach(Backup::restoreDisk);
    startNodes(nodeB, nodeC);
    restartNode(nodeB);
    restartNode(nodeC);
    assertOldCopiesDetected();
    assertRecovery();
  }

  @Test
  void waitsForThirdReportAfterTwoRecentCopies() {
    stopAllNodesAndRollBack(nodeB, nodeC);
    startNodes(nodeB, nodeC);
    assertThat(List.of(nodeB, nodeC)).allMatch(this::isIntact);
    cluster.runFor(LONG_ABSENCE);
    assertThat(getConfig().primaryEpoch()).isOne();
    assertRecovery();
  }

  /** No copy has the write, but only a declaration could have told the managers so. */
  @Test
  void invariantRejectsPromotionBesideUndeclaredMemberThatLostItsData() {
    cluster.getMonitor().addObserver(new RestartsKeepCommittedRecords(cluster));
    stopAllNodesAndRollBack(nodeB, nodeC);
    nodeA.wipeDisk();
    startNodes(nodeB, nodeC);
    Change.Builder promotion = createRestartPromotion(nodeB, nodeC).toBuilder();
    promotion.getRestartPromotionBuilder().setTimeout(RestartPromotion.Timeout.EXPIRED);

    assertThatThrownBy(() -> cluster.commitChanges(promotion.build()))
        .isNotInstanceOf(RestartsKeepCommittedRecords.AllCopiesLostError.class)
        .hasMessageContaining("RestartsKeepCommittedRecords: partition 0");
  }

  @Test
  void promotesFromTwoIntactReportsOnceThirdNodeIsDeclaredLost() {
    commitWrite();
    stopAllNodes();
    startNodes(nodeB, nodeC);
    assertNoPromotion();
    declareLost(nodeA);
    cluster.runUntil(() -> getConfig().primaryEpoch() > 1, Duration.ofSeconds(1));
    assertRecovery();
  }

  @Test
  void waitsForUnmountedVolumeBesideRecentCopies() {
    stopAllNodesAndRollBack(nodeB, nodeC);
    Backup volume = nodeA.unmountVolume();
    startNodes(nodeA, nodeB, nodeC);
    assertNoPromotion();
    stopNodes(nodeA);
    volume.restoreDisk();
    assertRecovery();
  }

  /** The old copy is not intact, but is the only disk with the write. */
  @Test
  void waitsForUnmountedOldCopyBesideRecentCopies() {
    FrameRules.Rule heartbeats = dropHeartbeats();
    List<Backup> recentCopies = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    commitWrite();
    Backup oldCopy = nodeA.takeBackup();
    stopNodes(nodeB, nodeC);
    heartbeats.remove();
    cluster.runFor(COUNTER_STORE_DELAY);
    stopAllNodes();
    recentCopies.forEach(Backup::restoreDisk);
    oldCopy.restoreDisk();
    startNodes(nodeA);
    assertThat(isIntact(nodeA)).isFalse();
    stopNodes(nodeA);
    Backup volume = nodeA.unmountVolume();
    startNodes(nodeA, nodeB, nodeC);
    assertNoPromotion();
    stopNodes(nodeA);
    volume.restoreDisk();
    assertRecovery();
  }

  @Test
  void keepsDeclarationWhenNodeReturnsWithNewDisk() {
    commitWrite();
    stopAllNodes();
    startNodes(nodeC);
    declareLost(nodeA);
    nodeA.wipeDisk();
    startNodes(nodeA);
    restartNode(nodeA);
    assertRecovery();
  }

  @Test
  void waitsAgainForDeclaredStoreThatReturned() {
    stopAllNodesAndRollBack(nodeB, nodeC);
    Backup volume = nodeA.unmountVolume();
    startNodes(nodeA);
    assertThat(declareLost(nodeA).getLossDeclared().getStoresOnly()).isTrue();
    restartNode(nodeA, volume::restoreDisk);
    restartNode(nodeA, nodeA::unmountVolume);
    startNodes(nodeB, nodeC);
    assertNoPromotion();
    restartNode(nodeA, volume::restoreDisk);
    assertRecovery();
  }

  @Test
  void refusesRemovalOfNodeWhoseVolumeIsUnmounted() {
    commitWrite();
    SimulatedNode nodeD = cluster.addNode();
    cluster.runUntil(() -> nodeD.findReplicas() != null);
    stopAllNodes();
    Backup volume = nodeA.unmountVolume();
    startNodes(nodeA);
    stopNodes(nodeA);
    markNodesDown(nodeA);
    AdminReply reply =
        cluster.awaitResult(cluster.getOperator().setLifecycle(nodeA, NodeLifecycle.REMOVED));
    assertThat(reply.getError().getMessage()).contains("may need its earlier data directory");
    volume.restoreDisk();
    assertRecovery();
  }

  @Test
  void promotesOldCopyThatHasNewerLogThanRecentCopy() {
    evictNodeC();
    cluster.runFor(COUNTER_STORE_DELAY);
    Backup recentCopy = takeRecentCopy(nodeA);
    commitWrite();
    Backup oldCopy = nodeB.takeBackup();
    nodeA.losePower();
    cluster.runFor(COUNTER_STORE_DELAY);
    stopNodes(nodeB);
    recentCopy.restoreDisk();
    oldCopy.restoreDisk();
    markNodesDown(nodeA, nodeB);
    startNodes(nodeB);
    stopNodes(nodeB);
    startNodes(nodeA);
    assertThat(List.of(isIntact(nodeA), isIntact(nodeB))).containsExactly(true, false);
    assertNoPromotion();
    startNodes(nodeB);
    assertRecovery();
  }

  @Test
  void promotesSoleSurvivorOnceStoresOfWipedMembersAreDeclaredLost() {
    commitWrite();
    stopAllNodes();
    nodeA.wipeDisk();
    nodeB.wipeDisk();
    startNodes(nodeA, nodeB, nodeC);
    assertThat(declareLost(nodeA).getLossDeclared().getPartitionsList()).containsExactly(0);
    assertNoPromotion();
    declareLost(nodeB);
    cluster.runUntil(() -> cluster.isServing(0), Duration.ofSeconds(3));
    assertRecovery();
  }

  @Test
  void promotesSoleSurvivorOnlyAfterBothOthersAreDeclaredLost() {
    commitWrite();
    stopAllNodes();
    startNodes(nodeC);
    assertThat(declareLost(nodeC).getError().getMessage()).contains("is running");
    assertThat(declareLost(nodeA).getLossDeclared().getPartitionsList()).containsExactly(0);
    assertNoPromotion();
    declareLost(nodeB);
    cluster.runUntil(() -> getConfig().primary().equals(nodeC.getMember()), Duration.ofSeconds(1));
    nodeA.wipeDisk();
    nodeB.wipeDisk();
    assertRecovery();
  }

  @Test
  void waitsAgainForDeclaredNodeThatReturned() {
    evictNodeC();
    stopNodes(nodeB);
    declareLost(nodeB);
    startNodes(nodeB);
    commitWrite();
    cluster.runFor(COUNTER_STORE_DELAY);
    stopAllNodesAndRollBack(nodeA);
    long primaryEpoch = getConfig().primaryEpoch();
    startNodes(nodeA);
    cluster.runFor(LONG_ABSENCE);
    assertThat(getConfig().primaryEpoch()).isEqualTo(primaryEpoch);
    assertRecovery();
  }

  @Test
  void recognizesAllVolumesAfterStartOnEmptyDirectories() {
    commitWrite();
    stopAllNodes();
    List<Backup> volumes = cluster.getNodes().stream().map(SimulatedNode::unmountVolume).toList();
    startNodes(nodeA, nodeB, nodeC);
    assertNoPromotion();
    stopAllNodes();
    volumes.forEach(Backup::restoreDisk);
    assertRecovery();
  }

  @Test
  void countsReturningVolumeAsNotIntactAfterEmptyDirectoryHasJoined() {
    stopNodes(nodeB, nodeC);
    List<Backup> volumes = List.of(nodeB.unmountVolume(), nodeC.unmountVolume());
    assertRecovery();
    PartitionConfig config = getConfig();
    stopAllNodes();
    volumes.forEach(Backup::restoreDisk);
    startNodes(nodeB, nodeC);
    assertThat(List.of(nodeB, nodeC)).noneMatch(this::isIntact);
    startNodes(nodeA);
    cluster.runFor(LONG_ABSENCE);
    assertThat(getConfig().primaryEpoch()).isEqualTo(config.primaryEpoch());
    declareLost(nodeB);
    declareLost(nodeC);
    assertRecovery();
  }

  @Test
  void detectsOldCopiesOfVolumesThatReturn() {
    List<Backup> copies = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    commitWrite();
    cluster.runFor(TWO_HEARTBEATS);
    stopAllNodes();
    nodeB.wipeDisk();
    nodeC.wipeDisk();
    startNodes(nodeB, nodeC);
    stopNodes(nodeB, nodeC);
    copies.forEach(Backup::restoreDisk);
    startNodes(nodeB, nodeC);
    assertOldCopiesDetected();
    assertRecovery();
  }

  /** A counter that is stored but not synced would make the disk look old after a power loss. */
  @Test
  void keepsDiskIntactThatLostPowerDuringSlowSync() {
    commitWrite();
    nodeA.losePower();
    nodeB.losePower();
    // A power loss keeps an unsynced batch at random.
    for (int round = 0; round < 10; round++) {
      nodeC.getDisk().setSyncStuck(true);
      cluster.runFor(COUNTER_STORE_DELAY);
      stopNodes(nodeC);
      nodeC.getDisk().setSyncStuck(false);
      startNodes(nodeC);
      assertThat(isIntact(nodeC)).isTrue();
    }
  }

  /** The node has every record, so nothing else makes it sync before it acknowledges. */
  @Test
  void joinsOnlyAfterSyncOfNewIncarnation() {
    evictNodeC();
    commitWrite();
    cluster.runFor(COUNTER_STORE_DELAY);
    stopNodes(nodeB);
    nodeB.start();
    cluster.runUntil(() -> nodeB.getMember().incarnation() == 2);
    nodeB.getDisk().setSyncStuck(true);
    cluster.runFor(COUNTER_STORE_DELAY);
    assertThat(getConfig().inSync()).doesNotContain(nodeB.getMember());
    nodeB.getDisk().setSyncStuck(false);
    assertRecovery();
  }

  /** A promotion would list the wiped member as intact while a power loss can still empty it. */
  @Test
  void reportsOnlySyncedRecords() {
    evictNodeC();
    long index = commitWrite();
    FrameRules.Rule appendsToB = holdAppends(nodeA, nodeB);
    restartNode(nodeB, nodeB::wipeDisk);
    nodeB.getDisk().setSyncStuck(true);
    appendsToB.remove();
    cluster.runUntil(() -> nodeB.getLog(0).getLastIndex() == index);
    restartNode(nodeA);
    assertThat(declareLost(nodeB).hasLossDeclared()).isTrue();
    assertNoPromotion();
    nodeB.getDisk().setSyncStuck(false);
    assertRecovery();
  }

  @Test
  void replaysLogOverRolledBackStateStoreOfSoleSurvivor() {
    Backup oldState = nodeC.takeStateBackup();
    commitWrite();
    cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(2));
    stopAllNodes();
    nodeA.wipeDisk();
    nodeB.wipeDisk();
    oldState.restoreDisk();
    startNodes(nodeA, nodeB);
    declareLost(nodeA);
    declareLost(nodeB);
    assertRecovery();
  }

  private void assertOldCopiesDetected() {
    assertNoPromotion();
    assertThat(List.of(nodeB, nodeC)).noneMatch(this::isIntact);
  }

  private void stopAllNodes() {
    stopNodes(nodeA, nodeB, nodeC);
    markNodesDown(nodeA, nodeB, nodeC);
  }

  /** Commits a write, stops every node, and returns {@code nodes} to recent copies without it. */
  private void stopAllNodesAndRollBack(SimulatedNode... nodes) {
    FrameRules.Rule heartbeats = dropHeartbeats();
    List<Backup> copies = Arrays.stream(nodes).map(SimulatedNode::takeBackup).toList();
    commitWrite();
    stopAllNodes();
    heartbeats.remove();
    copies.forEach(Backup::restoreDisk);
  }

  private FrameRules.Rule dropHeartbeats() {
    return rules.dropFrames(
        frame ->
            frame.type() == FrameTypes.MANAGER_LINK
                && LinkFrame.decodeMessage(frame.body()).hasHeartbeat());
  }
}
