package io.tenure.protocol.request;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A request id (R10) that any client can derive, so that a write takes effect once through several
 * clients.
 *
 * @param deadlineNanos on the scale of {@link System#nanoTime}. No attempt takes effect later, when
 *     the result of another client's attempt may be forgotten.
 */
public record IdempotencyKey(
    long clientId, long sequence, long deadlineNanos, WallClockWindow window) {
  public IdempotencyKey(long clientId, long sequence, long deadlineNanos) {
    this(clientId, sequence, deadlineNanos, WallClockWindow.UNLIMITED);
  }

  /** Takes 126 bits of {@code hash}. */
  public static IdempotencyKey fromHash(byte[] hash, long deadlineNanos) {
    return fromHashes(hash, Arrays.copyOfRange(hash, Long.BYTES, hash.length), deadlineNanos);
  }

  /** The primary refuses a {@code contentHash} if it has recorded another for {@code keyHash}. */
  public static IdempotencyKey fromHashes(byte[] keyHash, byte[] contentHash, long deadlineNanos) {
    return new IdempotencyKey(
        ByteBuffer.wrap(keyHash).getLong(),
        Request.MIN_KEYED_SEQUENCE | (ByteBuffer.wrap(contentHash).getLong() >>> 2),
        deadlineNanos);
  }

  /** Also moves the end of the window by as much as the deadline. */
  public IdempotencyKey withDeadline(long newDeadlineNanos) {
    return new IdempotencyKey(
        clientId,
        sequence,
        newDeadlineNanos,
        window.extendEnd(TimeUnit.NANOSECONDS.toMillis(newDeadlineNanos - deadlineNanos)));
  }

  public IdempotencyKey withWindow(WallClockWindow newWindow) {
    return new IdempotencyKey(clientId, sequence, deadlineNanos, newWindow);
  }
}
