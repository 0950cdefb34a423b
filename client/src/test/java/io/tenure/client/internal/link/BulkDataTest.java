package io.tenure.client.internal.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.feed.Watches;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A renewal whose response waits behind other inbound data takes a second connection. */
class BulkDataTest {
  private static final long LEASE_ID = LeaseIds.createLeaseId(0, 5);
  private static final int BYTES_PER_MILLISECOND = 500;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<SlowConnection> connections = new ArrayList<>();

  /** While it is busy, it delivers no frame of the node. */
  private static final class SlowConnection extends ConnectionFilter {
    boolean busy;
    int partialFrameBytes;

    SlowConnection(Connection connection) {
      super(connection);
    }

    @Override
    public int getPartialFrameBytes() {
      return partialFrameBytes;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (!busy) {
        super.onFrame(type, body);
      }
    }

    void deliverPush(int byteCount) {
      super.onFrame(FrameTypes.WATCH_PUSH, new ByteReader(new byte[byteCount]));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsItsLockBehindPushesOrOneLongFrame(boolean pushes) {
    cluster.script =
        attempt ->
            attempt.getOperation() instanceof Mutation.Acquire
                ? new Result.LockGranted(5, LEASE_ID, 10_000)
                : new Result.LeaseGranted(LEASE_ID, 10_000, 10_000);
    TenureClient client = connectClient();
    Clients.getEngine(client).getLinks().setPushListener(new Watches(Clients.getEngine(client)));
    Lock lock = cluster.await(client.acquireLockAsync(cluster.getKey(0)));
    SlowConnection first = connections.get(0);
    first.busy = true;

    for (int step = 0; step < 200; step++) {
      cluster.simulation.runFor(ofMillis(50));
      if (pushes) {
        cluster
            .clientProcess
            .getEventLoop()
            .execute(() -> first.deliverPush(50 * BYTES_PER_MILLISECOND));
      } else {
        first.partialFrameBytes += 50 * BYTES_PER_MILLISECOND;
      }
      assertThat(lock.timeLeft()).isGreaterThan(ofSeconds(5));
    }
    assertThat(first.isOpen()).isTrue();
  }

  private TenureClient connectClient() {
    Network filtered =
        new Network() {
          @Override
          public Connection connect(Address address, ConnectionHandler handler) {
            SlowConnection slow =
                new SlowConnection(cluster.clientProcess.getNetwork().connect(address, handler));
            slow.setHandler(handler);
            connections.add(slow);
            return slow;
          }

          @Override
          public Closeable listen(
              Address address, Function<Connection, ConnectionHandler> acceptor) {
            throw new UnsupportedOperationException("a client does not listen");
          }
        };
    return cluster.await(
        Clients.connectAsync(
            cluster.clientProcess.getEventLoop(), filtered, ScriptedCluster.createOptions()));
  }
}
