package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.RefusedException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.runtime.Address;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.verification.simulator.SimulatedHost;
import java.io.Closeable;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A gateway whose established connections work, but whose new handshakes fail. */
class GatewayCertificateTest extends GatewayScenario {
  private final SimulatedProcess process = cluster.connectClient().getProcess();
  private final Set<Address> expiredAddresses = new HashSet<>();
  private final TenureClient worker =
      cluster.awaitResult(
          Clients.connectAsync(
              process.getEventLoop(),
              new FailingNetwork(),
              cluster.createClientOptions(cluster.getGateways())));

  private final class FailingNetwork implements Network {
    @Override
    public Connection connect(Address address, ConnectionHandler handler) {
      Connection connection = process.getNetwork().connect(address, handler);
      if (expiredAddresses.contains(address)) {
        process
            .getEventLoop()
            .execute(
                () -> {
                  if (connection.isOpen()) {
                    connection.close();
                    handler.onClose(CloseReason.TLS_FAILURE, "the peer's certificate has expired");
                  }
                });
      }
      return connection;
    }

    @Override
    public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor) {
      throw new UnsupportedOperationException("a client does not listen");
    }
  }

  @Test
  void readsTheFeedThroughTheOtherGateway() {
    putValue("key", "value");
    expiredAddresses.add(cluster.getGateways().getFirst().getAddress());
    FeedReader reader = cluster.awaitResult(worker.openFeedAsync(FeedOptions.fromEarliest()));
    assertThat(cluster.awaitResult(reader.pollAsync(ofSeconds(5))).orElseThrow().changes())
        .map(Change::key)
        .containsExactly("key");
  }

  @Test
  void namesAGatewayIfAllOfThemFail() {
    cluster.getGateways().forEach(gateway -> expiredAddresses.add(gateway.getAddress()));
    assertThatThrownBy(() -> cluster.awaitResult(worker.openFeedAsync(FeedOptions.fromEarliest())))
        .hasMessageContainingAll("gateway", "certificate has expired");
  }

  @Test
  void reportsTheRefusalToACallWhoseNodeLinkIsInBackoff() {
    cluster.awaitResult(worker.putAsync("key", "value"));
    cluster.getNodes().forEach(SimulatedHost::kill);
    CompletableFuture<?> get = worker.getAsync("key");
    cluster.runFor(ofSeconds(1));
    assertThat(get).isNotDone();

    cluster.getGateways().forEach(gateway -> expiredAddresses.add(gateway.getAddress()));
    cluster.getGateways().forEach(SimulatedHost::kill);

    Throwable failure = cluster.awaitResult(get.handle((_, cause) -> cause));
    assertThat(failure)
        .isExactlyInstanceOf(RefusedException.class)
        .hasMessageContaining("certificate has expired");
  }
}
