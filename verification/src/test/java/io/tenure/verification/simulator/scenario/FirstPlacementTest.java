package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cold JVM is silent while it opens its replicas of the first placement. */
class FirstPlacementTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, new ClusterSpec());

  @Test
  void keepsPrimariesOfNodeThatOpensItsReplicasSlowly() {
    pauseNodeAtPlacement(ofMillis(1500));

    assertThat(listConfigs()).allMatch(config -> config.primaryEpoch() == 1);
  }

  @Test
  void replacesPrimariesOfNodeThatStaysSilent() {
    pauseNodeAtPlacement(ofSeconds(6));

    assertThat(listConfigs()).anyMatch(config -> config.primaryEpoch() > 1);
  }

  @Test
  void replacesPrimariesAtOnceAfterTheyHaveServed() {
    cluster.start();
    cluster.runFor(ofMillis(10));
    SimulatedNode node = cluster.getPrimary(0);

    node.pause();

    cluster.runUntil(() -> cluster.getPrimary(0) != node && cluster.isServing(0), ofSeconds(1));
  }

  /** Starts the cluster, and pauses a primary when the manager has placed the partitions. */
  private void pauseNodeAtPlacement(Duration duration) {
    schedulePause(duration);
    cluster.start();
    assertThat(cluster.getNanos()).isGreaterThan(duration.toNanos());
  }

  private void schedulePause(Duration duration) {
    if (cluster.getMap().getPartitionCount() > 0 && cluster.getMap().findConfig(0) != null) {
      SimulatedNode node = cluster.getPrimary(0);
      node.pause();
      cluster.getSimulation().schedule(duration, node::resume);
    } else {
      cluster.getSimulation().schedule(ofNanos(100_000), () -> schedulePause(duration));
    }
  }

  private List<PartitionConfig> listConfigs() {
    return IntStream.range(0, cluster.getSpec().partitionCount)
        .mapToObj(cluster::getConfig)
        .toList();
  }
}
