package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.core.Counters;
import io.tenure.core.admission.CommitWindow;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadedConsumerTest {
  private static final int PARTITION_COUNT = 32;

  @Test
  void getsEveryShardFromNodeThatRefusesPartOfEachBurst() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);
    cluster.getNodes().forEach(node -> fillCommitQueue(cluster, node, 2 << 10));
    TenureClient client = cluster.connectClient().getApi();
    FeedConsumer consumer =
        cluster.awaitResult(
            new Consumers(client)
                .openInstanceAsync("consumer", ConsumerOptions.of(FeedOptions.fromEarliest())));

    long endNanos = cluster.getNanos() + Duration.ofSeconds(30).toNanos();
    while (cluster.getNanos() < endNanos) {
      cluster.awaitResult(consumer.pollAsync(Duration.ofSeconds(1)));
    }

    assertThat(cluster.getCount(Counters.Event.OVERLOAD_REFUSALS)).isPositive();
    assertThat(consumer.getPartitions()).hasSize(PARTITION_COUNT);
  }

  /** Adds a blocked partition's records, so that writes beyond {@code freeBytes} are refused. */
  private static void fillCommitQueue(SimulatedCluster cluster, SimulatedNode node, int freeBytes) {
    CommitWindow window = node.getAdmission().commitWindow();
    CommitWindow.PartitionShare blocked = window.createShare();
    blocked.addRecord((int) (2 * cluster.getSpec().nodeSettings.maxUncommittedBytes - freeBytes));
    cluster.runUntil(
        () -> {
          blocked.handleTick(Long.MAX_VALUE);
          return window.hasRoom();
        });
  }
}
