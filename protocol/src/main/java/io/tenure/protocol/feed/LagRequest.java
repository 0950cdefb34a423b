package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica how much log follows {@code afterIndex}. A {@link LagReply} answers.
 *
 * @param exactAge whether to read the next record's time from the disk
 * @param lastRecord as in {@link FeedSubscribe}
 */
public record LagRequest(int partition, long afterIndex, boolean exactAge, LogPosition lastRecord)
    implements Message {
  /** The number of unanswered requests that a stream may have. */
  public static final int MAX_PENDING = 64;

  @Override
  public int getType() {
    return FrameTypes.FEED_LAG_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(afterIndex);
    writer.writeBoolean(exactAge);
    lastRecord.encode(writer);
  }

  public static LagRequest decode(ByteReader reader) {
    return new LagRequest(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readBoolean(),
        LogPosition.decode(reader));
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LagRequest that
        && partition == that.partition
        && afterIndex == that.afterIndex
        && exactAge == that.exactAge
        && lastRecord.equals(that.lastRecord);
  }

  @Override
  public int hashCode() {
    return Objects.hash(partition, afterIndex, exactAge, lastRecord);
  }
}
