package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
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
            .filter(call -> call.type() == LockCall.Type.ACQUIRE && countAllowedGrants(call) > 0)
            .sorted(Comparator.comparingLong(LockCall::startNanos))
            .collect(Collectors.toCollection(ArrayDeque::new));
    Queue<Candidate> candidates =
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
        candidates.add(
            new Candidate(findTokenLimit(history, lock, call), countAllowedGrants(call)));
      }
      Candidate candidate = candidates.poll();
      while (candidate != null && candidate.tokenLimit() <= grant.token) {
        candidate = candidates.poll();
      }
      if (candidate == null) {
        excessGrants.add(change);
      } else if (candidate.remainingCount() > 1) {
        candidates.add(new Candidate(candidate.tokenLimit(), candidate.remainingCount() - 1));
      }
    }
    return excessGrants;
  }

  /** Returns whether one record ended {@code grant} and gave its lease a new token (R7). */
  private static boolean isReplaced(LockHistory lock, GrantHistory grant, FeedChange change) {
    GrantHistory next = lock.findNextGrant(grant.token);
    return next != null
        && next.grantChange != null
        && next.grantChange.leaseId() == change.leaseId()
        && grant.endChange != null
        && grant.endChange.index() == next.token;
  }

  /**
   * Returns how many grants {@code call} can have had besides one that it returned. A failure may
   * follow a grant, except a refusal because the lock was held. Only a wait acquires again, and
   * only after its lease has ended, which takes more than half of the period, or after it was
   * absent at its turn.
   */
  private static long countAllowedGrants(LockCall call) {
    if (call.waitMillis() == 0) {
      return call.outcome() == Outcome.OK || call.outcome() == Outcome.LOCK_HELD ? 0 : 1;
    }
    long repeatCount =
        (call.endNanos() - call.startNanos())
            / (TimeUnit.MILLISECONDS.toNanos(
                    Math.min(call.ttlMillis() / 2, Limits.WAITER_ABSENCE_MILLIS))
                + 1);
    return repeatCount + (call.outcome() == Outcome.OK ? 0 : 1);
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
