package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.PutOptions;
import io.tenure.core.Counters;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R11: a sample of record ages ends no later period early, whichever copy a node returns on. */
class AgesRecoveryTest extends AgesScenario {
  @Test
  void keepsPeriodsAfterForcedRecoveryFromReplicaWithLaterTime() {
    keys.putKey("old", PERIOD); // A recovery ends every lease.
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    commitWrite();
    stopNodes(nodeA, nodeB);
    cluster.healNetwork();
    markNodesDown(nodeA, nodeB);

    recoverPartition();
    startNodes(nodeA, nodeB);
    cluster.awaitHealthy();
    startPeriods("new");

    replaceNode(nodeC, nodeB);
    assertPeriodsEndOnTime();
  }

  /** The samples of A and B cover indexes that the recovered log uses again or skips. */
  @Test
  void ignoresSamplesOfRecordsThatForcedRecoveryHasLost() {
    commitWrite();
    SimulatedServer.Backup oldCopy = nodeC.takeBackup();
    cluster.awaitResult(client.putAsync("lost", "", PutOptions.defaults().ttl(PERIOD)));
    createSample();
    stopNodes(nodeA, nodeB, nodeC);
    oldCopy.restoreDisk();
    startNodes(nodeC);
    markNodesDown(nodeA, nodeB);

    recoverPartition();
    startNodes(nodeA, nodeB);
    cluster.awaitHealthy();
    startPeriods("new");

    replaceNode(nodeC, nodeA);
    assertPeriodsEndOnTime();
  }

  @Test
  void keepsIndexOfNewerDeadlineThroughSnapshot() {
    cluster.getSpec().nodeSettings.retentionBytes = 1024;
    startPeriods("old");
    createSample();
    startPeriods("new");
    writeBeyondRetention();
    nodeB.kill();
    nodeB.wipeDisk();
    startNodes(nodeB);
    cluster.awaitHealthy();
    assertThat(getCount(nodeB, Counters.Event.SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(listSamples(nodeB)).isNotEmpty();

    replaceNodeA(nodeB);

    assertPeriodsEndOnTime();
  }

  @Test
  void keepsPeriodsOnOldStateStore() {
    startPeriods("old");
    SimulatedServer.Backup oldState = nodeB.takeStateBackup();
    createSample();
    startPeriods("new");
    restartNode(nodeB, oldState::restoreDisk);
    cluster.awaitHealthy();

    replaceNodeA(nodeB);

    assertPeriodsEndOnTime();
  }

  @Test
  void keepsAgesUnderPrimaryWithoutSetting() {
    startPeriods("old");
    cluster.getSpec().nodeSettings.recordAges = false;
    restartNode(nodeB);
    cluster.awaitHealthy();
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");

    replaceNodeA(nodeB);

    assertPeriodsEndOnTime();
  }

  /** Gives every replica a sample, with a lead of {@link #FREEZE}, for the records so far. */
  private void createSample() {
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    commitWrite();
    cluster.healNetwork();
    cluster.awaitHealthy();
    commitWrite();
    List.of(nodeA, nodeB, nodeC).forEach(node -> assertThat(listSamples(node)).isNotEmpty());
  }

  private void recoverPartition() {
    cluster.runFor(ofSeconds(1));
    assertThat(
            cluster
                .awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ true))
                .getError()
                .getMessage())
        .isEmpty();
  }

  private void replaceNode(SimulatedNode primary, SimulatedNode successor) {
    assertThat(cluster.getPrimary(0)).isEqualTo(primary);
    primary.kill();
    promoteNode(successor);
    cluster.runUntil(() -> successor.isServing(0));
  }
}
