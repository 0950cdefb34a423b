package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleClientTest {
  /** After 8 idle minutes, the client has no connection. */
  @ParameterizedTest
  @CsvSource({"PT0S,PT5S", "PT8M,PT4M"})
  void keepsWorkingAfterAllNodesWereReplaced(Duration idleTime, Duration replacementTime) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    TenureClient client = cluster.connectClient().getApi();
    long version = cluster.awaitResult(client.putAsync("key", "earlier"));
    cluster.runFor(idleTime);

    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      SimulatedNode successor = cluster.addNode();
      cluster.runFor(replacementTime);
      cluster.awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.DRAINING));
      cluster.runUntil(() -> !cluster.getConfig(0).assigned().contains(node.getNodeId()));
      assertThat(cluster.getConfig(0).assigned()).contains(successor.getNodeId());
      node.kill();
    }

    assertThat(cluster.awaitResult(client.putAsync("key", "later"))).isGreaterThan(version);
  }
}
