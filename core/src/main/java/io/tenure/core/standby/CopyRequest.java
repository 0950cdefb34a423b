package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * A standby's subscriptions and acknowledgements for one node of the active site. An empty one is a
 * heartbeat.
 *
 * @param windowBytes how many bytes of records may be unacknowledged on the connection
 */
public record CopyRequest(
    int windowBytes, List<Subscription> subscriptions, List<Acknowledgement> acknowledgements)
    implements Message {
  /**
   * Asks for the committed records after {@code position}. It replaces the connection's earlier
   * subscription to the partition.
   *
   * @param primaryEpoch that of the source, whose recoveries the standby has taken into account
   * @param needsSnapshot whether the standby's log cannot be continued
   */
  public record Subscription(
      int partition, long id, long primaryEpoch, LogPosition position, boolean needsSnapshot) {
    void encode(ByteWriter writer) {
      writer.writeVarInt(partition);
      writer.writeVarLong(id);
      writer.writeVarLong(primaryEpoch);
      position.encode(writer);
      writer.writeBoolean(needsSnapshot);
    }

    static Subscription decode(ByteReader reader) {
      return new Subscription(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          LogPosition.decode(reader),
          reader.readBoolean());
    }
  }

  /** What an acknowledgement also asks for. The ordinal is the wire value. */
  public enum Action {
    NONE,
    /** Ends the subscription. */
    CANCEL,
    /** Asks for a commit index under R8, as the end position of {@code closureRound} (S2). */
    READ_END,
    /** Asks for a scrub record, which a move at the standby needs. */
    SCRUB
  }

  /** States that the standby has committed the records up to {@code index}. */
  public record Acknowledgement(
      int partition, long id, long index, Action action, long closureRound) {
    private static final Action[] ACTIONS = Action.values();

    void encode(ByteWriter writer) {
      writer.writeVarInt(partition);
      writer.writeVarLong(id);
      writer.writeVarLong(index);
      writer.writeEnum(action);
      writer.writeVarLong(closureRound);
    }

    static Acknowledgement decode(ByteReader reader) {
      return new Acknowledgement(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readEnum(ACTIONS),
          reader.readVarLong());
    }
  }

  @Override
  public int getType() {
    return FrameTypes.COPY_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(windowBytes);
    writer.writeList(subscriptions, Subscription::encode);
    writer.writeList(acknowledgements, Acknowledgement::encode);
  }

  public static CopyRequest decode(ByteReader reader) {
    return new CopyRequest(
        reader.readVarInt(),
        reader.readList(Subscription::decode),
        reader.readList(Acknowledgement::decode));
  }
}
