package io.tenure.core.health;

import io.tenure.core.RunningClock;
import java.util.concurrent.TimeUnit;

/** For how long one member, this node or a peer, has held up any of this node's primaries. */
final class StallTimer {
  /** How long a member that has held up a commit is presumed to be stuck. */
  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RunningClock clock;
  private long stallNanos;
  private long recordedNanos = -RECENT_NANOS;

  StallTimer(RunningClock clock) {
    this.clock = clock;
  }

  /** Reports, in each tick, a stall that exceeds its timeout. */
  void recordStall(long newStallNanos) {
    stallNanos = Math.max(getStallNanos(), newStallNanos);
    recordedNanos = clock.getNanos();
  }

  /** Returns the longest stall of the present tick, or 0. */
  long getStallNanos() {
    return recordedNanos == clock.getNanos() ? stallNanos : 0;
  }

  boolean hasRecentStall() {
    return clock.getNanos() - recordedNanos < RECENT_NANOS;
  }
}
