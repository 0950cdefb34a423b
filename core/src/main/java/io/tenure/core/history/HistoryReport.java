package io.tenure.core.history;

import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;

/**
 * What one store has of a partition's history.
 *
 * @param epoch the highest that the sender has seen
 * @param floorIndex the sender's applied floor
 * @param lastIndex the sender's applied index, which is 0 without a replica
 * @param missingAgeMillis a lower bound on the age of the records before the first index
 * @param copying whether a running store may still supply older records to the sender
 * @param startConfirmed whether the rules of feature level 2 rule out an older retained record
 * @param nearlyFull whether the sender's free space is below {@code disk_reserve_bytes}
 */
public record HistoryReport(
    Member sender,
    long epoch,
    long floorIndex,
    long lastIndex,
    HistoryBounds bounds,
    long missingAgeMillis,
    long retentionMillis,
    boolean copying,
    boolean startConfirmed,
    boolean nearlyFull) {
  private static final int NEARLY_FULL_TAG = 90;

  /** Returns whether the sender keeps every record from {@code index} on, also after a crash. */
  boolean keepsRecordsFrom(long index) {
    return bounds.durable() && bounds.getStartIndex() <= index;
  }

  void encode(ByteWriter writer) {
    sender.encode(writer);
    writer.writeVarLong(epoch);
    writer.writeVarLong(floorIndex);
    writer.writeVarLong(lastIndex);
    writer.writeVarLong(bounds.intactIndex());
    writer.writeVarLong(bounds.firstIndex());
    writer.writeVarLong(bounds.trimIndex());
    writer.writeBoolean(bounds.durable());
    writer.writeVarLong(missingAgeMillis);
    writer.writeVarLong(retentionMillis);
    writer.writeBoolean(copying);
    writer.writeBoolean(startConfirmed);
    Extensions.writeVarLong(writer, NEARLY_FULL_TAG, nearlyFull ? 1 : 0);
  }

  static HistoryReport decode(ByteReader reader) {
    return new HistoryReport(
        Member.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        new HistoryBounds(
            reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        Extensions.decode(reader).getVarLong(NEARLY_FULL_TAG) != 0);
  }
}
