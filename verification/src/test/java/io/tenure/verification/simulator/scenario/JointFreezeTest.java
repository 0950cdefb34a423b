package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The default settings give right answers after freezes that no clock of a caller exposes (R8). */
class JointFreezeTest {
  private static final String KEY = "key";

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();
  private final TenureClient otherClient = cluster.connectClient().getApi();

  /** These reads would leave the primary with a read lease, if it had any. */
  @BeforeEach
  void readSteadily() {
    cluster.awaitResult(otherClient.putAsync(KEY, "old"));
    for (int index = 0; index < 30; index++) {
      cluster.runFor(ofMillis(5));
      cluster.awaitResult(client.getAsync(KEY));
    }
  }

  @Test
  void readsNoStaleValueAfterCallerWasFrozenWithPrimary() {
    primary.freeze();
    host.freeze();
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(primary) && cluster.isServing(0));
    cluster.awaitResult(otherClient.putAsync(KEY, "new"));
    cluster.partitionNetwork(
        List.of(primary, host),
        cluster.getServers().stream().filter(server -> !server.equals(primary)).toList());
    primary.unfreeze();
    host.unfreeze();

    CompletableFuture<Optional<KeyValue>> read = client.getAsync(KEY);
    cluster.runFor(ofMillis(100));
    cluster.healNetwork();

    assertThat(cluster.awaitResult(read).map(KeyValue::valueAsString)).contains("new");
  }

  @Test
  void keepsKeyForItsTtlAfterShortFreezeOfPrimary() {
    primary.freeze();
    cluster.runFor(ofMillis(35));
    primary.unfreeze();

    var _ = client.putAsync(KEY, "temporary", PutOptions.defaults().ttl(ofSeconds(2)));
    cluster.runFor(ofMillis(1_985));

    assertThat(cluster.awaitResult(client.getAsync(KEY))).isPresent();
  }
}
