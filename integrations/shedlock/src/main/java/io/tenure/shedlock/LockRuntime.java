package io.tenure.shedlock;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The provider's clock, timer, blocking and randomness, which a simulation replaces. */
interface LockRuntime {
  LockRuntime SYSTEM =
      new LockRuntime() {
        @Override
        public long getNanos() {
          return System.nanoTime();
        }

        @Override
        public void scheduleTask(long delayNanos, Runnable task) {
          CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(task);
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> future, long timeoutNanos)
            throws InterruptedException {
          try {
            future.get(timeoutNanos, TimeUnit.NANOSECONDS);
          } catch (ExecutionException | TimeoutException exception) {
            // The caller inspects the future.
          }
        }

        @Override
        public String createId() {
          return UUID.randomUUID().toString();
        }
      };

  long getNanos();

  void scheduleTask(long delayNanos, Runnable task);

  /** Blocks until {@code future} is done or {@code timeoutNanos} have passed. */
  void awaitCompletion(CompletableFuture<?> future, long timeoutNanos) throws InterruptedException;

  /** Returns a string that no other call returns, in any process. */
  String createId();
}
