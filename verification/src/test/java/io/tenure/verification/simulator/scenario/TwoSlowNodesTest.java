package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.simulation.LoopStall;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The budget of one node goes to a node whose loop runs once a second, not to a slow disk. */
class TwoSlowNodesTest {
  private static final int PARTITION_COUNT = 12;

  @Test
  void evictsSlowerOfThreeNodes() {
    assertSlowerNodeIsEvicted(3);
  }

  @Test
  void evictsSlowerOfFiveNodes() {
    assertSlowerNodeIsEvicted(5);
  }

  private static void assertSlowerNodeIsEvicted(int nodeCount) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = nodeCount;
              spec.partitionCount = PARTITION_COUNT;
            });
    writeRepeatedly(cluster, cluster.connectClient().getApi(), 0);
    SimulatedNode slow = cluster.getNodes().getFirst();
    SimulatedNode starved = cluster.getNodes().getLast();
    slow.getDisk().setSyncLatency(ofMillis(40), ofMillis(60));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(countInSync(cluster, slow)).isZero();

    for (int second = 0; second < 30; second++) {
      starved.getProcess().setLoopStall(LoopStall.COMPUTING);
      cluster.runFor(ofMillis(990));
      starved.getProcess().setLoopStall(LoopStall.NONE);
      cluster.runFor(ofMillis(10));
      if (second >= 15) {
        assertThat(countInSync(cluster, starved)).as("replicas after %d s", second).isZero();
      }
    }
  }

  private static long countInSync(SimulatedCluster cluster, SimulatedNode node) {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partition -> cluster.getConfig(partition).inSync().contains(node.getMember()))
        .count();
  }

  private static void writeRepeatedly(SimulatedCluster cluster, TenureClient client, int index) {
    var _ = client.putAsync("key-" + index % 500, "value");
    cluster
        .getSimulation()
        .schedule(ofMillis(10), () -> writeRepeatedly(cluster, client, index + 1));
  }
}
