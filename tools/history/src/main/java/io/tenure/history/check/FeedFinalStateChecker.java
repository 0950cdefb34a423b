package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Applying the feed gives the state that was read back, and the feed has no value that no call
 * sent.
 */
final class FeedFinalStateChecker extends Checker {
  FeedFinalStateChecker() {
    super("P4", "feed final state", "changed keys that were read back");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      if (key.changes.isEmpty()) {
        continue;
      }
      Set<Long> sentValues =
          key.calls.stream()
              .filter(KeyHistory::isWrite)
              .map(KeyCall::valueId)
              .collect(Collectors.toSet());
      for (FeedChange change : key.changes) {
        if (change.kind() == FeedChange.Kind.PUT && !sentValues.contains(change.valueId())) {
          report.addViolation(
              "the feed has a value of key %s that no call sent".formatted(key.name), change);
        }
      }
      KeyCall read = history.findFinalRead(key);
      if (read != null
          && key.calls.stream()
              .filter(KeyHistory::isWrite)
              .allMatch(
                  call -> history.isCoveredByFeed(key.name, call.startNanos(), call.endNanos()))) {
        report.addChecked(1);
        if (!isFinalState(key, read)) {
          report.addViolation(
              "the last change of key %s in the feed is not its final state".formatted(key.name),
              key.changes.getLast(),
              read);
        }
      }
    }
  }

  private static boolean isFinalState(KeyHistory key, KeyCall read) {
    FeedChange last = key.changes.getLast();
    // An expiry can fall between the end of the feed and the read, in either order.
    KeyHistory.Write write = key.findPreviousWrite(last.index() + 1);
    if (write != null && KeyHistory.isExpirable(write.call())) {
      return read.version() == HistoryEvent.ABSENT || read.version() == write.version();
    }
    return read.valueId() == last.valueId()
        && (read.version() == HistoryEvent.ABSENT || read.version() == last.index());
  }
}
