package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** Ends a watch stream, if it is still open. It has no answer. */
public record WatchClose(int streamId) implements Message {

  @Override
  public int getType() {
    return FrameTypes.WATCH_CLOSE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(streamId);
  }

  public static WatchClose decode(ByteReader reader) {
    return new WatchClose(reader.readVarInt());
  }
}
