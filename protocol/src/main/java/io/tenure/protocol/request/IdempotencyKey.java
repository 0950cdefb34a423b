package io.tenure.protocol.request;

import java.nio.ByteBuffer;
import java.util.Arrays;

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
    return fromHashes(hash, Arrays.copyOfRange(hash, Long.BYTES, hash.length), deadlineNanos);
  }

  /** The primary refuses a {@code contentHash} if it has recorded another for {@code keyHash}. */
  public static IdempotencyKey fromHashes(byte[] keyHash, byte[] contentHash, long deadlineNanos) {
    return new IdempotencyKey(
        ByteBuffer.wrap(keyHash).getLong(),
        Request.MIN_KEYED_SEQUENCE | (ByteBuffer.wrap(contentHash).getLong() >>> 2),
        deadlineNanos);
  }

  public IdempotencyKey withDeadline(long newDeadlineNanos) {
    return new IdempotencyKey(clientId, sequence, newDeadlineNanos);
  }
}
