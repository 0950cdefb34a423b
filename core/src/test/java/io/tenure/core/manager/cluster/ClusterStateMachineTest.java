package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.FailoverRecord;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.RestartPromotion;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusterStateMachineTest {
  // A letter is a node, and a digit its incarnation. Partition 0 starts as {A1, B1, C1} with
  // primary A1.
  private static final Member A1 = new Member(0, 1);
  private static final Member A2 = new Member(0, 2);
  private static final Member B1 = new Member(1, 1);
  private static final Member B2 = new Member(1, 2);
  private static final Member C1 = new Member(2, 1);
  private static final Member C2 = new Member(2, 2);
  private static final Member D1 = new Member(3, 1);

  private final ClusterFixture cluster = ClusterFixture.createPlaced(1, 4);
  private final ClusterState state = cluster.state;

  @Test
  void ignoresRepeatedCommands() {
    proposeChange(A1, A1, B1);
    cluster.restartNode(2);
    for (Command command : cluster.commands) {
      assertThat(cluster.machine.applyCommand(command).isEmpty()).isTrue();
    }
  }

  @Test
  void ignoresDelayedRegistrationOfDeadProcess() {
    NodeProcess.Builder deadProcess = cluster.createNextProcess(0);
    cluster.restartNode(0);
    assertThat(cluster.registerProcess(deadProcess, 1).isEmpty()).isTrue();
  }

  @Test
  void refusesStoreOfAnotherNode() {
    assertThat(
            cluster
                .registerProcess(cluster.createNextProcess(0).setName("misspelled"), 0)
                .isEmpty())
        .isTrue();
  }

  @Test
  void ignoresProposalOfOldEpochOrOtherMember() {
    PartitionConfig first = getConfig();
    proposeChange(A1, A1, B1);
    assertThat(
            cluster
                .applyChange(ClusterFixture.createProposal(first, A1, List.of(A1, C1)))
                .isEmpty())
        .isTrue();
    Change.Builder change = ClusterFixture.createProposal(getConfig(), B1, List.of(A1, B1));
    change.getProposalBuilder().setProposer(ManagerMessages.toMemberId(B1));
    assertThat(cluster.applyChange(change).isEmpty()).isTrue();
  }

  @Test
  void ignoresProposalOfSupersededPrimary() {
    restartAllMembers();
    Member primary = getConfig().primary();
    assertThat(
            cluster
                .applyChange(
                    ClusterFixture.createProposal(getConfig(), primary, List.of(A1, primary)))
                .isEmpty())
        .isTrue();
  }

  @Test
  void raisesOnlyTheEpochWhenProposalIsRefused() {
    cluster.restartNode(2);
    for (List<Member> inSync :
        List.of(
            List.of(A1),
            List.of(A1, A1),
            List.of(A1, B1, C1),
            List.of(A1, B1, D1),
            List.of(B1, C2),
            List.of(A1, new Member(-1, 1)))) {
      long epoch = getConfig().epoch();
      cluster.applyChange(ClusterFixture.createProposal(getConfig(), A1, inSync));
      assertThat(getConfig().epoch()).as("%s", inSync).isEqualTo(epoch + 1);
      assertThat(getConfig().inSync()).containsExactly(A1, B1);
    }
  }

  @Test
  void marksOnlyHandoversAsHandedOver() {
    assignNodes(1, 0, 1, 2);
    assertThat(getConfig().handoverTarget()).isEqualTo(1);
    proposeChange(C1, A1, B1, C1);
    assertThat(getConfig())
        .isEqualTo(
            new PartitionConfig(
                0,
                3,
                3,
                C1,
                List.of(A1, B1, C1),
                List.of(0, 1, 2),
                PartitionConfig.NO_NODE,
                true,
                0,
                false));
    cluster.setLiveness(2, Liveness.DOWN);
    assertThat(getConfig().primaryEpoch()).isEqualTo(4);
    assertThat(getConfig().handedOver()).isFalse();
  }

  @Test
  void refusesHandoverToLearnerOrStoppingMember() {
    proposeChange(A1, A1, B1);
    proposeChange(C1, A1, B1, C1);
    cluster.setLiveness(1, Liveness.STOPPING);
    proposeChange(B1, A1, B1);
    assertThat(getConfig().primaryEpoch()).isEqualTo(1);
    assertThat(getConfig().epoch()).isEqualTo(4);
  }

  @Test
  void spreadsPromotionsInOneVersion() {
    ClusterFixture large = ClusterFixture.createPlaced(100, 3);
    long version = large.state.getVersion();
    large.setLiveness(0, Liveness.DOWN);
    assertThat(large.state.getVersion()).isEqualTo(version + 1);
    assertThat(List.of(large.state.getPrimaryCount(1), large.state.getPrimaryCount(2)))
        .containsOnly(50);
    assertThat(large.getConfigs()).allMatch(config -> config.inSync().equals(List.of(B1, C1)));
    assertThat(large.state.getFailovers())
        .extracting(FailoverRecord::getPartitionCount)
        .containsExactly(100);
  }

  @Test
  void neverPromotesOutOfSyncNodeOrShrinksBelowTwo() {
    proposeChange(A1, A1, B1);
    cluster.setLiveness(1, Liveness.DOWN);
    cluster.setLiveness(0, Liveness.DOWN);
    assertThat(getConfig().primary()).isEqualTo(A1);
    cluster.setLiveness(1, Liveness.UP);
    assertThat(getConfig().primary()).isEqualTo(B1);
    assertThat(getConfig().inSync()).containsExactly(A1, B1);
  }

  @Test
  void keepsStoppingPrimaryUntilItHasStopped() {
    cluster.setLiveness(0, Liveness.STOPPING);
    assertThat(getConfig().epoch()).isEqualTo(1);
    assertThat(cluster.setLiveness(0, Liveness.UP).isEmpty()).isTrue();
    cluster.setLiveness(0, Liveness.STOPPED);
    assertThat(getConfig().inSync()).containsExactly(B1, C1);
  }

  @Test
  void promotesHighestOfTwoReportsAndKeepsOtherIncarnations() {
    restartAllMembers();
    promoteFromReports(createReport(A2, 1, 90), createReport(B2, 2, 10));
    assertThat(getConfig().primary()).isEqualTo(B2);
    assertThat(getConfig().inSync()).containsExactly(A1, B2, C1);
  }

  @Test
  void requiresReportsFromTwoNodes() {
    restartAllMembers();
    assertThat(promoteFromReports(createReport(A2, 1, 5), createReport(A2, 1, 6))).isFalse();
  }

  @Test
  void ignoresReportAfterItsSenderRestarted() {
    restartAllMembers();
    PositionReport report = createReport(A2, 1, 5);
    cluster.restartNode(0);
    assertThat(promoteFromReports(report, createReport(B2, 1, 6))).isFalse();
  }

  @Test
  void ignoresReportOfEarlierEpoch() {
    restartAllMembers();
    assertThat(
            promoteFromReports(
                createReport(A2, 1, 5).toBuilder().setEpoch(1).build(), createReport(B2, 1, 5)))
        .isFalse();
  }

  @Test
  void countsWipedNodeAsNotIntactEvenAfterFurtherRestart() {
    restartAllMembers();
    cluster.restartWipedNode(0);
    cluster.restartNode(0);
    assertThat(promoteFromReports(createReport(state.getMember(0), 1, 5), createReport(B2, 1, 5)))
        .isFalse();
  }

  @Test
  void countsReportOfWipedNodeThatRejoined() {
    cluster.restartWipedNode(2);
    proposeChange(A1, A1, B1, C2);
    restartAllMembers();
    assertThat(promoteFromReports(createReport(state.getMember(2), 1, 5), createReport(B2, 1, 5)))
        .isTrue();
  }

  @Test
  void ignoresReportFromOutsideInSyncSet() {
    proposeChange(A1, A1, B1);
    restartAllMembers();
    assertThat(promoteFromReports(createReport(B2, 1, 6), createReport(C2, 1, 5))).isFalse();
  }

  @Test
  void promotesFromReportsOnlyOnceCurrentMemberIsDown() {
    cluster.unlinkedNodeIds.addAll(List.of(0, 1, 2));
    cluster.restartNode(0);
    cluster.restartNode(1);
    cluster.unlinkedNodeIds.clear();
    assertThat(promoteFromReports(createReport(A2, 1, 5), createReport(B2, 1, 5))).isFalse();
    cluster.setLiveness(2, Liveness.DOWN);
    assertThat(promoteFromReports(createReport(A2, 1, 5), createReport(B2, 1, 5))).isTrue();
  }

  @Test
  void unassignsReplicaOnlyWhenThreeHealthyMembersRemain() {
    assignNodes(PartitionConfig.NO_NODE, 0, 1, 3, 2);
    assignNodes(PartitionConfig.NO_NODE, 0, 1, 3);
    assertThat(getConfig().assigned()).hasSize(4);
    proposeChange(A1, A1, B1, C1, D1);
    assignNodes(PartitionConfig.NO_NODE, 1, 2, 3);
    assertThat(getConfig().assigned()).as("the primary stays assigned").hasSize(4);
    assignNodes(PartitionConfig.NO_NODE, 0, 1, 3);
    assertThat(getConfig().inSync()).containsExactly(A1, B1, D1);
  }

  @Test
  void startsGenerationAboveLogThatOutgrewOneStep() {
    proposeChange(A1, A1, B1);
    cluster.setLiveness(1, Liveness.DOWN);
    cluster.setLiveness(0, Liveness.DOWN);
    forceRecovery(C1, (3L << 40) - 1);
    assertThat(getConfig().generationIndex()).isEqualTo(4L << 40);
  }

  @Test
  void forcesRecoveryOnlyWithoutReachableMember() {
    proposeChange(A1, A1, B1);
    forceRecovery(C1);
    assertThat(getConfig().generationIndex()).isZero();
    cluster.setLiveness(1, Liveness.DOWN);
    cluster.setLiveness(0, Liveness.DOWN);
    forceRecovery(C1);
    assertThat(getConfig())
        .isEqualTo(
            new PartitionConfig(
                0,
                3,
                3,
                C1,
                List.of(C1, new Member(0, 0)),
                List.of(0, 1, 2),
                PartitionConfig.NO_NODE,
                false,
                1L << 40,
                true,
                true,
                IndexWindow.create(1L << 40)));
    assertThat(state.isIntact(getConfig(), 0)).isFalse();
  }

  @Test
  void removesOnlyNodeWhoseDataIsNotNeeded() {
    assertThat(cluster.setLifecycle(2, NodeLifecycle.REMOVED).isEmpty()).isTrue();
    cluster.setLiveness(2, Liveness.DOWN);
    cluster.setLiveness(1, Liveness.DOWN);
    assertThat(cluster.setLifecycle(1, NodeLifecycle.REMOVED).isEmpty()).isTrue();
    assertThat(cluster.setLifecycle(2, NodeLifecycle.REMOVED).isEmpty()).isFalse();
    assertThat(new NodeRules(state).findLifecycleError(0, NodeLifecycle.DRAINING))
        .contains("2 hosts");

    assertThat(cluster.restartNode(2).isEmpty()).isTrue();
    cluster.restartWipedNode(2);
    assertThat(state.findNodeId("node-2")).isEqualTo(4);
  }

  @Test
  void reachesSameStateFromSnapshotAtAnyCommand() {
    ClusterFixture source = ClusterFixture.createPlaced(8, 3);
    for (int round = 0; round < 40; round++) {
      source.restartNode(round % 3);
      List<Member> members = IntStream.range(0, 3).mapToObj(source.state::getMember).toList();
      source.applyChanges(
          source.getConfigs().stream()
              .map(
                  config ->
                      ClusterFixture.createProposal(config, config.primary(), members).build())
              .toList());
    }
    ClusterStateMachine follower = new ClusterStateMachine();
    for (Command command : source.commands) {
      follower.installSnapshot(follower.takeSnapshot());
      follower.applyCommand(command);
    }
    assertThat(follower.takeSnapshot()).isEqualTo(source.machine.takeSnapshot());
    assertThat(source.state.getFailovers()).hasSize(ClusterState.MAX_FAILOVER_RECORDS);
  }

  private PartitionConfig getConfig() {
    return state.getConfig(0);
  }

  /** Registers new incarnations one by one, as after a power loss. */
  private void restartAllMembers() {
    cluster.unlinkedNodeIds.addAll(List.of(0, 1, 2));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.restartNode(nodeId);
      cluster.unlinkedNodeIds.remove(nodeId);
    }
  }

  private void proposeChange(Member primary, Member... inSync) {
    cluster.applyChange(ClusterFixture.createProposal(getConfig(), primary, List.of(inSync)));
  }

  private void assignNodes(int handoverTarget, Integer... nodeIds) {
    cluster.applyChange(
        Change.newBuilder()
            .setAssignment(
                Assignment.newBuilder()
                    .setBaseEpoch(getConfig().epoch())
                    .addAllNodeIds(List.of(nodeIds))
                    .setHandoverTarget(handoverTarget)));
  }

  private void forceRecovery(Member member) {
    forceRecovery(member, 0);
  }

  private void forceRecovery(Member member, long highestIndex) {
    cluster.applyChange(
        Change.newBuilder()
            .setForcedRecovery(
                ForcedRecovery.newBuilder()
                    .setBaseEpoch(getConfig().epoch())
                    .setMember(ManagerMessages.toMemberId(member))
                    .setHighestIndex(highestIndex)
                    .setHoldersStopped(true)));
  }

  private PositionReport createReport(Member sender, long primaryEpoch, long index) {
    return PositionReport.newBuilder()
        .setEpoch(getConfig().epoch())
        .setSender(ManagerMessages.toMemberId(sender))
        .setPrimaryEpoch(primaryEpoch)
        .setIndex(index)
        .build();
  }

  private boolean promoteFromReports(PositionReport... reports) {
    return !cluster
        .applyChange(
            Change.newBuilder()
                .setRestartPromotion(
                    RestartPromotion.newBuilder()
                        .setBaseEpoch(getConfig().epoch())
                        .setTimeout(RestartPromotion.Timeout.EXPIRED)
                        .addAllReports(List.of(reports))))
        .isEmpty();
  }
}
