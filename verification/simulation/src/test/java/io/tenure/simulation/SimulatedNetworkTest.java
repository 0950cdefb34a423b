package io.tenure.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SimulatedNetworkTest {
  private record Frame(int number, int paddingBytes) implements Message {
    @Override
    public int getType() {
      return 7;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeInt(number);
      writer.writeBytes(new byte[paddingBytes]);
    }
  }

  private static final class RecordingHandler implements ConnectionHandler {
    final List<Object> events = new ArrayList<>();

    @Override
    public void onFrame(int type, ByteReader body) {
      events.add(body.readInt());
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      events.add(reason);
    }

    @Override
    public void onWritable() {
      events.add("writable");
    }
  }

  private static final class Fixture {
    final Simulation simulation;
    final SimulatedProcess client;
    final SimulatedProcess server;
    final RecordingHandler clientHandler = new RecordingHandler();
    final RecordingHandler serverHandler = new RecordingHandler();
    final List<Connection> acceptedConnections = new ArrayList<>();
    final Connection connection;

    Fixture(long seed) throws IOException {
      simulation = new Simulation(seed);
      client = simulation.addMachine("client").startProcess("client");
      server = simulation.addMachine("server").startProcess("server");
      server
          .getNetwork()
          .listen(
              new Address("server", 1),
              accepted -> {
                acceptedConnections.add(accepted);
                return serverHandler;
              });
      connection = client.getNetwork().connect(new Address("server", 1), clientHandler);
    }

    void runUntilIdle() {
      simulation.runFor(ofSeconds(30));
    }
  }

  @Test
  void deliversInOrderUnderLossAndReplaysASeed() throws IOException {
    List<Long> hashes = new ArrayList<>();
    for (long seed : new long[] {1, 1, 2}) {
      Fixture fixture = new Fixture(seed);
      fixture.runUntilIdle();
      fixture.simulation.getNetwork().setLossProbability(0.2);
      for (int number = 0; number < 100; number++) {
        fixture.connection.send(new Frame(number, 0));
        fixture.simulation.runFor(Duration.ofNanos(100_000));
      }
      fixture.runUntilIdle();
      assertThat(fixture.serverHandler.events).isEqualTo(IntStream.range(0, 100).boxed().toList());
      hashes.add(fixture.simulation.getTraceHash());
    }
    assertThat(hashes.get(0)).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
  }

  @Test
  void holdsOneDirectionUntilHealed() throws IOException {
    Fixture fixture = new Fixture(1);
    fixture.runUntilIdle();
    fixture
        .simulation
        .getNetwork()
        .blockLink(fixture.client.getMachine(), fixture.server.getMachine());
    fixture.connection.send(new Frame(1, 0));
    fixture.acceptedConnections.get(0).send(new Frame(2, 0));
    fixture.runUntilIdle();
    assertThat(fixture.serverHandler.events).isEmpty();
    assertThat(fixture.clientHandler.events).containsExactly(2);
    fixture.simulation.getNetwork().heal();
    fixture.runUntilIdle();
    assertThat(fixture.serverHandler.events).containsExactly(1);
  }

  @Test
  void resetsAndThenRefusesAfterKill() throws IOException {
    Fixture fixture = new Fixture(1);
    fixture.runUntilIdle();
    fixture.server.kill();
    fixture.runUntilIdle();
    fixture.client.getNetwork().connect(new Address("server", 1), fixture.clientHandler);
    fixture.runUntilIdle();
    assertThat(fixture.clientHandler.events)
        .containsExactly(CloseReason.RESET, CloseReason.REFUSED);
  }

  @Test
  void staysSilentAfterPowerLossUntilReboot() throws IOException {
    Fixture fixture = new Fixture(1);
    fixture.runUntilIdle();
    fixture.server.getMachine().losePower();
    fixture.connection.send(new Frame(1, 0));
    fixture.client.getNetwork().connect(new Address("server", 1), fixture.clientHandler);
    fixture.runUntilIdle();
    assertThat(fixture.clientHandler.events).containsExactly(CloseReason.UNREACHABLE);
    fixture.server.getMachine().powerOn();
    fixture.runUntilIdle();
    assertThat(fixture.clientHandler.events)
        .containsExactly(CloseReason.UNREACHABLE, CloseReason.RESET);
    assertThat(fixture.serverHandler.events).isEmpty();
  }

  @Test
  void appliesBackPressureWhileThePeerDoesNotRead() throws IOException {
    Fixture fixture = new Fixture(1);
    fixture.runUntilIdle();
    fixture.acceptedConnections.get(0).setReading(false);
    fixture.connection.send(new Frame(1, 2 << 20));
    fixture.runUntilIdle();
    assertThat(fixture.connection.isWritable()).isFalse();
    fixture.acceptedConnections.get(0).setReading(true);
    fixture.runUntilIdle();
    assertThat(fixture.clientHandler.events).containsExactly("writable");
    assertThat(fixture.serverHandler.events).containsExactly(1);
  }

  @Test
  void handlesFramesBeforeOverdueTimersOnResume() throws IOException {
    Fixture fixture = new Fixture(1);
    fixture.server.pause();
    fixture.server.getEventLoop().schedule(1, () -> fixture.serverHandler.events.add("timer"));
    fixture.runUntilIdle();
    fixture.connection.send(new Frame(1, 0));
    fixture.runUntilIdle();
    assertThat(fixture.serverHandler.events).isEmpty();
    fixture.server.resume();
    fixture.runUntilIdle();
    assertThat(fixture.serverHandler.events).containsExactly(1, "timer");
  }
}
