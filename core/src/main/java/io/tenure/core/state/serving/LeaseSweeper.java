package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.ExpiryPacer;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.leases.LeaseTable;
import java.util.ArrayDeque;

/**
 * Expires a primary's due leases in order of deadline. A few expire at once, and a backlog takes
 * turns with those of the node's other partitions. See journal/mass-expiry.md.
 */
final class LeaseSweeper {
  /** The effects that the timer appends without a turn. */
  private static final int IMMEDIATE_EFFECTS = 16;

  /** During a backlog, locks with waiters are handed over at this interval, within P3's bound. */
  private static final long HANDOVER_INTERVAL_MICROS = 100_000;

  private record Listener(long timeMicros, Runnable action) {}

  private final SpeculativeState state;
  private final LeaseTable leases;
  private final LeaseLifecycle lifecycle;
  private final ExpiryPacer pacer;
  private final DeadlineTimer timer;
  private final ArrayDeque<Listener> listeners = new ArrayDeque<>(0);
  private boolean turnRequested;
  private boolean stopped;

  LeaseSweeper(
      StateResources resources, SpeculativeState state, LeaseLifecycle lifecycle, PrimaryLog log) {
    this.state = state;
    this.leases = state.leases;
    this.lifecycle = lifecycle;
    this.pacer = resources.leaseExpiry;
    this.timer = DeadlineTimer.createFollowingJumps(resources.loop, log, this::handleTimer);
    addDeadline(leases.getFirstDeadlineMicros());
  }

  void addDeadline(long deadlineMicros) {
    timer.scheduleBy(deadlineMicros);
  }

  /** Keeps the writes that waited through a pause or failover from overtaking an overdue sweep. */
  void sweepIfDue() {
    timer.fireIfDue();
  }

  /** Runs {@code action} later, once no lease is left that was due at {@code timeMicros}. */
  void awaitExpiry(long timeMicros, Runnable action) {
    listeners.add(new Listener(timeMicros, action));
    requestTurn();
  }

  void stopSweeping() {
    stopped = true;
    timer.cancelTimer();
  }

  private void handleTimer() {
    state.readClock();
    if (!turnRequested) {
      expireLeases(IMMEDIATE_EFFECTS);
    }
    if (leases.getFirstDeadlineMicros() <= state.getTimeMicros()) {
      lifecycle.expireLocks(leases.listContendedLocks());
    }
    scheduleNextSweep();
  }

  private void runTurn(ExpiryPacer.Turn turn) {
    turnRequested = false;
    if (stopped) {
      turn.endTurn();
      return;
    }
    long previousCount = state.getAddedEffectCount();
    if (leases.getFirstDeadlineMicros() <= state.readClock()) {
      lifecycle.expireLease(leases.getFirstLease());
    }
    expireLeases(ExpiryPacer.TURN_EFFECTS - (state.getAddedEffectCount() - previousCount));
    turn.setEffectCount((int) (state.getAddedEffectCount() - previousCount));
    state.runAfterCommit(turn::endTurn);
    for (int count = listeners.size();
        count > 0 && listeners.element().timeMicros < leases.getFirstDeadlineMicros();
        count--) {
      listeners.remove().action.run();
    }
    scheduleNextSweep();
  }

  /** Expires due leases while the next one fits {@code maxEffectCount}. */
  private void expireLeases(long maxEffectCount) {
    long limit = state.getAddedEffectCount() + maxEffectCount;
    while (leases.getFirstDeadlineMicros() <= state.getTimeMicros()) {
      Lease lease = leases.getFirstLease();
      if (state.getAddedEffectCount() + lease.getKeyCount() + lease.getClaimCount() >= limit) {
        return;
      }
      lifecycle.expireLease(lease);
    }
  }

  private void scheduleNextSweep() {
    if (leases.getFirstDeadlineMicros() <= state.getTimeMicros() || !listeners.isEmpty()) {
      requestTurn();
      timer.scheduleBy(state.getTimeMicros() + HANDOVER_INTERVAL_MICROS);
    } else {
      timer.scheduleBy(leases.getFirstDeadlineMicros());
    }
  }

  private void requestTurn() {
    if (!turnRequested) {
      turnRequested = true;
      pacer.requestTurn(this::runTurn);
    }
  }
}
