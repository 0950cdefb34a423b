package io.tenure.core.health;

import io.tenure.core.Counters;
import io.tenure.core.RecentLatencies;
import io.tenure.core.RecentPeak;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Measures how late the event loop runs its ticks, and how much of a CPU it uses. */
final class LoopMeter {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The weight of a tick in the mean lateness is the inverse of this. */
  private static final int SMOOTHING_DIVISOR = 64;

  private static final long UTILIZATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final Counters counters;
  private final RecentLatencies recentDelays = new RecentLatencies();
  private final RecentPeak recentPeak = new RecentPeak();
  private long lastTickNanos;
  private long delayNanos;
  private long intervalStartNanos;
  private long intervalStartCpuNanos;
  private float utilization;

  LoopMeter(EventLoop loop, Counters counters) {
    this.counters = counters;
    this.loop = loop;
    lastTickNanos = loop.getNanos();
    intervalStartNanos = lastTickNanos;
    intervalStartCpuNanos = loop.getCpuNanos();
  }

  void handleTick(long nowNanos) {
    long latenessNanos = Math.max(0, nowNanos - lastTickNanos - TICK_NANOS);
    counters.recordLatency(Counters.Latency.EVENT_LOOP_DELAY, latenessNanos);
    recentDelays.addSample(latenessNanos, nowNanos);
    recentPeak.addSample(latenessNanos, nowNanos);
    delayNanos += (Math.min(latenessNanos, 10 * TICK_NANOS) - delayNanos) / SMOOTHING_DIVISOR;
    lastTickNanos = nowNanos;
    if (nowNanos - intervalStartNanos >= UTILIZATION_INTERVAL_NANOS) {
      long cpuNanos = loop.getCpuNanos();
      utilization = (float) (cpuNanos - intervalStartCpuNanos) / (nowNanos - intervalStartNanos);
      intervalStartNanos = nowNanos;
      intervalStartCpuNanos = cpuNanos;
    }
  }

  long getDelayNanos() {
    return delayNanos;
  }

  RecentLatencies getRecentDelays() {
    return recentDelays;
  }

  RecentPeak getRecentPeak() {
    return recentPeak;
  }

  float getUtilization() {
    return utilization;
  }
}
