package io.tenure.verification.audit;

/** The arguments of one call. A field that keeps its initial value is not sent. */
final class Request {
  static final long ANY_VERSION = -1;

  enum CallType {
    GET,
    PUT,
    DELETE,
    /** Puts {@link #value} in {@link #key} and {@link #secondKey}. */
    TRANSACTION,
    ACQUIRE,
    RELEASE,
    CHECK_TOKEN,
    GRANT_LEASE
  }

  CallType type = CallType.GET;

  /** A key or a lock name. */
  String key = "";

  String secondKey = "";

  /** Unique to this call, so that each put in the feed identifies its call. */
  String value = "";

  long expectedVersion = ANY_VERSION;
  long ttlMillis;
  long waitMillis;
  long lease;
  String fenceLock = "";
  long token;

  /** Whether a transaction releases {@link #fenceLock}. */
  boolean releasesLock;

  /**
   * Whether the Java client may have forgotten the secret, so that a release only revokes (R20).
   */
  boolean mayOnlyRevoke;

  /** Whether the Java client renews an acquired lock. */
  boolean isRenewed;

  static Request create(CallType type, String key) {
    Request request = new Request();
    request.type = type;
    request.key = key;
    return request;
  }

  boolean isRead() {
    return type == CallType.GET || type == CallType.CHECK_TOKEN;
  }
}
