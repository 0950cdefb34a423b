package io.tenure.cli;

import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes on a thread of its own. A flush waits for that up to a timeout, and not at all while the
 * target is stalled. Flushed texts beyond the queue's capacity replace the oldest.
 */
final class TimedWriter extends Writer {
  static final int CAPACITY = 1024;

  private final PrintWriter target;
  private final Duration timeout;
  private final StringBuilder buffer = new StringBuilder();
  private final Executor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(CAPACITY),
          Thread.ofPlatform().name("output").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

  TimedWriter(PrintWriter target, Duration timeout) {
    this.target = target;
    this.timeout = timeout;
  }

  @Override
  public synchronized void write(char[] characters, int offset, int length) {
    buffer.append(characters, offset, length);
  }

  @Override
  public synchronized void flush() {
    String text = buffer.toString();
    buffer.setLength(0);
    boolean stalled = !lastWrite.isDone();
    lastWrite = CompletableFuture.runAsync(() -> target.append(text).flush(), executor);
    if (!stalled) {
      lastWrite.copy().completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    }
  }

  @Override
  public void close() {
    flush();
  }
}
