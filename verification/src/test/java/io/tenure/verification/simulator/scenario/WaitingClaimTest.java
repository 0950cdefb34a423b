package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClaimedKey;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim's wait is independent of the call timeout, and ends with its cancellation. */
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesNoAttemptForACancelledWait(boolean closesClient) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    TenureClient client = cluster.connectClient().getApi();
    cluster.awaitResult(client.putAsync("{jobs}/other", "value"));
    LockOptions options = LockOptions.defaults().waitUpTo(Duration.ofSeconds(4));
    DeadLetterPolicy deadLetter = new DeadLetterPolicy(2, "{jobs}/dead/");
    TenureClient worker = cluster.connectClient().getApi();
    var claims =
        Stream.generate(() -> worker.claimNextAsync("{jobs}/queue/", options, deadLetter))
            .limit(3)
            .toList();
    cluster.runFor(Duration.ofMillis(100));
    if (closesClient) {
      var _ = worker.closeAsync();
    } else {
      claims.forEach(claim -> claim.cancel(false));
    }
    cluster.runFor(Duration.ofMillis(100));

    cluster.awaitResult(client.putAsync("{jobs}/queue/1", "value"));
    assertThat(cluster.awaitResult(client.claimNextAsync("{jobs}/queue/", options, deadLetter)))
        .map(ClaimedKey::attempt)
        .contains(1L);
  }
}
