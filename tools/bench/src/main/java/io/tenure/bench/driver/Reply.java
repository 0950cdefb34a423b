package io.tenure.bench.driver;

import org.jspecify.annotations.Nullable;

/**
 * The result of a call.
 *
 * @param version the version that was read or written, which rises with each write of a key; 0 if
 *     the key was absent or the store has no versions
 * @param value the value that a get found
 * @param lock the grant of a successful acquire
 * @param error the cause of a failure; otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent") // Values are not copied on the request path.
public record Reply(
    Status status, long version, byte @Nullable [] value, @Nullable HeldLock lock, String error) {
  public static final Reply REJECTED = new Reply(Status.REJECTED, 0, null, null, "");

  /** How a call ended. */
  public enum Status {
    OK,
    /** A valid negative answer: condition failed, lock held or stale token. */
    REJECTED,
    /** A failure with no effect, because a queue is full. */
    OVERLOADED,
    /** A failure with no effect that every repetition would have too, such as a denied access. */
    PERMANENT,
    /** Any other failure with no effect. */
    REFUSED,
    /** A failure that may have had an effect. */
    UNKNOWN
  }

  public static Reply ofVersion(long version) {
    return new Reply(Status.OK, version, null, null, "");
  }

  public static Reply ofValue(long version, byte[] value) {
    return new Reply(Status.OK, version, value, null, "");
  }

  public static Reply ofLock(HeldLock lock) {
    return new Reply(Status.OK, 0, null, lock, "");
  }

  public static Reply ofFailure(Status status, String error) {
    return new Reply(status, 0, null, null, error);
  }

  public boolean isOk() {
    return status == Status.OK;
  }

  public boolean isFailure() {
    return status != Status.OK && status != Status.REJECTED;
  }
}
