package io.tenure.core.state.serving;

import io.tenure.core.Counters;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.requests.DeduplicationSession;
import io.tenure.core.state.requests.RefusalTable;
import io.tenure.core.state.requests.RequestTable;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import java.util.function.Predicate;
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
    DeduplicationSession session = requests.findSession(request.clientId());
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
    } else if (call.isExpired() || resources.refusals.isSuperseded(request)) {
      refusal =
          new Result.Failure(
              ErrorCode.UNAVAILABLE,
              "attempt %d of sequence %d is past its deadline or superseded"
                  .formatted(request.attempt(), request.sequence()));
    } else if (requests.mayHaveDiscarded(request.origin())) {
      refusal = ORIGIN_TOO_OLD;
    } else {
      refusal = checkCapacity(request.operation());
    }
    if (refusal == null && request.isOrdered()) {
      refusal = enforceOrder(request, session);
    }
    if (refusal != null) {
      call.sendResult(refusal);
    }
    return refusal == null;
  }

  /**
   * Returns null once every write that precedes {@code request} has a record or never will. A
   * predecessor that left no record gets one now, so that its retry returns the original result
   * instead of being evaluated after {@code request}. See journal/write-order.md.
   */
  private @Nullable Result enforceOrder(Request request, @Nullable DeduplicationSession session) {
    long lastSequence =
        Math.max(
            session == null ? 0 : session.lastOrderedSequence,
            state.getPendingOrderedSequence(request.clientId()));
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

  /** Returns true if the request of {@code call} has a record, whose result the call then gets. */
  boolean answerDuplicate(ClientCall call) {
    return answerDuplicate(call, requests.findSession(call.getRequest().clientId()));
  }

  private boolean answerDuplicate(ClientCall call, @Nullable DeduplicationSession session) {
    Request request = call.getRequest();
    Result committedResult = session == null ? null : session.findResult(request.getIdSequence());
    if (committedResult != null) {
      sendOriginalResult(call, state.committed.header.appliedIndex, committedResult);
      return true;
    }
    SpeculativeState.PendingRecord pending = state.findPendingRecord(request);
    if (pending != null) {
      sendOriginalResult(call, pending.record.getIndex(), pending.result);
    }
    return pending != null;
  }

  /**
   * Answers an evaluated write that has no record. The client treats the result as final, so
   * earlier attempts are blocked.
   */
  void sendResultWithoutRecord(ClientCall call, Result result) {
    Request request = call.getRequest();
    if (resources.refusals.blockEarlierAttempts(request)) {
      if (request.isOrdered() && !Refusals.isTransient(result)) {
        resources.unrecordedResults.addResult(request, result);
      }
      responder.sendObservedResult(call, state.getLastIndex(), result);
    } else {
      call.sendResult(
          createOverloaded(
              "node tracks its limit of " + RefusalTable.MAX_REFUSALS + " refused retries"));
    }
  }

  private @Nullable Result checkCapacity(Operation operation) {
    if (!hasPart(operation, WriteAdmission::isBulkWrite)) {
      return null;
    }
    ErrorCode code = log.checkAdmission();
    if (code == ErrorCode.DISK_FULL && hasPart(operation, part -> part instanceof Mutation.Put)) {
      return new Result.Failure(
          code, "node's disk is nearly full; puts are refused until space is freed");
    }
    if (code == ErrorCode.OVERLOADED) {
      return new Result.Failure(code, "node has too many uncommitted or unwritten changes");
    }
    // Only a record expires sessions, so a write that may do so is admitted.
    if (resources.isOverBudget(resources.requestTableBytes, requests.getEstimatedBytes())
        && !requests.isExpiryDue(log.getTimeMicros())) {
      return createOverBudget("request ids", resources.requestTableBytes);
    }
    if (resources.isOverBudget(resources.leaseTableBytes, state.leases.getEstimatedBytes())
        && hasPart(operation, WriteAdmission::growsLeaseTable)) {
      return createOverBudget("leases and locks", resources.leaseTableBytes);
    }
    return null;
  }

  private static boolean hasPart(Operation operation, Predicate<Operation> predicate) {
    return operation instanceof Operation.Transaction transaction
        ? transaction.mutations().stream().anyMatch(predicate)
        : predicate.test(operation);
  }

  private static boolean isBulkWrite(Operation part) {
    return switch (part) {
      case Mutation.Put _, Mutation.Delete _, Mutation.Acquire _, Operation.GrantLease _ -> true;
      case Mutation.Release _,
          Operation.RenewLease _,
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
          Operation.ListLocks _ ->
          throw new IllegalStateException(part + " is not a part of a write");
    };
  }

  private static boolean growsLeaseTable(Operation part) {
    return part instanceof Mutation.Acquire
        || part instanceof Operation.GrantLease
        || (part instanceof Mutation.Put put && put.leaseId() > LeaseIds.NONE);
  }

  private Result createOverBudget(String subject, long usedBytes) {
    return createOverloaded(
        "%s take %d bytes on this node; the limit is %d, which grows with row_cache_bytes"
            .formatted(subject, usedBytes, resources.tableBudgetBytes));
  }

  private Result createOverloaded(String message) {
    resources.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
    return new Result.Failure(ErrorCode.OVERLOADED, message);
  }

  private void sendOriginalResult(ClientCall call, long observedIndex, Result result) {
    resources.counters.increment(Counters.Event.RETRIES_DEDUPLICATED);
    responder.sendObservedResult(call, observedIndex, result);
  }
}
