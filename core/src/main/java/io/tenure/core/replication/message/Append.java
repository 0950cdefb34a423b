package io.tenure.core.replication.message;

import io.tenure.core.store.AgeSample;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.List;
import java.util.Objects;

/**
 * A primary's message to a follower of one partition.
 *
 * @param round changes whenever the primary restarts the stream, so that it can ignore earlier
 *     answers
 * @param previous the position before {@code records}; its primary epoch may be 0 if the follower
 *     reported that index as committed
 * @param timeMicros the partition time when the message was sent (R11)
 * @param timeOrder what the follower does with that time
 * @param recoveries those of the configuration (R7), until the logs are known to match
 * @param awaitsJoin whether the partition is blocked until this learner joins; it is encoded only
 *     if true
 * @param ageSamples by how much earlier records are older than {@code timeMicros} shows
 */
public record Append(
    int partition,
    long epoch,
    long primaryEpoch,
    long round,
    Order order,
    LogPosition previous,
    long commitIndex,
    long timeMicros,
    TimeOrder timeOrder,
    List<RecoveryPoint> recoveries,
    List<LogRecord> records,
    boolean awaitsJoin,
    List<AgeSample> ageSamples)
    implements Message {
  private static final int AGE_SAMPLES_TAG = 1;
  private static final Order[] ORDERS = Order.values();
  private static final TimeOrder[] TIME_ORDERS = TimeOrder.values();

  /** The ordinal is the wire value. */
  public enum TimeOrder {
    /** Raise the follower's time, if the primary's is later. */
    RAISE,
    /**
     * The same, but replace it before appending a record with effects, and limit it while an
     * uncommitted record sets a deadline.
     */
    REPLACE_BEFORE_EFFECTS,
    /** Replace it, and count that in the acknowledgements of this round. */
    REPLACE,
    /** Raise it, but replace it before advancing the commit index. */
    REPLACE_BEFORE_COMMIT
  }

  /** What the follower must do. The ordinal is the wire value. */
  public enum Order {
    /** Append the records, if any, and acknowledge. */
    APPEND,
    /** Advance the commit index, without an answer. */
    COMMIT,
    /** Download a snapshot, then ask for the log after it. */
    DOWNLOAD_SNAPSHOT,
    /** The same without throttling, because R3 blocks the partition. */
    DOWNLOAD_SNAPSHOT_URGENTLY,
    /** Delete the replica, whose digest is wrong, then ask for the whole log. */
    DISCARD
  }

  @Override
  public int getType() {
    return FrameTypes.APPEND;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(epoch);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(round);
    writer.writeEnum(order);
    previous.encode(writer);
    writer.writeVarLong(commitIndex);
    writer.writeVarLong(timeMicros);
    writer.writeEnum(timeOrder);
    writer.writeList(recoveries, RecoveryPoint::encode);
    writer.writeList(records, LogRecord::encode);
    if (awaitsJoin || !ageSamples.isEmpty()) {
      writer.writeBoolean(awaitsJoin);
    }
    if (!ageSamples.isEmpty()) {
      Extensions.writeValue(writer, AGE_SAMPLES_TAG, ageSamples, AgeSample::encodeList);
    }
  }

  public static Append decode(ByteReader reader) {
    Append append =
        new Append(
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readEnum(ORDERS),
            LogPosition.decode(reader),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readEnum(TIME_ORDERS),
            reader.readList(RecoveryPoint::decode),
            reader.readList(LogRecord::decode),
            reader.getRemaining() > 0 && reader.readBoolean(),
            Objects.requireNonNullElse(
                Extensions.decode(reader).findValue(AGE_SAMPLES_TAG, AgeSample::decodeList),
                List.of()));
    append.checkFields();
    return append;
  }

  /** A stored record that cannot be applied would end the process again after every restart. */
  private void checkFields() {
    if (primaryEpoch < 1 || primaryEpoch > epoch || previous.index() < 0 || commitIndex < 0) {
      throw new MalformedDataException(
          "append has an invalid epoch %d, primaryEpoch %d, previous index %d or commitIndex %d"
              .formatted(epoch, primaryEpoch, previous.index(), commitIndex));
    }
    EffectReader effects = new EffectReader();
    for (int i = 0; i < records.size(); i++) {
      LogRecord record = records.get(i);
      if (record.getPrimaryEpoch() > primaryEpoch) {
        throw new MalformedDataException(
            "%s is newer than primaryEpoch %d of its append".formatted(record, primaryEpoch));
      }
      effects.openRecord(record);
      while (effects.readNext()) {
        // Reading checks each effect's kind and lengths.
      }
    }
  }
}
