package io.tenure.core.state;

import io.tenure.core.admission.Caller;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;

/**
 * One attempt that a node has received. It counts against the node's limits until it is answered.
 */
public interface ClientCall {
  /** What a call can wait for before it is evaluated. */
  enum Stage {
    /** Its turn, the commit window, or a primary that is about to serve. */
    QUEUE,
    /** A check of its own fence, or of an earlier write's (R18). */
    FENCE,
    /** Rows that are read from disk. */
    LOAD
  }

  Request getRequest();

  /** Notes, for the log of slow calls, that this call has waited in {@code stage} until now. */
  default void endStage(Stage stage) {}

  /**
   * Returns whether the operation is known to be valid, and to belong to the request's partition.
   */
  default boolean isValidated() {
    return false;
  }

  /** Returns who is charged for the memory that this call makes the node hold. */
  Caller getCaller();

  /** Returns the authenticated principal, which is empty without authentication. */
  default String getPrincipal() {
    return "";
  }

  /** Returns the caller's address, in the format of {@link io.tenure.runtime.PeerAddresses}. */
  default String getAddress() {
    return "";
  }

  /** Returns whether a scan's page ends before its first large value. */
  default boolean defersLargeRows() {
    return false;
  }

  /**
   * Returns whether the caller may show and block the leases of other principals, as everyone may
   * without authentication.
   */
  default boolean isAdmin() {
    return true;
  }

  /**
   * Returns whether the attempt's deadline has passed, after which it must not produce a record
   * (R10).
   */
  boolean isExpired();

  /** Returns false if an answer can no longer reach the caller. */
  default boolean isConnected() {
    return true;
  }

  /** Charges a write's response to the caller until it is sent, or returns false if it cannot. */
  default boolean reserveResponse(int byteCount) {
    return true;
  }

  /**
   * Returns an array of at least {@code byteCount}, up to {@code RowCache.MAX_COPIED_ROW_BYTES},
   * for the value of this call's result. It may be reused once the call is answered.
   */
  default byte[] allocateValueBuffer(int byteCount) {
    return new byte[byteCount];
  }

  /** Answers the attempt. Called exactly once. */
  void sendResult(Result result);
}
