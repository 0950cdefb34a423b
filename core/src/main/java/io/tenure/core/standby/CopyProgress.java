package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.RecordId;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Between two nodes of a standby (S2). The connecting node asks to be told when the primary of the
 * record's partition has committed {@code record}, and the answer names the last committed one.
 *
 * @param term the standby's term
 */
public record CopyProgress(long term, RecordId record) implements Message {
  @Override
  public int getType() {
    return FrameTypes.COPY_PROGRESS;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(term);
    record.encode(writer);
  }

  public static CopyProgress decode(ByteReader reader) {
    return new CopyProgress(reader.readVarLong(), RecordId.decode(reader));
  }
}
