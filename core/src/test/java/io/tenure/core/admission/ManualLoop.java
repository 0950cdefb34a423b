package io.tenure.core.admission;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** A loop whose clock, unlike the simulator's, can advance during a task. */
final class ManualLoop implements EventLoop {
  final Queue<Runnable> tasks = new ArrayDeque<>();
  long nowNanos;

  void runIteration() {
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
  }

  @Override
  public long getWallMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void defer(Runnable task) {
    tasks.add(task);
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException();
  }
}
