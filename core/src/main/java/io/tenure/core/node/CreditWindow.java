package io.tenure.core.node;

import io.tenure.protocol.request.Credit;
import io.tenure.runtime.Connection;
import java.util.concurrent.TimeUnit;

/**
 * The {@link Credit} of one caller's reads or writes. It falls while they queue for too long or
 * take too much memory, so that the excess waits at the caller, where it costs the node nothing. It
 * doubles while the queue runs empty.
 */
final class CreditWindow {
  static final int MIN_WINDOW_BYTES = 16 << 10;
  private static final int MAX_WINDOW_BYTES = 64 << 20;

  /**
   * The longest lasting wait in the caller's queue. Beyond it the window may fall to a single call,
   * since thousands of small callers can overload a node too.
   */
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The calls that a stall has held up are served in less than this. */
  private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a small window stays after a late call. The rest of a caller's turn is prompt. */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NOT_LATE = Long.MAX_VALUE;

  private final Connection connection;
  private final boolean forWrites;
  private int windowBytes = Credit.INITIAL_WINDOW_BYTES;
  private long pendingBytes;
  private long answeredBytesSinceChange;
  private long lastDecreaseNanos = -1;
  private long firstLateNanos = NOT_LATE;
  private long holdEndNanos;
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
      setWindow(
          Math.min(
              windowBytes, Math.max(MIN_WINDOW_BYTES, Math.min(windowBytes, pendingBytes) / 2)));
    }
  }

  /**
   * Accounts for the first call of the queue, which it entered at {@code queuedNanos}.
   *
   * @param mayDecrease whether the node has enough queued calls to stay busy with smaller windows
   */
  void recordDelay(long queuedNanos, long nowNanos, boolean mayDecrease) {
    long delayNanos = nowNanos - queuedNanos;
    firstLateNanos = delayNanos > MAX_DELAY_NANOS ? Math.min(firstLateNanos, nowNanos) : NOT_LATE;
    if (delayNanos > MAX_DELAY_NANOS) {
      holdEndNanos = nowNanos + HOLD_NANOS;
    }
    if (mayDecrease
        && firstLateNanos <= nowNanos - MIN_LATE_NANOS
        && queuedNanos > lastDecreaseNanos) {
      lastDecreaseNanos = nowNanos;
      setWindow(Math.min(windowBytes, pendingBytes) * (MAX_DELAY_NANOS * 3 / 4) / delayNanos);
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

  /**
   * Raises the window after a call has emptied the queue.
   *
   * @param nodeIsBusy whether other callers' queues are long
   */
  void increaseWindow(long queuedNanos, long nowNanos, boolean nodeIsBusy) {
    if (nowNanos - queuedNanos > MAX_DELAY_NANOS / 2) {
      return;
    }
    if (nowNanos >= holdEndNanos) {
      setWindow(Math.max(MIN_WINDOW_BYTES, 2L * windowBytes));
    } else if (!nodeIsBusy || windowBytes >= MIN_WINDOW_BYTES) {
      setWindow(2L * windowBytes);
    }
  }

  private void setWindow(long byteCount) {
    int newWindowBytes = Math.clamp(byteCount, Credit.CALL_OVERHEAD_BYTES, MAX_WINDOW_BYTES);
    if (newWindowBytes != windowBytes) {
      windowBytes = newWindowBytes;
      peakWindowBytes = Math.max(peakWindowBytes, windowBytes);
      answeredBytesSinceChange = 0;
      connection.send(new Credit(forWrites, windowBytes));
    }
  }
}
