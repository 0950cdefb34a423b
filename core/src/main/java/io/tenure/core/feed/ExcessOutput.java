package io.tenure.core.feed;

import io.tenure.core.admission.MemoryPool;

/**
 * The unsent output of one principal's streams that are over their share. Each of those streams
 * sends it or is closed, so a stream that waits for this limit gets its turn.
 */
final class ExcessOutput {
  /** The limit, as a fraction of the pool. With one frame more, it stays far from the reserve. */
  private static final int LIMIT_DIVISOR = 32;

  private final MemoryPool pool;
  private long usedBytes;

  ExcessOutput(MemoryPool pool) {
    this.pool = pool;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  boolean isBelowLimit() {
    return !pool.isUnderPressure() || usedBytes < pool.getCapacityBytes() / LIMIT_DIVISOR;
  }
}
