package io.tenure.client;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One committed change, or one row of a snapshot. It shares a buffer with its batch, so keep its
 * fields and not the object.
 */
public interface Change {
  /** What a change did. */
  enum Kind {
    PUT,
    /** A key was deleted by a request, by its TTL or by the end of its lease. */
    DELETE,
    LOCK_GRANT,
    LOCK_RELEASE,
    /** A lock was freed because its lease expired. */
    LOCK_EXPIRE,
    /** A lease joined the queue of a lock. */
    WAITER_ADD,
    /** A lease left the queue of a lock without the grant. */
    WAITER_REMOVE,
    LEASE_GRANT,
    LEASE_RENEW,
    /** Renewals are blocked. The lease lasts until its deadline. */
    LEASE_REVOKE,
    /** The holder ended the lease. */
    LEASE_RELEASE,
    LEASE_EXPIRE,
    /**
     * {@link FeedOptions#snapshotIfExpired} has passed over history of the partition, whose
     * removals are lost. A copy must now replace its keys and locks of that partition by those of a
     * new snapshot. This change has no key, and the reader's kinds do not select it.
     */
    HISTORY_GAP,
    /**
     * A grant of a shared lock or of permits started. A name can have several at a time, which
     * their tokens tell apart. A filter selects each shared kind together with its exclusive
     * counterpart.
     */
    SHARED_LOCK_GRANT,
    SHARED_LOCK_RELEASE,
    SHARED_LOCK_EXPIRE,
    SHARED_WAITER_ADD,
    SHARED_WAITER_REMOVE;

    /** Returns the exclusive counterpart of a shared kind, and otherwise this kind. */
    public Kind toExclusive() {
      return switch (this) {
        case SHARED_LOCK_GRANT -> LOCK_GRANT;
        case SHARED_LOCK_RELEASE -> LOCK_RELEASE;
        case SHARED_LOCK_EXPIRE -> LOCK_EXPIRE;
        case SHARED_WAITER_ADD -> WAITER_ADD;
        case SHARED_WAITER_REMOVE -> WAITER_REMOVE;
        default -> this;
      };
    }
  }

  /**
   * Returns an id that is unique in the cluster, and the same for every reader and filter. A
   * snapshot row has the id of the change that wrote it, and a restored key keeps its id.
   */
  String id();

  int partition();

  /**
   * Returns the log index, which a transaction's changes in one partition share. For a put it is
   * the key's version.
   */
  long index();

  /** Returns a number that orders the changes of one index. It is 0 for a snapshot row. */
  int ordinal();

  Kind kind();

  /** Returns the key or the lock name. It is empty for a change of a lease, and for a gap. */
  String key();

  /** Returns a copy of the value of a put. It is empty for other kinds. */
  byte[] value();

  default String valueAsString() {
    return new String(value(), StandardCharsets.UTF_8);
  }

  /** Returns a read-only view of the key's UTF-8 bytes. */
  ByteBuffer keyBuffer();

  /** Returns a read-only view of the value. */
  ByteBuffer valueBuffer();

  /** Returns the fencing token of the grant that started or ended, or 0. */
  long token();

  /** Returns the permits and the weight of a shared kind. Any other kind's mode is exclusive. */
  default LockMode lockMode() {
    return LockMode.EXCLUSIVE;
  }

  /** Returns the id of the lease that changed or that the key or lock was attached to, or 0. */
  long lease();

  /**
   * Returns the TTL of a put. For a snapshot row it is the time that was left when the row was
   * read.
   */
  Optional<Duration> ttl();

  /**
   * Returns the primary's wall clock, in whole milliseconds, when it accepted the change. It is for
   * information only: order changes by {@link #index}. It is empty for a snapshot row, and for a
   * change from before every server was upgraded from release 0.1.0.
   */
  Optional<Instant> time();

  /**
   * Returns the principal whose call made the change. It is empty without authentication, for an
   * expiry, and whenever {@link #time} is.
   */
  Optional<String> principal();

  /**
   * Returns the id that the changes of one transaction across partitions share. It is empty for any
   * other change, and for a snapshot row.
   */
  default Optional<String> transactionId() {
    return Optional.empty();
  }

  /**
   * Returns the partitions in which that transaction writes, in ascending order, or none without a
   * {@link #transactionId}. Each has at most one index with its changes, and none if it only
   * deleted absent keys or delayed jobs.
   */
  default List<Integer> transactionPartitions() {
    return List.of();
  }

  /**
   * Returns whether a deadline caused this change: a lease or lock expired, or a key was deleted by
   * its TTL or expired lease.
   */
  boolean isExpiry();

  /**
   * Returns whether this is an existing key ({@code PUT}) or live grant ({@code LOCK_GRANT}, {@code
   * SHARED_LOCK_GRANT}) from a snapshot. Rows are in key order, not index order.
   */
  boolean isSnapshot();
}
