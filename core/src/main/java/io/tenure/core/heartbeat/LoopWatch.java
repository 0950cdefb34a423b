package io.tenure.core.heartbeat;

import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Tells, on another thread, whether an event loop is busy rather than prompt or hung. */
final class LoopWatch {
  /** A longer interval between two ticks, which are due every 20 ms, makes a loop busy. */
  private static final long LATE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

  /** A loop stays busy for this long, because its backlog delays its answers. */
  private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A loop that has neither ticked nor used a CPU for this long is blocked. */
  private static final long MAX_BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** A loop that has used this much CPU time without a tick or other progress is spinning. */
  private static final long MAX_STEP_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A loop that has not ticked for this long makes no progress, even if it uses a CPU. */
  private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private volatile long lastTickNanos;
  private volatile long busyUntilNanos;
  private volatile long progressCount;
  private long seenProgressCount = -1;
  private long stepStartCpuNanos;
  private long cpuNanos;
  private long lastCpuUseNanos;

  LoopWatch(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs on the watched loop. */
  void recordTick(long nowNanos) {
    if (lastTickNanos > 0 && nowNanos - lastTickNanos >= LATE_TICK_NANOS) {
      busyUntilNanos = nowNanos + BACKLOG_NANOS;
    }
    lastTickNanos = nowNanos;
    recordProgress();
  }

  /** Runs on the watched loop, which is the only writer. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void recordProgress() {
    progressCount++;
  }

  /** Runs on the watching thread, at short intervals. */
  boolean checkBusy(long nowNanos) {
    long tickAgeNanos = nowNanos - lastTickNanos;
    if (tickAgeNanos < LATE_TICK_NANOS) {
      return nowNanos < busyUntilNanos;
    }
    long newCpuNanos = loop.getCpuNanos();
    if (newCpuNanos != cpuNanos) {
      cpuNanos = newCpuNanos;
      lastCpuUseNanos = nowNanos;
    }
    long newProgressCount = progressCount;
    if (newProgressCount != seenProgressCount) {
      seenProgressCount = newProgressCount;
      stepStartCpuNanos = cpuNanos;
    }
    return tickAgeNanos < MAX_TICK_INTERVAL_NANOS
        && cpuNanos - stepStartCpuNanos < MAX_STEP_CPU_NANOS
        && Math.min(tickAgeNanos, nowNanos - lastCpuUseNanos) < MAX_BLOCKED_NANOS;
  }
}
