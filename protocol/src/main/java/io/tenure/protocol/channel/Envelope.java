package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** Carries one frame of a {@link Channel}. */
public record Envelope(long channelId, Message frame) implements Message {
  /** The most that an envelope adds to a frame. */
  public static final int MAX_HEADER_BYTES = 11;

  @Override
  public int getType() {
    return FrameTypes.ENVELOPE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(channelId);
    writer.writeByte(frame.getType());
    frame.encode(writer);
  }
}
