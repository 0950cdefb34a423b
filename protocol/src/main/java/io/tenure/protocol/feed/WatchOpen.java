package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * Opens a stream of one partition's changes on a request connection. The client never reuses {@code
 * streamId}. The first answer is a {@link WatchNotice} or a {@link WatchRefusal}.
 *
 * @param filter an exact name, or a prefix with a hash tag
 * @param subscription null to ask only for the commit index, like {@link FeedConfirm}
 */
public record WatchOpen(int streamId, FeedFilter filter, @Nullable FeedSubscribe subscription)
    implements Message {

  @Override
  public int getType() {
    return FrameTypes.WATCH_OPEN;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(streamId);
    writer.writeStructure(filter, FeedFilter::encode);
    writer.writeBoolean(subscription != null);
    if (subscription != null) {
      writer.writeStructure(subscription, FeedSubscribe::encode);
    }
  }

  public static WatchOpen decode(ByteReader reader) {
    return new WatchOpen(
        reader.readVarInt(),
        FeedFilter.decode(reader.readStructure()),
        reader.readBoolean() ? FeedSubscribe.decode(reader.readStructure()) : null);
  }
}
