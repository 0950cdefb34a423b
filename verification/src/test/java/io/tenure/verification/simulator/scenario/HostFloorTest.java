package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.Member;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R3 counts hosts. B is down, and A's replica is moving to another node of A's host. */
class HostFloorTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, spec -> spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1));
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode nodeA = cluster.getPrimary(0);
  private final SimulatedNode nodeB = cluster.getSecondaries(0).getFirst();
  private final SimulatedNode nodeC = cluster.getSecondaries(0).getLast();
  private final SimulatedNode neighbor = cluster.addNode(nodeA.getName());

  @BeforeEach
  void startMoveWithinHost() {
    cluster.runUntil(() -> neighbor.findReplicas() != null);
    nodeB.kill();
    cluster.awaitResult(cluster.getOperator().setLifecycle(nodeA, NodeLifecycle.DRAINING));
    cluster.runUntil(() -> getInSync().contains(neighbor.getMember()));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.awaitResult(client.putAsync("key", "first"));
    assertThat(getInSync())
        .containsExactlyInAnyOrder(nodeA.getMember(), neighbor.getMember(), nodeC.getMember());
  }

  @Test
  void commitsNothingAfterLastOtherHostHasFailed() {
    nodeC.kill();
    assertWaitsForSecondHost();
  }

  @Test
  void keepsStuckSecondaryOfLastOtherHost() {
    assertThat(cluster.getPrimary(0)).isNotEqualTo(nodeC);
    nodeC.getDisk().setSyncStuck(true);
    assertWaitsForSecondHost();
  }

  @Test
  void replacesLastOtherHostWithoutRebuildDelay() {
    SimulatedNode spare = cluster.addNode();
    cluster.runUntil(() -> spare.findReplicas() != null);
    nodeC.kill();
    cluster.runUntil(() -> getInSync().contains(spare.getMember()), Duration.ofSeconds(3));
  }

  private void assertWaitsForSecondHost() {
    CompletableFuture<Long> put = client.putAsync("key", "second");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(put).isNotDone();

    nodeB.start();
    cluster.awaitResult(put);
    assertThat(getInSync()).contains(nodeB.getMember());
  }

  private List<Member> getInSync() {
    return cluster.getConfig(0).inSync();
  }
}
