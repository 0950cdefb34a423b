package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.check.PartitionTimeline.RecordBounds;
import java.util.Comparator;
import java.util.stream.Stream;

/** No lock or key expires before its period has passed, or before its holder's deadline. */
final class EarlyExpiryChecker extends Checker {
  EarlyExpiryChecker() {
    super("P3", "no early expiry", "expiries");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (LockHistory lock : history.locks.values()) {
      lock.grants.values().forEach(grant -> checkGrant(history, lock, grant, report));
    }
    for (KeyHistory key : history.keys.values()) {
      for (FeedChange change : key.changes) {
        KeyHistory.Write write =
            change.kind() == FeedChange.Kind.KEY_EXPIRE
                ? key.findPreviousWrite(change.index())
                : null;
        if (write != null) {
          // The expired value may also be that of an unknown put that nobody observed.
          KeyCall put =
              Stream.concat(
                      Stream.of(write.call()),
                      key.unresolvedWrites.stream()
                          .filter(
                              call ->
                                  KeyHistory.isExpirable(call)
                                      && !history.isBefore(change.timeNanos(), call.startNanos())))
                  .min(Comparator.comparingLong(call -> getKeyDeadlineNanos(history, call)))
                  .orElseThrow();
          checkExpiry(
              history, key.name, change.index(), getKeyDeadlineNanos(history, put), put, report);
        }
      }
    }
  }

  private static void checkGrant(
      IndexedHistory history, LockHistory lock, GrantHistory grant, CheckReport report) {
    LockCall deadlineCall = grant.lease.deadlineCall;
    if (deadlineCall == null) {
      return;
    }
    GrantHistory next = lock.findNextGrant(grant.token);
    if (grant.endChange != null && grant.endChange.kind() == FeedChange.Kind.LOCK_EXPIRE) {
      checkExpiry(
          history,
          lock.name,
          grant.endChange.index(),
          getLeaseEndNanos(history, grant.lease),
          deadlineCall,
          report);
    } else if (grant.endChange == null
        && grant.findRelease() == null
        && next != null
        && next.acquire != null) {
      checkExpiry(
          history,
          lock.name,
          next.token,
          getLeaseEndNanos(history, grant.lease),
          deadlineCall,
          report);
    }
  }

  private static long getKeyDeadlineNanos(IndexedHistory history, KeyCall put) {
    if (put.leaseId() != 0) {
      return getLeaseEndNanos(history, history.getLease(put.leaseId()));
    }
    return put.ttlMillis() == 0
        ? IndexedHistory.NEVER
        : computeEarliestEndNanos(history, put.key(), 0, put.startNanos(), put.ttlMillis());
  }

  /** Nothing excuses an end before the holder's own deadline. */
  private static long getLeaseEndNanos(IndexedHistory history, LeaseHistory lease) {
    LockCall call = lease.findPeriodCall();
    return Math.max(
        lease.deadlineCall == null ? -IndexedHistory.NEVER : lease.deadlineCall.deadlineNanos(),
        call == null
            ? -IndexedHistory.NEVER
            : computeEarliestEndNanos(
                history, call.lock(), call.leaseId(), call.startNanos(), call.ttlMillis()));
  }

  /** Returns the end of a period, less the time that its primary may have lacked (R11). */
  private static long computeEarliestEndNanos(
      IndexedHistory history, String name, long leaseId, long startNanos, long ttlMillis) {
    String key = leaseId == 0 ? name : "";
    long endNanos = LeaseHistory.computePeriodEndNanos(startNanos, ttlMillis);
    long lagNanos =
        history.primaryLags.stream()
            .filter(lag -> lag.leaseId() == leaseId && lag.key().equals(key))
            .filter(lag -> lag.timeNanos() >= startNanos && lag.timeNanos() < endNanos)
            .mapToLong(HistoryEvent.PrimaryLag::lagNanos)
            .max()
            .orElse(0);
    long frozenNanos = history.sumFrozenNanos(name, endNanos);
    // Only a read lease, with 2% for the clocks' tolerance, can hide a freeze from a TTL.
    long maxTtlFreezeNanos = history.readLeaseNanos * 102 / 100;
    return endNanos
        - lagNanos
        - (leaseId == 0 ? Math.min(frozenNanos, maxTtlFreezeNanos) : frozenNanos);
  }

  private static void checkExpiry(
      IndexedHistory history,
      String name,
      long expiryIndex,
      long deadlineNanos,
      HistoryEvent deadlineCall,
      CheckReport report) {
    report.addChecked(1);
    RecordBounds proof = history.getTimeline(name).getEarliestProof(expiryIndex);
    if (history.isBefore(proof.endNanos(), deadlineNanos)) {
      report.addViolation(
          "%s had expired by index %d, before its deadline".formatted(name, expiryIndex),
          deadlineCall,
          proof.event());
    }
  }
}
