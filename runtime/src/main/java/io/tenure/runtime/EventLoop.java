package io.tenure.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The single thread that owns a component's state, with its clock and random source.
 *
 * <p>One iteration handles ready I/O, tasks and timers, then runs the deferred tasks, then writes
 * every connection's queued frames. Only {@link #execute}, {@link #getNanos} and {@link
 * #getCpuNanos} may be called from another thread.
 */
public interface EventLoop extends Executor {
  /**
   * Returns the monotonic clock, which is never negative. On a server it counts from boot and
   * includes suspend.
   */
  long getNanos();

  /** Returns the wall clock in ms since 1970. It can step, so no promise may depend on it. */
  long getWallMillis();

  /** Runs {@code task} on the loop later, in submission order. */
  @Override
  void execute(Runnable task);

  /**
   * Runs {@code task} at the end of this iteration, before frames are written. A deferred task may
   * defer others, which run in the same iteration.
   */
  void defer(Runnable task);

  /**
   * Like {@link #defer}, but a loaded loop may delay {@code task} by about a millisecond, so that
   * it serves a larger batch.
   */
  default void deferBatch(Runnable task) {
    defer(task);
  }

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  ScheduledTask schedule(long delayNanos, Runnable task);

  RandomGenerator getRandom();

  /** Returns the CPU time that the loop's thread has used, or 0 if that is not measured. */
  default long getCpuNanos() {
    return 0;
  }

  /** Returns for how long output has waited for the thread of {@link Connection#offloadSocket}. */
  default long getOffloadDelayNanos() {
    return 0;
  }
}
