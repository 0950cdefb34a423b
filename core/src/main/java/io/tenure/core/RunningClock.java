package io.tenure.core;

import java.util.concurrent.TimeUnit;

/**
 * A coarse clock that omits this process's pauses. Peers are timed by it, so that a paused node
 * suspects no peer.
 */
public final class RunningClock {
  private static final long PAUSE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long lastTickNanos;
  private long runningNanos;

  public RunningClock(long nowNanos) {
    lastTickNanos = nowNanos;
  }

  public void handleTick(long nowNanos) {
    runningNanos += Math.min(nowNanos - lastTickNanos, PAUSE_THRESHOLD_NANOS);
    lastTickNanos = nowNanos;
  }

  public long getNanos() {
    return runningNanos;
  }
}
