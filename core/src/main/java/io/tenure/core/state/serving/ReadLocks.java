package io.tenure.core.state.serving;

import io.tenure.core.state.format.Key;
import io.tenure.protocol.AttemptId;
import io.tenure.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shared locks that reads keep between their two rounds (T9). They have no record, and the end
 * of a lease or a TTL ignores them: they only make the second round likely to find no change.
 */
final class ReadLocks {
  /** One read's keys in this partition. */
  static final class ReadLock {
    final IntentLocks.Lock lock;

    /** No key of this lock was removed after this index. */
    long lastRemovalIndex;

    /** Whether the second round has taken over {@link #lock}, and releases it. */
    private boolean resumed;

    private ReadLock(IntentLocks.Lock lock, long lastRemovalIndex) {
      this.lock = lock;
      this.lastRemovalIndex = lastRemovalIndex;
    }
  }

  private final EventLoop loop;
  private final IntentLocks locks;
  private final Map<AttemptId, ReadLock> locksByAttempt = new HashMap<>(0);

  ReadLocks(EventLoop loop, IntentLocks locks) {
    this.loop = loop;
    this.locks = locks;
  }

  /**
   * Keeps {@code lock}, which has its keys. It starts with the partition's {@code
   * lastRemovalIndex}, because a duplicate of a first round may follow the one that its home used.
   */
  void keepLock(AttemptId attempt, IntentLocks.Lock lock, long lastRemovalIndex) {
    if (locksByAttempt.putIfAbsent(attempt, new ReadLock(lock, lastRemovalIndex)) == null) {
      loop.schedule(IntentLocks.MAX_WAIT_NANOS, () -> releaseLock(attempt));
    } else {
      locks.releaseLock(lock);
    }
  }

  /** Passes the lock of {@code attempt} to its second round, which calls {@link #forgetLock}. */
  @Nullable ReadLock resumeLock(AttemptId attempt) {
    ReadLock kept = locksByAttempt.get(attempt);
    if (kept == null || kept.resumed) {
      return null;
    }
    kept.resumed = true;
    return kept;
  }

  void forgetLock(AttemptId attempt) {
    locksByAttempt.remove(attempt);
  }

  /** Has no effect once the second round has started. */
  void releaseLock(AttemptId attempt) {
    ReadLock kept = resumeLock(attempt);
    if (kept != null) {
      forgetLock(attempt);
      locks.releaseLock(kept.lock);
    }
  }

  void onKeyRemoved(byte[] key, long index) {
    if (locksByAttempt.isEmpty()) {
      return;
    }
    Key removedKey = new Key(key);
    for (ReadLock kept : locksByAttempt.values()) {
      if (kept.lock.modesByKey.containsKey(removedKey)) {
        kept.lastRemovalIndex = index;
      }
    }
  }
}
