package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Asks a primary for an index that covers every acknowledged change. A {@link FeedNotice} answers.
 *
 * @param beforeWallMillis unless 0, asks for the last index before this time instead. Only a
 *     primary answers with the end of its log
 */
public record FeedConfirm(int partition, long beforeWallMillis) implements Message {
  public FeedConfirm(int partition) {
    this(partition, 0);
  }

  @Override
  public int getType() {
    return FrameTypes.FEED_CONFIRM;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    if (beforeWallMillis != 0) {
      writer.writeVarLong(beforeWallMillis);
    }
  }

  public static FeedConfirm decode(ByteReader reader) {
    return new FeedConfirm(
        reader.readVarInt(), reader.getRemaining() == 0 ? 0 : reader.readVarLong());
  }
}
