package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.UnavailableException;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R7: which reports count when no in-sync member has its listed incarnation. */
class RestartRulesTest extends ScriptedPartition {
  @Test
  void promotesNobodyFromOneReport() {
    rollBackNodeBWhileNodeAIsDown();

    assertIgnored(createRestartPromotion(nodeB));
    assertNoPromotion();
    assertRecovery();
  }

  @Test
  void countsNoReportFromOutsideInSyncSet() {
    rollBackNodeBWhileNodeAIsDown();
    restartNode(nodeC);

    assertIgnored(createRestartPromotion(nodeB, nodeC));
    assertNoPromotion();
    assertRecovery();
  }

  @Test
  void discardsReportWhenItsSenderRestarts() {
    evictNodeC();
    SimulatedServer.Backup backup = nodeA.takeBackup();
    long index = commitWrite();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB);
    holdReports();
    startNodes(nodeA, nodeB);
    PositionReport staleReport = createReport(nodeA);
    restartNode(nodeA, backup::restoreDisk);
    assertThat(staleReport.getIndex())
        .isEqualTo(index)
        .isGreaterThan(nodeA.getLog(0).getLastIndex());
    assertThat(staleReport.getEpoch()).isEqualTo(getConfig().epoch());

    assertIgnored(createRestartPromotion(List.of(staleReport, createReport(nodeB))));

    assertRecovery();
    assertThat(getConfig().primary()).isEqualTo(nodeB.getMember());
  }

  /**
   * An assignment raises the epoch: a join would also disqualify the sender as a current member.
   */
  @Test
  void discardsReportWhenEpochChanges() {
    evictNodeC();
    holdProposals();
    holdReports();
    restartNode(nodeB);
    PositionReport staleReport = createReport(nodeB);
    assertThat(startWrite(nodeB)).isGreaterThan(staleReport.getIndex());
    stopNodes(nodeA);
    assignNodes(nodeA, nodeB, nodeC);
    startNodes(nodeA);
    assertThat(staleReport.getEpoch()).isLessThan(getConfig().epoch());

    assertIgnored(createRestartPromotion(List.of(staleReport, createReport(nodeA))));

    cluster.commitChanges(createRestartPromotion(nodeA, nodeB));
    assertThat(getConfig().primaryEpoch()).isEqualTo(getConfig().epoch());
    assertRecovery();
  }

  @Test
  void reportsEpochOfLastRecordAndNotHighestKnownEpoch() {
    evictNodeC();
    FrameRules.Rule appendsToB = holdAppends(nodeA, nodeB);
    SimulatedClient writer = cluster.connectClient();
    for (int i = 0; i < 5; i++) {
      var _ = writer.getApi().putAsync("uncommitted", "value");
    }
    awaitSync(nodeA, getCommitIndex() + 5);
    writer.kill();
    FrameRules.Rule epochStart = holdEpochStartRecords();
    promoteNode(nodeB);
    awaitEpoch(nodeA, getConfig().epoch());
    SimulatedServer.Backup backup = nodeA.takeBackup();
    epochStart.remove();
    long index = commitWrite();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB);
    appendsToB.remove();
    backup.restoreDisk();

    startNodes(nodeA);
    assertThat(nodeA.getLog(0).getLastIndex()).isGreaterThan(index);

    assertRecovery();
    assertThat(getConfig().primary()).isEqualTo(nodeB.getMember());
    assertThat(cluster.awaitResult(client.getAsync("uncommitted"))).isEmpty();
  }

  @Test
  void countsWipedMemberThatHasRecordsAgainAsNotIntact() {
    long index = commitWrite();
    holdProposals();
    stopNodes(nodeB, nodeC);
    nodeB.wipeDisk();
    nodeC.wipeDisk();
    startNodes(nodeB, nodeC);
    awaitSync(nodeB, index);
    awaitSync(nodeC, index);
    declareLost(nodeB);
    declareLost(nodeC);
    cluster.isolateHost(nodeA);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.commitChanges(
        Change.newBuilder()
            .setLossDeclaration(ManagerMessages.toMemberId(nodeA.getMember()))
            .build());

    assertNoPromotion();
    assertThat(getConfig().inSync()).hasSize(3).allMatch(member -> member.incarnation() == 1);
    assertRecovery();
  }

  /**
   * The manager refuses a superseded incarnation, so the member stays listed under its first one.
   */
  @Test
  void keepsMemberLostDespiteProposalFromBeforeItsWipe() {
    evictNodeC();
    commitWrite();
    PartitionConfig base = getConfig();
    FrameRules.Rule proposals = holdProposals();
    restartNode(nodeB);
    cluster.runUntil(proposals::hasMatched);
    holdAppends(nodeA, nodeB);
    restartNode(nodeB, nodeB::wipeDisk);
    proposals.remove();
    cluster.runUntil(() -> getConfig().epoch() > base.epoch());

    restartNode(nodeA);

    assertThat(getConfig().inSync()).contains(base.findInSync(nodeB.getNodeId()));
    assertThat(isIntact(nodeB)).isFalse();
    declareLost(nodeB);
    assertRecovery();
  }

  @Test
  void allowsForcedRecoveryWithOneRestartedMember() {
    FrameRules.Rule appendsToC = evictNodeC();
    long index = commitWrite();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB);
    appendsToC.remove();
    startNodes(nodeA);
    assertThat(nodeA.getLog(0).getDurableIndex()).isEqualTo(index);
    assertNoPromotion();

    cluster.awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ true));

    assertThat(commitWrite()).isGreaterThan(PartitionConfig.GENERATION_INDEX_COUNT);
    assertRecovery();
  }

  /**
   * A process never rebuilds a damaged store: it ends, and its successor starts with an empty one.
   */
  @Test
  void rebuildsDamagedReplicaUnderNewIncarnation() {
    evictNodeC();
    Member listed = nodeB.getMember();
    for (int i = 0; i < 50; i++) {
      commitWrite();
    }
    holdAppends(nodeA, nodeB);

    restartNode(nodeB, () -> IntStream.range(0, 2_000).forEach(_ -> nodeB.flipRandomBit()));

    assertThat(cluster.getCoverage().getCounts()).containsKey("node.damage_detected");
    assertThat(nodeB.getLog(0).getLastIndex()).isZero();
    assertThat(getConfig().inSync()).contains(listed).doesNotContain(nodeB.getMember());
    assertIgnored(createPromotion(listed));
    assertIgnored(createPromotion(nodeB.getMember()));
    assertRecovery();
  }

  @Test
  void staysDownWhenEveryMemberHasLostData() {
    evictNodeC();
    SimulatedServer.Backup backup = nodeA.takeBackup();
    long index = commitWrite();
    cluster.runFor(Duration.ofMillis(200));
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB);
    backup.restoreDisk();
    nodeB.wipeDisk();
    startNodes(nodeA, nodeB);
    assertThat(cluster.getNodes()).allMatch(node -> node.getLog(0).getLastIndex() < index);
    assertThat(declareLost(nodeB).hasLossDeclared()).isTrue();

    assertNoPromotion();
    assertThatThrownBy(() -> cluster.awaitResult(client.getAsync("key-0")))
        .isInstanceOf(UnavailableException.class);
  }

  private void rollBackNodeBWhileNodeAIsDown() {
    evictNodeC();
    SimulatedServer.Backup backup = takeRecentCopy(nodeB);
    long index = commitWrite();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB);
    backup.restoreDisk();
    startNodes(nodeB);
    assertThat(nodeB.getLog(0).getLastIndex()).isLessThan(index);
    assertThat(isIntact(nodeB)).isTrue();
  }
}
