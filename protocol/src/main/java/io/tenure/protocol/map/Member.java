package io.tenure.protocol.map;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * One run of a node's process. Incarnations start at 1, so a member with incarnation 0 matches no
 * process.
 */
public record Member(int nodeId, long incarnation) {
  public static final Member NONE = new Member(0, 0);

  /** Returns whether this is the member with which a forced recovery fills an in-sync set (R3). */
  public boolean isPlaceholder() {
    return incarnation == 0;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(nodeId);
    writer.writeVarLong(incarnation);
  }

  public static Member decode(ByteReader reader) {
    return new Member(reader.readVarInt(), reader.readVarLong());
  }
}
