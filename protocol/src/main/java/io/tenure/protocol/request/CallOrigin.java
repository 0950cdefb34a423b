package io.tenure.protocol.request;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * The primary epoch, and the sample of that primary's clock, that a caller had before the first
 * attempt of a write (R10). Every record of the call has a pair that is at least as high.
 */
public record CallOrigin(long primaryEpoch, long clockMillis) implements Comparable<CallOrigin> {
  /** The lowest pair. */
  public static final CallOrigin NONE = new CallOrigin(0, 0);

  @Override
  public int compareTo(CallOrigin other) {
    return primaryEpoch != other.primaryEpoch
        ? Long.compare(primaryEpoch, other.primaryEpoch)
        : Long.compare(clockMillis, other.clockMillis);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(clockMillis);
  }

  public static CallOrigin decode(ByteReader reader) {
    long primaryEpoch = reader.readVarLong();
    long clockMillis = reader.readVarLong();
    return primaryEpoch == 0 && clockMillis == 0 ? NONE : new CallOrigin(primaryEpoch, clockMillis);
  }
}
