package io.tenure.protocol.request;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** Asks a client to send its next gets of {@code key} as {@link RelayedGet} to {@code nodeId}. */
@SuppressWarnings("ArrayRecordComponent")
public record RelayHint(byte[] key, int nodeId) implements Message {
  @Override
  public int getType() {
    return FrameTypes.RELAY_HINT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBytes(key);
    writer.writeVarInt(nodeId);
  }

  public static RelayHint decode(ByteReader reader) {
    return new RelayHint(reader.readBytes(), reader.readVarInt());
  }
}
