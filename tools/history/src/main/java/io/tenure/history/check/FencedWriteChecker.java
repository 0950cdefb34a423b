package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.check.KeyHistory.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * In the lock's partition, a fenced write is logged while its grant is current. In any partition,
 * it fails if it starts after the grant ended, it never follows a later holder's write of the key,
 * and no call that starts after the next grant misses it (R18).
 */
final class FencedWriteChecker extends Checker {
  /** A call that saw or created a state of its key no newer than {@code version}. */
  private record Read(long version, @Nullable KeyCall call) {}

  FencedWriteChecker() {
    super("P3", "fenced writes", "fenced writes");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      Map<String, KeyCall> lastWritesByLock = new HashMap<>();
      List<Read> oldestReads = null;
      for (Write write : key.writes) {
        KeyCall call = write.call();
        if (call.fenceLock().isEmpty()) {
          continue;
        }
        report.addChecked(1);
        if (oldestReads == null) {
          oldestReads = listOldestReads(key);
        }
        checkLaterCalls(history, key, oldestReads, write, report);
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

  private static void checkLaterCalls(
      IndexedHistory history,
      KeyHistory key,
      List<Read> oldestReads,
      Write write,
      CheckReport report) {
    KeyCall call = write.call();
    LockHistory lock = history.locks.get(call.fenceLock());
    GrantHistory next = lock == null ? null : lock.findNextGrant(call.fenceToken());
    LockCall acquire = next == null ? null : next.acquire;
    if (acquire == null) {
      return;
    }
    Read oldest =
        oldestReads.get(
            SortedLists.countBelow(
                key.calls, KeyCall::startNanos, acquire.endNanos() + history.clockErrorNanos + 1));
    if (oldest.call() != null && oldest.version() < write.version()) {
      report.addViolation(
          "key %s was written with token %d after a call that followed the grant of token %d"
              .formatted(key.name, call.fenceToken(), acquire.token()),
          acquire,
          oldest.call(),
          call);
    }
  }

  /** Returns, for each position in the key's calls, the oldest read from that position on. */
  private static List<Read> listOldestReads(KeyHistory key) {
    long absenceVersion = getAbsenceVersion(key);
    Read[] reads = new Read[key.calls.size() + 1];
    reads[key.calls.size()] = new Read(Long.MAX_VALUE, null);
    for (int index = key.calls.size() - 1; index >= 0; index--) {
      KeyCall call = key.calls.get(index);
      long version = call.version() == HistoryEvent.ABSENT ? absenceVersion : call.version();
      boolean observesKey = call.outcome() == Outcome.OK && call.type() != KeyCall.Type.CONDITION;
      reads[index] =
          observesKey && version < reads[index + 1].version()
              ? new Read(version, call)
              : reads[index + 1];
    }
    return List.of(reads);
  }

  /** Returns the highest version at which the key can have become absent. */
  private static long getAbsenceVersion(KeyHistory key) {
    if (key.calls.stream().anyMatch(KeyHistory::isExpirable)
        || key.unresolvedWrites.stream().anyMatch(call -> call.type() == KeyCall.Type.DELETE)) {
      return Long.MAX_VALUE;
    }
    return key.writes.stream()
        .filter(write -> write.call().type() == KeyCall.Type.DELETE)
        .mapToLong(Write::version)
        .max()
        .orElse(0);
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
