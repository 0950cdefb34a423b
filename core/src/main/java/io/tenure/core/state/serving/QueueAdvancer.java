package io.tenure.core.state.serving;

import io.tenure.core.state.format.Key;
import io.tenure.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Grants shared locks to the waiters that fit beside their holders, each in a record of its own.
 * The record that ends a grant serves only the first waiter. See journal/shared-locks.md.
 */
final class QueueAdvancer {
  /** Bounds the time for which a long queue blocks the event loop. */
  private static final int MAX_STEPS_PER_TURN = 128;

  private final SpeculativeState state;
  private final LeaseLifecycle lifecycle;
  private final EventLoop loop;
  private final SequencedSet<Key> pendingNames = new LinkedHashSet<>(0);
  private boolean turnScheduled;

  QueueAdvancer(SpeculativeState state, LeaseLifecycle lifecycle, EventLoop loop) {
    this.state = state;
    this.lifecycle = lifecycle;
    this.loop = loop;
  }

  /** Continues where the last primary stopped. */
  void startAdvancing() {
    state.leases.listContendedLocks().forEach(this::checkQueue);
  }

  void stopAdvancing() {
    pendingNames.clear();
  }

  /** Call this after each change of the lock or its queue. It adds no effect by itself. */
  void checkQueue(byte[] name) {
    if (state.leases.findGrantableWaiter(name) != null) {
      pendingNames.add(new Key(name));
      if (!turnScheduled) {
        turnScheduled = true;
        loop.defer(this::runTurn);
      }
    }
  }

  private void runTurn() {
    for (int step = 0; step < MAX_STEPS_PER_TURN && !pendingNames.isEmpty(); step++) {
      byte[] name = pendingNames.removeFirst().bytes;
      state.readClock();
      lifecycle.expireLocks(List.of(name));
      if (lifecycle.grantFirstWaiter(name)) {
        state.appendExpiryRecord(0);
      }
    }
    turnScheduled = !pendingNames.isEmpty();
    if (turnScheduled) {
      state.runAfterCommit(() -> loop.schedule(0, this::runTurn));
    }
  }
}
