package io.tenure.protocol.access;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** A gateway's request for a {@link Delegation} from a client that presented a certificate. */
public record DelegationRequest() implements Message {
  @Override
  public int getType() {
    return FrameTypes.DELEGATION_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {}
}
