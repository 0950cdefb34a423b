package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Grants a read lease for every partition that the sender has acknowledged, and not revoked, on
 * this connection.
 *
 * @param syncLatencyNanos the recent duration of a sync, or 0 if the journal is idle
 * @param clockNanos the sender's node clock
 */
public record Pong(
    Ping ping, long leaseNanos, long syncLatencyNanos, boolean diskNearlyFull, long clockNanos)
    implements Message {
  @Override
  public int getType() {
    return FrameTypes.PONG;
  }

  @Override
  public void encode(ByteWriter writer) {
    ping.encode(writer);
    writer.writeVarLong(leaseNanos);
    writer.writeVarLong(syncLatencyNanos);
    writer.writeBoolean(diskNearlyFull);
    writer.writeLong(clockNanos);
  }

  public static Pong decode(ByteReader reader) {
    return new Pong(
        Ping.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readLong());
  }
}
