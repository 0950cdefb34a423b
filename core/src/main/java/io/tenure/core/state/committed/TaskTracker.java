package io.tenure.core.state.committed;

import io.tenure.core.ProgressTimer;
import io.tenure.runtime.Worker;
import java.util.LinkedHashSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Creates workers, and tracks their unfinished tasks. Used on the event loop. */
public final class TaskTracker implements Worker.Factory {
  private final Worker.Factory workers;
  private final LinkedHashSet<Long> unfinishedTaskIds = new LinkedHashSet<>();
  private long lastTaskId = ProgressTimer.IDLE;

  TaskTracker(Worker.Factory workers) {
    this.workers = workers;
  }

  /** Returns the id of the oldest unfinished task, or {@link ProgressTimer#IDLE}. */
  public long getOldestTaskId() {
    return unfinishedTaskIds.isEmpty() ? ProgressTimer.IDLE : unfinishedTaskIds.getFirst();
  }

  @Override
  public Worker createWorker(String name) {
    Worker worker = workers.createWorker(name);
    return new Worker() {
      @Override
      public <T> void submit(Callable<T> task, Consumer<T> callback) {
        Long taskId = ++lastTaskId;
        unfinishedTaskIds.add(taskId);
        worker.submit(
            task,
            result -> {
              unfinishedTaskIds.remove(taskId);
              callback.accept(result);
            });
      }
    };
  }
}
