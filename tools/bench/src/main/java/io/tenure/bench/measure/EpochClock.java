package io.tenure.bench.measure;

import io.tenure.history.HistoryClock;
import java.util.concurrent.locks.LockSupport;

/** Monotonic time in epoch nanoseconds, on the same scale as a recorded history. */
public final class EpochClock {
  public static final long NANOS_PER_SECOND = 1_000_000_000;

  private EpochClock() {}

  public static long getNanos() {
    return HistoryClock.SYSTEM.getNanos();
  }

  public static void sleepUntil(long deadlineNanos) throws InterruptedException {
    for (long now = getNanos(); now < deadlineNanos; now = getNanos()) {
      LockSupport.parkNanos(deadlineNanos - now);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
