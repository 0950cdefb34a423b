package io.tenure.history;

import java.time.Duration;
import java.time.Instant;

/** The clock of a history, as seen by one client. A simulation supplies its true time. */
public interface HistoryClock {
  /**
   * Epoch nanoseconds that advance with {@link System#nanoTime}, so a later step of the wall clock
   * has no effect.
   */
  HistoryClock SYSTEM =
      new HistoryClock() {
        private final long offsetNanos = measureOffsetNanos();

        @Override
        public long getNanos() {
          return System.nanoTime() + offsetNanos;
        }

        @Override
        public long convertClientNanos(long clientNanos) {
          return clientNanos + offsetNanos;
        }
      };

  long getNanos();

  /** Converts a past or future time on the client library's clock, such as a hold's deadline. */
  long convertClientNanos(long clientNanos);

  /**
   * Takes the best of several samples, because a pause between the two clock reads lowers a sample.
   */
  private static long measureOffsetNanos() {
    long offsetNanos = Long.MIN_VALUE;
    for (int i = 0; i < 8; i++) {
      offsetNanos =
          Math.max(
              offsetNanos,
              Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime());
    }
    return offsetNanos;
  }
}
