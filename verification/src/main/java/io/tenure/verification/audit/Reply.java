package io.tenure.verification.audit;

/**
 * The result of a call.
 *
 * @param version the key's version, also after a failed condition, or the fencing token; 0 for an
 *     absent key
 * @param value the value that was read, or the message of an error
 * @param deadlineNanos until when the caller may rely on a granted lock or lease
 * @param attempt that of a claimed job
 */
record Reply(
    Outcome outcome, long version, String value, long lease, long deadlineNanos, long attempt) {
  enum Outcome {
    OK,
    CONDITION_FAILED,
    LOCK_HELD,
    STALE_TOKEN,
    LEASE_NOT_FOUND,
    NOT_AUTHORIZED,
    /** Unavailable, overloaded or out of disk space: the call has no effect. */
    REFUSED,
    UNKNOWN,
    /** An error that the documentation does not allow for this call. */
    UNEXPECTED
  }

  static Reply ofValue(long version, String value) {
    return new Reply(Outcome.OK, version, value, 0, 0, 0);
  }

  static Reply ofGrant(long token, long lease, long deadlineNanos) {
    return new Reply(Outcome.OK, token, "", lease, deadlineNanos, 0);
  }

  static Reply ofVersion(long version) {
    return ofValue(version, "");
  }

  static Reply ofError(Outcome outcome, String message) {
    return new Reply(outcome, 0, message, 0, 0, 0);
  }

  boolean isOk() {
    return outcome == Outcome.OK;
  }
}
