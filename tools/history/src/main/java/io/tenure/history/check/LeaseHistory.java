package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import java.util.HashSet;
import java.util.Set;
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

  void addCall(LockCall call) {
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
