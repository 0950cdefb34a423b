package io.tenure.protocol.request;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * A client's liveness probe. The node returns it with {@code nodeNanos} set to its monotonic clock.
 *
 * @param knownMapVersion unless it is 0, a node with a newer map first sends the routes that have
 *     changed since. Unlike a {@code MapRequest}, it waits for no later map
 */
public record ClockProbe(long clientNanos, long nodeNanos, long knownMapVersion)
    implements Message {
  public ClockProbe(long clientNanos, long nodeNanos) {
    this(clientNanos, nodeNanos, 0);
  }

  @Override
  public int getType() {
    return FrameTypes.CLOCK_PROBE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(clientNanos);
    writer.writeLong(nodeNanos);
    if (knownMapVersion > 0) {
      writer.writeVarLong(knownMapVersion);
    }
  }

  public static ClockProbe decode(ByteReader reader) {
    return new ClockProbe(
        reader.readLong(), reader.readLong(), reader.getRemaining() > 0 ? reader.readVarLong() : 0);
  }
}
