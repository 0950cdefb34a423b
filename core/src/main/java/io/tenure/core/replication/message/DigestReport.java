package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * A secondary's digest of its state at the scrub record {@code index}. The primary returns a report
 * that has a source if all digests are equal.
 *
 * @param sourceNodeId see {@link io.tenure.core.state.PartitionState#getSourceNodeId}; it is
 *     encoded only if there is one
 */
public record DigestReport(int partition, long index, long digest, int sourceNodeId)
    implements Message {
  /** The {@code index} with which a secondary reports that its state must be rebuilt. */
  public static final long DIVERGENT_INDEX = 0;

  /** With {@link #DIVERGENT_INDEX}, the {@code digest} of a replica that a scrub has outvoted. */
  public static final long OUTVOTED_DIGEST = 1;

  /** With {@link #DIVERGENT_INDEX}, the {@code digest} of an intact learner that lacks space. */
  public static final long DISCARD_DIGEST = 2;

  public DigestReport(int partition, long index, long digest) {
    this(partition, index, digest, PartitionConfig.NO_NODE);
  }

  public boolean hasSource() {
    return sourceNodeId != PartitionConfig.NO_NODE;
  }

  @Override
  public int getType() {
    return FrameTypes.DIGEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(index);
    writer.writeLong(digest);
    if (hasSource()) {
      writer.writeVarInt(sourceNodeId);
    }
  }

  public static DigestReport decode(ByteReader reader) {
    return new DigestReport(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readLong(),
        reader.getRemaining() > 0 ? reader.readVarInt() : PartitionConfig.NO_NODE);
  }
}
