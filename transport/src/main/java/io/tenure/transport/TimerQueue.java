package io.tenure.transport;

import io.tenure.runtime.ScheduledTask;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/** Pending timers, ordered by deadline and then by creation. A cancelled timer holds no memory. */
final class TimerQueue {
  private final TreeSet<Timer> timers = new TreeSet<>();
  private long nextSequenceNumber;

  ScheduledTask addTimer(long deadlineNanos, Runnable task) {
    Timer timer = new Timer(deadlineNanos, nextSequenceNumber++, task);
    timers.add(timer);
    return timer;
  }

  boolean isEmpty() {
    return timers.isEmpty();
  }

  /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if no timer is pending. */
  long getNextDeadlineNanos() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.first().deadlineNanos;
  }

  /** Runs the timers that are due at {@code nowNanos}, except those added during the call. */
  void runDueTimers(long nowNanos, Executor executor) {
    long sequenceLimit = nextSequenceNumber;
    while (!timers.isEmpty()) {
      Timer timer = timers.first();
      if (timer.deadlineNanos > nowNanos || timer.sequenceNumber >= sequenceLimit) {
        return;
      }
      timers.pollFirst();
      executor.execute(timer.task);
    }
  }

  private final class Timer implements ScheduledTask, Comparable<Timer> {
    final long deadlineNanos;
    final long sequenceNumber;
    final Runnable task;

    Timer(long deadlineNanos, long sequenceNumber, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.sequenceNumber = sequenceNumber;
      this.task = task;
    }

    @Override
    public void cancel() {
      timers.remove(this);
    }

    @Override
    public int compareTo(Timer other) {
      int order = Long.compare(deadlineNanos, other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }
}
