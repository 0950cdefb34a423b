package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.check.KeyHistory.Write;
import java.util.List;

/**
 * The final state has each key's last acknowledged write or a later one, and the server honors each
 * acknowledged grant.
 */
final class DurabilityChecker extends Checker {
  DurabilityChecker() {
    super("P1", "durability", "acknowledged writes of keys that were read back");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      checkFinalRead(history, key, report);
      key.calls.stream()
          .filter(call -> call.outcome() == Outcome.STALE_TOKEN)
          .forEach(call -> checkRejectedToken(history, call, report));
    }
  }

  private static void checkFinalRead(IndexedHistory history, KeyHistory key, CheckReport report) {
    KeyCall read = history.findFinalRead(key);
    List<KeyCall> acknowledged =
        key.writes.stream().map(Write::call).filter(call -> call.outcome() == Outcome.OK).toList();
    if (read == null || acknowledged.isEmpty()) {
      return;
    }
    report.addChecked(acknowledged.size());
    KeyCall last = acknowledged.getLast();
    boolean durable =
        read.version() == HistoryEvent.ABSENT
            ? SortedLists.getTail(key.writes, Write::version, last.version()).stream()
                    .map(Write::call)
                    .anyMatch(DurabilityChecker::canRemoveKey)
                || key.unresolvedWrites.stream().anyMatch(DurabilityChecker::canRemoveKey)
            : read.version() > last.version()
                || (read.version() == last.version() && read.valueId() == last.valueId());
    if (!durable) {
      report.addViolation(
          "key %s lost its acknowledged write of version %d".formatted(key.name, last.version()),
          last,
          read);
    }
    for (int i = 1; i < acknowledged.size(); i++) {
      KeyCall write = acknowledged.get(i);
      if (write.version() == acknowledged.get(i - 1).version()
          && KeyHistory.isCertainChange(write)) {
        report.addViolation(
            "two writes of key %s were acknowledged with version %d"
                .formatted(key.name, write.version()),
            acknowledged.get(i - 1),
            write);
      }
    }
  }

  private static boolean canRemoveKey(KeyCall write) {
    return write.type() == KeyCall.Type.DELETE || KeyHistory.isExpirable(write);
  }

  private static void checkRejectedToken(IndexedHistory history, KeyCall call, CheckReport report) {
    LockHistory lock = history.locks.get(call.fenceLock());
    GrantHistory grant = lock == null ? null : lock.grants.get(call.fenceToken());
    if (grant != null
        && grant.acquire != null
        && grant.acquire.endNanos() <= call.startNanos()
        && history.isBefore(call.endNanos(), grant.getGuaranteeEndNanos())) {
      report.addViolation(
          "lock %s lost its acknowledged grant with token %d"
              .formatted(call.fenceLock(), grant.token),
          grant.acquire,
          grant.lease.deadlineCall,
          call);
    }
  }
}
