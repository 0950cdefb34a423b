package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A transaction's gets, value conditions and bounds all hold at one index of its partition. If it
 * writes, that index precedes its record directly.
 */
final class TransactionIsolationChecker extends Checker {
  private record TransactionId(int clientId, int number) {}

  TransactionIsolationChecker() {
    super("P2", "isolated transactions", "gets, value conditions and bounds");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    Map<TransactionId, List<KeyCall>> callsByTransaction = new LinkedHashMap<>();
    for (KeyHistory key : history.keys.values()) {
      for (KeyCall call : key.calls) {
        if (call.transactionId() != 0 && call.outcome() == Outcome.OK) {
          callsByTransaction
              .computeIfAbsent(
                  new TransactionId(call.clientId(), call.transactionId()), _ -> new ArrayList<>())
              .add(call);
        }
      }
    }
    callsByTransaction.values().forEach(calls -> checkGets(history, calls, report));
    history.valueConditions.forEach(condition -> checkCondition(history, condition, report));
    for (HistoryEvent.Increment increment : history.increments) {
      report.addChecked(1);
      if (increment.value() < increment.min() || increment.value() > increment.max()) {
        report.addViolation(
            "an increment of key %s exceeded its bounds".formatted(increment.key()), increment);
      }
    }
  }

  /** A get of an absent key has no version, so only linearizability covers it. */
  private static void checkGets(IndexedHistory history, List<KeyCall> calls, CheckReport report) {
    KeyCall latest = calls.getFirst();
    long writeVersion = 0;
    for (KeyCall call : calls) {
      latest = call.version() > latest.version() ? call : latest;
      writeVersion = Math.max(writeVersion, KeyHistory.isWrite(call) ? call.version() : 0);
    }
    long readIndex = writeVersion > 0 ? writeVersion - 1 : latest.version();
    for (KeyCall get : calls) {
      KeyHistory key = history.keys.get(get.key());
      if (key == null || get.type() != KeyCall.Type.GET || get.version() == HistoryEvent.ABSENT) {
        continue;
      }
      report.addChecked(1);
      KeyHistory.Write write = key.findPreviousWrite(readIndex + 1);
      if (get.version() > readIndex || (write != null && write.version() > get.version())) {
        report.addViolation(
            "a transaction read key %s at another index than %d".formatted(key.name, readIndex),
            get,
            latest,
            write == null ? null : write.call());
      }
    }
  }

  private static void checkCondition(
      IndexedHistory history, HistoryEvent.ValueCondition condition, CheckReport report) {
    KeyHistory key = history.keys.get(condition.key());
    KeyHistory.Write write = key == null ? null : key.findPreviousWrite(condition.version());
    if (key == null || write == null) {
      return;
    }
    report.addChecked(1);
    if (write.call().valueId() != condition.valueId()
        && key.unresolvedWrites.stream().noneMatch(call -> call.valueId() == condition.valueId())) {
      report.addViolation(
          "a transaction committed although key %s had another value".formatted(key.name),
          condition,
          write.call());
    }
  }
}
