package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer.Backup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R15: a forced recovery deletes no key that an equally new candidate has intact. */
class DamagedCandidateTest extends ScriptedPartition {
  @Test
  void recoversFromIntactReplicaAmongEquallyNewOnes() {
    commitWrite();
    cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(2));
    List<Backup> copies = cluster.getNodes().stream().map(SimulatedNode::takeBackup).toList();
    cluster.runFor(Duration.ofSeconds(3));
    stopNodes(nodeA, nodeB, nodeC);
    copies.forEach(Backup::restoreDisk);
    startNodes(nodeA, nodeB, nodeC);
    assertThat(nodeA.damageStoredRow("key-0")).isTrue();
    assertThat(nodeB.damageStoredRow("key-0")).isTrue();

    AdminReply listing = sendRequest(AdminRequest.newBuilder().setListCandidates(0));
    assertThat(listing.getCandidates().getCandidates(0).getNodeName()).isEqualTo(nodeC.getName());
    ForcedRecovery.Builder recovery =
        ForcedRecovery.newBuilder()
            .setBaseEpoch(getConfig().epoch())
            .setMember(ManagerMessages.toMemberId(nodeA.getMember()));
    assertThat(sendRequest(AdminRequest.newBuilder().setRecover(recovery)).getError().getMessage())
        .contains("has damaged keys", "recover from " + nodeC.getName());

    cluster.awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ true));
    assertRecovery();
  }

  private AdminReply sendRequest(AdminRequest.Builder request) {
    return cluster.awaitResult(cluster.getOperator().sendRequest(request.build()));
  }
}
