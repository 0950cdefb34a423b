package io.tenure.core.history;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link HistoryRequest} with {@code id}.
 *
 * @param report the sender's own, or null if it refuses the request
 */
public record HistoryReply(long id, @Nullable HistoryReport report) implements Message {
  @Override
  public int getType() {
    return FrameTypes.HISTORY_REPLY;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(id);
    writer.writeBoolean(report != null);
    if (report != null) {
      writer.writeStructure(report, HistoryReport::encode);
    }
  }

  public static HistoryReply decode(ByteReader reader) {
    return new HistoryReply(
        reader.readVarLong(),
        reader.readBoolean() ? HistoryReport.decode(reader.readStructure()) : null);
  }
}
