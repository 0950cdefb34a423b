package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A write that the client reported as a definite failure never takes effect (R10). */
final class RefusalChecker extends Checker {
  RefusalChecker() {
    super("P2", "no effect after refusal", "refused writes");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      List<KeyCall> refused =
          key.calls.stream()
              .filter(call -> KeyHistory.isWrite(call) && call.outcome().isRefusal())
              .toList();
      if (refused.isEmpty()) {
        continue;
      }
      report.addChecked(refused.size());
      Map<Long, HistoryEvent> unexplained = new HashMap<>();
      key.collectObservations()
          .forEach(
              (valueId, versions) ->
                  unexplained.put(valueId, versions.sequencedValues().getFirst()));
      key.writes.forEach(write -> unexplained.remove(write.call().valueId()));
      key.listExcessDeletes().forEach(change -> unexplained.put(HistoryEvent.ABSENT, change));
      for (KeyCall call : refused) {
        HistoryEvent effect = unexplained.remove(call.valueId());
        if (effect != null) {
          report.addViolation(
              "a refused write of key %s took effect".formatted(key.name), call, effect);
        }
      }
    }
  }
}
