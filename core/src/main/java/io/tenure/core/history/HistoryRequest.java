package io.tenure.core.history;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * A question about one partition's history, on a transfer connection (R23).
 *
 * @param unassignedStores the stores that are waiting to delete their logs
 */
public record HistoryRequest(
    long id, int partition, Kind kind, List<HistoryReport> unassignedStores) implements Message {
  /** What is asked. The ordinal is the wire value. */
  public enum Kind {
    /** The primary asks an assigned node for its report. */
    QUERY,
    /** The one unassigned store asks the primary whether it may delete its log. */
    CONFIRM_DELETION,
    /** A node passes an operator's declaration to the primary. */
    DECLARE_LOSS
  }

  @Override
  public int getType() {
    return FrameTypes.HISTORY_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(id);
    writer.writeVarInt(partition);
    writer.writeEnum(kind);
    writer.writeList(
        unassignedStores, (report, target) -> target.writeStructure(report, HistoryReport::encode));
  }

  public static HistoryRequest decode(ByteReader reader) {
    return new HistoryRequest(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readEnum(Kind.values()),
        reader.readList(source -> HistoryReport.decode(source.readStructure())));
  }
}
