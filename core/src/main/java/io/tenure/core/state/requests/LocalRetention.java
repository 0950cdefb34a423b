package io.tenure.core.state.requests;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how long this replica has had the sessions of each expiry interval, on its node's clock.
 * Partition time jumps after a freeze of the primary, so it can expire a session that is seconds
 * old. See journal/frozen_primary_discards_request_ids.md.
 */
final class LocalRetention {
  /**
   * The length of an idempotency key's window. It is below {@link RequestTable#RETENTION_MICROS},
   * so it retains nothing on a replica that applies records promptly while no clock jumps.
   */
  static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(85);

  /** Bounds the memory of a replay. Of these intervals, 10 cover the retention, and 2 are spare. */
  static final int MAX_INTERVAL_COUNT = 12;

  /** The clock is read this long after a session, once for all sessions until then. */
  private static final long READ_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NOT_READ = Long.MAX_VALUE;
  private static final long NO_INTERVAL = -1;

  private static final class Interval {
    final long startMicros;
    long releaseNanos = NOT_READ;

    Interval(long startMicros) {
      this.startMicros = startMicros;
    }
  }

  private final EventLoop loop;

  /** In order of {@code startMicros}. */
  private final List<Interval> intervals = new ArrayList<>(0);

  private @Nullable ScheduledTask timer;

  /** The interval of the last session, while the clock has not been read since. */
  private long unreadStartMicros = NO_INTERVAL;

  LocalRetention(EventLoop loop) {
    this.loop = loop;
  }

  /** Notes that a session of the interval from {@code startMicros} was applied or restored now. */
  void recordSession(long startMicros) {
    if (startMicros == unreadStartMicros) {
      return;
    }
    if (unreadStartMicros == NO_INTERVAL) {
      loop.schedule(READ_DELAY_NANOS, this::setReleaseTimes);
    }
    unreadStartMicros = startMicros;
    int index = intervals.size();
    while (index > 0 && intervals.get(index - 1).startMicros > startMicros) {
      index--;
    }
    if (index == 0 || intervals.get(index - 1).startMicros < startMicros) {
      intervals.add(index++, new Interval(startMicros));
    }
    intervals.get(index - 1).releaseNanos = NOT_READ;
    if (intervals.size() > MAX_INTERVAL_COUNT) {
      intervals.removeFirst();
    }
  }

  private void setReleaseTimes() {
    unreadStartMicros = NO_INTERVAL;
    long releaseNanos = loop.getNanos() + RETENTION_NANOS;
    for (Interval interval : intervals) {
      interval.releaseNanos = Math.min(interval.releaseNanos, releaseNanos);
    }
  }

  /**
   * Returns {@code cutoffMicros}, or the start of an earlier interval that must be retained. In
   * that case {@code onRelease} runs when that interval may be removed.
   */
  long limitCutoff(long cutoffMicros, Runnable onRelease) {
    cancelTimer();
    setReleaseTimes();
    long nowNanos = loop.getNanos();
    while (!intervals.isEmpty() && intervals.getFirst().releaseNanos <= nowNanos) {
      intervals.removeFirst();
    }
    if (intervals.isEmpty() || intervals.getFirst().startMicros >= cutoffMicros) {
      return cutoffMicros;
    }
    timer = loop.schedule(intervals.getFirst().releaseNanos - nowNanos, onRelease);
    return intervals.getFirst().startMicros;
  }

  void clear() {
    cancelTimer();
    intervals.clear();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
