package io.tenure.core.node;

import io.tenure.protocol.request.Credit;
import io.tenure.runtime.Connection;
import java.util.concurrent.TimeUnit;

/**
 * The {@link Credit} of one caller. It halves while the caller's calls queue, so that the excess
 * waits at the caller, where it costs the node nothing.
 */
final class CreditWindow {
  static final int MIN_WINDOW_BYTES = 16 << 10;
  private static final int MAX_WINDOW_BYTES = 64 << 20;

  /** A caller has this long to learn of a smaller window and to drain what it had sent. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Connection connection;
  private int windowBytes = Credit.INITIAL_WINDOW_BYTES;
  private long pendingBytes;
  private long lastDecreaseNanos = -1;
  private int earlierWindowBytes;
  private long graceEndNanos;

  CreditWindow(Connection connection) {
    this.connection = connection;
  }

  void addPendingBytes(long byteCount) {
    pendingBytes += byteCount;
  }

  /** The factor allows for the envelope, which a caller does not count. */
  boolean isExceeded(long nowNanos) {
    return pendingBytes
        > 2L * Math.max(windowBytes, nowNanos < graceEndNanos ? earlierWindowBytes : 0);
  }

  /** Halves the window, unless it has fallen since {@code causeNanos}. */
  void decreaseWindow(long causeNanos, long nowNanos) {
    if (causeNanos > lastDecreaseNanos) {
      lastDecreaseNanos = nowNanos;
      if (nowNanos >= graceEndNanos || windowBytes > earlierWindowBytes) {
        graceEndNanos = nowNanos + GRACE_NANOS;
        earlierWindowBytes = windowBytes;
      }
      setWindow(Math.min(windowBytes, pendingBytes) / 2);
    }
  }

  /** Returns whether the calls in progress take more than half of the window. */
  boolean isLimiting() {
    return pendingBytes > windowBytes / 2;
  }

  void increaseWindow() {
    setWindow(2L * windowBytes);
  }

  private void setWindow(long byteCount) {
    int newWindowBytes = Math.clamp(byteCount, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    if (newWindowBytes != windowBytes) {
      windowBytes = newWindowBytes;
      connection.send(new Credit(windowBytes));
    }
  }
}
