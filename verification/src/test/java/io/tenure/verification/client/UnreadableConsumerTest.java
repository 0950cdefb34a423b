package io.tenure.verification.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.protocol.Keys;
import io.tenure.verification.ClusterExtension;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A consumer's principal can write any value to its keys, which must affect only that consumer. */
class UnreadableConsumerTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(1, 1, Map.of(), /* secure= */ false);

  static Stream<Arguments> listValues() {
    return Stream.of(
        Arguments.of("/definition", "malformed".getBytes(UTF_8)),
        Arguments.of("/definition", "2".getBytes(UTF_8)),
        Arguments.of("/shard/0", "malformed".getBytes(UTF_8)),
        Arguments.of("/shard/0", PositionCursor.createPlaceholder(new UUID(1, 1), 1).toBytes()));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void reportsExportsAndDeletesDespiteAnUnreadableConsumer(String keySuffix, byte[] value) {
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
      Consumers consumers = new Consumers(client);
      for (String name : List.of("billing", "reports")) {
        consumers.openInstance(name, ConsumerOptions.of(FeedOptions.fromLatest())).close();
      }
      Transaction transaction = client.transaction();
      InternalWrites.addPut(transaction, Keys.getConsumerKeyPrefix("reports") + keySuffix, value);
      transaction.commit();

      assertThat(consumers.listStatuses())
          .map(ConsumerStatus::name)
          .containsExactly("billing", "reports");
      assertThat(consumers.listWarnings())
          .singleElement()
          .asString()
          .contains("reports has an unreadable");
      assertThat(consumers.exportDefinitions()).containsKey("billing");
      assertThat(consumers.deleteConsumer("reports")).isTrue();
      assertThat(consumers.listWarnings()).isEmpty();
    }
  }
}
