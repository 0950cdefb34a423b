package io.tenure.client.internal.link;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request id with the state of its attempts (R10). */
public final class Call {
  /** How a call behaves under load. */
  public enum Priority {
    /** Fails early if the node is overloaded. */
    NORMAL,
    /**
     * Belongs to a batch, scan or wait with few calls in flight, so it is retried with backoff if
     * the node is overloaded.
     */
    WINDOWED,
    /**
     * A renewal or release. It is retried, and bypasses the connection's backlog unless its
     * predecessor is there.
     */
    URGENT
  }

  public enum State {
    /** Waits for its {@link #backoff} or for a new primary. */
    PARKED,
    /** Waits until {@link #predecessor} has been sent again or is complete. */
    BLOCKED,
    /** Has waited through an outage, and now for its share of the cluster. */
    DEFERRED,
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

  public static final long NOT_DEFERRED = Long.MAX_VALUE;

  public final int partition;
  public final Operation operation;
  public final boolean write;
  public final Priority priority;
  public final long timeoutNanos;
  public final Listener listener;
  private final boolean longPoll;

  /**
   * If set, it gets the {@code OUTCOME_UNKNOWN} of the first timeout, and the call continues for
   * one maximum call timeout to learn the outcome.
   */
  public @Nullable Consumer<Result> timeoutListener;

  /**
   * If set, the call and the later writes to its partition wait for it, within their timeouts. It
   * completes on the event loop, with the refusal that then ends the call, if any.
   */
  public @Nullable CompletableFuture<Optional<Result>> precondition;

  /** Replaces the client's own request id. */
  public @Nullable IdempotencyKey idempotencyKey;

  /** The links of the call's own caller, or null for those of the dispatcher's client. */
  public @Nullable NodeLinks callerLinks;

  /** If set, it reserves memory for a read's result. Without that memory, the read is retried. */
  public @Nullable Predicate<Result> resultReserver;

  /** Whether the timeout restarts while a large frame arrives, behind which the response waits. */
  public boolean waitsBehindSlowFrames;

  /** Whether the call has spent a retry token on a watch of its partition. */
  public boolean watchAllowed;

  /**
   * Whether the call takes effect in order with the client's other writes to the partition (R22).
   */
  public boolean ordered;

  /** The adjacent incomplete ordered writes to the partition. */
  public @Nullable Call predecessor;

  public @Nullable Call successor;

  /**
   * Whether an earlier write was refused, so that the node will probably refuse this attempt too.
   */
  public boolean refusalExpected;

  /** Whether the last attempt asked for a record because of an earlier write's unknown outcome. */
  public boolean recordRequested;

  /** Precedes every attempt that may have taken effect (R10). */
  public CallOrigin origin = CallOrigin.NONE;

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
  public long dispatchNanos;
  public long sendNanos;
  public long firstSendNanos;
  public int attemptCount;
  public int refusedAttemptCount;

  /** In how many ticks the call has waited for an outage, and the last of them. */
  public int outageTickCount;

  public long lastOutageTick;

  /** Since when the call or an earlier write has been {@link State#DEFERRED}. */
  public long deferralNanos = NOT_DEFERRED;

  /** Whether the next attempt may not be deferred. */
  public boolean hasPacerToken;

  /** Null until the first refusal. */
  public @Nullable Backoff backoff;

  /** How many blocked writes are sent again together, and this one's index among them. */
  public int resendBatchSize;

  public int resendIndex;

  /** What an unanswered attempt takes of its link's window. */
  final int windowBytes;

  /** The value of {@link NodeLinks#getReceivedBytes} at the last attempt. */
  long receivedBytesAtSend;

  /** When the call entered the {@link Backlog}, on the clock of its {@link LoadShedder}. */
  long queuedServiceNanos;

  /** The value of {@link CallQueue#answeredBytes} at that time. */
  long queuedAnsweredBytes;

  /** The window of the link to which the call was last dispatched. */
  long lastWindowBytes = Long.MAX_VALUE;

  /** The end of that link's overload, as far as it was known then. */
  long overloadEndNanos;

  /** What was unanswered in its window after the last attempt. */
  long bytesInFlightAtSend;

  /** Which queue of the {@link Backlog} the call is in. */
  boolean queuedAsLarge;

  public Result.@Nullable Failure lastRefusal;

  public Call(
      int partition, Operation operation, Priority priority, long timeoutNanos, Listener listener) {
    this.partition = partition;
    this.operation = operation;
    this.write = operation.isWrite();
    this.longPoll = operation.isLongPoll();
    this.ordered =
        write
            && !(operation instanceof Operation.Renewal)
            && !(operation instanceof Operation.ClaimNext)
            && !(operation instanceof Operation.Transaction transaction
                && transaction.crossPartition());
    this.priority = priority;
    this.timeoutNanos = timeoutNanos;
    this.listener = listener;
    this.windowBytes =
        priority == Priority.URGENT || isLongPoll()
            ? 0
            : Credit.CALL_OVERHEAD_BYTES + countPayloadBytes(operation);
  }

  private static int countPayloadBytes(Operation operation) {
    if (operation instanceof Mutation.Put put) {
      return put.key().length + put.value().length;
    }
    int byteCount = 0;
    if (operation instanceof Operation.Transaction transaction) {
      for (Mutation mutation : transaction.mutations()) {
        byteCount += countPayloadBytes(mutation);
      }
      for (Condition condition : transaction.conditions()) {
        byteCount += condition instanceof Condition.ValueEquals equals ? equals.value().length : 0;
      }
    }
    return byteCount;
  }

  /** Ends the wait for the link's backlog or response, and enters {@code newState}. */
  public void leaveLink(State newState) {
    if (state == State.SENT && link != null) {
      link.releaseWindow(this);
    }
    link = null;
    state = newState;
  }

  /** Returns whether {@code refusal} states a delay because the partition grants no lock yet. */
  public static boolean isHoldoffRefusal(Result.@Nullable Failure refusal) {
    return refusal != null
        && refusal.code() == ErrorCode.UNAVAILABLE
        && refusal.retryDelayMillis() > 0;
  }

  public boolean isRefusedForCapacity() {
    return lastRefusal != null
        && (lastRefusal.code() == ErrorCode.OVERLOADED
            || lastRefusal.code() == ErrorCode.DISK_FULL);
  }

  public boolean isRenewal() {
    return operation instanceof Operation.Renewal;
  }

  /** Returns whether an attempt has taken effect or still can, for all the client knows. */
  public boolean mayTakeEffect() {
    return write && refusedAttemptCount < attemptCount;
  }

  /**
   * Restarts the timeout at {@code slowFrameNanos}, if this is a snapshot's scan or a named
   * consumer's own call. Both wait behind the snapshot's pages, and a consumer that joined again
   * would only request those pages again.
   */
  void extendDeadline(long slowFrameNanos) {
    if (slowFrameNanos + timeoutNanos > deadlineNanos
        && (waitsBehindSlowFrames
            || (idempotencyKey == null && operation.hasPart(Call::isConsumerOperation)))) {
      deadlineNanos = slowFrameNanos + timeoutNanos;
    }
  }

  private static boolean isConsumerOperation(Operation part) {
    byte[] name;
    if (part instanceof Mutation.Put put) {
      name = put.key();
    } else if (part instanceof Mutation.Acquire acquire) {
      name = acquire.name();
    } else if (part instanceof Mutation.Release release) {
      name = release.name();
    } else if (part instanceof Operation.Get get) {
      name = get.key();
    } else if (part instanceof Operation.Scan scan) {
      name = scan.prefix();
    } else if (part instanceof Operation.ListLocks listing) {
      name = listing.prefix();
    } else {
      return false;
    }
    return Keys.isInternal(name) && Keys.findConsumerName(name) != null;
  }

  /** Returns whether the call may be sent ahead of its link's backlog. */
  boolean canBypassBacklog() {
    return (priority == Priority.URGENT || isLongPoll())
        && (predecessor == null || predecessor.state != State.QUEUED);
  }

  /** Returns whether the node is expected to delay its response. */
  public boolean isLongPoll() {
    return longPoll;
  }
}
