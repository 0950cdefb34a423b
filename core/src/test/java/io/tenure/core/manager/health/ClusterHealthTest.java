package io.tenure.core.manager.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.ManagerStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusterHealthTest {
  private ClusterFixture cluster = ClusterFixture.createPlaced(2, 3);

  @Test
  void followsFailuresFromHealthyToUnavailable() {
    assertThat(createHealth().computeState()).isEqualTo(HealthState.HEALTHY);
    cluster.setLiveness(0, Liveness.DOWN);
    assertThat(createHealth().computeProblems())
        .isEqualTo(
            Map.of(
                new PartitionHealth(HealthState.DEGRADED, "node-0 is down; 2 replicas are in sync"),
                List.of(0, 1)));
    cluster.setLiveness(1, Liveness.DOWN);
    assertThat(createHealth().computeState()).isEqualTo(HealthState.UNAVAILABLE);
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("node-1 is down", "a second replica must join");
    cluster.restartNode(2);
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("node-2 restarted", "waiting for node-1", "tenure node declare-lost");
    cluster.restartWipedNode(1);
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("node-1 lost its data", "is being promoted");
    cluster.restartWipedNode(2);
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("its own data directory", "tenure partition recover");
  }

  @Test
  void namesNodesThatRestartedMembersWaitFor() {
    cluster.unlinkedNodeIds.addAll(List.of(0, 1, 2));
    IntStream.range(0, 3).forEach(nodeId -> cluster.setLiveness(2 - nodeId, Liveness.DOWN));
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("start node-0 and node-1 and node-2");
    cluster.restartNode(0);
    cluster.restartNode(1);
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("when node-2 returns, or after recovery_timeout");
    cluster.declareLost(2);
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("node-2 is lost for good", "is being promoted");
  }

  @Test
  void explainsFailureThatNoManagerHasRecorded() {
    assertThat(new ClusterHealth(cluster.state.getMap(), null, Set.of()).computeState())
        .isEqualTo(HealthState.DEGRADED);
    assertThat(new ClusterHealth(cluster.state.getMap(), null, Set.of(2)).computePartitionHealth(0))
        .isEqualTo(
            new PartitionHealth(
                HealthState.UNAVAILABLE,
                "node-2 is unreachable; failover needs a manager leader, and none answers"));
  }

  @Test
  void explainsMissingPlacement() {
    cluster = new ClusterFixture(new ClusterSettings(2, 3));
    cluster.addNode("host", "");
    cluster.addNode("host", "");
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("waits for 3 nodes; 2 are up");
    cluster.addNode("host", "");
    assertThat(createHealth().computePartitionHealth(0).reason())
        .contains("needs nodes on 3 hosts");
  }

  private ClusterHealth createHealth() {
    ClusterState state = cluster.state;
    ManagerStatus.Builder status = ManagerStatus.newBuilder().setSettings(state.getSettings());
    ManagerMessages.addLosses(state, status);
    return new ClusterHealth(state.getMap(), status.build(), Set.of());
  }
}
