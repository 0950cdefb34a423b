package io.tenure.core.admission;

import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The token bucket of a node's bulk disk reads. The size of a read is known only afterwards, so a
 * reader waits until the bucket has no debt, reads, and then charges it.
 */
public final class DiskBucket {
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Urgent reads are charged but not delayed. They defer the others by about this much at most. */
  private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Waiter(long estimatedBytes, Runnable read) {}

  private final EventLoop loop;
  private final double nanosPerByte;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long nextReadNanos;

  public DiskBucket(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.nanosPerByte = 1e9 / (double) bytesPerSecond;
  }

  /**
   * Charges {@code estimatedBytes} and runs {@code read} once the bucket has no debt, in order of
   * submission and never during this call. The reader corrects the estimate with {@link
   * #chargeBytes} or {@link #creditBytes}.
   */
  public void submitRead(long estimatedBytes, Runnable read) {
    if (waiters.isEmpty()) {
      loop.schedule(getDelayNanos(loop.getNanos()), this::startDueReads);
    }
    waiters.add(new Waiter(estimatedBytes, read));
  }

  public long getDelayNanos(long nowNanos) {
    return Math.max(0, nextReadNanos - nowNanos);
  }

  public void chargeBytes(long byteCount, long nowNanos) {
    long startNanos = Math.clamp(nextReadNanos, nowNanos - BURST_NANOS, nowNanos + MAX_DEBT_NANOS);
    nextReadNanos = startNanos + (long) ((double) byteCount * nanosPerByte);
  }

  /**
   * Allows {@code byteCount} more bytes, for example so that a reader gains on a log that grows
   * faster than the rate.
   */
  public void creditBytes(long byteCount) {
    nextReadNanos = Math.max(0, nextReadNanos - (long) ((double) byteCount * nanosPerByte));
  }

  private void startDueReads() {
    long nowNanos = loop.getNanos();
    // A waiter leaves the queue after its read, so that a read which submits another sets no timer.
    for (int count = waiters.size(); count > 0 && getDelayNanos(nowNanos) == 0; count--) {
      chargeBytes(waiters.element().estimatedBytes, nowNanos);
      waiters.element().read.run();
      waiters.remove();
    }
    if (!waiters.isEmpty()) {
      loop.schedule(getDelayNanos(nowNanos), this::startDueReads);
    }
  }
}
