package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A claim's wait is independent of the call timeout. */
class WaitingClaimTest {
  @Test
  void returnsNothingFromAnEmptyQueueWithAShortCallTimeout() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    cluster.awaitResult(cluster.connectClient().getApi().putAsync("key", "value"));
    TenureClient client =
        cluster.awaitResult(
            cluster
                .startClient(cluster.createClientOptions().callTimeout(Duration.ofMillis(120)))
                .getConnection());
    LockOptions options = LockOptions.defaults().waitUpTo(Duration.ofSeconds(4));
    assertThat(cluster.awaitResult(client.claimNextAsync("{jobs}/", options))).isEmpty();
  }
}
