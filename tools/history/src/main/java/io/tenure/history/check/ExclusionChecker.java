package io.tenure.history.check;

import io.tenure.history.HistoryEvent.LockCall;
import java.util.Objects;

/** The intervals in which clients relied on one lock do not overlap. */
final class ExclusionChecker extends Checker {
  ExclusionChecker() {
    super("P3", "exclusion", "lock holds");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (LockHistory lock : history.locks.values()) {
      GrantHistory lastEnding = null;
      for (LockCall acquire : lock.acquisitions) {
        GrantHistory grant = lock.getGrant(acquire.token());
        if (grant.getHoldEndNanos() < acquire.endNanos()) {
          continue;
        }
        report.addChecked(1);
        if (lastEnding != null
            && history.isBefore(acquire.endNanos(), lastEnding.getHoldEndNanos())
            && !mayPrecede(history, grant, lastEnding)) {
          report.addViolation(
              "lock %s had two holders, with tokens %d and %d"
                  .formatted(lock.name, lastEnding.token, grant.token),
              lastEnding.acquire,
              lastEnding.lease.deadlineCall,
              acquire,
              lastEnding.findRelease());
        }
        if (lastEnding == null || grant.getHoldEndNanos() > lastEnding.getHoldEndNanos()) {
          lastEnding = grant;
        }
      }
    }
  }

  /** With a clock error, the hold whose acquire seems to end later can be the earlier one. */
  private static boolean mayPrecede(
      IndexedHistory history, GrantHistory grant, GrantHistory other) {
    return history.clockErrorNanos > 0
        && grant.token < other.token
        && !history.isBefore(
            Objects.requireNonNull(other.acquire).endNanos(), grant.getHoldEndNanos());
  }
}
