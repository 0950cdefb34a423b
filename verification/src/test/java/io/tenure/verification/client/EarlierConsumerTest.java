package io.tenure.verification.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.protocol.Keys;
import io.tenure.verification.ClusterExtension;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The managers learn of a consumer of release 0.1.0 although none of its instances opens. */
class EarlierConsumerTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(1, 1, Map.of(), /* secure= */ false);

  @Test
  @Timeout(120)
  void registersAConsumerWhenItIsListed() {
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
      String keyPrefix = Keys.getConsumerKeyPrefix("billing");
      String start = PositionCursor.createPlaceholder(client.getClusterId(), 1).toString();
      Transaction transaction = client.transaction();
      InternalWrites.addPut(
          transaction,
          keyPrefix + "/definition",
          String.join("\n", "1", start, "PUT", "").getBytes(UTF_8));
      transaction.commit();

      // A listing waits only briefly for the managers. This key follows their answer.
      for (int round = 0; round < 30 && client.get(keyPrefix + "/registered").isEmpty(); round++) {
        assertThat(new Consumers(client).listWarnings()).isEmpty();
      }
      assertThat(client.get(keyPrefix + "/registered")).isPresent();
    }
  }
}
