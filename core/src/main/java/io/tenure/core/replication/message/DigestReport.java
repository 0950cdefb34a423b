package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** A secondary's digest of its state at the scrub record {@code index}. */
public record DigestReport(int partition, long index, long digest) implements Message {
  /** The {@code index} with which a secondary reports that its state must be rebuilt. */
  public static final long DIVERGENT_INDEX = 0;

  /** With {@link #DIVERGENT_INDEX}, the {@code digest} of a replica that a scrub has outvoted. */
  public static final long OUTVOTED_DIGEST = 1;

  @Override
  public int getType() {
    return FrameTypes.DIGEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(index);
    writer.writeLong(digest);
  }

  public static DigestReport decode(ByteReader reader) {
    return new DigestReport(reader.readVarInt(), reader.readVarLong(), reader.readLong());
  }
}
