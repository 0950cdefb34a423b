package io.tenure.protocol.request;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * A node's limit on the unanswered reads or writes of one connection, which holds until the next
 * one. The call queue refuses no caller that keeps to it. One call is always allowed, and renewals,
 * releases and lock polls are exempt.
 *
 * @param forWrites selects the window. Writes that wait for the disks thus delay no read.
 * @param windowBytes counts each call's keys and values, plus {@link #CALL_OVERHEAD_BYTES}
 */
public record Credit(boolean forWrites, int windowBytes) implements Message {
  public static final int INITIAL_WINDOW_BYTES = 4 << 20;
  public static final int CALL_OVERHEAD_BYTES = 128;

  @Override
  public int getType() {
    return FrameTypes.CREDIT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBoolean(forWrites);
    writer.writeVarInt(windowBytes);
  }

  public static Credit decode(ByteReader reader) {
    return new Credit(reader.readBoolean(), reader.readVarInt());
  }
}
