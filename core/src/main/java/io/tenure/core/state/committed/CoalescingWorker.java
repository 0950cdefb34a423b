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
