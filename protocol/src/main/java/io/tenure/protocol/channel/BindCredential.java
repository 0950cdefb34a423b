package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Gives a caller's credential an index on a gateway's connection to a node. It replaces the index's
 * earlier credential, and an empty one removes that.
 */
public record BindCredential(int credentialIndex, Authenticate credential) implements Message {
  @Override
  public int getType() {
    return FrameTypes.BIND_CREDENTIAL;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(credentialIndex);
    writer.writeStructure(credential, Authenticate::encode);
  }

  public static BindCredential decode(ByteReader reader) {
    return new BindCredential(reader.readVarInt(), Authenticate.decode(reader.readStructure()));
  }
}
