package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Opens a {@link Channel}. The opener may send its frames at once.
 *
 * @param credentialIndex from a {@link BindCredential}, or {@link #OWN_CREDENTIAL}
 * @param urgent whether a gateway carries the channel on its node connection for renewals
 * @param callerAddress {@code IP:PORT} of the caller for which a gateway opens it, or empty
 */
public record ChannelOpen(
    long channelId, int targetNodeId, int credentialIndex, boolean urgent, String callerAddress)
    implements Message {
  /** The credential of the connection that carries the channel. */
  public static final int OWN_CREDENTIAL = 0;

  @Override
  public int getType() {
    return FrameTypes.CHANNEL_OPEN;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(channelId);
    writer.writeVarInt(targetNodeId);
    writer.writeVarInt(credentialIndex);
    writer.writeBoolean(urgent);
    if (!callerAddress.isEmpty()) {
      writer.writeString(callerAddress);
    }
  }

  public static ChannelOpen decode(ByteReader reader) {
    return new ChannelOpen(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.getRemaining() == 0 ? "" : reader.readString());
  }
}
