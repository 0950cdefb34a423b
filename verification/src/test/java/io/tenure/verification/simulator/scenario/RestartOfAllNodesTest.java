package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which nodes become primaries after all of them have restarted. */
class RestartOfAllNodesTest {
  private static final int PARTITION_COUNT = 60;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);
  private final TenureClient client = cluster.connectClient().getApi();

  @BeforeEach
  void writeToRunningCluster() {
    writeToEveryPartition();
    cluster.runFor(ofSeconds(30));
  }

  /** The node that stops first is evicted, so that R7 cannot promote it. */
  @ParameterizedTest
  @CsvSource({"0,false", "100,false", "0,true", "100,true"})
  void balancesPrimariesAtOnce(int stopIntervalMillis, boolean restartsManagers) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      cluster.runFor(ofMillis(stopIntervalMillis));
    }
    if (restartsManagers) {
      cluster.getManagers().forEach(manager -> manager.restart());
    }
    for (SimulatedNode node : cluster.getNodes()) {
      node.start();
      cluster.runFor(ofMillis(300));
    }
    writeToEveryPartition();
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.getNodes().stream().map(this::countPrimaries))
        .allSatisfy(count -> assertThat(count).isBetween(17L, 23L));
  }

  @Test
  void servesBesideNodeThatReachesOnlyTheManagers() {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::kill);
    cluster.partitionNetwork(nodes.subList(0, 1), nodes.subList(1, 3));
    cluster.runFor(ofSeconds(1));
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(ofSeconds(3));

    assertThat(IntStream.range(0, PARTITION_COUNT)).allMatch(cluster::isServing);
    writeToEveryPartition();
  }

  private void writeToEveryPartition() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      cluster.awaitResult(client.putAsync(cluster.findHashTag(partition), "value"));
    }
  }

  private long countPrimaries(SimulatedNode node) {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partition -> cluster.getConfig(partition).primary().equals(node.getMember()))
        .count();
  }
}
