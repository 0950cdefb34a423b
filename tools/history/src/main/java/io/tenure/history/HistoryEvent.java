package io.tenure.history;

import java.util.List;

/**
 * One observation made by a client. Times are nanoseconds on the recorder's clock (see {@link
 * HistoryHeader}). A call's {@code startNanos} is read before it is sent and its {@code endNanos}
 * after it completes. Values are replaced by {@link Fingerprints#computeValueId}.
 *
 * <p>The events of one feed reader are recorded in order. Other events are ordered only by their
 * times.
 */
public sealed interface HistoryEvent {
  /** The version and the value id of a key that does not exist. */
  long ABSENT = 0;

  /** The {@code expectedVersion} of an unconditional call. */
  long ANY_VERSION = -1;

  /** How a call ended. */
  enum Outcome {
    OK,
    /** No effect: the key's version was not {@code expectedVersion}. */
    CONDITION_FAILED,
    /**
     * The caller did not get the lock. A waiting call may have been granted it, and the library
     * then released it.
     */
    LOCK_HELD,
    /** No effect: the named grant was not current. */
    STALE_TOKEN,
    /** No effect, and no information about the store's state. */
    REFUSED,
    /** The call may take effect at any time after {@code startNanos}, or never. */
    UNKNOWN;

    /** Returns whether the client reported a definite failure. */
    public boolean isRefusal() {
      return this != OK && this != UNKNOWN;
    }
  }

  /**
   * One client's writes with the same {@code threadId} were sent in the order of {@code sequence}.
   * The calls of a transaction share both.
   */
  record SendOrder(long threadId, long sequence) {
    /** For a read, and for every call in a file of format version 1. */
    public static final SendOrder NONE = new SendOrder(0, 0);
  }

  /**
   * A call on one key.
   *
   * @param valueId the value that a put sent or a get returned; otherwise {@link #ABSENT}
   * @param version the version that a get returned or a write created; {@link #ABSENT} if a get or
   *     delete found no key, or the outcome is not {@code OK}
   * @param expectedVersion {@link #ANY_VERSION}, {@link #ABSENT} or the version that a write
   *     requires
   * @param fenceLock the lock that fences the write, or the empty string
   * @param ttlMillis the TTL of a put, or 0
   * @param leaseId the lease that a put attaches the key to, or 0
   * @param transactionId 0, or a number that one client's calls share if they are one transaction.
   *     A transaction's delete has the record's {@code version} even if it found no key.
   * @param sendOrder the position of a write among those of its thread
   */
  record KeyCall(
      int clientId,
      KeyCall.Type type,
      String key,
      long startNanos,
      long endNanos,
      Outcome outcome,
      long valueId,
      long version,
      long expectedVersion,
      String fenceLock,
      long fenceToken,
      long ttlMillis,
      long leaseId,
      int transactionId,
      SendOrder sendOrder)
      implements HistoryEvent {
    /** The operation. */
    public enum Type {
      GET,
      PUT,
      DELETE,
      /** A transaction's condition on a key that it does not write. */
      CONDITION
    }
  }

  /**
   * A call on a lock, or on a lease if {@code lock} is empty. The client relies on a hold from the
   * {@code endNanos} of its acquire until the {@code startNanos} of its release or its largest
   * {@code deadlineNanos}, whichever is earlier (R13). Only acknowledged renewals are recorded,
   * with their first send as {@code startNanos}; others may have been sent until the hold ended or
   * was abandoned.
   *
   * @param token the fencing token, or 0 for an acquire that was not granted
   * @param deadlineNanos the hold's local deadline after the call, or 0 for an acquire that was not
   *     granted
   */
  record LockCall(
      int clientId,
      LockCall.Type type,
      String lock,
      long startNanos,
      long endNanos,
      Outcome outcome,
      long token,
      long ttlMillis,
      long waitMillis,
      long deadlineNanos,
      long leaseId)
      implements HistoryEvent {
    /** The operation. {@code ABANDON} sends nothing: the holder stops renewing. */
    public enum Type {
      ACQUIRE,
      RENEW,
      RELEASE,
      ABANDON
    }
  }

  /**
   * A transaction that required {@code key} to have {@code valueId} committed at {@code version}.
   */
  record ValueCondition(int clientId, String key, long valueId, long version)
      implements HistoryEvent {}

  /**
   * A call on keys of any partitions. Every call on those keys is recorded in this form, and no two
   * puts of one key have the same value.
   *
   * @param reads what its gets returned; none unless the outcome is {@code OK}
   * @param writes the values that it sent, with version 0
   */
  record TransactionCall(
      int clientId,
      long startNanos,
      long endNanos,
      Outcome outcome,
      List<KeyState> reads,
      List<KeyState> writes)
      implements HistoryEvent {
    /** {@code valueId} is {@link #ABSENT} for an absent key or a delete. */
    public record KeyState(String key, long valueId, long version) {}
  }

  /** An increment with the bounds {@code min} and {@code max} returned {@code value}. */
  record Increment(int clientId, String key, long min, long max, long value)
      implements HistoryEvent {}

  /** A claim that allowed {@code maxAttempts}, or any number if that is 0, got a job. */
  record JobClaim(int clientId, String key, long version, long token, long attempt, int maxAttempts)
      implements HistoryEvent {}

  /** The client library reported the loss of a hold. */
  record LockLost(int clientId, String lock, long token, long timeNanos) implements HistoryEvent {}

  /**
   * A holder's view of a shared grant, or of a grant in a lock set. It relies on the grant from its
   * first event until its largest {@code deadlineNanos} or its {@code ended} event.
   *
   * @param permits 0 for an exclusive grant, like {@code weight}
   * @param ended whether the holder is about to release the grant, or has learned of its loss
   */
  record GrantHeld(
      int clientId,
      String lock,
      long token,
      int permits,
      int weight,
      long timeNanos,
      long deadlineNanos,
      boolean ended)
      implements HistoryEvent {}

  /** A reader opened the feed for keys and locks that start with {@code prefix}. */
  record FeedOpened(int readerId, long timeNanos, Origin origin, String prefix)
      implements HistoryEvent {
    /** The position at which the reader starts. */
    public enum Origin {
      EARLIEST,
      /** The reader must get the changes of every call that starts after {@code timeNanos}. */
      LATEST,
      /**
       * The reader discards what it received after its last {@link FeedCursorSaved} (or since it
       * first opened), and must get it again.
       */
      SAVED_CURSOR
    }
  }

  /**
   * A reader received a change. The changes of one log record share {@code index}.
   *
   * @param key the key or lock name; empty for the other kinds
   * @param token the fencing token of a lock change; otherwise 0
   */
  record FeedChange(
      int readerId,
      long timeNanos,
      int partition,
      long index,
      Kind kind,
      String key,
      long valueId,
      long token,
      long leaseId)
      implements HistoryEvent {
    /** The change's effect. */
    public enum Kind {
      PUT,
      DELETE,
      /** A deletion by the key's TTL or by the expiry of its lease. */
      KEY_EXPIRE,
      LOCK_GRANT,
      LOCK_RELEASE,
      LOCK_EXPIRE,
      /** The grant or a renewal of a lease. */
      LEASE_PERIOD,
      OTHER,
      LEASE_REVOKE;

      public boolean isKeyChange() {
        return this == PUT || this == DELETE || this == KEY_EXPIRE;
      }
    }
  }

  /** A reader saved a cursor that covers exactly the changes it has received. */
  record FeedCursorSaved(int readerId, long timeNanos) implements HistoryEvent {}

  /**
   * A reader claims to have received the changes of every call that ended before {@code asOfNanos}.
   */
  record FeedCaughtUp(int readerId, long asOfNanos) implements HistoryEvent {}

  /**
   * The chained hash of all that a reader received from one partition and did not discard, whether
   * or not those changes are recorded as {@link FeedChange}. Two digests with equal {@code
   * partition}, {@code firstIndex} and {@code lastIndex} must be equal in the rest.
   */
  record FeedDigest(
      int readerId, int partition, long firstIndex, long lastIndex, long changeCount, long hash)
      implements HistoryEvent {}

  /**
   * Every write of the run ended before {@code timeNanos}, so gets that start later read the final
   * state.
   */
  record WritesEnded(long timeNanos) implements HistoryEvent {}

  /**
   * No replica of {@code partition}, one of {@code partitionCount}, could prove this time: each had
   * lost power or returned on an old disk. P3 does not count it towards that partition's periods.
   */
  record PowerOutage(int partition, int partitionCount, long startNanos, long endNanos)
      implements HistoryEvent {}

  /**
   * A fault injector had frozen a node's machine with its clocks. A period can end that much later,
   * or earlier if the node started it before it had regained the time (R11).
   *
   * @param partitions those of which the node had a replica during the freeze
   */
  record NodeFreeze(long startNanos, long endNanos, List<Integer> partitions)
      implements HistoryEvent {}

  /**
   * At {@code timeNanos}, a primary set a deadline while delayed acknowledgements hid that a member
   * was {@code lagNanos} ahead of it. That one period can end that much earlier (R11).
   *
   * @param key the key with the TTL, or empty for a lease
   * @param leaseId the lease, or 0 for a TTL
   */
  record PrimaryLag(String key, long leaseId, long timeNanos, long lagNanos)
      implements HistoryEvent {}

  /**
   * Freezes kept the time of a partition's primary behind by at most {@code lagNanos} from {@code
   * startNanos} to {@code endNanos}. Of that, {@code lostNanos} was not regained from any member
   * (R11).
   */
  record ClockLag(int partition, long startNanos, long endNanos, long lagNanos, long lostNanos)
      implements HistoryEvent {}
}
