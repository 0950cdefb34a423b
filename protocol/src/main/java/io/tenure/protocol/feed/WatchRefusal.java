package io.tenure.protocol.feed;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** Refuses a {@link WatchOpen}. */
public record WatchRefusal(int streamId, ErrorCode code, String message) implements Message {

  @Override
  public int getType() {
    return FrameTypes.WATCH_REFUSAL;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(streamId);
    writer.writeEnum(code);
    writer.writeString(message);
  }

  public static WatchRefusal decode(ByteReader reader) {
    return new WatchRefusal(
        reader.readVarInt(), reader.readEnum(ErrorCode.values()), reader.readString());
  }
}
