package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** A secondary's digest of its state at the scrub record {@code index}. */
public record DigestReport(int partition, long index, long digest) implements Message {
  /**
   * The {@code index} with which a secondary reports that it knows its state to be wrong. {@code
   * digest} is then the ordinal of a {@link io.tenure.core.replication.Divergence}.
   */
  public static final long DIVERGENT_INDEX = 0;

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
