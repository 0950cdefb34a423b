package io.tenure.client.system;

import java.time.Duration;

/**
 * Limits the unanswered work of a bulk transfer to what its link carries well within the call
 * timeout. With more, calls would expire in the link's queue, and their repetitions behind them.
 * Not thread-safe.
 */
public final class TransferWindow {
  private final int minSize;
  private final int maxSize;
  private final long timeoutNanos;
  private int size;

  public TransferWindow(int minSize, int initialSize, int maxSize, Duration timeout) {
    this.minSize = minSize;
    this.maxSize = maxSize;
    this.timeoutNanos = timeout.toNanos();
    this.size = initialSize;
  }

  public int getSize() {
    return size;
  }

  /** Grows by {@code completedSize} after a fast response, and halves after a slow one. */
  public void recordResponse(int completedSize, long elapsedNanos) {
    if (elapsedNanos < timeoutNanos / 8) {
      size = Math.min(maxSize, size + Math.min(size, completedSize));
    } else if (elapsedNanos > timeoutNanos / 3) {
      size = Math.max(minSize, size / 2);
    }
  }
}
