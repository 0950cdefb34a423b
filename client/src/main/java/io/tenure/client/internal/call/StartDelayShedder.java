package io.tenure.client.internal.call;

import java.util.concurrent.TimeUnit;

/**
 * Refuses calls that have waited for an overloaded event loop, whose backlog would also delay the
 * client's connections and releases. A pause or a burst delays calls for less time than it takes to
 * decide that.
 */
final class StartDelayShedder {
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * An overload starts once the calls of this long a time have all been late, and the delay has
   * doubled.
   */
  private static final long ONSET_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long OVERLOAD_LINGER_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long NOT_LATE = Long.MAX_VALUE;

  private long firstLateSubmitNanos = NOT_LATE;
  private long firstLateDelayNanos;
  private long overloadEndNanos = Long.MIN_VALUE;

  /** Returns whether to refuse the call that was submitted at {@code submitNanos}. */
  boolean tryRefuse(long submitNanos, long nowNanos) {
    long delayNanos = nowNanos - submitNanos;
    boolean refuses =
        nowNanos < overloadEndNanos
            ? delayNanos > OVERLOAD_DELAY_NANOS
            : detectOverload(submitNanos, delayNanos);
    if (refuses) {
      overloadEndNanos = nowNanos + OVERLOAD_LINGER_NANOS;
      firstLateSubmitNanos = NOT_LATE;
    }
    return refuses;
  }

  private boolean detectOverload(long submitNanos, long delayNanos) {
    if (delayNanos <= LATE_NANOS) {
      firstLateSubmitNanos = NOT_LATE;
    } else if (firstLateSubmitNanos == NOT_LATE) {
      firstLateSubmitNanos = submitNanos;
      firstLateDelayNanos = delayNanos;
    }
    return firstLateSubmitNanos <= submitNanos - ONSET_NANOS
        && delayNanos > 2 * firstLateDelayNanos;
  }
}
