package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Part of the snapshot at {@code position}, or of the history. A chunk with neither ends the
 * download.
 *
 * @param continued whether {@code snapshot} ends inside a row, which the next chunk continues
 */
@SuppressWarnings("ArrayRecordComponent")
public record TransferChunk(
    LogPosition position, byte[] snapshot, List<LogRecord> history, boolean continued)
    implements Message {
  public boolean isLast() {
    return snapshot.length == 0 && history.isEmpty();
  }

  public int getPayloadBytes() {
    return snapshot.length + history.stream().mapToInt(LogRecord::getSize).sum();
  }

  @Override
  public int getType() {
    return FrameTypes.TRANSFER_CHUNK;
  }

  @Override
  public void encode(ByteWriter writer) {
    position.encode(writer);
    writer.writeBytes(snapshot);
    writer.writeList(history, LogRecord::encode);
    writer.writeBoolean(continued);
  }

  public static TransferChunk decode(ByteReader reader) {
    return new TransferChunk(
        LogPosition.decode(reader),
        reader.readBytes(),
        reader.readList(LogRecord::decode),
        reader.readBoolean());
  }
}
