package io.tenure.storage.log;

import java.util.UUID;

/**
 * The time that has provably passed since the store was created: the sum of the monotonic clock's
 * progress within each boot.
 */
final class StoreClock {
  UUID bootId = new UUID(0, 0);
  long localNanos = Long.MAX_VALUE;
  long elapsedNanos;

  boolean isSameBoot(UUID otherBootId, long laterLocalNanos) {
    return bootId.equals(otherBootId) && laterLocalNanos >= localNanos;
  }

  void advance(UUID newBootId, long newLocalNanos) {
    if (isSameBoot(newBootId, newLocalNanos)) {
      elapsedNanos += newLocalNanos - localNanos;
    }
    bootId = newBootId;
    localNanos = newLocalNanos;
  }

  /** Returns the time from {@code earlierLocalNanos} to the last reading of its boot, if any. */
  long getNanosSince(long earlierLocalNanos) {
    return localNanos == Long.MAX_VALUE ? 0 : Math.max(0, localNanos - earlierLocalNanos);
  }

  /** Returns the elapsed time at {@code currentLocalNanos} of the current boot. */
  long getElapsedNanos(long currentLocalNanos) {
    return elapsedNanos + currentLocalNanos - localNanos;
  }
}
