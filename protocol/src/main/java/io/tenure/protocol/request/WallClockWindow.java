package io.tenure.protocol.request;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * The times on the primary's wall clock, in ms since 1970, at which a write with an idempotency key
 * may be evaluated (R10). It refuses the attempts whose age no monotonic clock shows.
 */
public record WallClockWindow(long firstMillis, long lastMillis) {
  public static final WallClockWindow UNLIMITED =
      new WallClockWindow(Long.MIN_VALUE, Long.MAX_VALUE);

  public boolean isUnlimited() {
    return firstMillis == Long.MIN_VALUE && lastMillis == Long.MAX_VALUE;
  }

  public boolean contains(long wallMillis) {
    return firstMillis <= wallMillis && wallMillis <= lastMillis;
  }

  WallClockWindow extendEnd(long durationMillis) {
    return isUnlimited() ? this : new WallClockWindow(firstMillis, lastMillis + durationMillis);
  }

  /** Writes nothing for {@link #UNLIMITED}, so it must be the last field. */
  void encode(ByteWriter writer) {
    if (!isUnlimited()) {
      writer.writeLong(firstMillis);
      writer.writeLong(lastMillis);
    }
  }

  static WallClockWindow decode(ByteReader reader) {
    return reader.getRemaining() < 2 * Long.BYTES
        ? UNLIMITED
        : new WallClockWindow(reader.readLong(), reader.readLong());
  }
}
