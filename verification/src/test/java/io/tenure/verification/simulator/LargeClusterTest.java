package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reference cluster's size. {@code -Dtenure.nodes} and {@code -Dtenure.partitions} select
 * another.
 */
@Tag("slow")
class LargeClusterTest {
  private static final Logger LOG = LoggerFactory.getLogger(LargeClusterTest.class);
  private static final int CLUSTER_SIZE = Integer.getInteger("tenure.nodes", 150);
  private static final int PARTITION_COUNT = Integer.getInteger("tenure.partitions", 4096);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = CLUSTER_SIZE;
            spec.partitionCount = PARTITION_COUNT;
            spec.managerCount = 5;
            spec.zoneCount = 3;
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final Map<Integer, String> keysByPartition = new TreeMap<>();

  @Test
  void servesEveryPartitionThroughNodeZoneAndClusterFailures() {
    for (int i = 0; keysByPartition.size() < PARTITION_COUNT; i++) {
      keysByPartition.putIfAbsent(cluster.getPartition("key-" + i), "key-" + i);
    }
    writeEveryPartition("no fault");
    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();

    SimulatedNode pausedNode = cluster.getPrimary(0);
    pausedNode.pause();
    assertThat(writeEveryPartition("silent node")).isLessThan(Duration.ofSeconds(1));
    pausedNode.resume();
    awaitHealthy();

    List<SimulatedNode> zone =
        cluster.getNodes().stream()
            .filter(node -> node.findInfo().zone().equals(pausedNode.findInfo().zone()))
            .toList();
    zone.forEach(SimulatedNode::losePower);
    assertThat(writeEveryPartition("silent zone")).isLessThan(Duration.ofSeconds(3));
    assertThat(client.getStatistics().mapFetches()).isLessThanOrEqualTo(4);
    zone.forEach(SimulatedNode::start);
    awaitHealthy();

    cluster.getServers().forEach(SimulatedServer::losePower);
    cluster.getServers().forEach(SimulatedServer::start);
    awaitHealthy();
    var reads = keysByPartition.values().stream().map(client::getAsync).toList();
    reads.forEach(
        read ->
            assertThat(cluster.awaitResult(read).orElseThrow().value())
                .asString()
                .isEqualTo("silent zone"));
  }

  /** Returns the simulated time until every partition has acknowledged {@code value}. */
  private Duration writeEveryPartition(String value) {
    long startNanos = cluster.getNanos();
    keysByPartition.values().stream()
        .map(key -> client.putAsync(key, value))
        .toList()
        .forEach(cluster::awaitResult);
    Duration elapsed = Duration.ofNanos(cluster.getNanos() - startNanos);
    LOG.info("{}: every partition was written in {} ms", value, elapsed.toMillis());
    return elapsed;
  }

  /** Polls, because a check of every partition after every event would dominate the run. */
  private void awaitHealthy() {
    int elapsedMillis = 0;
    do {
      assertThat(elapsedMillis).as("milliseconds until healthy").isLessThan(30_000);
      cluster.runFor(Duration.ofMillis(100));
      elapsedMillis += 100;
    } while (!cluster.isHealthy());
    LOG.info("Healthy after {} ms", elapsedMillis);
  }
}
