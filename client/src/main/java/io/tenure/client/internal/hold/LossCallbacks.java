package io.tenure.client.internal.hold;

import io.tenure.client.internal.support.ClientRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The running {@code onLost} callbacks of one lease's holds. Until they return, the application may
 * still work under those holds, so nothing may release them (R20). Thread-safe.
 */
public final class LossCallbacks {
  private static final ThreadLocal<Boolean> RUNNING = new ThreadLocal<>();
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ClientRuntime runtime;
  private final List<Runnable> waitingTasks = new ArrayList<>();
  private int runningCount;
  private volatile boolean started;

  LossCallbacks(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns whether the current thread runs a loss callback, of any hold. */
  public static boolean isInCallback() {
    return RUNNING.get() != null;
  }

  /** Returns whether any callback has ever started. */
  boolean hasStarted() {
    return started;
  }

  synchronized boolean isRunning() {
    return runningCount > 0;
  }

  synchronized void startCallback(Runnable callback) {
    runningCount++;
    started = true;
    submitTask(
        () -> {
          RUNNING.set(true);
          try {
            callback.run();
          } finally {
            RUNNING.remove();
            finishCallback();
          }
        });
  }

  private void submitTask(Runnable task) {
    try {
      runtime.lossExecutor().execute(task);
    } catch (OutOfMemoryError error) { // No thread could start since the callback was registered.
      runtime
          .loop()
          .execute(() -> runtime.loop().schedule(RETRY_DELAY_NANOS, () -> submitTask(task)));
    }
  }

  /** Runs {@code task} on the event loop once no callback runs. */
  synchronized void runAfterCallbacks(Runnable task) {
    if (runningCount == 0) {
      runtime.loop().execute(task);
    } else {
      waitingTasks.add(task);
    }
  }

  private synchronized void finishCallback() {
    if (--runningCount == 0) {
      waitingTasks.forEach(runtime.loop()::execute);
      waitingTasks.clear();
    }
  }
}
