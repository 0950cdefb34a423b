package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request, or ends a subscription after its last {@link FeedChanges}.
 *
 * @param primaryEpoch with {@code CONFIRMED} and {@code TIME_FOUND}, that of the record at {@code
 *     value}. With {@code HISTORY_MISSING}, the ordinal of a {@link GapState}
 * @param config with {@code HISTORY_MISSING}, the configuration that names the other replicas. With
 *     {@code HISTORY_REPLACED} after a forced recovery, the one that tells which records were kept
 */
public record FeedNotice(
    int partition, Kind kind, long value, long primaryEpoch, @Nullable PartitionConfig config)
    implements Message {
  /** What a notice reports. The ordinal is the wire value. */
  public enum Kind {
    /** {@code value} is the confirmed commit index. */
    CONFIRMED,
    /** The subscription has started. {@code value} is the sender's applied index. */
    SUBSCRIBED,
    /** This node cannot serve the request now. */
    NOT_CURRENT,
    /** This node retains only the records after index {@code value}. */
    HISTORY_MISSING,
    /**
     * The partition's history lacks the reader's last record. If that precedes the current
     * generation, {@code value} is the index after which the generation starts.
     */
    HISTORY_REPLACED,
    /** Node {@code value} should serve this reader, to balance the load. */
    MOVED,
    /** {@code value} is the last index before the requested time. */
    TIME_FOUND
  }

  /**
   * Whether the records that a replica lacks may still exist. At feature level 3 it is {@code
   * UNCONFIRMED} or {@code BELOW_FLOOR}. The ordinal is the wire value.
   */
  public enum GapState {
    /** No repair of this replica can serve the reader. */
    NONE,
    /** A node that has not answered this replica may have the records of the gap. */
    UNCONFIRMED,
    /** Every other assigned node has answered that it lacks the last record of the gap. */
    CONFIRMED,
    /** There is no gap, but a node that has not answered this replica may have older records. */
    START_UNCONFIRMED,
    /**
     * The request precedes the history floor, which follows index {@code value} (R23). Release
     * 0.2.0 reads it as {@code NONE}.
     */
    BELOW_FLOOR
  }

  /** Creates a notice of the kind {@code HISTORY_MISSING}. */
  @SuppressWarnings("EnumOrdinal")
  public static FeedNotice createHistoryMissing(
      int partition, long retainedAfterIndex, GapState gapState, @Nullable PartitionConfig config) {
    return new FeedNotice(
        partition, Kind.HISTORY_MISSING, retainedAfterIndex, gapState.ordinal(), config);
  }

  @SuppressWarnings("EnumOrdinal")
  public boolean hasGapState(GapState gapState) {
    return kind == Kind.HISTORY_MISSING && primaryEpoch == gapState.ordinal();
  }

  @Override
  public int getType() {
    return FrameTypes.FEED_NOTICE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeEnum(kind);
    writer.writeVarLong(value);
    writer.writeVarLong(primaryEpoch);
    writer.writeBoolean(config != null);
    if (config != null) {
      writer.writeStructure(config, PartitionConfig::encode);
    }
  }

  public static FeedNotice decode(ByteReader reader) {
    return new FeedNotice(
        reader.readVarInt(),
        reader.readEnum(Kind.values()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean() ? PartitionConfig.decode(reader.readStructure()) : null);
  }
}
