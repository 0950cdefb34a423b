package io.tenure.core.manager.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.protocol.Limits;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Message;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MapPublisherTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop =
      simulation.addMachine("manager").startProcess("manager").getEventLoop();
  private final ClusterFixture cluster = ClusterFixture.createPlaced(Limits.MAX_PARTITIONS, 3);
  private final MapPublisher publisher = new MapPublisher(loop, cluster.state);

  @Test
  void boundsQueuedBytesAndLetsSmallDeltaPass() {
    List<QueueingConnection> connections =
        IntStream.range(0, 1000).mapToObj(_ -> sendMap(0)).toList();
    long previousVersion = cluster.state.getVersion();
    cluster.addNode("new-host", "");
    QueueingConnection current = sendMap(previousVersion);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(connections.stream().mapToLong(QueueingConnection::getQueuedBytes).sum())
        .isBetween(1L << 20, 9L << 20);
    assertThat(current.frameCount).isEqualTo(1);

    simulation.setEventHook(() -> connections.forEach(connection -> connection.queuedBytes = 0));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(connections)
        .allMatch(connection -> connection.frameCount == 1 && !connection.closed);
  }

  @Test
  void closesStalledSessionsThatDelayOthers() {
    List<QueueingConnection> connections =
        IntStream.range(0, 30).mapToObj(_ -> sendMap(0)).toList();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(connections.getFirst().closed).isTrue();
    assertThat(connections.getLast().frameCount).isEqualTo(1);
    assertThat(connections.getLast().closed).isFalse();
  }

  @Test
  void failedNodesDelayNoOtherSession() {
    List<NodeSession> deadSessions = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      NodeSession session = new NodeSession(new QueueingConnection(), true, 0, _ -> {});
      session.member = cluster.state.getMember(2);
      deadSessions.add(session);
    }
    loop.execute(() -> deadSessions.forEach(publisher::pushMap));
    QueueingConnection live = sendMap(0);
    simulation.runFor(Duration.ofMillis(10));
    assertThat(live.frameCount).isZero();

    cluster.setLiveness(2, Liveness.DOWN);
    loop.execute(() -> deadSessions.forEach(publisher::cancelLargeDeltas));
    loop.execute(() -> deadSessions.forEach(publisher::pushMap));
    simulation.runFor(Duration.ofMillis(10));
    assertThat(live.frameCount).isEqualTo(1);
    assertThat(((QueueingConnection) deadSessions.getLast().getConnection()).frameCount).isZero();
  }

  private QueueingConnection sendMap(long baseVersion) {
    QueueingConnection connection = new QueueingConnection();
    NodeSession session = new NodeSession(connection, true, 0, _ -> {});
    session.sentMapVersion = baseVersion;
    loop.execute(() -> publisher.sendMap(session));
    return connection;
  }

  /** A connection whose queue drains only when the test empties it. */
  private static final class QueueingConnection implements Connection {
    long queuedBytes;
    int frameCount;
    boolean closed;

    @Override
    public void send(Message message) {
      ByteWriter writer = new ByteWriter();
      message.encode(writer);
      queuedBytes += writer.getSize();
      frameCount++;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void setMaxInboundFrameBytes(int maxFrameBytes) {}

    @Override
    public void setHandler(ConnectionHandler handler) {}

    @Override
    public void close() {
      closed = true;
    }
  }
}
