package io.tenure.verification.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with 1,200 subscribed partitions, which checks them in slices (R14). */
class ManyFeedsTest {
  private final FakeCluster cluster = new FakeCluster(1, 3_600);
  private final FakeNode node = cluster.nodes.getFirst();
  private final FeedConsumer consumer = cluster.startConsumer(FeedOptions.fromEarliest());

  @Test
  void redirectsReaderOfOneStaleReplica() {
    cluster.runForMillis(1_000);
    node.setApplying(false);
    node.stalePartition = 3_597;

    assertDelivery(500, 3_597);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_800, 3_597})
  void redirectsReaderOfOneStaleReplicaAtOnceAfterChange(int partition) {
    cluster.runForMillis(1_000);
    node.setApplying(false);
    node.stalePartition = partition;
    node.recentChange = true;

    assertDelivery(200, partition);
  }

  @Test
  void redirectsReaderOfAllReplicasAfterFirstSlice() {
    cluster.runForMillis(1_000);
    node.setApplying(false);
    node.current = false;

    assertDelivery(200, 0, 1_800, 3_597);
  }

  private void assertDelivery(long timeoutMillis, int... partitions) {
    for (int partition : partitions) {
      cluster.commitPut(partition, "key", 1);
    }
    cluster.runForMillis(timeoutMillis);
    assertThat(consumer.getChangePositions())
        .hasSize(partitions.length)
        .containsExactlyInAnyOrderElementsOf(cluster.getChangePositions(_ -> true));
  }
}
