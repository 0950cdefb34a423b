package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One timer for the earliest of many deadlines in partition time. It may fire when nothing is due.
 */
final class DeadlineTimer {
  private final EventLoop loop;
  private final PrimaryLog log;
  private final Runnable action;
  private @Nullable ScheduledTask task;
  private long scheduledMicros = Long.MAX_VALUE;

  DeadlineTimer(EventLoop loop, PrimaryLog log, Runnable action) {
    this.loop = loop;
    this.log = log;
    this.action = action;
  }

  /** Creates a timer that follows the jumps of partition time until serving stops. */
  static DeadlineTimer createFollowingJumps(EventLoop loop, PrimaryLog log, Runnable action) {
    DeadlineTimer timer = new DeadlineTimer(loop, log, action);
    log.addTimeJumpListener(timer::rescheduleTimer);
    return timer;
  }

  /**
   * Makes the timer fire at {@code deadlineMicros}, unless it fires earlier. {@code Long.MAX_VALUE}
   * has no effect.
   */
  void scheduleBy(long deadlineMicros) {
    if (deadlineMicros < scheduledMicros) {
      cancelTimer();
      scheduledMicros = deadlineMicros;
      task =
          loop.schedule(
              TimeUnit.MICROSECONDS.toNanos(Math.max(0, deadlineMicros - log.getTimeMicros())),
              this::fireTimer);
    }
  }

  /** Fires now if the deadline has passed, which the event loop may not have noticed yet. */
  void fireIfDue() {
    if (task != null && scheduledMicros <= log.getTimeMicros()) {
      fireTimer();
    }
  }

  private void fireTimer() {
    cancelTimer();
    action.run();
  }

  private void rescheduleTimer() {
    long deadlineMicros = scheduledMicros;
    cancelTimer();
    scheduleBy(deadlineMicros);
  }

  void cancelTimer() {
    if (task != null) {
      task.cancel();
      task = null;
    }
    scheduledMicros = Long.MAX_VALUE;
  }
}
