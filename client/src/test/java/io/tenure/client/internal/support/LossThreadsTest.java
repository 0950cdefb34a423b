package io.tenure.client.internal.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.EventLoop;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callbacks that block, and threads that cannot start. A defect makes a test hang. */
@Timeout(60)
class LossThreadsTest {
  private final Semaphore threadPermits = new Semaphore(0);
  private final Semaphore startedThreads = new Semaphore(0);
  private final Semaphore failedStarts = new Semaphore(0);
  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();

  @Test
  void runsOneCallbackAtTheThreadLimitAndTheOthersAfterIt() throws InterruptedException {
    LossThreads executor = new LossThreads(this::startThread, null);
    threadPermits.release(2);
    executor.addReservations(2);
    startedThreads.acquire(2);

    Semaphore startedCallbacks = new Semaphore(0);
    for (int index = 0; index < 2; index++) {
      executor.execute(() -> blockAfter(startedCallbacks::release));
    }
    executor.addReservations(-2);
    startedCallbacks.acquire();
    failedStarts.acquire(2);
    assertThat(startedCallbacks.availablePermits()).isZero();
    threadPermits.release();
    startedCallbacks.acquire();
    joinThreads();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsBlockingCallbacksWithoutTheCallersThread(boolean carriersOccupied)
      throws InterruptedException {
    Thread caller = Thread.currentThread();
    AtomicInteger callerStartCount = new AtomicInteger();
    threadPermits.release(10_000);
    LossThreads executor =
        new LossThreads(
            task -> {
              callerStartCount.addAndGet(Thread.currentThread().equals(caller) ? 1 : 0);
              startThread(task);
            },
            carriersOccupied ? task -> {} : this::startThread);
    CountDownLatch started = new CountDownLatch(100);
    executor.addReservations(100);
    for (int index = 0; index < 100; index++) {
      executor.execute(() -> blockAfter(started::countDown));
    }
    executor.addReservations(-100);
    started.await();

    assertThat(callerStartCount).as("threads started by the caller").hasValue(1);
    joinThreads();
  }

  @Test
  void completesQueuedFuturesOnceAThreadCanStart() {
    Simulation simulation = new Simulation(1);
    EventLoop loop = simulation.addMachine("client").startProcess("client").getEventLoop();
    AtomicInteger failureCount = new AtomicInteger(3);
    CallbackQueue queue =
        new CallbackQueue(
            loop,
            task -> {
              if (failureCount.getAndDecrement() > 0) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              task.run();
            });
    loop.execute(() -> queue.execute(() -> unblocked.complete(true)));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(unblocked).isCompleted();
  }

  private void blockAfter(Runnable action) {
    action.run();
    unblocked.join();
  }

  private void startThread(Runnable task) {
    if (!threadPermits.tryAcquire()) {
      failedStarts.release();
      throw new OutOfMemoryError("unable to create native thread");
    }
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
    startedThreads.release();
  }

  /** Without a reservation, every thread ends. */
  private void joinThreads() throws InterruptedException {
    unblocked.complete(true);
    for (Thread thread = threads.poll(); thread != null; thread = threads.poll()) {
      thread.join();
    }
  }
}
