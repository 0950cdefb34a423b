package io.tenure.protocol.request;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Answers one attempt. Sequences are unique among a connection's pending requests.
 *
 * @param clockNanos the sender's monotonic clock, read after the attempt arrived (R21)
 */
public record Response(long sequence, int attempt, Result result, long clockNanos)
    implements Message {
  @Override
  public int getType() {
    return FrameTypes.RESPONSE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(sequence);
    writer.writeVarInt(attempt);
    writer.writeStructure(result, Result::encode);
    writer.writeLong(clockNanos);
  }

  public static Response decode(ByteReader reader) {
    return new Response(
        reader.readVarLong(),
        reader.readVarInt(),
        Result.decode(reader.readStructure()),
        reader.readLong());
  }
}
