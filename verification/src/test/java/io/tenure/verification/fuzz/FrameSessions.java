package io.tenure.verification.fuzz;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.BindCredential;
import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.channel.Envelope;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import io.tenure.verification.fuzz.FrameGenerator.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Creates the frames of whole connections. A server closes one at its first malformed frame, so
 * each has frames that suit its role, and then one of any type.
 */
final class FrameSessions {
  private static final int CHANNEL_ID = 1 << 20;

  private static final List<Integer> OTHER_CLIENT_TYPES =
      List.of(
          FrameTypes.RELAYED_GET,
          FrameTypes.MAP_REQUEST,
          FrameTypes.CLOCK_PROBE,
          FrameTypes.ROUTE_WATCH,
          FrameTypes.WATCH_OPEN,
          FrameTypes.WATCH_OPEN,
          FrameTypes.WATCH_CLOSE);

  private static final List<Integer> FEED_TYPES =
      List.of(
          FrameTypes.FEED_CONFIRM,
          FrameTypes.FEED_SUBSCRIBE,
          FrameTypes.FEED_SUBSCRIBE,
          FrameTypes.FEED_LAG_REQUEST,
          FrameTypes.CONSUMER_REGISTER);

  private final FieldValues values;
  private final FrameGenerator generator;

  FrameSessions(FieldValues values, FrameGenerator generator) {
    this.values = values;
    this.generator = generator;
  }

  /** Returns a hello of {@code role}, and the frames that follow it. */
  List<Message> createSession(Role role, int nodeId, int lastType) {
    List<Message> frames = new ArrayList<>(List.of(createHello(role).withTargetNodeId(nodeId)));
    if (role == Role.FEED) {
      frames.add(generator.createDecodableFrame(FrameTypes.FEED_OPEN));
      for (int partition = 0; partition < FieldValues.PARTITION_COUNT; partition++) {
        values.setPartition(partition);
        frames.add(generator.createDecodableFrame(values.drawElement(FEED_TYPES)));
      }
    } else if (role == Role.CLIENT) {
      for (int count = values.drawInt(400); count > 0; count--) {
        frames.add(
            generator.createDecodableFrame(
                values.drawBoolean(0.95)
                    ? FrameTypes.REQUEST
                    : values.drawElement(OTHER_CLIENT_TYPES)));
      }
    }
    frames.add(generator.createFrame(lastType));
    return frames;
  }

  /**
   * Returns a connection of {@code role} with a session in a channel.
   *
   * @param credential that of the channel, or null for the connection's own
   */
  List<Message> createChannel(Role role, Authenticate credential, int nodeId, int lastType) {
    List<Message> frames = new ArrayList<>(List.of(createHello(role)));
    if (credential != null) {
      frames.add(new BindCredential(1, credential));
    }
    frames.add(
        new ChannelOpen(
            CHANNEL_ID, nodeId, credential == null ? 0 : 1, values.drawBoolean(0.5), ""));
    Role channelRole =
        values.drawBoolean(0.8) ? Role.CLIENT : values.drawElement(List.of(Role.values()));
    for (Message frame : corruptRarely(createSession(channelRole, nodeId, lastType))) {
      frames.add(new Envelope(CHANNEL_ID, frame));
    }
    frames.add(generator.createFrame(lastType));
    return frames;
  }

  /** Returns the bytes of a connection, in which one frame may be corrupted or come too early. */
  byte[] encodeConnection(Authenticate credential, List<Message> session) {
    List<Message> frames = new ArrayList<>(session);
    frames.addFirst(credential);
    if (values.drawBoolean(0.05)) {
      Collections.swap(frames, values.drawInt(3), frames.size() - 1);
    }
    byte[] bytes = encodeFrames(corruptRarely(frames));
    return values.drawBoolean(0.03) ? values.corruptBytes(bytes, 200) : bytes;
  }

  static byte[] encodeFrames(List<Message> frames) {
    ByteWriter writer = new ByteWriter();
    for (Message message : frames) {
      writer.writeStructure(
          message,
          (frame, target) -> {
            target.writeByte(frame.getType());
            frame.encode(target);
          });
    }
    return writer.toByteArray();
  }

  static Hello createHello(Role role) {
    return new Hello(Hello.ANY_CLUSTER, role, Member.NONE);
  }

  private List<Message> corruptRarely(List<Message> frames) {
    if (values.drawBoolean(0.25)) {
      // Late indexes are likelier, because the connection usually ends there.
      int index = frames.size() - 1 - values.drawInt(1 + values.drawInt(frames.size()));
      frames.set(index, generator.corruptFrame(Frame.encodeMessage(frames.get(index))));
    }
    return frames;
  }
}
