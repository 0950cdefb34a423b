package io.tenure.client.internal;

import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request id with the state of its attempts (R10). */
final class Call {
  /** How a call behaves under load. */
  enum Priority {
    /** Fails at once if the node is overloaded. */
    NORMAL,
    /**
     * Belongs to a batch, scan or wait with few calls in flight, so it is retried with backoff if
     * the node is overloaded.
     */
    WINDOWED,
    /** A renewal or release. It is retried, and bypasses the connection's backlog. */
    URGENT
  }

  enum State {
    /** Waits for {@link #retryNanos} or for a new primary. */
    PARKED,
    /** Waits in the backlog of {@link #link}. */
    QUEUED,
    /** Waits for the response to the last attempt. */
    SENT,
    COMPLETE
  }

  /** Receives the final result on the event loop. A timeout is a {@link Result.Failure}. */
  interface Listener {
    void onResult(Result result, long firstSendNanos);
  }

  final int partition;
  final Operation operation;
  final boolean write;
  final Priority priority;
  final long timeoutNanos;
  final Listener listener;

  /**
   * If set, it gets the {@code OUTCOME_UNKNOWN} of the first timeout, and the call continues for
   * one maximum call timeout to learn the outcome.
   */
  @Nullable Consumer<Result> timeoutListener;

  /** Replaces the client's own request id. */
  @Nullable IdempotencyKey idempotencyKey;

  /** Whether the call has spent a watch credit of the {@link RecoveryBudget}. */
  boolean watchAllowed;

  long sequence;
  @Nullable Call previous;
  @Nullable Call next;

  State state = State.PARKED;
  @Nullable NodeLink link;

  /** Whether {@link #link} leads to a relay, which follows the primary by itself. */
  boolean relayed;

  long primaryEpoch;
  long startNanos;
  long deadlineNanos = Long.MAX_VALUE;
  long retryNanos;
  long dispatchNanos;
  long sendNanos;
  long firstSendNanos;
  int attemptCount;
  int refusedAttemptCount;
  Result.@Nullable Failure lastRefusal;

  Call(
      int partition, Operation operation, Priority priority, long timeoutNanos, Listener listener) {
    this.partition = partition;
    this.operation = operation;
    this.write = operation.isWrite();
    this.priority = priority;
    this.timeoutNanos = timeoutNanos;
    this.listener = listener;
  }

  /** Returns whether an attempt has taken effect or still can, for all the client knows. */
  boolean mayTakeEffect() {
    return write && refusedAttemptCount < attemptCount;
  }

  /** Returns whether the node is expected to delay its response. */
  boolean isLongPoll() {
    return operation instanceof Operation.AwaitGrant;
  }
}
