package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeedStaleRouteTest extends FeedScenario {
  /** Below the silence timeout of a feed stream. */
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(300);

  private static final int MAX_OPEN_COUNT = 10;

  /** The client makes no other call, so only its readers can cause a refresh of the routes. */
  @Test
  void opensReaderWithShortTimeoutAfterPrimaryLostPower() {
    SimulatedClient host =
        cluster.startClient(cluster.createClientOptions().callTimeout(CALL_TIMEOUT));
    cluster.awaitResult(host.getConnection());
    SimulatedNode oldPrimary = cluster.getPrimary(0);
    oldPrimary.losePower();
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(oldPrimary) && cluster.isServing(0));

    boolean opened = false;
    for (int openCount = 0; openCount < MAX_OPEN_COUNT && !opened; openCount++) {
      CompletableFuture<FeedReader> reader = host.getApi().openFeedAsync(FeedOptions.fromLatest());
      cluster.runUntil(reader::isDone);
      opened = !reader.isCompletedExceptionally();
    }
    assertThat(opened).as("one of %d readers opened", MAX_OPEN_COUNT).isTrue();
  }
}
