package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Message;

/** Ends a {@link Channel}. The receiver's handler gets {@code reason} and {@code detail}. */
public record ChannelClose(long channelId, CloseReason reason, String detail) implements Message {
  @Override
  public int getType() {
    return FrameTypes.CHANNEL_CLOSE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(channelId);
    writer.writeEnum(reason);
    writer.writeString(detail);
  }

  public static ChannelClose decode(ByteReader reader) {
    return new ChannelClose(
        reader.readVarLong(), reader.readEnum(CloseReason.values()), reader.readString());
  }
}
