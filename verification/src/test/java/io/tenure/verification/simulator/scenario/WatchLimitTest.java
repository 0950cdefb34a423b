package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedReader;
import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch that no replica has memory for fails with the name of the limit. */
class WatchLimitTest {
  private static final int MAX_WATCH_COUNT = 1_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void namesTheLimit(int gatewayCount) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.gatewayCount = gatewayCount;
              spec.nodeSettings.callerMemoryBytes = 256 << 10;
            });
    SimulatedClient host =
        gatewayCount == 0
            ? cluster.connectClient()
            : cluster.startClient(cluster.createClientOptions(cluster.getGateways()));
    cluster.awaitResult(host.getConnection());
    TenureClient client = host.getApi();

    CompletableFuture<FeedReader> watch;
    int watchCount = 0;
    do {
      watch = client.watchAsync(WatchOptions.key("job-" + watchCount));
      cluster.runUntil(watch::isDone);
    } while (!watch.isCompletedExceptionally() && ++watchCount < MAX_WATCH_COUNT);

    assertThat(watchCount).isStrictlyBetween(10, MAX_WATCH_COUNT);
    assertThat(watch.exceptionNow())
        .isInstanceOf(OverloadedException.class)
        .hasMessageContaining("caller_memory_bytes");
  }
}
