package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.verification.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A named consumer needs 6 minutes for one record. */
class SlowRecordTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.retention = ofMinutes(60));
  private final TenureClient client = cluster.connectClient().getApi();
  private final ConsumerOptions options =
      ConsumerOptions.of(FeedOptions.fromEarliest().prefix("order/"));

  @Test
  void raisesDefaultProcessingTimeout() {
    FeedConsumer consumer = processRecordTwice(options);
    assertThat(cluster.awaitResult(consumer.pollAsync(ofSeconds(2)))).isEmpty();

    cluster.runFor(ofMinutes(13));
    assertThat(consumer.getPartitions()).as("partitions of a hung instance").isEmpty();
  }

  @Test
  void keepsConfiguredProcessingTimeout() {
    FeedConsumer consumer = processRecordTwice(options.processingTimeout(ofMinutes(5)));

    assertThat(consumer.getPartitions()).isEmpty();
  }

  private FeedConsumer processRecordTwice(ConsumerOptions instanceOptions) {
    cluster.awaitResult(client.putAsync("order/1", "new"));
    FeedConsumer consumer =
        cluster.awaitResult(new Consumers(client).openInstanceAsync("billing", instanceOptions));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cluster.awaitResult(consumer.pollAsync(ofSeconds(2)))).hasSize(1);
      cluster.runFor(ofMinutes(6));
      consumer.acknowledge();
    }
    return consumer;
  }
}
