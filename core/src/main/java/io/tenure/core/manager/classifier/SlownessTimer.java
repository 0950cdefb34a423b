package io.tenure.core.manager.classifier;

import java.util.concurrent.TimeUnit;

/** Measures for how long a node or a link has been slow, less the time in between. */
final class SlownessTimer {
  /** Slowness for this long is worth the handover of a node's primaries. */
  private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Slowness for this long is worth an eviction. That removes no load, because a learner gets every
   * record, so it is only for a node that stays slow without its primaries.
   */
  private static final long EVICTION_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Without any slowness for this long, the timer starts again. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long slowNanos;
  private long peakSlowNanos;
  private long promptNanos;

  void addInterval(boolean slow, long elapsedNanos) {
    slowNanos = Math.max(0, slowNanos + (slow ? elapsedNanos : -elapsedNanos));
    peakSlowNanos = Math.max(peakSlowNanos, slowNanos);
    promptNanos = slow ? 0 : promptNanos + elapsedNanos;
    if (hasRecovered()) {
      slowNanos = 0;
      peakSlowNanos = 0;
    }
  }

  boolean hasRecovered() {
    return promptNanos >= RECOVERY_NANOS;
  }

  boolean justifiesHandover() {
    return peakSlowNanos >= HANDOVER_NANOS;
  }

  boolean justifiesEviction() {
    return peakSlowNanos >= EVICTION_NANOS;
  }
}
