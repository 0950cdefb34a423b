package io.tenure.core.replication;

import io.tenure.protocol.request.ClockRange;
import java.util.ArrayList;
import java.util.List;

/**
 * Confirms the time from which a primary counts a TTL (R11).
 *
 * <p>Only required members confirm it. A learner whose answer is older than the write may have kept
 * running through a freeze of the others, and its join would shorten the TTL by that freeze. So it
 * joins only on a later answer, and new confirmations wait while commits wait for a learner.
 */
final class TtlConfirmations {
  private record Request(ClockRange clockRange, Runnable action) {}

  private final Primary primary;
  private final List<Request> heldRequests = new ArrayList<>(0);
  private long lastStartMicros = Long.MIN_VALUE;

  TtlConfirmations(Primary primary) {
    this.primary = primary;
  }

  /** Returns the partition time at the start of the last confirmation that has completed. */
  long getLastStartMicros() {
    return lastStartMicros;
  }

  boolean tryConfirm(ClockRange clockRange) {
    if (primary.isAwaitingLearner() || !primary.canReply(0, clockRange)) {
      return false;
    }
    lastStartMicros = primary.getTimeMicros();
    return true;
  }

  void awaitConfirmation(ClockRange clockRange, Runnable action) {
    if (primary.isAwaitingLearner()) {
      heldRequests.add(new Request(clockRange, action));
      return;
    }
    long startMicros = primary.getTimeMicros();
    primary.awaitReply(
        0,
        clockRange,
        () -> {
          lastStartMicros = Math.max(lastStartMicros, startMicros);
          action.run();
        });
  }

  boolean hasHeldRequests() {
    return !heldRequests.isEmpty();
  }

  void startHeldRequests() {
    if (hasHeldRequests() && !primary.isAwaitingLearner()) {
      List<Request> requests = List.copyOf(heldRequests);
      heldRequests.clear();
      requests.forEach(request -> awaitConfirmation(request.clockRange, request.action));
    }
  }

  void clear() {
    heldRequests.clear();
  }
}
