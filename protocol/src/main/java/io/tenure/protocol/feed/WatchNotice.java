package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** A notice of a watch stream. Every kind but {@code SUBSCRIBED} ends the stream. */
public record WatchNotice(int streamId, FeedNotice notice) implements Message {

  @Override
  public int getType() {
    return FrameTypes.WATCH_NOTICE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(streamId);
    writer.writeStructure(notice, FeedNotice::encode);
  }

  public static WatchNotice decode(ByteReader reader) {
    return new WatchNotice(reader.readVarInt(), FeedNotice.decode(reader.readStructure()));
  }
}
