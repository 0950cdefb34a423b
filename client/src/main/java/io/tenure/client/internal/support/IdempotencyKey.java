package io.tenure.client.internal.support;

import io.tenure.protocol.request.Request;
import java.nio.ByteBuffer;

/**
 * A request id (R10) that any client can derive, so that a write takes effect once through several
 * clients.
 *
 * @param deadlineNanos on the scale of {@link System#nanoTime}. No attempt takes effect later, when
 *     the result of another client's attempt may be forgotten.
 */
public record IdempotencyKey(long clientId, long sequence, long deadlineNanos) {
  /** Takes 126 bits of {@code hash}. */
  public static IdempotencyKey fromHash(byte[] hash, long deadlineNanos) {
    ByteBuffer buffer = ByteBuffer.wrap(hash);
    return new IdempotencyKey(
        buffer.getLong(), Request.MIN_KEYED_SEQUENCE | (buffer.getLong() >>> 2), deadlineNanos);
  }

  public IdempotencyKey withDeadline(long newDeadlineNanos) {
    return new IdempotencyKey(clientId, sequence, newDeadlineNanos);
  }
}
