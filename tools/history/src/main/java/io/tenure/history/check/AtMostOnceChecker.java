package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * No call has more than one effect, however often the library retried it, and a transaction's
 * effect is one record.
 */
final class AtMostOnceChecker extends Checker {
  AtMostOnceChecker() {
    super("P2", "at most once", "writes and grants");
  }

  private record TransactionId(int clientId, int sequence) {}

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      report.addChecked(key.writes.size());
      checkPuts(key, report);
      for (FeedChange change : key.listExcessDeletes()) {
        report.addViolation(
            "key %s was deleted more often than its calls explain".formatted(key.name), change);
      }
    }
    history.locks.values().forEach(lock -> checkGrants(history, lock, report));
    checkTransactions(history, report);
  }

  private static void checkPuts(KeyHistory key, CheckReport report) {
    if (key.writes.isEmpty()) {
      return;
    }
    Map<Long, Long> callCounts =
        key.writes.stream()
            .collect(Collectors.groupingBy(write -> write.call().valueId(), Collectors.counting()));
    key.collectObservations()
        .forEach(
            (valueId, versions) -> {
              if (versions.size() > callCounts.getOrDefault(valueId, Long.MAX_VALUE)) {
                report.addViolation(
                    "one put of key %s took effect at versions %s"
                        .formatted(key.name, versions.keySet()),
                    versions.values().toArray(HistoryEvent[]::new));
              }
            });
  }

  private static void checkGrants(IndexedHistory history, LockHistory lock, CheckReport report) {
    if (lock.calls.isEmpty()) {
      return;
    }
    report.addChecked(lock.grants.size());
    for (FeedChange change : UnreportedGrants.listExcessGrants(history, lock)) {
      report.addViolation(
          "lock %s was granted more often than its calls explain".formatted(lock.name), change);
    }
  }

  private static void checkTransactions(IndexedHistory history, CheckReport report) {
    Map<TransactionId, KeyHistory.Write> firstWrites = new HashMap<>();
    for (KeyHistory key : history.keys.values()) {
      for (KeyHistory.Write write : key.writes) {
        KeyHistory.Write first =
            write.call().transactionId() == 0
                ? null
                : firstWrites.putIfAbsent(getTransactionId(write.call()), write);
        if (first != null && first.version() != write.version()) {
          report.addViolation(
              "one transaction took effect at versions %d and %d"
                  .formatted(first.version(), write.version()),
              first.call(),
              write.call());
        }
      }
    }
    for (KeyHistory key : history.keys.values()) {
      for (KeyCall call : key.unresolvedWrites) {
        KeyHistory.Write first = firstWrites.get(getTransactionId(call));
        if (first != null
            && call.type() == KeyCall.Type.PUT
            && history.isCoveredByFeed(key.name, call.startNanos(), call.endNanos())) {
          report.addViolation(
              "a transaction wrote key %s but not key %s".formatted(first.call().key(), key.name),
              first.call(),
              call);
        }
      }
    }
  }

  private static TransactionId getTransactionId(KeyCall call) {
    return new TransactionId(call.clientId(), call.transactionId());
  }
}
