package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Ends the subscriptions that are caught up, so that a gateway continues them from a shared stream.
 *
 * @param complete whether the stream has no other subscription without a last index
 */
public record FeedHandOff(List<Entry> entries, boolean complete) implements Message {
  /** {@code lastRecord} is where the partition's frames on this stream have ended. */
  public record Entry(int partition, LogPosition lastRecord) {}

  @Override
  public int getType() {
    return FrameTypes.FEED_HAND_OFF;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(
        entries,
        (entry, target) -> {
          target.writeVarInt(entry.partition);
          entry.lastRecord.encode(target);
        });
    writer.writeBoolean(complete);
  }

  public static FeedHandOff decode(ByteReader reader) {
    return new FeedHandOff(
        reader.readList(source -> new Entry(source.readVarInt(), LogPosition.decode(source))),
        reader.readBoolean());
  }
}
