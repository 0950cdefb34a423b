package io.tenure.protocol;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/** A record of any partition. That of its decision is the public id of a transaction (T10). */
public record RecordId(int partition, long index) {
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(index);
  }

  public static RecordId decode(ByteReader reader) {
    return new RecordId(reader.readVarInt(), reader.readVarLong());
  }

  @Override
  public String toString() {
    return partition + "." + index;
  }
}
