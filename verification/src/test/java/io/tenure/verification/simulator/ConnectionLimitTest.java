package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.runtime.ByteReader;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private static final int MAX_CONNECTIONS = 4;

  /** Sessions of 2 KiB may take a quarter of the buffers, which are a third of the memory. */
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, spec -> spec.nodeSettings.callerMemoryBytes = MAX_CONNECTIONS * (24 << 10));

  private final SimulatedNode node = cluster.getPrimary(0);

  @Test
  void floodOfSilentConnectionsDisplacesNeitherAClientNorAPeer() {
    RawConnection client = openConnection();
    sendProbe(client);
    List<RawConnection> flood = Stream.generate(this::openConnection).limit(100).toList();
    cluster.getSecondaries(0).getFirst().restart();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.awaitHealthy();

    assertThat(flood).filteredOn(connection -> !connection.isClosed()).hasSize(MAX_CONNECTIONS - 1);
    assertThat(client.isClosed()).isFalse();
  }

  @Test
  void refusesANewConnectionUntilAnotherIsIdle() {
    List<RawConnection> clients =
        Stream.generate(this::openConnection).limit(MAX_CONNECTIONS).toList();
    clients.forEach(ConnectionLimitTest::sendProbe);
    byte[] refusal = openConnection().getBodies(FrameTypes.REFUSAL).getFirst();
    assertThat(Refusal.decode(new ByteReader(refusal)).message())
        .contains("limit of 4 connections", "caller_memory_bytes");

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(openConnection().getBodies(FrameTypes.WELCOME)).hasSize(1);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(clients).filteredOn(RawConnection::isClosed).containsExactly(clients.getFirst());
  }

  private RawConnection openConnection() {
    return new RawConnection(
        cluster, node.getAddress(), new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE));
  }

  private static void sendProbe(RawConnection connection) {
    connection.sendFrames(List.of(new ClockProbe(1, 2)));
  }
}
