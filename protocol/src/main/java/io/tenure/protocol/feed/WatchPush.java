package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Moves a watch to {@code lastIndex}, the index of a record with {@code primaryEpoch}.
 *
 * @param changes that record's {@link EncodedChange}s that pass the filter. No record since the
 *     previous push had any. They are compressed only if they would not fit a frame otherwise
 */
public record WatchPush(
    int streamId, long lastIndex, long primaryEpoch, int changeCount, FeedChanges changes)
    implements Message {
  /** Leaves room for the other fields, and for a gateway's envelope. */
  public static final int MAX_UNCOMPRESSED_BYTES = Connection.MAX_FRAME_BYTES - (1 << 10);

  @Override
  public int getType() {
    return FrameTypes.WATCH_PUSH;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(streamId);
    writer.writeVarLong(lastIndex);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarInt(changeCount);
    writer.writeBytes(changes.payload());
    if (changes.plainBytes() > changes.payload().length) {
      writer.writeVarInt(changes.plainBytes());
    }
  }

  public static WatchPush decode(ByteReader reader) {
    int streamId = reader.readVarInt();
    long lastIndex = reader.readVarLong();
    long primaryEpoch = reader.readVarLong();
    int changeCount = reader.readVarInt();
    byte[] payload = reader.readBytes();
    FeedChanges changes =
        new FeedChanges(
            List.of(), reader.getRemaining() == 0 ? payload.length : reader.readVarInt(), payload);
    changes.checkSize(changeCount);
    return new WatchPush(streamId, lastIndex, primaryEpoch, changeCount, changes);
  }
}
