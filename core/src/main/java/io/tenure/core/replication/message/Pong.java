package io.tenure.core.replication.message;

import io.tenure.core.admission.MemoryPool;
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
 * @param reserveLow whether half of the disk's reserve is spent; it may be omitted if false
 * @param retainedShareBytes the sender's {@link MemoryPool#computePeerShareBytes} of retained
 *     memory; it is omitted if unlimited
 * @param retainedReserveBytes the sender's {@link MemoryPool#computePeerReserveBytes}; it is
 *     omitted with the share, and 0 if absent
 */
public record Pong(
    Ping ping,
    long leaseNanos,
    long syncLatencyNanos,
    boolean diskNearlyFull,
    long clockNanos,
    boolean reserveLow,
    long retainedShareBytes,
    long retainedReserveBytes)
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
    if (retainedShareBytes != MemoryPool.UNLIMITED_SHARE) {
      writer.writeBoolean(reserveLow);
      writer.writeVarLong(retainedShareBytes);
      writer.writeVarLong(retainedReserveBytes);
    } else if (reserveLow) {
      writer.writeBoolean(true);
    }
  }

  public static Pong decode(ByteReader reader) {
    return new Pong(
        Ping.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readLong(),
        reader.getRemaining() > 0 && reader.readBoolean(),
        reader.getRemaining() > 0 ? reader.readVarLong() : MemoryPool.UNLIMITED_SHARE,
        reader.getRemaining() > 0 ? reader.readVarLong() : 0);
  }
}
