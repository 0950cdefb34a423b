package io.tenure.verification.simulator.scenario;

import static io.tenure.gateway.forward.GatewayCounters.Event.REQUESTS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lock holders leave a gateway that answers but is seconds behind, and only for a faster one. */
class SlowGatewayTest extends GatewayScenario {
  private static final int WORKER_COUNT = 4;

  private final SimulatedGateway preferred = cluster.getGateways().getFirst();
  private final SimulatedGateway standby = cluster.getGateways().getLast();
  private final List<SimulatedClient> hosts =
      Stream.generate(() -> connectWorker(cluster.getGateways())).limit(WORKER_COUNT).toList();
  private final List<TenureClient> workers = hosts.stream().map(SimulatedClient::getApi).toList();
  private final List<Lock> locks =
      IntStream.range(0, WORKER_COUNT)
          .mapToObj(
              index -> {
                cluster.runFor(ofMillis(600)); // Spreads the renewals.
                return workers.get(index).acquireLockAsync("lock-" + index, LockOptions.defaults());
              })
          .map(cluster::awaitResult)
          .toList();

  SlowGatewayTest() {
    offerLoad(ofSeconds(5), List.of(), List.of());
  }

  @Test
  void keepsLeasesWhenTheGatewayFallsBehind() {
    offerLoad(ofSeconds(30), List.of(preferred), hosts);

    assertThat(locks).allMatch(Lock::isHeld);
  }

  @Test
  void staysIfTheStandbyIsAsSlow() {
    offerLoad(ofSeconds(8), cluster.getGateways(), hosts);

    assertThat(getCount(standby, REQUESTS)).isZero();
  }

  @Test
  void staysWhileThePrimaryDelaysRenewals() {
    offerLoad(ofSeconds(8), List.of(cluster.getPrimary(0)), List.of(preferred));

    assertThat(getCount(standby, REQUESTS)).isZero();
  }

  /** The delay from each source to each target grows by half a second per second, without a gap. */
  private void offerLoad(
      Duration duration,
      List<? extends SimulatedHost> sources,
      List<? extends SimulatedHost> targets) {
    for (long step = 0; step < duration.dividedBy(ofMillis(20)); step++) {
      for (SimulatedHost source : sources) {
        for (SimulatedHost target : targets) {
          cluster
              .getNetwork()
              .setExtraDelay(source.getMachine(), target.getMachine(), ofMillis(10 * step));
        }
      }
      for (TenureClient worker : workers) {
        var _ = worker.getAsync("key");
      }
      cluster.runFor(ofMillis(20));
    }
  }
}
