package io.tenure.protocol;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/** Why a request or a connection was refused. The ordinal is the wire value. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  /** This attempt had no effect, and a later one may succeed. */
  UNAVAILABLE,
  /** This attempt had no effect, because a queue is full. */
  OVERLOADED,
  /** The request may or may not have taken effect. */
  OUTCOME_UNKNOWN,
  CONDITION_FAILED,
  LOCK_HELD,
  STALE_TOKEN,
  LEASE_NOT_FOUND,
  CURSOR_EXPIRED,
  DISK_FULL,
  WRONG_CLUSTER,
  UNSUPPORTED_VERSION,
  NOT_AUTHORIZED,
  /** A node does not accept the credential that a gateway or an HTTP server has forwarded. */
  NOT_AUTHENTICATED,
  /** The request's idempotency key has a record with other content. */
  IDEMPOTENCY_KEY_REUSED;

  private static final ErrorCode[] VALUES = values();

  /** Writes the code, and whether it is definite for readers that do not know it. */
  public void encode(ByteWriter writer) {
    writer.writeEnum(this);
    writer.writeBoolean(this != OUTCOME_UNKNOWN);
  }

  /** Reads a code of a later version as {@code UNAVAILABLE} or {@code OUTCOME_UNKNOWN}. */
  public static ErrorCode decode(ByteReader reader) {
    int ordinal = reader.readByte();
    boolean definite = reader.readBoolean();
    if (ordinal < VALUES.length) {
      return VALUES[ordinal];
    }
    return definite ? UNAVAILABLE : OUTCOME_UNKNOWN;
  }
}
