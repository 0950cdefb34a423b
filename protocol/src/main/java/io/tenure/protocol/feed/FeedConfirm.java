package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Asks a primary for an index that covers every acknowledged change. A {@link FeedNotice} answers.
 *
 * @param beforeWallMillis unless 0, asks any replica for the last index before this time instead
 * @param confirmedIndex with a time, a commit index that a primary has just confirmed. A replica
 *     that lacks it must refuse, or it could miss changes from before the time
 */
public record FeedConfirm(int partition, long beforeWallMillis, long confirmedIndex)
    implements Message {
  public FeedConfirm(int partition) {
    this(partition, 0, 0);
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
      writer.writeVarLong(confirmedIndex);
    }
  }

  public static FeedConfirm decode(ByteReader reader) {
    return new FeedConfirm(
        reader.readVarInt(),
        reader.getRemaining() == 0 ? 0 : reader.readVarLong(),
        reader.getRemaining() == 0 ? 0 : reader.readVarLong());
  }
}
