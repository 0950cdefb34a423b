package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's requests through a gateway, which passes them to a random node. */
class GatewayAdminTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void answersTheRemovalOfARunningNode(long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            seed,
            spec -> {
              spec.nodeCount = 4;
              spec.gatewayCount = 1;
            });
    SimulatedNode node = cluster.getNodes().getLast();
    cluster.awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.DRAINING));
    cluster.runFor(Duration.ofSeconds(30));

    cluster
        .getSimulation()
        .setFailureHandler(
            (_, failure) ->
                assertThat(failure).hasMessageContaining("was removed from the cluster"));

    AdminRequest removal =
        AdminRequest.newBuilder()
            .setLifecycle(
                LifecycleRequest.newBuilder()
                    .setNodeName(node.getName())
                    .setLifecycle(NodeLifecycle.REMOVED))
            .build();
    AdminReply reply =
        cluster.awaitResult(
            cluster
                .getOperator()
                .sendRequest(removal, cluster.getGateways().getFirst().getAddress()));

    assertThat(reply.getError().getMessage()).isEmpty();
  }
}
