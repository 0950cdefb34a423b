package io.tenure.core.heartbeat;

import io.tenure.protocol.Role;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import java.util.concurrent.TimeUnit;

/** Tells other servers when this node's event loop is busy. Used on that loop. */
public interface Heartbeats {
  /** The shortest interval between two heartbeats to one target. */
  long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Sends nothing, for a process without a heartbeat thread. */
  Heartbeats NONE =
      new Heartbeats() {
        @Override
        public Target addTarget(Address address, Role role, Member self, long intervalNanos) {
          return () -> {};
        }

        @Override
        public void recordTick(long nowNanos) {}

        @Override
        public void recordProgress() {}
      };

  /** A server that gets heartbeats. */
  interface Target {
    void remove();
  }

  /** Starts to send a heartbeat every {@code intervalNanos} in which the loop is busy. */
  Target addTarget(Address address, Role role, Member self, long intervalNanos);

  /** Reports that the event loop has run its periodic work. */
  void recordTick(long nowNanos);

  /** Reports a step of a task that may take seconds, so that the loop does not seem to spin. */
  void recordProgress();
}
