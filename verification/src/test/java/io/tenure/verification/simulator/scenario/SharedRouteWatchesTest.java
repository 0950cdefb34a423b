package io.tenure.verification.simulator.scenario;

import static io.tenure.gateway.forward.GatewayCounters.Event.NODE_CONNECTION_FAILURES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A gateway watches a stalled partition at those of its replicas that are up. */
class SharedRouteWatchesTest extends GatewayScenario {
  private final SimulatedGateway gateway = cluster.getGateways().getFirst();
  private final TenureClient worker = connectWorker(List.of(gateway)).getApi();

  @Test
  void skipsAnInSyncReplicaWhileItIsDown() {
    List<SimulatedNode> secondaries = cluster.getSecondaries(0);
    secondaries.getFirst().kill();
    cluster.runFor(ofSeconds(3));
    secondaries.getLast().kill(); // It stays in sync, as the last secondary.
    cluster.runFor(ofSeconds(5));
    long failureCount = getCount(gateway, NODE_CONNECTION_FAILURES);

    CompletableFuture<Long> put = worker.putAsync("key", "value");
    cluster.runFor(ofSeconds(3));

    assertThat(put).isNotDone();
    assertThat(getCount(gateway, NODE_CONNECTION_FAILURES)).isEqualTo(failureCount);
  }

  @Test
  void repeatsAWatchAfterItsConnectionHasFailed() {
    cluster.awaitResult(worker.getAsync("key"));
    cluster.runFor(ofSeconds(1));
    SimulatedNode secondary = cluster.getSecondaries(0).getFirst();
    FrameRules.Rule watches =
        rules.countFrames(
            selectEnvelopes(gateway, FrameTypes.ROUTE_WATCH)
                .and(frame -> frame.target().equals(secondary.getMachine())));
    cluster.blockLink(secondary, gateway);
    cluster.getManagers().forEach(manager -> manager.pause());
    cluster.getPrimary(0).pause();
    var _ = worker.putAsync("key", "value");
    cluster.runFor(ofSeconds(1));
    assertThat(watches.getMatchCount()).isOne();

    cluster.runFor(ofSeconds(2));
    cluster.unblockLink(secondary, gateway);
    cluster.runFor(ofMillis(1_500)); // The client repeats its own watch only after 5 s.

    assertThat(watches.getMatchCount()).isEqualTo(2);
  }
}
