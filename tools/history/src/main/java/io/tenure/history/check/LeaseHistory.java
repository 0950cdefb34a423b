package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.protocol.Limits;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What is known about the deadline of one lease, from its own calls and those of its locks. */
final class LeaseHistory {
  /** The call after which the holder had its latest deadline. */
  @Nullable LockCall deadlineCall;

  /** The first release of a shared lease, which also releases its locks. */
  @Nullable LockCall release;

  /** The last grant or renewal in the feed, whether or not it was acknowledged. */
  @Nullable FeedChange lastPeriodChange;

  /** The readers that received {@link #lastPeriodChange}. */
  final Set<Integer> lastPeriodReaderIds = new HashSet<>();

  private @Nullable LockCall acquirePeriodCall;
  private @Nullable LockCall leasePeriodCall;

  /** Whether the user granted the lease, so that it can outlast its locks. */
  boolean shared;

  boolean revoked;

  /** Returns the call whose period ends last, or null if no call started one. */
  @Nullable LockCall findPeriodCall() {
    // Acquiring a lock under a shared lease does not start a period.
    return shared || acquirePeriodCall == null
        ? leasePeriodCall
        : selectLaterPeriod(leasePeriodCall, acquirePeriodCall);
  }

  /**
   * Returns the time until which a primary that lacks no time keeps a period. The holder's own
   * deadline is earlier, by its margin for a slewed clock.
   */
  static long computePeriodEndNanos(long startNanos, long ttlMillis) {
    return startNanos + Limits.discountDrift(TimeUnit.MILLISECONDS.toNanos(ttlMillis));
  }

  private static LockCall selectLaterPeriod(@Nullable LockCall current, LockCall candidate) {
    return current != null
            && computePeriodEndNanos(current.startNanos(), current.ttlMillis())
                >= computePeriodEndNanos(candidate.startNanos(), candidate.ttlMillis())
        ? current
        : candidate;
  }

  void addCall(LockCall call) {
    shared |= call.lock().isEmpty();
    if (call.type() == LockCall.Type.ACQUIRE && !call.lock().isEmpty()) {
      acquirePeriodCall = selectLaterPeriod(acquirePeriodCall, call);
    } else if (call.type() == LockCall.Type.ACQUIRE || call.type() == LockCall.Type.RENEW) {
      leasePeriodCall = selectLaterPeriod(leasePeriodCall, call);
    }
    if (deadlineCall == null || call.deadlineNanos() > deadlineCall.deadlineNanos()) {
      deadlineCall = call;
    }
    if (call.lock().isEmpty() && call.type() == LockCall.Type.RELEASE) {
      release = GrantHistory.selectEarlier(release, call);
    }
  }

  void addPeriodChange(FeedChange change) {
    if (lastPeriodChange == null || change.index() > lastPeriodChange.index()) {
      lastPeriodChange = change;
      lastPeriodReaderIds.clear();
    }
    if (change.index() == lastPeriodChange.index()) {
      lastPeriodReaderIds.add(change.readerId());
    }
  }
}
