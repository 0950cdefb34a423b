package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.check.KeyOperation.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.opensearch.cluster.coordination.LinearizabilityChecker;

/**
 * Each key is a linearizable register with versions, by OpenSearch's Wing and Gong search.
 *
 * <p>The search is exponential in concurrency, and a stalled hot key has thousands of concurrent
 * calls. So a key's operations are cut into windows along their {@link VersionOrder}. The key is
 * linearizable if every window is, and no operation ended before one of an earlier window started.
 */
final class KeyLinearizabilityChecker extends Checker {
  private static final int WINDOW_SIZE = 10;

  KeyLinearizabilityChecker() {
    super("P2", "linearizability", "operations on keys");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (KeyHistory key : history.keys.values()) {
      if (report.pollTimeout()) {
        return;
      }
      KeyModel model = new KeyModel(history, key);
      // The initial state that explains the key for longest is the likely one.
      List<KeyOperation> evidence =
          model.listInitialStates(history.startsEmpty).stream()
              .map(state -> findViolation(model, state))
              .max(Comparator.comparingLong(KeyLinearizabilityChecker::getLastStartNanos))
              .orElseThrow();
      if (!evidence.isEmpty()) {
        report.addViolation(
            "no order of the operations on key %s explains their results".formatted(key.name),
            evidence.stream()
                .sorted(Comparator.comparingLong(KeyOperation::startNanos))
                .map(KeyOperation::event)
                .toArray(HistoryEvent[]::new));
      }
      report.addChecked((long) model.writes.size() + model.reads.size());
    }
  }

  /** Returns the largest time if there is no evidence. */
  private static long getLastStartNanos(List<KeyOperation> evidence) {
    return evidence.stream().mapToLong(KeyOperation::startNanos).max().orElse(Long.MAX_VALUE);
  }

  /** Returns the operations that show a violation, or an empty list. */
  private static List<KeyOperation> findViolation(KeyModel model, State initialState) {
    List<KeyOperation> operations = new VersionOrder(model, initialState).sortOperations();
    KeyOperation lastStarted = null;
    KeyOperation lastWrite = null;
    for (int offset = 0; offset < operations.size(); offset += WINDOW_SIZE) {
      List<KeyOperation> window =
          operations.subList(offset, Math.min(operations.size(), offset + WINDOW_SIZE));
      for (KeyOperation operation : window) {
        if (lastStarted != null && operation.endNanos() < lastStarted.startNanos()) {
          return List.of(operation, lastStarted);
        }
      }
      if (!isLinearizable(model, getStateAfter(lastWrite, initialState), window)) {
        return shrinkWindow(model, initialState, lastWrite, window);
      }
      for (KeyOperation operation : window) {
        lastStarted =
            lastStarted == null || operation.startNanos() > lastStarted.startNanos()
                ? operation
                : lastStarted;
        lastWrite = operation.result() == null ? lastWrite : operation;
      }
    }
    return List.of();
  }

  /**
   * Removes the operations that the violation does not need, and adds the write that precedes the
   * rest.
   */
  private static List<KeyOperation> shrinkWindow(
      KeyModel model,
      State initialState,
      @Nullable KeyOperation previousWrite,
      List<KeyOperation> window) {
    List<KeyOperation> remaining = new ArrayList<>(window);
    for (int i = remaining.size() - 1; i >= 0; i--) {
      KeyOperation removed = remaining.remove(i);
      if ((removed.result() != null && i < remaining.size())
          || isLinearizable(model, getStateAfter(previousWrite, initialState), remaining)) {
        remaining.add(i, removed);
      }
    }
    while (remaining.getFirst().result() != null
        && !isLinearizable(
            model,
            getStateAfter(remaining.getFirst(), initialState),
            remaining.subList(1, remaining.size()))) {
      previousWrite = remaining.removeFirst();
    }
    if (previousWrite != null) {
      remaining.addFirst(previousWrite);
    }
    return remaining;
  }

  private static State getStateAfter(@Nullable KeyOperation write, State initialState) {
    return write == null ? initialState : Objects.requireNonNull(write.result());
  }

  static boolean isLinearizable(KeyModel model, State state, List<KeyOperation> operations) {
    List<LinearizabilityChecker.Event> events = new ArrayList<>();
    // Invocations precede responses, so operations whose times are equal count as concurrent.
    for (LinearizabilityChecker.EventType type :
        List.of(
            LinearizabilityChecker.EventType.INVOCATION,
            LinearizabilityChecker.EventType.RESPONSE)) {
      for (int id = 0; id < operations.size(); id++) {
        events.add(new LinearizabilityChecker.Event(type, operations.get(id), id));
      }
    }
    events.sort(
        Comparator.comparingLong(
            event -> {
              KeyOperation operation = operations.get(event.id);
              return event.type == LinearizabilityChecker.EventType.INVOCATION
                  ? operation.startNanos()
                  : operation.endNanos();
            }));
    return new LinearizabilityChecker()
        .isLinearizable(
            model.createSpecification(state), new LinearizabilityChecker.History(events));
  }
}
