package io.tenure.protocol.log;

/**
 * The kinds of {@link Effect}. The ordinal is the stored value, and the lower-case name is what
 * feed readers see.
 */
public enum EffectKind {
  PUT,
  /** A client deleted the key, or ended its lease. */
  DELETE,
  /** The key's TTL or lease expired. */
  KEY_EXPIRE,
  LEASE_GRANT,
  LEASE_RENEW,
  /** Renewals are blocked. The lease lasts until its deadline. */
  LEASE_REVOKE,
  /** The holder ended the lease. */
  LEASE_RELEASE,
  LEASE_EXPIRE,
  /** A lease got the lock, and left its queue if it was waiting. */
  LOCK_GRANT,
  LOCK_RELEASE,
  LOCK_EXPIRE,
  WAITER_ADD,
  /** A lease left the queue without the lock. */
  WAITER_REMOVE;

  /**
   * Is added to the code of a lock's or a waiter's effect if its claim is not exclusive. A reader
   * of release 0.2.0 skips such a change as one of an unknown kind.
   */
  public static final int SHARED_FLAG = 64;

  /** Returns the stored value. */
  @SuppressWarnings("EnumOrdinal")
  public int getCode(boolean shared) {
    return shared ? ordinal() | SHARED_FLAG : ordinal();
  }
}
