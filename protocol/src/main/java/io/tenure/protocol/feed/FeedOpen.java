package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.concurrent.TimeUnit;

/**
 * A reader's first frame after the handshake.
 *
 * @param readerId random; selects the replica that serves this reader a hot partition
 */
public record FeedOpen(int readerId, FeedFilter filter) implements Message {
  /** The longest time for which a node sends nothing on an open stream that it can write to. */
  public static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  @Override
  public int getType() {
    return FrameTypes.FEED_OPEN;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(readerId);
    writer.writeStructure(filter, FeedFilter::encode);
  }

  public static FeedOpen decode(ByteReader reader) {
    return new FeedOpen(reader.readInt(), FeedFilter.decode(reader.readStructure()));
  }
}
