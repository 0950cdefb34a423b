package io.tenure.core.node;

import io.tenure.core.state.rows.RowCache;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reuses the arrays in which the values of gets wait for their confirmation. A reused array is
 * still in the CPU's cache, and brings the next garbage collection no closer.
 */
final class ValueBuffers {
  private static final int SIZE_STEP_BYTES = 256;
  private static final int MAX_POOLED_BYTES = 1 << 20;

  /** The arrays at index i have i times {@link #SIZE_STEP_BYTES}. */
  private final List<ArrayDeque<byte[]>> buffersBySize =
      Stream.generate(() -> new ArrayDeque<byte[]>(0))
          .limit(RowCache.MAX_COPIED_ROW_BYTES / SIZE_STEP_BYTES + 1)
          .toList();

  private int pooledBytes;

  /** Returns an array of at least {@code byteCount}, up to the size of a copied row. */
  byte[] acquireBuffer(int byteCount) {
    int index = Math.ceilDiv(byteCount, SIZE_STEP_BYTES);
    byte[] buffer = buffersBySize.get(index).pollLast();
    if (buffer == null) {
      return new byte[index * SIZE_STEP_BYTES];
    }
    pooledBytes -= getPooledBytes(buffer);
    return buffer;
  }

  /** Takes back an array of {@link #acquireBuffer} that nothing reads any more. */
  void releaseBuffer(byte[] buffer) {
    if (pooledBytes + getPooledBytes(buffer) <= MAX_POOLED_BYTES) {
      pooledBytes += getPooledBytes(buffer);
      buffersBySize.get(buffer.length / SIZE_STEP_BYTES).addLast(buffer);
    }
  }

  /** An empty array counts too, so that their number is bounded. */
  private static int getPooledBytes(byte[] buffer) {
    return Math.max(buffer.length, SIZE_STEP_BYTES);
  }
}
