package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedReader;
import io.tenure.client.WatchOptions;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two gateways of eight nodes, of which only three have a replica. */
class IsolatedGatewayTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 8;
            spec.gatewayCount = 2;
          });
  private final SimulatedGateway gateway = cluster.getGateways().getFirst();

  @Test
  void failsItsProbeAndMovesItsClientsWhileItIsCutOffWithOneNode() {
    SimulatedClient worker =
        cluster.startClient(cluster.createClientOptions(cluster.getGateways()));
    cluster.awaitResult(worker.getConnection());
    FeedReader watch = cluster.awaitResult(worker.getApi().watchAsync(WatchOptions.key("key")));
    cluster.awaitResult(watch.pollAsync(Duration.ofSeconds(1)));
    SimulatedNode primary = cluster.getPrimary(0);

    cluster.partitionNetwork(
        List.of(gateway, primary),
        cluster.getServers().stream().filter(server -> !server.equals(primary)).toList());
    cluster.partitionNetwork(List.of(primary), cluster.getGateways().subList(1, 2));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(gateway.getGateway().findReadinessError()).contains("reaches only nodes");
    assertThat(gateway.getGateway().measureUsage().clientCount()).isZero();
    cluster.awaitResult(cluster.connectClient().getApi().putAsync("key", "value"));
    assertThat(cluster.awaitResult(watch.pollAsync(Duration.ofSeconds(1))).orElseThrow().changes())
        .map(Change::key)
        .containsExactly("key");

    cluster.healNetwork();
    cluster.runUntil(() -> gateway.getGateway().findReadinessError() == null);
  }

  @Test
  void staysReadyWithoutManagersAlthoughMostNodesAreIsolated() {
    cluster.getManagers().forEach(SimulatedManager::kill);

    for (int count = 0; count < 1_000; count++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(gateway.getGateway().findReadinessError()).isNull();
    }
  }
}
