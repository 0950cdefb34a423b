package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.requests.RequestTable;
import io.tenure.runtime.EventLoop;

/**
 * Appends an empty record when all request ids of an idle partition are due, because only a record
 * discards them on every replica. A few ids stay, so that light use causes no record.
 */
final class SessionSweeper {
  private static final int MAX_IDLE_BYTES = 2048;

  private final SpeculativeState state;
  private final RequestTable requests;
  private final DeadlineTimer timer;

  SessionSweeper(EventLoop loop, SpeculativeState state, PrimaryLog log) {
    this.state = state;
    this.requests = state.committed.requests;
    this.timer = DeadlineTimer.createFollowingJumps(loop, log, this::handleTimer);
    scheduleSweep();
  }

  /** Called after each applied record. */
  void scheduleSweep() {
    if (requests.getEstimatedBytes() > MAX_IDLE_BYTES) {
      timer.scheduleBy(requests.getLastExpiryMicros());
    } else {
      timer.cancelTimer();
    }
  }

  void stopSweeping() {
    timer.cancelTimer();
  }

  private void handleTimer() {
    if (state.readClock() < requests.getLastExpiryMicros()) {
      scheduleSweep();
    } else {
      state.appendExpiryRecord(0);
    }
  }
}
