package io.tenure.client.internal.support;

import io.tenure.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * What applications have submitted to the clients of one event loop, in their order. The loop takes
 * one slice at a time, so its own tasks never wait for the backlog: renewals, results and the steps
 * of a new connection. Thread-safe. See journal/submission-queue.md.
 */
public final class SubmissionQueue {
  /** An estimate of the heap that a queued call takes, apart from its keys and values. */
  public static final int CALL_BYTES = 512;

  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_SLICE_TASKS = 4096;
  private static final int TASKS_PER_CLOCK_READ = 32;

  private record Entry(Runnable task, int byteCount) {}

  private final EventLoop loop;
  private final Queue<Entry> entries = new MpscUnboundedAtomicArrayQueue<>(256);
  private final Runnable sliceTask = this::runSlice;

  /** Positive exactly while a slice is queued or runs. */
  private final AtomicLong queuedBytes = new AtomicLong();

  SubmissionQueue(EventLoop loop) {
    this.loop = loop;
  }

  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Runs {@code task} on the loop. Its keys and values take {@code payloadBytes}. */
  public void submitTask(Runnable task, int payloadBytes) {
    Entry entry = new Entry(task, CALL_BYTES + payloadBytes);
    boolean wasEmpty = queuedBytes.getAndAdd(entry.byteCount) == 0;
    entries.add(entry);
    if (wasEmpty) {
      loop.execute(sliceTask);
    }
  }

  private void runSlice() {
    long startNanos = loop.getNanos();
    long takenBytes = 0;
    try {
      int taskCount = Math.min(entries.size(), MAX_SLICE_TASKS);
      for (int count = 1; count <= taskCount; count++) {
        Entry entry = entries.remove();
        takenBytes += entry.byteCount;
        entry.task.run();
        if (count % TASKS_PER_CLOCK_READ == 0 && loop.getNanos() - startNanos >= MAX_SLICE_NANOS) {
          break;
        }
      }
    } finally {
      if (queuedBytes.addAndGet(-takenBytes) > 0) {
        loop.execute(sliceTask);
      }
    }
  }
}
