package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Answers {@code request}.
 *
 * @param recordCount the number of records after the requested index that this replica retains
 * @param ageMillis with {@code exactAge}, the age of the first of them; otherwise an upper bound on
 *     the age that retention assigns to it
 * @param retentionMillis the age at which this node deletes records
 * @param assignedNodeIds with {@code HISTORY_MISSING}, the nodes that may have the history
 */
public record LagReply(
    LagRequest request,
    Status status,
    long recordCount,
    long ageMillis,
    long retentionMillis,
    List<Integer> assignedNodeIds)
    implements Message {
  /** Whether the replica could serve the cursor. The ordinal is the wire value. */
  public enum Status {
    RETAINED,
    /** This node has no current replica. */
    NOT_CURRENT,
    /** This replica lacks the record after the requested index, but another one may have it. */
    HISTORY_MISSING,
    /** The requested index is not part of the partition's history. */
    HISTORY_REPLACED
  }

  @Override
  public int getType() {
    return FrameTypes.FEED_LAG_REPLY;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeStructure(request, LagRequest::encode);
    writer.writeEnum(status);
    writer.writeVarLong(recordCount);
    writer.writeVarLong(ageMillis);
    writer.writeVarLong(retentionMillis);
    writer.writeList(assignedNodeIds, (nodeId, target) -> target.writeVarInt(nodeId));
  }

  public static LagReply decode(ByteReader reader) {
    return new LagReply(
        LagRequest.decode(reader.readStructure()),
        reader.readEnum(Status.values()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(ByteReader::readVarInt));
  }
}
