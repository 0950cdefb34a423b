package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.check.KeyHistory.Write;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * In the lock's partition, a fenced write is logged while its grant is current. In any partition,
 * it fails if it starts after the grant ended, and it never follows a later holder's write of the
 * key.
 */
final class FencedWriteChecker extends Checker {
  FencedWriteChecker() {
    super("P3", "fenced writes", "fenced writes");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      Map<String, KeyCall> lastWritesByLock = new HashMap<>();
      for (Write write : key.writes) {
        KeyCall call = write.call();
        if (call.fenceLock().isEmpty()) {
          continue;
        }
        report.addChecked(1);
        KeyCall previous = lastWritesByLock.put(call.fenceLock(), call);
        LockHistory lock = history.locks.get(call.fenceLock());
        HistoryEvent end = lock == null ? null : findEarlierEnd(history, lock, write);
        if (previous != null && previous.fenceToken() > call.fenceToken()) {
          report.addViolation(
              "key %s was written with token %d after token %d"
                  .formatted(key.name, call.fenceToken(), previous.fenceToken()),
              previous,
              call);
        } else if (end != null) {
          report.addViolation(
              "key %s was written with token %d after that grant had ended"
                  .formatted(key.name, call.fenceToken()),
              end,
              call);
        }
      }
    }
  }

  /**
   * Returns an event that shows that the grant had ended too early for {@code write} to succeed.
   */
  private static @Nullable HistoryEvent findEarlierEnd(
      IndexedHistory history, LockHistory lock, Write write) {
    KeyCall call = write.call();
    long comparableIndex =
        history.getPartition(lock.name) == history.getPartition(call.key()) ? write.version() : 0;
    GrantHistory grant = lock.grants.get(call.fenceToken());
    FeedChange end = grant == null ? null : grant.endChange;
    if (end != null
        && (end.index() < comparableIndex
            || history.isBefore(end.timeNanos(), call.startNanos()))) {
      return end;
    }
    LockCall release = grant == null ? null : grant.findRelease();
    if (release != null
        && release.outcome() == Outcome.OK
        && history.isBefore(release.endNanos(), call.startNanos())) {
      return release;
    }
    GrantHistory next = lock.findNextGrant(call.fenceToken());
    LockCall acquire = next == null ? null : next.acquire;
    return acquire != null
            && (acquire.token() < comparableIndex
                || history.isBefore(acquire.endNanos(), call.startNanos()))
        ? acquire
        : null;
  }
}
