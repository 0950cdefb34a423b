package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.ManagerStatus.StorageFaults;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** R7 on the nodes: the base index, the limit that justifies it, and lost records. */
class BaseIndexRulesTest extends ScriptedPartition {
  @Test
  void keepsCursorsAndLocksAcrossEveryGap() {
    CheckedReader reader = new CheckedReader(cluster, cluster.connectClient().getApi());
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync("lock", LockOptions.ttl(Duration.ofMinutes(5))));
    reader.awaitCaughtUp();
    reader.stopReading();
    for (int i = 0; i < 6; i++) {
      long limitIndex = getConfig().window().limitIndex();
      stopNodes(nodeA, nodeB, nodeC);
      assertRecovery();
      assertThat(commitWrite()).isGreaterThan(limitIndex);
    }
    restartNode(nodeC, nodeC::wipeDisk);
    assertRecovery();

    reader.resumeFromSavedCursor();
    reader.awaitCaughtUp();
    assertThat(lock.isHeld()).isTrue();
    assertThat(cluster.getCount(Counters.Event.LOST_RECORD_ALARMS)).isZero();
  }

  @Test
  void raisesNoAlarmOnReplicaThatIsMerelyBehind() {
    commitWrite();
    nodeC.losePower();
    markNodesDown(nodeC);
    for (int i = 0; i < 3; i++) {
      commitWrite();
      stopNodes(nodeA, nodeB);
      startNodes(nodeA, nodeB);
    }

    assertRecovery();
    assertThat(cluster.getCount(Counters.Event.LOST_RECORD_ALARMS)).isZero();
  }

  @Test
  void raisesNoAlarmOnLearnerWhoseDiskIsFasterThanThoseOfTheMembers() {
    Duration probation = cluster.getSpec().nodeSettings.joinProbation;
    cluster.getSpec().nodeSettings.joinProbation = Duration.ofMinutes(1);
    restartNode(nodeC);
    awaitSync(nodeC, commitWrite());
    assertThat(getConfig().findInSync(nodeC.getNodeId())).isNull();
    long lastIndex = nodeA.getLog(0).getLastIndex();
    holdAppends(nodeA, nodeB);
    nodeA.getDisk().setSyncStuck(true);
    // The first record occupies the journal's writer, so the second one reaches no disk of A.
    for (int count = 0; count < 2; count++) {
      var _ = client.putAsync("unanswered", "value");
      deliverMessages();
    }
    assertThat(nodeA.getLog(0).getLastIndex()).isEqualTo(lastIndex + 2);

    stopNodes(nodeA, nodeB, nodeC);
    nodeA.getDisk().setSyncStuck(false);
    cluster.getSpec().nodeSettings.joinProbation = probation;

    assertRecovery();
    assertThat(cluster.getCount(Counters.Event.LOST_RECORD_ALARMS)).isZero();
  }

  /** C stays listed, so a snapshot would take acknowledged records from an intact member. */
  @Test
  void raisesNoAlarmOnMemberThatMissesManyPromotionsInARow() {
    stopNodes(nodeA, nodeB, nodeC);
    assertRecovery();
    holdProposals();
    holdReports();
    stopNodes(nodeA, nodeB, nodeC);
    markNodesDown(nodeA, nodeB, nodeC);
    for (int i = 0; i < 12; i++) {
      startNodes(nodeA, nodeB);
      declareLost(nodeC);
      long baseIndex = getConfig().window().baseIndex();
      cluster.commitChanges(createRestartPromotion(nodeA, nodeB));
      assertThat(getConfig().window().baseIndex()).isGreaterThan(baseIndex);
      cluster.runFor(Duration.ofMillis(1_200));
      stopNodes(nodeA, nodeB);
    }

    assertRecovery();
    assertThat(cluster.getCount(Counters.Event.LOST_RECORD_ALARMS)).isZero();
  }

  @Test
  void commitsNothingAboveLimitUntilManagerRaisesIt() {
    evictNodeC();
    holdReports();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeA, nodeB);
    startNodes(nodeA, nodeB);
    // The join would extend the window, so the test submits it.
    FrameRules.Rule proposals = holdProposals();
    Change.Builder promotion = createRestartPromotion(nodeA, nodeB).toBuilder();
    promotion.getRestartPromotionBuilder().setWindowSize(4);
    cluster.commitChanges(promotion.build());
    cluster.runUntil(proposals::hasMatched);
    cluster.commitChanges(createProposal(cluster.getPrimary(0), nodeA, nodeB));
    long limitIndex = getConfig().window().limitIndex();
    while (commitWrite() < limitIndex) {
      assertThat(getConfig().window().limitIndex()).isEqualTo(limitIndex);
    }

    assertUncommitted(startWrite(cluster.getSecondaries(0).getFirst()));

    assertRecovery();
    assertThat(getConfig().window().limitIndex()).isGreaterThan(limitIndex);
  }

  @Test
  void savesAcknowledgedRecordsBeforeSnapshotReplacesThem() {
    List<LogRecord> lostRecords = loseRecordsOfNodeA();
    assertThat(commitWrite()).isGreaterThan(lostRecords.getLast().getIndex());

    nodeA.resume();

    assertSaved(nodeA, lostRecords);
    assertRecovery();
    assertThat(getCount(nodeA, Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    promoteNode(nodeA);
    assertThat(cluster.awaitResult(client.getAsync("lost"))).isEmpty();
  }

  /** The primary cannot commit without A, so its snapshot is at a position that A's log has. */
  @Test
  void replacesLostStateByOlderSnapshot() {
    List<LogRecord> lostRecords = rollBackNodesBAndC();
    startNodes(nodeB, nodeC);
    declareLost(nodeA);
    cluster.runUntil(() -> getConfig().window().baseIndex() > 0);

    nodeA.resume();

    assertSaved(nodeA, lostRecords);
    assertThat(getCount(nodeA, Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    assertRecovery();
  }

  @Test
  void savesRecordsThatOnlyAppendsTellItAreLost() {
    List<LogRecord> lostRecords = loseRecordsOfNodeA();
    rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.MAP_UPDATE && frame.target().equals(nodeA.getMachine()));

    nodeA.resume();

    cluster.runUntil(() -> getCount(nodeA, Counters.Event.SNAPSHOTS_INSTALLED) == 1);
    assertThat(lostRecords).allMatch(nodeA.getLog(0)::isSaved);
    assertRecovery();
  }

  @Test
  void keepsNoLostRecordWhenStartCompletesInstall() {
    List<LogRecord> lostRecords = loseRecordsOfNodeA();
    nodeA.resume();
    cluster.runUntil(() -> lostRecords.stream().allMatch(nodeA.getLog(0)::isSaved));
    SimulatedServer.Backup journal = nodeA.takeJournalBackup();
    cluster.runUntil(() -> getCount(nodeA, Counters.Event.SNAPSHOTS_INSTALLED) == 1);
    nodeA.kill();
    journal.restoreDisk();
    rules.holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_REQUEST);

    startNodes(nodeA);

    assertThat(nodeA.getLastIntactIndex(0, lostRecords.getLast().getIndex()))
        .isLessThan(lostRecords.getFirst().getIndex());
  }

  @Test
  void savesRecordsBeforeDeletingUnassignedReplica() {
    List<LogRecord> lostRecords = loseRecordsOfNodeA();
    nodeA.kill();
    SimulatedNode nodeD = cluster.addNode();
    cluster.runUntil(() -> nodeD.findReplicas() != null);
    assignNodes(nodeA, nodeB, nodeC, nodeD);
    cluster.runUntil(() -> getConfig().inSync().contains(nodeD.getMember()));
    if (getConfig().assigned().contains(nodeA.getNodeId())) {
      assignNodes(nodeB, nodeC, nodeD);
    }

    startNodes(nodeA);

    cluster.runUntil(() -> getCount(nodeA, Counters.Event.REPLICAS_DELETED) == 1);
    assertSaved(nodeA, lostRecords);
  }

  @Test
  void savesUncommittedTailBeforeTruncatingIt() {
    commitWrite();
    holdAppends(nodeA, nodeB);
    holdAppends(nodeA, nodeC);
    LogRecord record = nodeA.getLog(0).findRecord(startWrite(nodeA));
    stopNodes(nodeA, nodeB, nodeC);
    markNodesDown(nodeA, nodeB, nodeC);
    rules.removeRules();
    recoverWithoutNodeA();

    startNodes(nodeA);

    assertSaved(nodeA, List.of(record));
    assertRecovery();
    assertThat(getCount(nodeA, Counters.Event.LOG_TRUNCATIONS)).isOne();
    assertThat(getCount(nodeA, Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
  }

  /** B and C return on recent copies, and the operator wrongly declares the paused A lost. */
  private List<LogRecord> loseRecordsOfNodeA() {
    List<LogRecord> lostRecords = rollBackNodesBAndC();
    recoverWithoutNodeA();
    return lostRecords;
  }

  private List<LogRecord> rollBackNodesBAndC() {
    long keptIndex = commitWrite();
    cluster.runFor(Duration.ofSeconds(2));
    // The managers then learn no counter that would expose the copies.
    FrameRules.Rule heartbeats =
        rules.dropFrames(
            frame ->
                frame.type() == FrameTypes.MANAGER_LINK
                    && (frame.source().equals(nodeB.getMachine())
                        || frame.source().equals(nodeC.getMachine())));
    List<SimulatedServer.Backup> backups = List.of(nodeB.takeBackup(), nodeC.takeBackup());
    for (int i = 0; i < 3; i++) {
      cluster.awaitResult(client.putAsync("lost", "value-" + i));
    }
    List<LogRecord> lostRecords = List.copyOf(nodeA.getLog(0).getRecordsFrom(keptIndex + 1));
    nodeA.pause();
    stopNodes(nodeB, nodeC);
    heartbeats.remove();
    markNodesDown(nodeA, nodeB, nodeC);
    backups.forEach(SimulatedServer.Backup::restoreDisk);
    cluster.getCommittedLog(0).acceptLossAfter(keptIndex);
    return lostRecords;
  }

  private void recoverWithoutNodeA() {
    startNodes(nodeB, nodeC);
    declareLost(nodeA);
    cluster.runUntil(
        () -> getConfig().inSync().containsAll(List.of(nodeB.getMember(), nodeC.getMember())));
    cluster.commitChanges(createProposal(cluster.getPrimary(0), nodeB, nodeC));
    commitWrite();
  }

  private void assertSaved(SimulatedNode node, List<LogRecord> records) {
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(records).isNotEmpty().allMatch(node.getLog(0)::isSaved);
    assertThat(cluster.getCount(Counters.Event.LOST_RECORD_ALARMS)).isOne();
    AdminRequest request =
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();
    assertThat(
            cluster
                .awaitResult(cluster.getOperator().sendRequest(request))
                .getStatus()
                .getStorageFaultsByNodeMap())
        .isEqualTo(
            Map.of(node.getName(), StorageFaults.newBuilder().setLostRecordFileCount(1).build()));
  }
}
