package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Asks a client to move to another gateway. The sender serves the connection until the client
 * closes it, for at most {@code timeoutMillis} unless that is 0.
 */
public record Drain(long timeoutMillis) implements Message {
  @Override
  public int getType() {
    return FrameTypes.DRAIN;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(timeoutMillis);
  }

  public static Drain decode(ByteReader reader) {
    return new Drain(reader.readVarLong());
  }
}
