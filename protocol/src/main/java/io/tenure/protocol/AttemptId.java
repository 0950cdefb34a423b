package io.tenure.protocol;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * Names one attempt of a transaction across partitions (T1).
 *
 * @param number unique among the attempts of the process that is the primary in that epoch
 */
public record AttemptId(int homePartition, long primaryEpoch, long number) {
  public void encode(ByteWriter writer) {
    writer.writeVarInt(homePartition);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(number);
  }

  public static AttemptId decode(ByteReader reader) {
    return new AttemptId(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
  }
}
