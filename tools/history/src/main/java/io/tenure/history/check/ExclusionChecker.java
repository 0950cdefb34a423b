package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The intervals in which clients relied on one lock do not overlap. */
final class ExclusionChecker extends Checker {
  ExclusionChecker() {
    super("P3", "exclusion", "lock holds");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    long refutedCount = 0;
    for (LockHistory lock : history.locks.values()) {
      List<GrantHistory> openHolds = new ArrayList<>();
      for (LockCall acquire : lock.acquisitions) {
        GrantHistory grant = lock.getGrant(acquire.token());
        if (grant.getHoldEndNanos() < acquire.endNanos()) {
          continue;
        }
        report.addChecked(1);
        openHolds.removeIf(hold -> !history.isBefore(acquire.endNanos(), hold.getHoldEndNanos()));
        for (GrantHistory other : openHolds) {
          if (mayPrecede(history, grant, other)) {
            continue;
          }
          if (isOrderedByFeed(history, other, grant) || isOrderedByFeed(history, grant, other)) {
            refutedCount++;
            continue;
          }
          report.addViolation(
              "lock %s had two holders, with tokens %d and %d"
                  .formatted(lock.name, other.token, grant.token),
              other.acquire,
              other.lease.deadlineCall,
              acquire,
              other.findRelease());
          break;
        }
        openHolds.add(grant);
      }
    }
    if (refutedCount > 0) {
      report.setNote(
          "the feed refutes %d overlaps, so the clocks differed by more than the clock error"
              .formatted(refutedCount));
    }
  }

  /**
   * Returns whether the log has the holder's own release of {@code first} before the grant of
   * {@code second}. That excludes an overlap without any clock. An expiry proves nothing, and
   * neither does the log against the times of one clock.
   */
  private static boolean isOrderedByFeed(
      IndexedHistory history, GrantHistory first, GrantHistory second) {
    int clientId = Objects.requireNonNull(first.acquire).clientId();
    LockCall release = first.findRelease();
    return history.clockErrorNanos > 0
        && clientId != Objects.requireNonNull(second.acquire).clientId()
        && release != null
        && release.clientId() == clientId
        && !release.outcome().isRefusal()
        && first.endChange != null
        && first.endChange.kind() == FeedChange.Kind.LOCK_RELEASE
        && first.token < first.endChange.index()
        && first.endChange.index() <= second.token;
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
