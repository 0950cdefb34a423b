package io.tenure.protocol.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * What a partition's log states about the last forced promotion of its site (S6, S7).
 *
 * @param promotionIndex the leases with a lower index have ended, or 0 without such a promotion
 * @param maxPeriodMillis the longest period of those leases. One from before the attachment can
 *     exceed the site's limit
 * @param endMicros the partition time before which no lock is granted, or {@link #WITHHELD}
 */
public record SiteHoldoff(long promotionIndex, long maxPeriodMillis, long endMicros) {
  public static final SiteHoldoff NONE = new SiteHoldoff(0, 0, 0);

  /** The old site may still grant locks, so the holdoff has no end yet. */
  public static final long WITHHELD = Long.MAX_VALUE;

  public boolean isWithheld() {
    return endMicros == WITHHELD;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(promotionIndex);
    writer.writeVarLong(maxPeriodMillis);
    writer.writeVarLong(endMicros);
  }

  public static SiteHoldoff decode(ByteReader reader) {
    return new SiteHoldoff(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }
}
