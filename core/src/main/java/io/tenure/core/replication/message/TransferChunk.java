package io.tenure.core.replication.message;

import io.tenure.core.store.ReplicaSize;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Part of the snapshot at {@code position}, or of the history. A chunk with neither ends the
 * download.
 *
 * @param continued whether {@code snapshot} ends inside a row, which the next chunk continues
 * @param size of the whole snapshot. Release 0.2.0 states none
 */
@SuppressWarnings("ArrayRecordComponent")
public record TransferChunk(
    LogPosition position,
    byte[] snapshot,
    List<LogRecord> history,
    boolean continued,
    ReplicaSize size)
    implements Message {
  private static final int DISK_BYTES_TAG = 90;
  private static final int HEAP_BYTES_TAG = 91;

  public TransferChunk(
      LogPosition position, byte[] snapshot, List<LogRecord> history, boolean continued) {
    this(position, snapshot, history, continued, ReplicaSize.NONE);
  }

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
    Extensions.writeVarLong(writer, DISK_BYTES_TAG, size.diskBytes());
    Extensions.writeVarLong(writer, HEAP_BYTES_TAG, size.heapBytes());
  }

  public static TransferChunk decode(ByteReader reader) {
    return new TransferChunk(
        LogPosition.decode(reader),
        reader.readBytes(),
        reader.readList(LogRecord::decode),
        reader.readBoolean(),
        decodeSize(Extensions.decode(reader)));
  }

  private static ReplicaSize decodeSize(Extensions extensions) {
    return new ReplicaSize(
        extensions.getVarLong(DISK_BYTES_TAG), extensions.getVarLong(HEAP_BYTES_TAG));
  }
}
