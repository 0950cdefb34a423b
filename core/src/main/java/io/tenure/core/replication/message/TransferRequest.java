package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Asks for the next chunk of the one download that a connection carries. Several may be unanswered.
 *
 * @param toIndex for history, the last record to send, unless an earlier chunk has reached further
 *     back; for a row, the index of the snapshot that needs it
 * @param key the key of a row, and otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record TransferRequest(
    Content content, int partition, long primaryEpoch, long toIndex, boolean urgent, byte[] key)
    implements Message {
  private static final byte[] NO_KEY = {};

  /** What is downloaded. The ordinal is the wire value. */
  public enum Content {
    SNAPSHOT,
    HISTORY,
    ROW
  }

  public TransferRequest(
      Content content, int partition, long primaryEpoch, long toIndex, boolean urgent) {
    this(content, partition, primaryEpoch, toIndex, urgent, NO_KEY);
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
    if (content == Content.ROW) {
      writer.writeBytes(key);
    }
  }

  public static TransferRequest decode(ByteReader reader) {
    Content content = reader.readEnum(Content.values());
    return new TransferRequest(
        content,
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        content == Content.ROW ? reader.readBytes() : NO_KEY);
  }
}
