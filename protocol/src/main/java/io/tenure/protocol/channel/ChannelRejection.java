package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * The last frame on a channel whose {@link ChannelStart} was rejected. None of its unanswered calls
 * has reached a session. The caller opens a channel with a handshake, which reports any lasting
 * cause.
 */
public record ChannelRejection() implements Message {
  @Override
  public int getType() {
    return FrameTypes.CHANNEL_REJECTION;
  }

  @Override
  public void encode(ByteWriter writer) {}
}
