package io.tenure.protocol.map;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Maps wall-clock time to a log index, at a rate that no partition's log reaches. It orders the
 * generations of clusters that know nothing of each other (R15).
 */
public final class ClockIndex {
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  private ClockIndex() {}

  public static long toIndex(Instant time) {
    return ChronoUnit.MICROS.between(ORIGIN, time);
  }
}
