package io.tenure.core.heartbeat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * A frame of a server's heartbeat thread. That thread knows no replica, so the frame is never a
 * confirmation or a lease (R8).
 *
 * @param busy whether the sender's event loop is late and makes progress. Otherwise the frame is a
 *     keepalive, which says nothing about that loop, and the receiver returns it
 */
public record ThreadHeartbeat(Member sender, boolean busy) implements Message {
  @Override
  public int getType() {
    return FrameTypes.THREAD_HEARTBEAT;
  }

  @Override
  public void encode(ByteWriter writer) {
    sender.encode(writer);
    writer.writeBoolean(busy);
  }

  public static ThreadHeartbeat decode(ByteReader reader) {
    return new ThreadHeartbeat(Member.decode(reader), reader.readBoolean());
  }
}
