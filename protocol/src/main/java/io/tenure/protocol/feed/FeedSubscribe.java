package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;

/**
 * Asks for a partition's records after {@code afterIndex}. The subscription ends at {@code
 * lastIndex}, with a {@link FeedNotice}, or with the connection. If the two indexes are equal, it
 * only asks whether the node could serve the records.
 *
 * @param lastRecord the last record that the reader has seen, which the history must contain (R7):
 *     at {@code afterIndex}, or at the next index if the reader stopped inside that record. Primary
 *     epoch 0 matches any record at its index.
 */
public record FeedSubscribe(int partition, long afterIndex, long lastIndex, LogPosition lastRecord)
    implements Message {
  /** The {@code lastIndex} of a subscription that follows new commits. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  @Override
  public int getType() {
    return FrameTypes.FEED_SUBSCRIBE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(afterIndex);
    writer.writeVarLong(lastIndex);
    lastRecord.encode(writer);
  }

  public static FeedSubscribe decode(ByteReader reader) {
    FeedSubscribe request =
        new FeedSubscribe(
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarLong(),
            LogPosition.decode(reader));
    if (request.afterIndex < 0
        || request.lastIndex < request.afterIndex
        || Long.compareUnsigned(request.lastRecord.index() - request.afterIndex, 1) > 0) {
      throw new MalformedDataException("the indexes of %s are out of order".formatted(request));
    }
    return request;
  }
}
