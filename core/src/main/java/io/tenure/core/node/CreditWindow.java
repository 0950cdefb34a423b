package io.tenure.core.node;

import io.tenure.protocol.request.Credit;
import io.tenure.runtime.Connection;

/**
 * The {@link Credit} of one caller's reads or writes. It halves while they queue, so that the
 * excess waits at the caller, where it costs the node nothing, and doubles while the queue runs
 * empty.
 */
final class CreditWindow {
  static final int MIN_WINDOW_BYTES = 16 << 10;
  private static final int MAX_WINDOW_BYTES = 64 << 20;

  private final Connection connection;
  private final boolean forWrites;
  private int windowBytes = Credit.INITIAL_WINDOW_BYTES;
  private long pendingBytes;
  private long answeredBytesSinceChange;
  private long lastDecreaseNanos = -1;
  private int peakWindowBytes = Credit.INITIAL_WINDOW_BYTES;

  CreditWindow(Connection connection, boolean forWrites) {
    this.forWrites = forWrites;
    this.connection = connection;
  }

  void addPendingBytes(long byteCount) {
    pendingBytes += byteCount;
    answeredBytesSinceChange -= Math.min(0, byteCount);
  }

  /**
   * Compares with the largest window, because a stall can keep the calls that it allowed pending
   * for any time. The factor allows for the envelope, which a caller does not count.
   */
  boolean isExceeded() {
    return pendingBytes > 2L * peakWindowBytes;
  }

  /** Halves the window, unless it has fallen since {@code causeNanos}. */
  void decreaseWindow(long causeNanos, long nowNanos) {
    if (causeNanos > lastDecreaseNanos) {
      lastDecreaseNanos = nowNanos;
      setWindow(Math.min(windowBytes, pendingBytes) / 2);
    }
  }

  /**
   * Returns whether the window may be holding the caller back. The node does not see the calls that
   * are in the network or in the caller's buffers, so a reduced window that has been used once
   * counts too.
   */
  boolean mayBeLimiting() {
    return pendingBytes > windowBytes / 2
        || (windowBytes < Credit.INITIAL_WINDOW_BYTES
            && answeredBytesSinceChange > windowBytes / 2);
  }

  void increaseWindow() {
    setWindow(2L * windowBytes);
  }

  private void setWindow(long byteCount) {
    int newWindowBytes = Math.clamp(byteCount, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    if (newWindowBytes != windowBytes) {
      windowBytes = newWindowBytes;
      peakWindowBytes = Math.max(peakWindowBytes, windowBytes);
      answeredBytesSinceChange = 0;
      connection.send(new Credit(forWrites, windowBytes));
    }
  }
}
