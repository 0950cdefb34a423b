package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullDiskPlacementTest {
  private static final int PARTITION_COUNT = 16;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);

  @Test
  void newNodeGetsReplicasOnlyOnceItsDiskHasSpace() {
    SimulatedNode node = cluster.addNode();
    node.kill();
    node.setFreeBytes(1 << 20);
    cluster.getSpec().nodeSettings.diskReserveBytes = 2 << 20;
    node.start();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(hasReplica(node)).isFalse();

    node.setFreeBytes(1L << 40);
    cluster.runUntil(() -> hasReplica(node));
  }

  private boolean hasReplica(SimulatedNode node) {
    return IntStream.range(0, PARTITION_COUNT)
        .anyMatch(partition -> cluster.getConfig(partition).assigned().contains(node.getNodeId()));
  }
}
