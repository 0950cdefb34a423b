package io.tenure.core.standby;

import io.tenure.core.store.AgeSample;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Committed records for a standby's subscriptions (S1). An empty one is a heartbeat.
 *
 * @param mapVersion the version of the sender's map
 */
public record CopyBatch(long mapVersion, List<Entry> entries) implements Message {
  /** Every status but the first ends the subscription. The ordinal is the wire value. */
  public enum Status {
    RECORDS,
    /** The sender is not, or not yet, the established primary of that epoch. */
    REFUSED,
    /** The sender no longer has the next record. */
    SNAPSHOT,
    /** The standby's last record is not in the sender's log. */
    DIVERGED
  }

  /**
   * The next records of one subscription, which may be none.
   *
   * @param endRound the last closure round for which {@code commitIndex} is an end position, or 0
   * @param timeMicros with {@code ageSamples}, the sender's ages of all its records (R11)
   */
  public record Entry(
      int partition,
      long id,
      Status status,
      long commitIndex,
      long endRound,
      long timeMicros,
      List<AgeSample> ageSamples,
      List<LogRecord> records) {
    private static final Status[] STATUSES = Status.values();

    static Entry createRefusal(int partition, long id, Status status, long commitIndex) {
      return new Entry(partition, id, status, commitIndex, 0, 0, List.of(), List.of());
    }

    void encode(ByteWriter writer) {
      writer.writeVarInt(partition);
      writer.writeVarLong(id);
      writer.writeEnum(status);
      writer.writeVarLong(commitIndex);
      writer.writeVarLong(endRound);
      writer.writeVarLong(timeMicros);
      AgeSample.encodeList(ageSamples, writer);
      writer.writeList(records, LogRecord::encode);
    }

    static Entry decode(ByteReader reader) {
      return new Entry(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readEnum(STATUSES),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          AgeSample.decodeList(reader),
          reader.readList(LogRecord::decode));
    }
  }

  @Override
  public int getType() {
    return FrameTypes.COPY_BATCH;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(mapVersion);
    writer.writeList(entries, Entry::encode);
  }

  public static CopyBatch decode(ByteReader reader) {
    return new CopyBatch(reader.readVarLong(), reader.readList(Entry::decode));
  }
}
