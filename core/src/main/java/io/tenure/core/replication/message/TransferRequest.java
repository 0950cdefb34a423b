package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Asks for the next chunk of the one download that a connection carries. Several may be unanswered.
 *
 * @param toIndex for history, the last record to send, unless an earlier chunk has reached further
 *     back
 */
public record TransferRequest(
    Content content, int partition, long primaryEpoch, long toIndex, boolean urgent)
    implements Message {
  /** What is downloaded. The ordinal is the wire value. */
  public enum Content {
    SNAPSHOT,
    HISTORY
  }

  @Override
  public int getType() {
    return FrameTypes.TRANSFER_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeEnum(content);
    writer.writeVarInt(partition);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(toIndex);
    writer.writeBoolean(urgent);
  }

  public static TransferRequest decode(ByteReader reader) {
    return new TransferRequest(
        reader.readEnum(Content.values()),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }
}
