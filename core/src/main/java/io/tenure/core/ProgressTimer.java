package io.tenure.core;

/** Measures for how long the same work has been the oldest unfinished one. */
public final class ProgressTimer {
  /** The id that stands for no unfinished work. */
  public static final long IDLE = 0;

  private long oldestId = IDLE;
  private long sinceNanos;

  public long measureWaitNanos(long newOldestId, long runningNanos) {
    if (newOldestId != oldestId || newOldestId == IDLE) {
      oldestId = newOldestId;
      sinceNanos = runningNanos;
    }
    return runningNanos - sinceNanos;
  }
}
