package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Matches the grants of one lock that only the feed shows with the calls that can explain them. */
final class UnreportedGrants {
  private UnreportedGrants() {}

  /** A call that can explain {@code remainingCount} more grants, all below {@code tokenLimit}. */
  private record Candidate(long tokenLimit, long remainingCount) {}

  /**
   * Returns the grants that no call explains. Giving each grant, in log order, to the started call
   * with the lowest token limit finds a complete matching if there is one.
   */
  static List<FeedChange> listExcessGrants(IndexedHistory history, LockHistory lock) {
    Queue<LockCall> unstartedCalls =
        lock.calls.stream()
            .filter(
                call ->
                    call.type() == LockCall.Type.ACQUIRE
                        && (call.waitMillis() > 0 || countAllowedGrants(call, 0) > 0))
            .sorted(Comparator.comparingLong(LockCall::startNanos))
            .collect(Collectors.toCollection(ArrayDeque::new));
    Queue<Candidate> candidates =
        new PriorityQueue<>(Comparator.comparingLong(Candidate::tokenLimit));
    Queue<Candidate> absentCandidates =
        new PriorityQueue<>(Comparator.comparingLong(Candidate::tokenLimit));
    List<FeedChange> excessGrants = new ArrayList<>();
    for (GrantHistory grant : lock.grants.values()) {
      FeedChange change = grant.grantChange;
      if (grant.acquire != null || change == null || isReplaced(lock, grant, change)) {
        continue;
      }
      if (history.getLease(change.leaseId()).revoked) {
        continue; // A wait whose grant is revoked before its delivery queues again at once.
      }
      long proofNanos =
          history.getTimeline(change.partition()).getEarliestProof(change.index()).endNanos();
      while (!unstartedCalls.isEmpty()
          && !history.isBefore(proofNanos, unstartedCalls.element().startNanos())) {
        LockCall call = unstartedCalls.remove();
        long tokenLimit = findTokenLimit(history, lock, call);
        candidates.add(
            new Candidate(tokenLimit, countAllowedGrants(call, measureMaxLagNanos(history, call))));
        // A waiter that missed its turn creates its next lease only afterwards.
        boolean createdLease =
            call.outcome() == Outcome.OK && !history.getLease(call.leaseId()).shared;
        absentCandidates.add(
            new Candidate(
                createdLease ? LeaseIds.getIndex(call.leaseId()) : tokenLimit,
                countMissedTurns(call)));
      }
      if (!(mayBeMissedTurn(grant, change) && assignGrant(absentCandidates, grant))
          && !assignGrant(candidates, grant)) {
        excessGrants.add(change);
      }
    }
    return excessGrants;
  }

  /** Returns false if none of {@code candidates} can explain {@code grant}. */
  private static boolean assignGrant(Queue<Candidate> candidates, GrantHistory grant) {
    for (Candidate candidate = candidates.poll();
        candidate != null;
        candidate = candidates.poll()) {
      if (candidate.tokenLimit() > grant.token && candidate.remainingCount() > 0) {
        candidates.add(new Candidate(candidate.tokenLimit(), candidate.remainingCount() - 1));
        return true;
      }
    }
    return false;
  }

  /** The primary releases a grant from the queue whose waiter is absent. It does not expire. */
  private static boolean mayBeMissedTurn(GrantHistory grant, FeedChange change) {
    return LeaseIds.getIndex(change.leaseId()) < grant.token
        && (grant.endChange == null || grant.endChange.kind() == FeedChange.Kind.LOCK_RELEASE);
  }

  /**
   * Returns whether one record ended {@code grant} and gave its lease a new token (R7). If no
   * reader received that record, only the call that returned the new token shows it.
   */
  private static boolean isReplaced(LockHistory lock, GrantHistory grant, FeedChange change) {
    GrantHistory next = lock.findNextGrant(grant.token);
    if (next == null) {
      return false;
    }
    if (next.grantChange == null) {
      return grant.endChange == null
          && next.acquire != null
          && next.acquire.leaseId() == change.leaseId();
    }
    return next.grantChange.leaseId() == change.leaseId()
        && grant.endChange != null
        && grant.endChange.index() == next.token;
  }

  /**
   * Returns how many grants {@code call} can have had besides one that it returned. A failure may
   * follow a grant, except a refusal because the lock was held. Only a wait acquires again, and
   * only after its lease has ended, which takes more than half of the period, less {@code
   * lagNanos}.
   */
  private static long countAllowedGrants(LockCall call, long lagNanos) {
    if (call.waitMillis() == 0) {
      return call.outcome() == Outcome.OK || call.outcome() == Outcome.LOCK_HELD ? 0 : 1;
    }
    return countIntervals(call, lagNanos, call.ttlMillis() / 2)
        + (call.outcome() == Outcome.OK ? 0 : 1);
  }

  /**
   * Returns by how much frozen primaries can have shortened the leases of {@code call} (R11). A
   * commit corrects the lag of every freeze before its record.
   */
  private static long measureMaxLagNanos(IndexedHistory history, LockCall call) {
    if (history.freezes.isEmpty()) {
      return 0;
    }
    long correctedNanos =
        history.getTimeline(call.lock()).records.stream()
            .filter(bounds -> history.isBefore(bounds.endNanos(), call.startNanos()))
            .mapToLong(PartitionTimeline.RecordBounds::startNanos)
            .reduce(-IndexedHistory.NEVER, Math::max);
    return history.sumFrozenNanos(call.lock(), call.endNanos())
        - history.sumFrozenNanos(call.lock(), correctedNanos);
  }

  /** Returns how many more grants a wait can have had by being absent at its turn. */
  private static long countMissedTurns(LockCall call) {
    return call.waitMillis() == 0
        ? 0
        : Math.max(
            0,
            countIntervals(call, 0, Limits.WAITER_ABSENCE_MILLIS)
                - countIntervals(call, 0, call.ttlMillis() / 2));
  }

  private static long countIntervals(LockCall call, long lagNanos, long intervalMillis) {
    return (call.endNanos() - call.startNanos() + lagNanos)
        / (TimeUnit.MILLISECONDS.toNanos(intervalMillis) + 1);
  }

  /** A call with a definite outcome is ahead of every call that starts after its end. */
  private static long findTokenLimit(IndexedHistory history, LockHistory lock, LockCall call) {
    return switch (call.outcome()) {
      case OK -> call.token();
      case UNKNOWN -> Long.MAX_VALUE;
      default ->
          SortedLists.getTail(lock.acquisitions, LockCall::endNanos, call.endNanos()).stream()
              .filter(later -> history.isBefore(call.endNanos(), later.startNanos()))
              .mapToLong(LockCall::token)
              .findFirst()
              .orElse(Long.MAX_VALUE);
    };
  }
}
