package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Each grant of a lock has a larger token than every earlier one, by the clients' clocks and in the
 * feed.
 */
final class TokenOrderChecker extends Checker {
  TokenOrderChecker() {
    super("P3", "rising tokens", "grants that follow another grant");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (LockHistory lock : history.locks.values()) {
      report.addChecked(Math.max(0, lock.acquisitions.size() - 1));
      checkAcquisitions(history, lock, report);
      List<FeedChange> changes =
          lock.grants.values().stream()
              .map(grant -> grant.grantChange)
              .filter(Objects::nonNull)
              .toList();
      for (int i = 1; i < changes.size(); i++) {
        if (changes.get(i).index() < changes.get(i - 1).index()) {
          report.addViolation(
              "the tokens of lock %s decrease in the feed".formatted(lock.name),
              changes.get(i),
              changes.get(i - 1));
        }
      }
    }
  }

  private static void checkAcquisitions(
      IndexedHistory history, LockHistory lock, CheckReport report) {
    NavigableMap<Long, LockCall> earlierCalls = new TreeMap<>();
    for (LockCall call : lock.acquisitions) {
      // A reply that arrives after its deadline may belong to any time since the call started.
      long currentNanos =
          call.endNanos() < call.deadlineNanos() ? call.endNanos() : call.startNanos();
      earlierCalls.tailMap(call.token()).values().stream()
          .filter(
              earlier ->
                  earlier.token() == call.token()
                      || history.isBefore(earlier.endNanos(), currentNanos))
          .findFirst()
          .ifPresent(
              earlier ->
                  report.addViolation(
                      "lock %s was granted token %d after token %d"
                          .formatted(lock.name, call.token(), earlier.token()),
                      earlier,
                      call));
      earlierCalls.put(call.token(), call);
    }
  }
}
