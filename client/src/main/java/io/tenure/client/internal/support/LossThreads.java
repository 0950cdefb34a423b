package io.tenure.client.internal.support;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each loss callback on the first thread that is free, so that an event loop starts none.
 *
 * <p>While a callback is reserved, one worker is idle, and a dispatcher that runs no user code is
 * ready to start more. It repeats a start that fails. A long queue also gets virtual threads, which
 * start far faster. They only compete with the workers, because user code can occupy their
 * carriers. See journal/loss_callbacks_start_after_next_grant.md.
 */
final class LossThreads implements LossExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(LossThreads.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long PLATFORM_START_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
  private static final long VIRTUAL_START_NANOS = TimeUnit.MICROSECONDS.toNanos(10);
  private static final int MAX_PLATFORM_QUEUE_SIZE = 32;

  private final Executor platformThreads;
  private final @Nullable Executor virtualThreads;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition callbackQueued = lock.newCondition();
  private final Condition stateChanged = lock.newCondition();
  private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();

  /** Written under {@link #lock}. */
  private final AtomicInteger reservationCount = new AtomicInteger();

  /** The workers that are starting or waiting. */
  private int freeWorkerCount;

  private int startingVirtualCount;
  private boolean dispatching;

  /** Both executors must start every task at once, or throw {@link OutOfMemoryError}. */
  LossThreads(Executor platformThreads, @Nullable Executor virtualThreads) {
    this.platformThreads = platformThreads;
    this.virtualThreads = virtualThreads;
  }

  /** Returns null before Java 21. */
  static @Nullable Executor createVirtualExecutor() {
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException exception) {
      return null;
    }
  }

  @Override
  public void addReservations(int delta) {
    lock.lock();
    try {
      int count = reservationCount.addAndGet(delta);
      if (count == 0) {
        callbackQueued.signalAll();
        stateChanged.signal();
      } else if (count == delta || !dispatching) {
        wakeDispatcher();
      }
    } catch (OutOfMemoryError error) {
      LOG.warn("No thread for loss callbacks can start yet: {}", error.getMessage());
    } finally {
      lock.unlock();
    }
  }

  @Override
  public long getStartDelayNanos() {
    return reservationCount.get()
        * (virtualThreads == null ? PLATFORM_START_NANOS : VIRTUAL_START_NANOS);
  }

  /** Throws {@link OutOfMemoryError}, and queues nothing, if the dispatcher cannot start. */
  @Override
  public void execute(Runnable callback) {
    lock.lock();
    try {
      wakeDispatcher();
      callbacks.add(callback);
      callbackQueued.signal();
    } finally {
      lock.unlock();
    }
  }

  private void wakeDispatcher() {
    if (!dispatching) {
      platformThreads.execute(this::runDispatcher);
      dispatching = true;
    }
    stateChanged.signal();
  }

  private boolean needsWorker() {
    return freeWorkerCount < callbacks.size() + Math.min(1, reservationCount.get());
  }

  private void runDispatcher() {
    while (awaitDemand()) {
      try {
        while (virtualThreads != null && reserveVirtualThread()) {
          startVirtualThread(virtualThreads);
        }
        startWorkerIfNeeded();
      } catch (OutOfMemoryError error) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  /** Returns false if the dispatcher must end. */
  private boolean awaitDemand() {
    lock.lock();
    try {
      while (!needsWorker() && (reservationCount.get() > 0 || !callbacks.isEmpty())) {
        stateChanged.awaitUninterruptibly();
      }
      dispatching = needsWorker();
      return dispatching;
    } finally {
      lock.unlock();
    }
  }

  private boolean reserveVirtualThread() {
    lock.lock();
    try {
      boolean needed = callbacks.size() - startingVirtualCount > MAX_PLATFORM_QUEUE_SIZE;
      startingVirtualCount += needed ? 1 : 0;
      return needed;
    } finally {
      lock.unlock();
    }
  }

  private void startVirtualThread(Executor threads) {
    try {
      threads.execute(this::runVirtualThread);
    } catch (OutOfMemoryError error) {
      runLocked(() -> startingVirtualCount--);
      throw error;
    }
  }

  private void runVirtualThread() {
    runCallbacks(() -> startingVirtualCount--);
  }

  private void startWorkerIfNeeded() {
    lock.lock();
    try {
      if (!needsWorker()) {
        return;
      }
      freeWorkerCount++;
    } finally {
      lock.unlock();
    }
    try {
      platformThreads.execute(this::runWorker);
    } catch (OutOfMemoryError error) {
      runLocked(() -> freeWorkerCount--);
      throw error;
    }
  }

  private void runWorker() {
    runCallbacks(
        () -> {
          while (callbacks.isEmpty() && reservationCount.get() > 0 && freeWorkerCount == 1) {
            callbackQueued.awaitUninterruptibly();
          }
          freeWorkerCount--;
        });
  }

  /** Runs callbacks until the queue is empty. It takes the first together with {@code onStart}. */
  private void runCallbacks(Runnable onStart) {
    for (Runnable callback = pollCallback(onStart);
        callback != null;
        callback = pollCallback(() -> {})) {
      Thread.interrupted(); // One callback's interrupt must not fail the next one's blocking calls.
      callback.run();
    }
  }

  private @Nullable Runnable pollCallback(Runnable preparation) {
    lock.lock();
    try {
      preparation.run();
      stateChanged.signal();
      return callbacks.poll();
    } finally {
      lock.unlock();
    }
  }

  private void runLocked(Runnable task) {
    lock.lock();
    try {
      task.run();
    } finally {
      lock.unlock();
    }
  }
}
