package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** Asks a gateway for its {@link NodeClocks}. */
public record NodeClocksRequest() implements Message {
  @Override
  public int getType() {
    return FrameTypes.NODE_CLOCKS_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {}
}
