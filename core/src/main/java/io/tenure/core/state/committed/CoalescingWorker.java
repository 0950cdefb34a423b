package io.tenure.core.state.committed;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Passes the tasks of one loop iteration to a worker together. It suits tasks that cost less than
 * the wake-ups of two threads.
 */
final class CoalescingWorker implements Worker {
  /** Bounds a batch, so that the loop can handle one's results while the worker runs the next. */
  static final int MAX_BATCH_TASKS = 32;

  private final EventLoop loop;
  private final Worker worker;

  /** Each runs a task and returns its callback. */
  private List<Callable<Runnable>> pendingTasks = new ArrayList<>();

  CoalescingWorker(EventLoop loop, Worker worker) {
    this.loop = loop;
    this.worker = worker;
  }

  @Override
  public <T> void submit(Callable<T> task, Consumer<T> callback) {
    if (pendingTasks.isEmpty()) {
      loop.defer(this::flushTasks);
    }
    pendingTasks.add(
        () -> {
          T result = task.call();
          return () -> callback.accept(result);
        });
    if (pendingTasks.size() == MAX_BATCH_TASKS) {
      flushTasks();
    }
  }

  /** Submits the pending tasks, so that they precede the worker's next task. */
  void flushTasks() {
    if (pendingTasks.isEmpty()) {
      return;
    }
    List<Callable<Runnable>> tasks = pendingTasks;
    pendingTasks = new ArrayList<>();
    worker.submit(
        () -> {
          List<Runnable> callbacks = new ArrayList<>(tasks.size());
          for (Callable<Runnable> task : tasks) {
            callbacks.add(task.call());
          }
          return callbacks;
        },
        callbacks -> callbacks.forEach(Runnable::run));
  }
}
