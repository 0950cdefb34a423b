package io.tenure.core.manager.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusterHealthTest {
  private ClusterFixture cluster = ClusterFixture.createPlaced(2, 3);

  @Test
  void followsFailuresFromHealthyToUnavailable() {
    assertThat(HealthReport.create(createHealth()).getState()).isEqualTo(HealthState.HEALTHY);
    cluster.setLiveness(0, Liveness.DOWN);
    assertThat(HealthReport.create(createHealth()).problems())
        .extracting(Problem::reason, Problem::servers, Problem::partitions)
        .containsExactly(
            tuple("node-0 is down", List.of("node-0"), List.of()),
            tuple("node-0 is down; 2 replicas are in sync", List.of("node-0"), List.of(0, 1)));
    cluster.setLiveness(1, Liveness.DOWN);
    assertThat(HealthReport.create(createHealth()).getState()).isEqualTo(HealthState.UNAVAILABLE);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("node-1 is down", "a second replica must join");
    cluster.restartNode(2);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("node-2 restarted", "waiting for node-1", "tenure node declare-lost");
    cluster.restartWipedNode(1);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("node-1 lost its data", "waiting for node-1", "tenure node declare-lost");
    cluster.declareLost(1);
    cluster.restartNode(1);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("node-1 lost its data", "is being promoted");
    cluster.restartWipedNode(2);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("its own data directory", "tenure partition recover");
  }

  @Test
  void namesNodesThatRestartedMembersWaitFor() {
    cluster.unlinkedNodeIds.addAll(List.of(0, 1, 2));
    IntStream.range(0, 3).forEach(nodeId -> cluster.setLiveness(2 - nodeId, Liveness.DOWN));
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("start node-0 and node-1 and node-2");
    cluster.restartNode(0);
    cluster.restartNode(1);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("waiting for node-2,", "tenure node declare-lost");
    cluster.declareLost(2);
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("node-2 is lost for good", "is being promoted");
  }

  @Test
  void forbidsRestartWhileInSyncReplicasShareHost() {
    cluster.registerProcess(cluster.createNextProcess(2).setHost("host-1"), 1);
    List<Member> members = IntStream.range(0, 3).mapToObj(cluster.state::getMember).toList();
    for (PartitionConfig config : cluster.getConfigs()) {
      cluster.applyChange(ClusterFixture.createProposal(config, config.primary(), members));
    }
    assertThat(cluster.state.getConfig(0).inSync()).isEqualTo(members);
    assertThat(HealthReport.create(createHealth()).isSafeToRestart()).isFalse();
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("node-1 and node-2 share a host");
  }

  @Test
  void explainsFailureThatNoManagerHasRecorded() {
    assertThat(listKinds(new ClusterHealth(cluster.state.getMap(), null, Set.of())))
        .containsExactly(Problem.Kind.NO_MANAGER_LEADER);
    assertThat(new ClusterHealth(cluster.state.getMap(), null, Set.of(2)).computePartitionHealth(0))
        .isEqualTo(
            new PartitionHealth(
                HealthState.UNAVAILABLE,
                "node-2 is unreachable; failover needs a manager leader, and none answers",
                "start the managers and these nodes",
                List.of("node-2")));
  }

  @Test
  void leaderCountsUnlinkedNodeAsRunningOnlyWhileAPeerIsLinked() {
    ManagerStatus.Builder status = ManagerStatus.newBuilder().addAllUnlinkedNodeIds(List.of(0, 1));
    assertThat(listKinds(ClusterHealth.createLeaderView(cluster.state.getMap(), status.build())))
        .containsOnly(Problem.Kind.NODE_DOWN);
    ClusterHealth outage =
        ClusterHealth.createLeaderView(
            cluster.state.getMap(), status.addUnlinkedNodeIds(2).build());
    assertThat(HealthReport.create(outage).countPartitions(HealthState.UNKNOWN)).isEqualTo(2);
    assertThat(listKinds(outage))
        .containsOnly(Problem.Kind.PARTITIONS_UNKNOWN, Problem.Kind.NODE_DOWN);
    assertThat(outage.computeNodeHealth()).noneMatch(node -> node.state().isRunning());
  }

  @Test
  void leaderReportsUnlinkedPartitionAsUnavailableIfAMemberIsKnownToHaveFailed() {
    cluster.setLiveness(1, Liveness.DOWN);
    cluster.setLiveness(2, Liveness.DOWN);
    ManagerStatus status =
        ManagerStatus.newBuilder().addAllUnlinkedNodeIds(List.of(0, 1, 2)).build();
    assertThat(listKinds(ClusterHealth.createLeaderView(cluster.state.getMap(), status)))
        .containsOnly(Problem.Kind.PARTITIONS_UNAVAILABLE, Problem.Kind.NODE_DOWN);
  }

  @Test
  void forbidsRestartUntilEveryManagerVotes() {
    ManagerStatus.Builder status =
        ManagerStatus.newBuilder()
            .setLeaderAddress("a:1")
            .addAllMemberAddresses(List.of("a:1", "b:1"));
    assertOnlyProblem(status, "manager b:1 is down", /* safeToRestart= */ false);
    status.putReportsByServer("manager b:1", ServerReport.getDefaultInstance());
    assertOnlyProblem(status, "manager b:1 is catching up", /* safeToRestart= */ false);
    status.putReportsByServer("manager b:1", ServerReport.newBuilder().setVoting(true).build());
    assertThat(listKinds(new ClusterHealth(cluster.state.getMap(), status.build(), Set.of())))
        .isEmpty();
  }

  @Test
  void reportsProblemsOfNodesWhosePartitionsAreInSync() {
    assertOnlyProblem(
        ManagerStatus.newBuilder().addFullNodeIds(1),
        "node-1 has less free disk space",
        /* safeToRestart= */ false);
    assertOnlyProblem(
        ManagerStatus.newBuilder()
            .putReportsByServer(
                "node-1", ServerReport.newBuilder().addDamagedCopies("/data/damaged/1").build()),
        "node-1 found its stores damaged, moved them to /data/damaged/1",
        /* safeToRestart= */ true);
    ServerReport.Builder report = ServerReport.newBuilder().putSettings("retention", "1d");
    assertOnlyProblem(
        ManagerStatus.newBuilder()
            .putReportsByServer("node-0", report.build())
            .putReportsByServer("node-2", report.putSettings("new_key", "1").build())
            .putReportsByServer("node-1", report.putSettings("retention", "2d").build()),
        "the setting retention is 1d on node-0, node-2; 2d on node-1",
        /* safeToRestart= */ true);
  }

  @Test
  void explainsMissingPlacement() {
    cluster = new ClusterFixture(new ClusterSettings(2, 3));
    cluster.addNode("host", "");
    cluster.addNode("host", "");
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("waits for 3 nodes; 2 are up");
    cluster.addNode("host", "");
    assertThat(createHealth().computePartitionHealth(0).formatReason())
        .contains("needs nodes on 3 hosts");
  }

  private void assertOnlyProblem(
      ManagerStatus.Builder status, String expectedReason, boolean safeToRestart) {
    HealthReport report =
        HealthReport.create(new ClusterHealth(cluster.state.getMap(), status.build(), Set.of()));
    assertThat(report.problems())
        .map(Problem::reason)
        .singleElement()
        .asString()
        .startsWith(expectedReason);
    assertThat(report.getState()).isEqualTo(HealthState.DEGRADED);
    assertThat(report.isSafeToRestart()).isEqualTo(safeToRestart);
  }

  private static List<Problem.Kind> listKinds(ClusterHealth health) {
    return HealthReport.create(health).problems().stream().map(Problem::kind).toList();
  }

  private ClusterHealth createHealth() {
    ClusterState state = cluster.state;
    ManagerStatus.Builder status = ManagerStatus.newBuilder().setSettings(state.getSettings());
    ManagerMessages.addLosses(state, status);
    return new ClusterHealth(state.getMap(), status.build(), Set.of());
  }
}
