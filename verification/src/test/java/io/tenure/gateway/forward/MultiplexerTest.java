package io.tenure.gateway.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.DelegationRequest;
import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.channel.Envelope;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The channels of one connection do not affect each other. */
class MultiplexerTest {
  private final Simulation simulation = new Simulation(1);
  private final RecordingConnection connection = new RecordingConnection();
  private final Multiplexer multiplexer =
      new Multiplexer(
          simulation.addMachine("host").startProcess("test").getEventLoop(), connection);
  private final List<String> events = new ArrayList<>();

  @Test
  void sendsASmallFrameAheadOfAnotherChannelsBacklog() {
    Connection bulk = openChannel("bulk");
    Connection small = openChannel("small");
    for (int count = 0; count < 20; count++) {
      bulk.send(new AdminMessage(count, new byte[1 << 20]));
    }
    small.send(new MapRequest(1));
    assertThat(bulk.isWritable()).isFalse();
    assertThat(small.isWritable()).isTrue();

    connection.frames.clear();
    connection.queuedBytes = 0;
    multiplexer.handleWritable();

    assertThat(connection.frames).hasSize(2);
    assertThat(connection.frames.getFirst().getBytes().length).isLessThan(100);
  }

  @Test
  void dropsALateFrameOfAClosedChannelWhoseIndexIsReused() {
    Connection first = openChannel("first");
    long firstId = getLastChannelId();
    first.close();
    openChannel("second");

    deliverFrame(firstId, new MapRequest(1));
    deliverFrame(getLastChannelId(), new MapRequest(2));

    assertThat(events).containsExactly("second gets 2");
  }

  @Test
  void closesOnlyTheChannelOfAMalformedFrame() {
    openChannel("broken");
    long brokenId = getLastChannelId();
    openChannel("healthy");
    long healthyId = getLastChannelId();

    deliverFrame(brokenId, new DelegationRequest());
    deliverFrame(healthyId, new MapRequest(1));
    simulation.runFor(Duration.ofMillis(1));

    assertThat(events).containsExactly("healthy gets 1", "broken closes as MALFORMED");
  }

  private Connection openChannel(String name) {
    return multiplexer.openChannel(
        0,
        ChannelOpen.OWN_CREDENTIAL,
        false,
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            events.add(name + " gets " + MapRequest.decode(body).knownVersion());
          }

          @Override
          public void onClose(CloseReason reason, String detail) {
            events.add(name + " closes as " + reason);
          }
        });
  }

  private long getLastChannelId() {
    return ChannelOpen.decode(RecordingConnection.readBody(connection.frames.getLast()))
        .channelId();
  }

  private void deliverFrame(long channelId, Message frame) {
    multiplexer.handleFrame(
        FrameTypes.ENVELOPE,
        RecordingConnection.readBody(
            new EncodedFrame(new Envelope(channelId, frame), new ByteWriter())));
  }
}
