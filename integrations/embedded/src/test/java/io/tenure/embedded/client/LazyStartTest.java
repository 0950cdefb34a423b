package io.tenure.embedded.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.ClientOptions;
import io.tenure.client.FeedOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.embedded.EmbeddedCluster;
import io.tenure.embedded.TenureExtension;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
final class LazyStartTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  @Test
  void servesClientThatWasCreatedWhileItsEndpointWasDown() throws Exception {
    EmbeddedCluster cluster = tenure.getCluster();
    ClientOptions options = ClientOptions.endpoints(cluster.getEndpoints().split(",", -1)[0]);
    cluster.stopNode(0);
    assertThatThrownBy(() -> TenureClient.connect(options))
        .isInstanceOf(UnavailableException.class);
    try (TenureClient unconnected = TenureClient.create(options.callTimeout(ofMillis(300)))) {
      assertThatThrownBy(() -> unconnected.get("key")).isInstanceOf(UnavailableException.class);
    }

    try (TenureClient client = TenureClient.create(options)) {
      Consumers consumers = new Consumers(client);
      CompletableFuture<Long> firstPut = client.putAsync("key", "first");
      CompletableFuture<Lock> lock = client.acquireLockAsync("lock");
      cluster.startNode(0);
      assertThat(client.put("key", "second")).isGreaterThan(firstPut.get());
      client.transaction().fencedBy(lock.get()).put("other", "").commit();
      assertThat(client.scan("")).map(KeyValue::key).containsExactly("key", "other");
      try (FeedConsumer consumer =
          consumers.openInstance("name", ConsumerOptions.of(FeedOptions.fromEarliest()))) {
        assertThat(consumer.poll(ofSeconds(60))).isNotEmpty();
      }
    }
  }
}
