package io.tenure.client;

import io.tenure.protocol.Limits;
import io.tenure.protocol.LockShare;

/**
 * How much of a lock a grant takes: {@code weight} of its {@code permits}. Both are 0 for an
 * exclusive grant, which excludes every other. All other holders and waiters of a lock must state
 * the same {@code permits}.
 */
public record LockMode(int permits, int weight) {
  public static final LockMode EXCLUSIVE = new LockMode(0, 0);

  /** One of the largest number of permits, which is 10,000. */
  public static final LockMode SHARED = ofPermits(Limits.MAX_LOCK_CAPACITY);

  public LockMode {
    if (permits != 0 || weight != 0) {
      LockShare.of(permits, weight);
    }
  }

  /** Takes one of {@code permits}. */
  public static LockMode ofPermits(int permits) {
    return ofPermits(permits, 1);
  }

  /** Takes {@code weight} of {@code permits}. */
  public static LockMode ofPermits(int permits, int weight) {
    Limits.checkRange("permits", permits, 1, Limits.MAX_LOCK_CAPACITY);
    return new LockMode(permits, weight);
  }

  public boolean isExclusive() {
    return permits == 0;
  }
}
