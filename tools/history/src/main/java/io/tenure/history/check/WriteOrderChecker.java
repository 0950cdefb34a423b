package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.SendOrder;
import io.tenure.history.check.KeyHistory.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The writes that one thread of a client sends to a partition take effect in that order, also those
 * that leave no record (R22).
 */
final class WriteOrderChecker extends Checker {
  WriteOrderChecker() {
    super("P2", "write order", "writes sent while an earlier one was in flight");
  }

  private record Sender(int clientId, long threadId) {
    static Sender of(KeyCall call) {
      return new Sender(call.clientId(), call.sendOrder().threadId());
    }
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (PartitionTimeline timeline : history.getTimelines().values()) {
      groupBySender(
              timeline.keys.stream()
                  .flatMap(key -> key.writes.stream())
                  .filter(write -> KeyHistory.isCertainChange(write.call())))
          .values()
          .forEach(writes -> checkVersions(writes, report));
    }
    history.keys.values().forEach(key -> checkCallsWithoutRecord(key, report));
  }

  /** Returns each sender's writes in the order sent. */
  private static Map<Sender, List<Write>> groupBySender(Stream<Write> writes) {
    Map<Sender, List<Write>> writesBySender = new LinkedHashMap<>();
    writes
        .filter(write -> !write.call().sendOrder().equals(SendOrder.NONE))
        .sorted(Comparator.comparingLong(WriteOrderChecker::getSequence))
        .forEach(
            write ->
                writesBySender
                    .computeIfAbsent(Sender.of(write.call()), _ -> new ArrayList<>())
                    .add(write));
    return writesBySender;
  }

  private static void checkVersions(List<Write> writes, CheckReport report) {
    for (int i = 1; i < writes.size(); i++) {
      Write earlier = writes.get(i - 1);
      Write later = writes.get(i);
      if (getSequence(earlier) == getSequence(later)) {
        continue;
      }
      report.addChecked(later.call().startNanos() < earlier.call().endNanos() ? 1 : 0);
      if (later.version() <= earlier.version()) {
        report.addViolation(
            "client %d sent the write of version %d before that of version %d"
                .formatted(later.call().clientId(), earlier.version(), later.version()),
            earlier.call(),
            later.call());
      }
    }
  }

  /**
   * If nobody wrote the key between a sender's previous write and its next one, a failed condition
   * or a delete that found no key has seen the previous write.
   */
  private static void checkCallsWithoutRecord(KeyHistory key, CheckReport report) {
    List<KeyCall> calls = key.calls.stream().filter(WriteOrderChecker::leftNoRecord).toList();
    if (calls.isEmpty() || !key.unresolvedWrites.isEmpty()) {
      return;
    }
    Map<Sender, List<Write>> writesBySender = groupBySender(key.writes.stream());
    for (KeyCall call : calls) {
      List<Write> ownWrites = writesBySender.getOrDefault(Sender.of(call), List.of());
      int earlierCount =
          SortedLists.countBelow(
              ownWrites, WriteOrderChecker::getSequence, call.sendOrder().sequence());
      if (earlierCount == 0) {
        continue;
      }
      Write previous = ownWrites.get(earlierCount - 1);
      Write next = earlierCount < ownWrites.size() ? ownWrites.get(earlierCount) : null;
      List<Write> successors =
          SortedLists.getTail(key.writes, Write::version, previous.version() + 1);
      if (!KeyHistory.isExpirable(previous.call())
          && KeyHistory.isCertainChange(previous.call())
          && (next == null || KeyHistory.isCertainChange(next.call()))
          && (successors.isEmpty() || successors.getFirst().equals(next))) {
        report.addChecked(call.startNanos() < previous.call().endNanos() ? 1 : 0);
        checkResult(call, previous, report);
      }
    }
  }

  private static void checkResult(KeyCall call, Write previous, CheckReport report) {
    KeyOperation.State state =
        new KeyOperation.State(
            previous.version(),
            previous.call().type() == KeyCall.Type.PUT,
            previous.call().valueId(),
            /* expirable= */ false);
    if (!new KeyOperation(call, call.startNanos(), call.endNanos(), null).isPossibleIn(state)) {
      report.addViolation(
          "a write of key %s did not see version %d, which its client had sent before it"
              .formatted(call.key(), previous.version()),
          previous.call(),
          call);
    }
  }

  private static boolean leftNoRecord(KeyCall call) {
    return KeyHistory.isWrite(call)
        && call.transactionId() == 0
        && (call.outcome() == Outcome.CONDITION_FAILED
            || (call.outcome() == Outcome.OK && call.version() == HistoryEvent.ABSENT));
  }

  private static long getSequence(Write write) {
    return write.call().sendOrder().sequence();
  }
}
