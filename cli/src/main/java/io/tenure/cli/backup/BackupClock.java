package io.tenure.cli.backup;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The wall clock, without the forward steps that the primaries' times do not confirm. A time that
 * is ahead would claim writes that the log lacks, and would remain in it after the correction.
 */
final class BackupClock {
  /** After this long without a dated change, nothing refutes a step, and it is accepted. */
  static final Duration UNCONFIRMED_STEP_TIMEOUT = Duration.ofMinutes(10);

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicNanos;

  /** This clock less the monotonic one. */
  private long offsetMillis;

  /** The highest offset so far. A return to it corrects a backward step, and needs no proof. */
  private long maxOffsetMillis = Long.MIN_VALUE;

  /** When this clock last equalled the wall clock, or was compared with a primary's. */
  private long comparisonNanos;

  BackupClock(LongSupplier wallMillis, LongSupplier monotonicNanos) {
    this.wallMillis = wallMillis;
    this.monotonicNanos = monotonicNanos;
    comparisonNanos = monotonicNanos.getAsLong();
    offsetMillis = wallMillis.getAsLong() - TimeUnit.NANOSECONDS.toMillis(comparisonNanos);
  }

  /** Returns a time that is never after the wall clock's. */
  synchronized long getMillis() {
    // In this order, a pause between the two readings is not taken for a forward step.
    long nowMillis = wallMillis.getAsLong();
    long nowNanos = monotonicNanos.getAsLong();
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    maxOffsetMillis = Math.max(maxOffsetMillis, offsetMillis);
    if (nowMillis - monotonicMillis - maxOffsetMillis > TimedChange.MAX_CLOCK_SKEW_MILLIS
        && nowNanos - comparisonNanos < UNCONFIRMED_STEP_TIMEOUT.toNanos()) {
      return monotonicMillis + offsetMillis;
    }
    if (nowMillis - monotonicMillis < offsetMillis) {
      // Such a pause looks like a backward step, which a later reading refutes.
      offsetMillis = Math.min(offsetMillis, wallMillis.getAsLong() - monotonicMillis);
    } else {
      offsetMillis = nowMillis - monotonicMillis;
    }
    comparisonNanos = nowNanos;
    return nowMillis;
  }

  /** Accepts a forward step as far as {@code primaryMillis}, the time of a received change. */
  synchronized void recordPrimaryTime(long primaryMillis) {
    long confirmedMillis = Math.min(primaryMillis, wallMillis.getAsLong());
    comparisonNanos = monotonicNanos.getAsLong();
    offsetMillis =
        Math.max(offsetMillis, confirmedMillis - TimeUnit.NANOSECONDS.toMillis(comparisonNanos));
  }
}
