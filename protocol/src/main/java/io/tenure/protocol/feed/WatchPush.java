package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Moves a watch to {@code lastIndex}, the index of a record with {@code primaryEpoch}.
 *
 * @param changes that record's {@link EncodedChange}s that pass the filter. No record since the
 *     previous push had any
 */
@SuppressWarnings("ArrayRecordComponent")
public record WatchPush(
    int streamId, long lastIndex, long primaryEpoch, int changeCount, byte[] changes)
    implements Message {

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
    writer.writeBytes(changes);
  }

  public static WatchPush decode(ByteReader reader) {
    return new WatchPush(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBytes());
  }
}
