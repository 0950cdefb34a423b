package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.Member;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new node takes the id of a removed one, under a higher incarnation. */
class NodeIdReuseTest {
  private static final int PARTITION_COUNT = 4;

  @Test
  void replacesEveryNodeTwiceWithFourIds() {
    SimulatedCluster cluster = startCluster(ClusterMode.MAX_FEATURE_LEVEL);
    TenureClient client = cluster.connectClient().getApi();
    cluster.awaitResult(client.putAsync("key", "value"));

    for (int index = 0; index < 6; index++) {
      SimulatedNode added = addNode(cluster);
      removeNode(cluster, cluster.getNodes().get(index));
      assertThat(cluster.awaitResult(client.getAsync("key"))).isPresent();
      assertThat(added.getNodeId()).isLessThan(4);
    }

    cluster.getManagers().forEach(SimulatedManager::kill);
    cluster.getManagers().forEach(SimulatedManager::start);
    assertThat(addNode(cluster).getNodeId()).isLessThan(4);
    cluster.awaitHealthy();
  }

  @Test
  void continuesIncarnationsOfRemovedNode() {
    SimulatedCluster cluster = startCluster(ClusterMode.MAX_FEATURE_LEVEL);
    addNode(cluster);
    SimulatedNode removed = cluster.getNodes().getFirst();
    Member member = removed.getMember();
    removeNode(cluster, removed);

    assertThat(addNode(cluster).getMember())
        .isEqualTo(new Member(member.nodeId(), member.incarnation() + 1));
  }

  @Test
  void usesNewIdWhileManagerMayRunEarlierBuild() {
    SimulatedCluster cluster = startCluster(ClusterMode.MAX_FEATURE_LEVEL);
    addNode(cluster);
    removeNode(cluster, cluster.getNodes().getFirst());
    cluster.getManagers().getLast().kill();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(addNode(cluster).getNodeId()).isEqualTo(4);
  }

  @Test
  void usesNewIdAtPreviousFeatureLevel() {
    SimulatedCluster cluster = startCluster(ClusterMode.PREVIOUS_FEATURE_LEVEL);
    addNode(cluster);
    removeNode(cluster, cluster.getNodes().getFirst());

    assertThat(addNode(cluster).getNodeId()).isEqualTo(4);
  }

  private static SimulatedCluster startCluster(int featureLevel) {
    return SimulatedCluster.startCluster(
        1,
        spec -> {
          spec.partitionCount = PARTITION_COUNT;
          spec.featureLevel = featureLevel;
        });
  }

  private static SimulatedNode addNode(SimulatedCluster cluster) {
    SimulatedNode node = cluster.addNode();
    cluster.runUntil(() -> node.findReplicas() != null);
    return node;
  }

  /** Stops the node first, because the simulator takes the exit of a removed one for a crash. */
  private static void removeNode(SimulatedCluster cluster, SimulatedNode node) {
    cluster.awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.DRAINING));
    cluster.runUntil(
        () ->
            IntStream.range(0, PARTITION_COUNT)
                .noneMatch(
                    partition ->
                        cluster.getConfig(partition).assigned().contains(node.getNodeId())));
    cluster.runFor(Duration.ofSeconds(3));
    node.kill();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(
            cluster
                .awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.REMOVED))
                .hasError())
        .isFalse();
  }
}
