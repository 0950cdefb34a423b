package io.tenure.client.internal.link;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.facade.Clients;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Operation;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow handshake is never abandoned, and one that waits in this process causes no others. */
class HandshakePhaseTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private Connection.Phase phase = Connection.Phase.ESTABLISHED;

  private final Network network =
      new Network() {
        @Override
        public Connection connect(Address address, ConnectionHandler handler) {
          Connection connection =
              new ConnectionFilter(cluster.clientProcess.getNetwork().connect(address, handler)) {
                @Override
                public Phase getPhase() {
                  return phase;
                }
              };
          connection.setHandler(handler);
          return connection;
        }

        @Override
        public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor) {
          throw new UnsupportedOperationException("a client does not listen");
        }
      };

  @Test
  void waitsInTheLocalQueueBeyondTheConnectTimeout() {
    phase = Connection.Phase.QUEUED;
    cluster.nodes.get(0).process.pause();
    CompletableFuture<TenureClient> client = connectAsync("node-0:1,node-1:1");
    cluster.simulation.runFor(ofSeconds(20));

    cluster.nodes.get(0).process.resume();

    assertThat(cluster.await(client).getStatistics().connectionAttempts()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"QUEUED,0", "CONNECTING,1"})
  void keepsASlowHandshakeForAnUrgentCall(Connection.Phase slowPhase, int expectedWatchCount) {
    TenureClient client = cluster.await(connectAsync("node-0:1"));
    phase = slowPhase;
    cluster.nodes.get(3).process.pause();
    var unused = client.renewLeaseAsync(LeaseIds.createLeaseId(3, 5));
    cluster.simulation.runFor(ofSeconds(15));

    cluster.nodes.get(3).process.resume();
    cluster.awaitAttempt(Operation.RenewLease.class, 0);

    assertThat(cluster.nodes.get(3).helloCount).isOne();
    assertThat(cluster.nodes.get(4).routeWatches).hasSize(expectedWatchCount);
  }

  private CompletableFuture<TenureClient> connectAsync(String endpoints) {
    return Clients.connectAsync(
        cluster.clientProcess.getEventLoop(), network, ClientOptions.endpoints(endpoints));
  }
}
