package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import org.jspecify.annotations.Nullable;

/** One grant of a lock, as its holder and the feed saw it. Either may have missed it. */
final class GrantHistory {
  final long token;
  LeaseHistory lease = new LeaseHistory();
  @Nullable LockCall acquire;
  @Nullable FeedChange grantChange;
  @Nullable FeedChange endChange;
  long lossNanos = IndexedHistory.NEVER;
  private @Nullable LockCall release;

  GrantHistory(long token) {
    this.token = token;
  }

  static @Nullable LockCall selectEarlier(@Nullable LockCall first, @Nullable LockCall second) {
    return first == null || (second != null && second.startNanos() < first.startNanos())
        ? second
        : first;
  }

  void addRelease(LockCall call) {
    release = selectEarlier(release, call);
  }

  void addChange(FeedChange change) {
    if (change.kind() == FeedChange.Kind.LOCK_GRANT) {
      grantChange = change;
    } else if (endChange == null || change.timeNanos() < endChange.timeNanos()) {
      endChange = change;
    }
  }

  /** Returns the first release of the lock or of its lease. */
  @Nullable LockCall findRelease() {
    return selectEarlier(release, lease.release);
  }

  /**
   * Returns the time until which the server had to keep the grant: its release or its last
   * acknowledged deadline.
   */
  long getGuaranteeEndNanos() {
    LockCall firstRelease = findRelease();
    return Math.min(
        firstRelease == null ? IndexedHistory.NEVER : firstRelease.startNanos(),
        lease.deadlineCall == null ? -IndexedHistory.NEVER : lease.deadlineCall.deadlineNanos());
  }

  /** Returns the time until which the holder relied on the grant. */
  long getHoldEndNanos() {
    return Math.min(lossNanos, getGuaranteeEndNanos());
  }
}
