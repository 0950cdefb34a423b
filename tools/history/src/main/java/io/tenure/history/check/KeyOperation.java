package io.tenure.history.check;

import static io.tenure.history.HistoryEvent.ABSENT;
import static io.tenure.history.HistoryEvent.ANY_VERSION;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A step of one key's sequential model.
 *
 * @param event a call, or a deletion that only the feed shows
 * @param result the state that a write leaves; null if the operation changes nothing
 */
record KeyOperation(HistoryEvent event, long startNanos, long endNanos, @Nullable State result) {
  /**
   * The state of a key.
   *
   * @param version the version of the last known write, which may be a delete
   * @param valueId {@code ABSENT} for a key that is absent, or present with an unobserved value and
   *     a higher version
   */
  record State(long version, boolean present, long valueId, boolean expirable) {
    static State ofAbsent(long version) {
      return new State(version, false, ABSENT, false);
    }

    static State ofUnobserved(long version) {
      return new State(version, true, ABSENT, false);
    }

    private boolean canHaveVersion(long expected) {
      return present
          ? (valueId == ABSENT ? expected > version : expected == version)
          : expected == ABSENT;
    }

    private boolean canLackVersion(long expected) {
      return (present && valueId == ABSENT) || !canHaveVersion(expected);
    }
  }

  /** Returns the version that a get found, or {@code ABSENT}. */
  long getReadVersion() {
    return event instanceof KeyCall call && call.type() == KeyCall.Type.GET
        ? call.version()
        : ABSENT;
  }

  /** Returns whether a key in {@code state} gives this operation its recorded outcome. */
  boolean isPossibleIn(State state) {
    if (!(event instanceof KeyCall call)) {
      return state.present() && Objects.requireNonNull(result).version() > state.version();
    }
    if (call.outcome() == Outcome.CONDITION_FAILED) {
      return call.expectedVersion() != ANY_VERSION && state.canLackVersion(call.expectedVersion());
    }
    if (call.expectedVersion() != ANY_VERSION && !state.canHaveVersion(call.expectedVersion())) {
      return false;
    }
    // One record can expire a key and write it again, so a version may repeat after a deletion.
    if (result != null && result.version() < state.version() + (state.present() ? 1 : 0)) {
      return false;
    }
    return switch (call.type()) {
      case GET -> state.canHaveVersion(call.version()) && state.valueId() == call.valueId();
      case DELETE ->
          result == null ? !state.present() : state.present() || !KeyHistory.isCertainChange(call);
      case PUT, CONDITION -> true;
    };
  }
}
