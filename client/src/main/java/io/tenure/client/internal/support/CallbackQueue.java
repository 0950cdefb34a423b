package io.tenure.client.internal.support;

import io.tenure.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes user code from an event loop to callback threads, with at most one wake-up per iteration.
 *
 * <p>One thread normally drains the queue. When tasks stay queued, because user code blocks, the
 * loop adds threads. A task may therefore wait for any other task.
 */
final class CallbackQueue implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(CallbackQueue.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Above this count, a thread is added only if all of them are blocked. */
  private static final int MAX_RUNNING_THREADS = 16;

  private record Entry(long sequence, Runnable task) {}

  private final EventLoop loop;
  private final Executor threads;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger threadCount = new AtomicInteger();
  private long nextSequence;
  private boolean flushDeferred;
  private boolean checkScheduled;

  /** Creates a queue. {@code threads} must start every task at once. */
  CallbackQueue(EventLoop loop, Executor threads) {
    this.loop = loop;
    this.threads = threads;
  }

  /** Queues {@code task}. Call it on the event loop only. */
  @Override
  public void execute(Runnable task) {
    entries.add(new Entry(nextSequence++, task));
    if (!flushDeferred) {
      flushDeferred = true;
      loop.defer(this::flushEntries);
    }
  }

  private void flushEntries() {
    flushDeferred = false;
    if (threadCount.compareAndSet(0, 1)) {
      startThread();
    }
    scheduleCheck();
  }

  /** If the process is at its thread limit, the next check tries again. */
  private void startThread() {
    try {
      threads.execute(this::drainEntries);
    } catch (OutOfMemoryError error) {
      threadCount.decrementAndGet();
    }
  }

  private void scheduleCheck() {
    Entry head = entries.peek();
    if (head != null && !checkScheduled) {
      checkScheduled = true;
      long headSequence = head.sequence();
      long endSequence = nextSequence;
      loop.schedule(CHECK_INTERVAL_NANOS, () -> checkProgress(headSequence, endSequence));
    }
  }

  private void checkProgress(long earlierHeadSequence, long earlierEndSequence) {
    checkScheduled = false;
    Entry head = entries.peek();
    if (head != null
        && (head.sequence() == earlierHeadSequence
            || (head.sequence() < earlierEndSequence && threadCount.get() < MAX_RUNNING_THREADS))) {
      threadCount.incrementAndGet();
      startThread();
    }
    scheduleCheck();
  }

  private void drainEntries() {
    do {
      for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
        try {
          entry.task().run();
        } catch (Throwable exception) {
          LOG.error("Uncaught exception in a callback", exception);
        }
        Thread.interrupted(); // One task's interrupt must not fail the next task's blocking calls.
      }
      threadCount.decrementAndGet();
    } while (!entries.isEmpty() && threadCount.compareAndSet(0, 1));
  }
}
