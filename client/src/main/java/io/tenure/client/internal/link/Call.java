package io.tenure.client.internal.link;

import io.tenure.client.internal.support.IdempotencyKey;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request id with the state of its attempts (R10). */
public final class Call {
  /** How a call behaves under load. */
  public enum Priority {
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

  public enum State {
    /** Waits for {@link #retryNanos} or for a new primary. */
    PARKED,
    /** Waits in the backlog of {@link #link}. */
    QUEUED,
    /** Waits for the response to the last attempt. */
    SENT,
    COMPLETE
  }

  /** Receives the final result on the event loop. A timeout is a {@link Result.Failure}. */
  public interface Listener {
    public void onResult(Result result, long firstSendNanos);
  }

  public final int partition;
  public final Operation operation;
  public final boolean write;
  public final Priority priority;
  public final long timeoutNanos;
  public final Listener listener;

  /**
   * If set, it gets the {@code OUTCOME_UNKNOWN} of the first timeout, and the call continues for
   * one maximum call timeout to learn the outcome.
   */
  public @Nullable Consumer<Result> timeoutListener;

  /** Replaces the client's own request id. */
  public @Nullable IdempotencyKey idempotencyKey;

  /** Whether the call has spent a watch credit of the {@link RecoveryBudget}. */
  public boolean watchAllowed;

  public long sequence;
  public @Nullable Call previous;
  public @Nullable Call next;

  public State state = State.PARKED;
  public @Nullable NodeLink link;

  /** Whether {@link #link} leads to a relay, which follows the primary by itself. */
  public boolean relayed;

  public long primaryEpoch;
  public long startNanos;
  public long deadlineNanos = Long.MAX_VALUE;
  public long retryNanos;
  public long dispatchNanos;
  public long sendNanos;
  public long firstSendNanos;
  public int attemptCount;
  public int refusedAttemptCount;
  public Result.@Nullable Failure lastRefusal;

  public Call(
      int partition, Operation operation, Priority priority, long timeoutNanos, Listener listener) {
    this.partition = partition;
    this.operation = operation;
    this.write = operation.isWrite();
    this.priority = priority;
    this.timeoutNanos = timeoutNanos;
    this.listener = listener;
  }

  /** Returns whether an attempt has taken effect or still can, for all the client knows. */
  public boolean mayTakeEffect() {
    return write && refusedAttemptCount < attemptCount;
  }

  /** Returns whether the node is expected to delay its response. */
  public boolean isLongPoll() {
    return operation instanceof Operation.AwaitGrant;
  }
}
