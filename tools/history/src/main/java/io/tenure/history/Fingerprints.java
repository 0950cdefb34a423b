package io.tenure.history;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The compact forms in which a history holds keys and values. */
public final class Fingerprints {
  private Fingerprints() {}

  /**
   * Returns a 64-bit checksum that is never {@link HistoryEvent#ABSENT}. It identifies a write if
   * the workload never writes the same value to a key twice.
   */
  public static long computeValueId(byte[] value) {
    CRC32C high = new CRC32C();
    high.update(value);
    CRC32 low = new CRC32();
    low.update(value);
    long valueId = (high.getValue() << 32) | low.getValue();
    return valueId == HistoryEvent.ABSENT ? 1 : valueId;
  }

  /** Returns a hash of {@code hash} followed by {@code value}. The order of calls matters. */
  public static long extendHash(long hash, long value) {
    long mixed = (Long.rotateLeft(hash, 23) + value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }
}
