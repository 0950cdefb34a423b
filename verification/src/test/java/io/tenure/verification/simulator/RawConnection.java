package io.tenure.verification.simulator;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import io.tenure.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A connection on which a test sends arbitrary frames to a simulated server. */
final class RawConnection implements ConnectionHandler {
  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final Map<Integer, List<byte[]>> bodiesByType = new HashMap<>();
  private Connection connection;
  private boolean closed;

  record Frame(int type, Consumer<ByteWriter> encoder) implements Message {
    static Frame ofBytes(int type, byte[] body) {
      return new Frame(type, writer -> writer.writeRaw(body, 0, body.length));
    }

    @Override
    public int getType() {
      return type;
    }

    @Override
    public void encode(ByteWriter writer) {
      encoder.accept(writer);
    }
  }

  RawConnection(SimulatedCluster cluster, Address address, Role role, Member sender) {
    this(cluster, address, new Hello(Hello.ANY_CLUSTER, role, sender));
    cluster.runUntil(() -> !getBodies(FrameTypes.WELCOME).isEmpty());
  }

  /** Sends {@code hello}, and waits for its answer. */
  RawConnection(SimulatedCluster cluster, Address address, Message hello) {
    this.cluster = cluster;
    process = cluster.getSimulation().addMachine("raw-" + cluster.getNanos()).startProcess("raw");
    process
        .getEventLoop()
        .execute(
            () -> {
              connection = process.getNetwork().connect(address, this);
              connection.send(hello);
            });
    cluster.runUntil(() -> !bodiesByType.isEmpty());
  }

  /** Sends {@code frames} in one write, and lets 200 ms pass. */
  void sendFrames(List<? extends Message> frames) {
    process.getEventLoop().execute(() -> frames.forEach(connection::send));
    cluster.runFor(Duration.ofMillis(200));
  }

  /** Sends {@code frame}, and returns the message with which the server closes the connection. */
  String expectRefusal(Message frame) {
    sendFrames(List.of(frame));
    cluster.runUntil(
        () -> closed && !getBodies(FrameTypes.REFUSAL).isEmpty(), Duration.ofSeconds(2));
    return Refusal.decode(new ByteReader(getBodies(FrameTypes.REFUSAL).getFirst())).message();
  }

  void setReading(boolean reading) {
    process.getEventLoop().execute(() -> connection.setReading(reading));
  }

  void close() {
    process.getEventLoop().execute(connection::close);
  }

  /** Returns whether the server has closed the connection. */
  boolean isClosed() {
    return closed;
  }

  List<byte[]> getBodies(int type) {
    return bodiesByType.computeIfAbsent(type, _ -> new ArrayList<>());
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    getBodies(type).add(body.readRaw(body.getRemaining()));
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    closed = true;
  }
}
