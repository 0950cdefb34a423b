package io.tenure.http.server;

import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts a request's arrival to the primaries' wall clocks. It uses only what this process knew
 * before the arrival, so a request that waited through a freeze of this machine keeps its age.
 * Thread-safe.
 */
final class WallClockBound {
  /** Covers the checks that precede an {@link ArrivalBound}. */
  private static final int OFFSET_COUNT = 4;

  /** A primary whose clock was ahead may have been corrected since. */
  private static final Duration PRIMARY_OFFSET_LIFETIME = Duration.ofHours(1);

  private record PrimaryOffset(long offsetMillis, long sampleNanos) {}

  /** The local wall clock minus the monotonic one, at the latest checks. */
  private final long[] offsetsMillis = new long[OFFSET_COUNT];

  private int nextIndex;
  private @Nullable PrimaryOffset primaryOffset;

  WallClockBound(long nowNanos, long wallMillis) {
    Arrays.fill(offsetsMillis, computeOffsetMillis(nowNanos, wallMillis));
  }

  /** Runs periodically. A step forward, as after a freeze, applies only after several checks. */
  synchronized void recordCheck(long nowNanos, long wallMillis) {
    offsetsMillis[nextIndex] = computeOffsetMillis(nowNanos, wallMillis);
    nextIndex = (nextIndex + 1) % OFFSET_COUNT;
  }

  /** Dates later requests by the clock of a primary that refused a request as too old. */
  synchronized void recordRefusal(long arrivalNanos, long nowNanos, long primaryWallMillis) {
    if (primaryOffset == null || arrivalNanos > primaryOffset.sampleNanos()) {
      primaryOffset = new PrimaryOffset(computeOffsetMillis(nowNanos, primaryWallMillis), nowNanos);
    }
  }

  synchronized long toWallMillis(long arrivalNanos) {
    long offsetMillis = Arrays.stream(offsetsMillis).min().orElseThrow();
    if (primaryOffset != null
        && arrivalNanos > primaryOffset.sampleNanos()
        && arrivalNanos - primaryOffset.sampleNanos() < PRIMARY_OFFSET_LIFETIME.toNanos()) {
      offsetMillis = Math.max(offsetMillis, primaryOffset.offsetMillis());
    }
    return Math.floorDiv(arrivalNanos, 1_000_000) + offsetMillis;
  }

  private static long computeOffsetMillis(long nowNanos, long wallMillis) {
    return wallMillis - Math.floorDiv(nowNanos, 1_000_000);
  }
}
