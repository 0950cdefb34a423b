package io.tenure.core.state.serving;

import io.tenure.core.Counters;
import io.tenure.core.admission.Admission;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.requests.DeduplicationSession;
import io.tenure.core.state.requests.RequestTable;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.protocol.request.WriteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an attempt of a write is evaluated: it must not be a retry of a recorded request,
 * stale (R10), out of order (R22) or beyond the node's capacity.
 */
final class WriteAdmission {
  private static final Result PREDECESSOR_MISSING =
      new Result.NotEvaluated(Result.NotEvaluated.Reason.PREDECESSOR_MISSING);
  private static final Result ORIGIN_TOO_OLD =
      new Result.NotEvaluated(Result.NotEvaluated.Reason.ORIGIN_TOO_OLD);

  private static final Result KEY_REUSED =
      new Result.Failure(
          ErrorCode.IDEMPOTENCY_KEY_REUSED,
          "the idempotency key was used with other parameters or another body; this request had no"
              + " effect");

  /** About the most that one write makes a replica retain, apart from its names. */
  private static final int WRITE_BYTES = 512;

  /** A client's results are one row, which a snapshot sends in one frame. */
  private static final int MAX_SESSION_READ_BYTES = 4 << 20;

  private final StateResources resources;
  private final SpeculativeState state;
  private final RequestTable requests;
  private final PrimaryLog log;
  private final Responder responder;

  WriteAdmission(
      StateResources resources, SpeculativeState state, PrimaryLog log, Responder responder) {
    this.resources = resources;
    this.state = state;
    this.requests = state.committed.requests;
    this.log = log;
    this.responder = responder;
  }

  /** Returns true if {@code call} is to be evaluated now, and otherwise answers it. */
  boolean admitCall(ClientCall call) {
    Request request = call.getRequest();
    DeduplicationSession session = findSession(request);
    if (answerDuplicate(call, session)) {
      return false;
    }
    Result refusal;
    if (session != null && request.getIdSequence() < session.firstIncompleteSequence) {
      refusal =
          new Result.Failure(
              ErrorCode.OUTCOME_UNKNOWN,
              "sequence %d is below the client's firstIncompleteSequence %d"
                  .formatted(request.sequence(), session.firstIncompleteSequence));
    } else if (!request.window().isUnlimited()
        && !request.window().contains(resources.loop.getWallMillis())) {
      refusal = new Result.OutsideWindow(resources.loop.getWallMillis());
    } else if (call.isExpired() || resources.refusals.isSuperseded(request)) {
      refusal =
          new Result.Failure(
              ErrorCode.UNAVAILABLE,
              "attempt %d of sequence %d is past its deadline or superseded"
                  .formatted(request.attempt(), request.sequence()));
    } else if (requests.mayHaveDiscarded(request.origin())) {
      refusal = ORIGIN_TOO_OLD;
    } else {
      refusal = checkCapacity(call, session);
    }
    if (refusal == null && request.isOrdered()) {
      refusal = enforceOrder(request, session);
    }
    if (refusal != null) {
      call.sendResult(refusal);
    }
    return refusal == null;
  }

  /** The discard floor does not cover an idempotency key, whose attempts have several origins. */
  private @Nullable DeduplicationSession findSession(Request request) {
    return request.hasIdempotencyKey()
        ? requests.findRetainedSession(request.clientId())
        : requests.findSession(request.clientId());
  }

  /**
   * Returns null once every write that precedes {@code request} has a record or never will. A
   * predecessor that left no record gets one now, so that its retry returns the original result
   * instead of being evaluated after {@code request}. See journal/write-order.md.
   */
  private @Nullable Result enforceOrder(Request request, @Nullable DeduplicationSession session) {
    long lastSequence = getLastOrderedSequence(request, session);
    if (request.sequence() < lastSequence) {
      return new Result.Failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "sequence %d precedes the client's recorded sequence %d"
              .formatted(request.sequence(), lastSequence));
    }
    if (request.predecessorSequence() > lastSequence) {
      Result predecessorResult = resources.unrecordedResults.takePredecessorResult(request);
      if (predecessorResult == null) {
        return PREDECESSOR_MISSING;
      }
      state.appendPredecessorRecord(request, predecessorResult);
    }
    if (request.attempt() > 1) {
      resources.unrecordedResults.removeResult(request);
    }
    return null;
  }

  private long getLastOrderedSequence(Request request, @Nullable DeduplicationSession session) {
    return Math.max(
        session == null ? 0 : session.lastOrderedSequence,
        state.getPendingOrderedSequence(request.clientId()));
  }

  /**
   * Answers {@code call} and returns true if its predecessor has not been evaluated, so that it
   * costs no grant check. No other write of its client may be waiting for evaluation.
   */
  boolean refuseIfPredecessorMissing(ClientCall call) {
    Request request = call.getRequest();
    return request.predecessorSequence() != 0
        && request.isOrdered()
        && getLastOrderedSequence(request, requests.findSession(request.clientId()))
            < request.predecessorSequence()
        && !resources.unrecordedResults.mayHavePredecessorResult(request)
        && !admitCall(call);
  }

  /** Returns true if the request of {@code call} has a record, whose result the call then gets. */
  boolean answerDuplicate(ClientCall call) {
    return answerDuplicate(call, findSession(call.getRequest()));
  }

  private boolean answerDuplicate(ClientCall call, @Nullable DeduplicationSession session) {
    Request request = call.getRequest();
    Result committedResult = findCommittedResult(request, session);
    if (committedResult != null) {
      sendOriginalResult(call, state.committed.header.appliedIndex, committedResult);
      return true;
    }
    SpeculativeState.PendingRecord pending = state.findPendingRecord(request);
    if (pending != null) {
      sendOriginalResult(call, pending.record.getIndex(), getPendingResult(request, pending));
    }
    return pending != null;
  }

  /** Returns the result in the record of {@code request}, committed or not, or null without one. */
  @Nullable Result findRecordedResult(Request request) {
    SpeculativeState.PendingRecord pending = state.findPendingRecord(request);
    return pending != null
        ? getPendingResult(request, pending)
        : findCommittedResult(request, findSession(request));
  }

  /** An idempotency key has a session of its own, whose only sequence is a hash of its content. */
  private static @Nullable Result findCommittedResult(
      Request request, @Nullable DeduplicationSession session) {
    Result result = session == null ? null : session.findResult(request.getIdSequence());
    return result == null && session != null && request.hasIdempotencyKey() ? KEY_REUSED : result;
  }

  private static Result getPendingResult(Request request, SpeculativeState.PendingRecord pending) {
    return Objects.requireNonNull(pending.cause).sequence() == request.getIdSequence()
        ? pending.result
        : KEY_REUSED;
  }

  /** Answers an evaluated write without effects, through a record if its result must be kept. */
  void finishWithoutEffects(ClientCall call, Result result) {
    Request request = call.getRequest();
    // The node keeps results without a record in memory that no caller is charged for.
    if (result instanceof Result.Written written && !written.readRows().isEmpty()) {
      state.appendCallRecord(call, result);
    } else if (Refusals.isTransient(result)
        || (!request.hasIdempotencyKey() && request.order() != WriteOrder.AFTER_UNKNOWN_OUTCOME)) {
      sendResultWithoutRecord(call, result);
    } else if (request.hasIdempotencyKey() && !canRetainWrite(call)) {
      // A failed release keeps no hold, so it may not take the reserve.
      call.sendResult(createMemoryRefusal(call, "the result of an idempotency key"));
    } else {
      state.appendCallRecord(call, result);
    }
  }

  /**
   * Answers an evaluated write that has no record. The client treats the result as final, so
   * earlier attempts are blocked.
   */
  void sendResultWithoutRecord(ClientCall call, Result result) {
    Request request = call.getRequest();
    if (resources.refusals.blockEarlierAttempts(request, call.getCaller().retained())) {
      if (request.isOrdered() && !Refusals.isTransient(result)) {
        resources.unrecordedResults.addResult(request, result);
      }
      responder.sendObservedResult(call, state.getLastIndex(), result);
    } else {
      call.sendResult(createMemoryRefusal(call, "the refusal of a retry"));
    }
  }

  private @Nullable Result checkCapacity(ClientCall call, @Nullable DeduplicationSession session) {
    Operation operation = call.getRequest().operation();
    MemoryAccount account = call.getCaller().retained();
    if (operation instanceof Operation.Transaction transaction
        && !transaction.readKeys().isEmpty()) {
      long keptBytes =
          session == null
              ? 0
              : session.countDetailBytes(call.getRequest().firstIncompleteSequence());
      if (keptBytes + state.getPendingReadBytes() > MAX_SESSION_READ_BYTES) {
        return new Result.Failure(
            ErrorCode.OVERLOADED,
            "the transactions in flight have read over %d bytes".formatted(MAX_SESSION_READ_BYTES),
            MemoryBudget.BUFFER_LIMIT_NAME,
            Admission.RETRY_DELAY_MILLIS);
      }
    } else if (!operation.hasPart(WriteAdmission::isBulkWrite)) {
      return account.canChargeReserve(WRITE_BYTES) || !growsRequestTable(call.getRequest(), session)
          ? null
          : createMemoryRefusal(call, "a request id");
    }
    ErrorCode code = log.checkAdmission();
    if (code == ErrorCode.DISK_FULL
        && operation.hasPart(
            part -> part instanceof Mutation.Put || part instanceof Mutation.Increment)) {
      return new Result.Failure(
          code, "node's disk is nearly full; puts are refused until space is freed");
    }
    if (code == ErrorCode.OVERLOADED) {
      return new Result.Failure(code, "node has too many uncommitted or unwritten changes");
    }
    if (canRetainWrite(call)) {
      return null;
    }
    if (operation.hasPart(WriteAdmission::growsLeaseTable)) {
      return createMemoryRefusal(call, "more leases and locks");
    }
    return growsRequestTable(call.getRequest(), session)
        ? createMemoryRefusal(call, "a request id")
        : null;
  }

  private boolean canRetainWrite(ClientCall call) {
    return call.getCaller().retained().canCharge(WRITE_BYTES) && !exceedsFollowerShare(call);
  }

  private boolean exceedsFollowerShare(ClientCall call) {
    MemoryAccount account = call.getCaller().retained();
    return account.getUsedBytes() + WRITE_BYTES
        > log.getFollowerShareBytes(account.getOtherCallersBytes());
  }

  /** Only a record expires sessions, so a write that may do so does not count. */
  private boolean growsRequestTable(Request request, @Nullable DeduplicationSession session) {
    return (session == null || session.growsWithResult(request.firstIncompleteSequence()))
        && !requests.isExpiryDue(log.getTimeMicros());
  }

  private static boolean isBulkWrite(Operation part) {
    return switch (part) {
      case Mutation.Put _,
          Mutation.Delete _,
          Mutation.Increment _,
          Mutation.Delay _,
          Mutation.Acquire _,
          Operation.ClaimNext _,
          Operation.GrantLease _ ->
          true;
      case Mutation.Release _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.CancelWait _ ->
          false;
      case Operation.Transaction _,
          Operation.Get _,
          Operation.Scan _,
          Operation.ShowLease _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.ListLocks _ ->
          throw new IllegalStateException(part + " is not a part of a write");
    };
  }

  private static boolean growsLeaseTable(Operation part) {
    return switch (part) {
      case Mutation.Acquire _, Operation.ClaimNext _, Operation.GrantLease _ -> true;
      case Mutation.Put put -> put.leaseId() > LeaseIds.NONE;
      case Mutation.Delete _,
          Mutation.Increment _,
          Mutation.Delay _,
          Mutation.Release _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.CancelWait _,
          Operation.Transaction _,
          Operation.Get _,
          Operation.Scan _,
          Operation.ShowLease _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.ListLocks _ ->
          false;
    };
  }

  private Result createMemoryRefusal(ClientCall call, String subject) {
    resources.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
    MemoryAccount account = call.getCaller().retained();
    return exceedsFollowerShare(call)
        ? account.createPeerRefusal(
            subject, log.getFollowerShareBytes(account.getOtherCallersBytes()))
        : account.createRefusal(subject);
  }

  private void sendOriginalResult(ClientCall call, long observedIndex, Result result) {
    resources.counters.increment(Counters.Event.RETRIES_DEDUPLICATED);
    responder.sendObservedResult(call, observedIndex, result);
  }
}
