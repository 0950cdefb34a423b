package io.tenure.verification.audit;

import java.util.List;

/** The arguments of one call. A field that keeps its initial value is not sent. */
final class Request {
  static final long ANY_VERSION = -1;
  static final int EXCLUSIVE = 0;

  enum CallType {
    GET,
    PUT,
    DELETE,
    /** Puts {@link #value} in {@link #key} and {@link #secondKey}. */
    TRANSACTION,
    ACQUIRE,
    RELEASE,
    CHECK_TOKEN,
    GRANT_LEASE,
    /** A transaction that gets {@link #key} and puts {@link #value} in it. */
    SWAP,
    /** Adds {@link #delta}, from 0 to {@link ResourceWorker#MAX_COUNTER_VALUE}. */
    INCREMENT,
    /** Claims a job under {@link #key}, with dead letters under {@link #secondKey}. */
    CLAIM,
    /** Moves {@link #delta} from the counter {@link #key} to {@link #secondKey}. */
    TRANSFER,
    /** Gets {@link #keys} at one instant. The reply has their values, separated by commas. */
    GET_ATOMICALLY
  }

  CallType type = CallType.GET;

  /** A key or a lock name. */
  String key = "";

  String secondKey = "";
  List<String> keys = List.of();

  /** Unique to this call, so that each put in the feed identifies its call. */
  String value = "";

  long expectedVersion = ANY_VERSION;
  long ttlMillis;
  long waitMillis;
  long lease;
  String fenceLock = "";
  long token;
  String expectedValue = "";
  long delta;
  long delayMillis;

  /** How many of {@link ResourceWorker#PERMITS} an acquisition takes. */
  int weight = EXCLUSIVE;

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
    return type == CallType.GET || type == CallType.CHECK_TOKEN || type == CallType.GET_ATOMICALLY;
  }
}
