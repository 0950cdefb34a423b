package io.tenure.history.check;

import static io.tenure.history.check.IndexedHistory.NEVER;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.check.KeyOperation.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.opensearch.cluster.coordination.LinearizabilityChecker;

/**
 * The operations of one key and their sequential specification.
 *
 * <p>A write with an unknown outcome is an ordinary operation if a read or the feed shows it, and
 * is dropped if a complete feed lacks it. Otherwise the model lets it take effect before any
 * operation that ends after its start.
 */
final class KeyModel {
  /** In version order. */
  final List<KeyOperation> writes = new ArrayList<>();

  final List<KeyOperation> reads = new ArrayList<>();
  private long unobservedPutNanos = Long.MAX_VALUE;
  private long unobservedDeleteNanos = Long.MAX_VALUE;

  KeyModel(IndexedHistory history, KeyHistory key) {
    for (FeedChange change : key.changes) {
      if (change.kind() != FeedChange.Kind.PUT && !key.hasWrite(change.index())) {
        writes.add(new KeyOperation(change, -NEVER, NEVER, State.ofAbsent(change.index())));
      }
    }
    for (KeyHistory.Write write : key.writes) {
      KeyCall call = write.call();
      writes.add(
          new KeyOperation(
              call,
              call.startNanos(),
              call.outcome() == Outcome.OK ? call.endNanos() + history.clockErrorNanos : NEVER,
              new State(
                  write.version(),
                  call.type() == KeyCall.Type.PUT,
                  call.valueId(),
                  KeyHistory.isExpirable(call))));
    }
    writes.sort(Comparator.comparingLong(KeyModel::getWriteVersion));
    for (KeyCall call : key.calls) {
      if (call.outcome() == Outcome.CONDITION_FAILED
          || (call.outcome() == Outcome.OK
              && (!KeyHistory.isWrite(call) || call.version() == HistoryEvent.ABSENT))) {
        reads.add(
            new KeyOperation(
                call, call.startNanos(), call.endNanos() + history.clockErrorNanos, null));
      }
    }
    for (KeyCall call : key.unresolvedWrites) {
      if (history.isCoveredByFeed(key.name, call.startNanos(), call.endNanos())) {
        continue;
      }
      if (call.type() == KeyCall.Type.PUT) {
        unobservedPutNanos = Math.min(unobservedPutNanos, call.startNanos());
      }
      if (call.type() == KeyCall.Type.DELETE || KeyHistory.isExpirable(call)) {
        unobservedDeleteNanos = Math.min(unobservedDeleteNanos, call.startNanos());
      }
    }
  }

  static long getWriteVersion(KeyOperation write) {
    return Objects.requireNonNull(write.result()).version();
  }

  /** Returns the states that the key may have had before its first call. */
  List<State> listInitialStates(boolean startsEmpty) {
    if (startsEmpty) {
      return List.of(State.ofAbsent(0));
    }
    long firstVersion = writes.isEmpty() ? Long.MAX_VALUE : getWriteVersion(writes.getFirst());
    return reads.stream()
        .filter(
            read ->
                read.getReadVersion() != HistoryEvent.ABSENT
                    && read.getReadVersion() < firstVersion)
        .findFirst()
        .map(
            read ->
                List.of(
                    new State(
                        read.getReadVersion(), true, ((KeyCall) read.event()).valueId(), false)))
        .orElse(List.of(State.ofUnobserved(0), State.ofAbsent(0)));
  }

  /** Returns the state after {@code operation}, or null if its outcome is impossible. */
  @Nullable State applyOperation(State state, KeyOperation operation) {
    State before = operation.isPossibleIn(state) ? state : findUnobservedState(state, operation);
    return before == null ? null : Objects.requireNonNullElse(operation.result(), before);
  }

  /**
   * Returns a state that an expiry or an unobserved write can leave after {@code state}, and in
   * which {@code operation} is possible.
   */
  @Nullable State findUnobservedState(State state, KeyOperation operation) {
    State absent = State.ofAbsent(state.version());
    if ((state.expirable() || operation.endNanos() >= unobservedDeleteNanos)
        && operation.isPossibleIn(absent)) {
      return absent;
    }
    State present = State.ofUnobserved(state.version());
    return operation.endNanos() >= unobservedPutNanos && operation.isPossibleIn(present)
        ? present
        : null;
  }

  LinearizabilityChecker.SequentialSpec createSpecification(State initialState) {
    return new LinearizabilityChecker.SequentialSpec() {
      @Override
      public Object initialState() {
        return initialState;
      }

      @Override
      public Optional<Object> nextState(Object state, Object input, Object output) {
        return Optional.ofNullable(applyOperation((State) state, (KeyOperation) input));
      }
    };
  }
}
