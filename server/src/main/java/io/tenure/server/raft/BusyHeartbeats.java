package io.tenure.server.raft;

import io.tenure.core.heartbeat.HeartbeatSender;
import io.tenure.core.heartbeat.Heartbeats;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.HeartbeatThread;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells the other managers, from a second thread, that this one's event loop is late but makes
 * progress. A new leader's first work can exceed the leader timeout, and its successor would meet
 * the same work. The heartbeats only postpone timeouts, so they have no part in Raft's safety.
 */
final class BusyHeartbeats {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final EventLoop loop;
  private final Heartbeats heartbeats;
  private final Member sender;
  private final Map<Address, Heartbeats.Target> targets = new LinkedHashMap<>();
  private boolean ticking;

  BusyHeartbeats(EventLoop loop, HeartbeatThread thread, long processId) {
    this.loop = loop;
    // A receiver matches the process id, which it knows only from the reports of its own group.
    this.heartbeats = new HeartbeatSender(Hello.ANY_CLUSTER, loop, thread);
    this.sender = createSender(processId);
  }

  /** Returns the name of a manager's process in its heartbeats. */
  static Member createSender(long processId) {
    return new Member(1, processId >>> 1);
  }

  void addTarget(Address address) {
    targets.computeIfAbsent(
        address,
        _ -> heartbeats.addTarget(address, Role.MANAGER, sender, Heartbeats.INTERVAL_NANOS));
    if (!ticking) {
      ticking = true;
      runTick();
    }
  }

  void retainTargets(List<Address> addresses) {
    targets.forEach(
        (address, target) -> {
          if (!addresses.contains(address)) {
            target.remove();
          }
        });
    targets.keySet().retainAll(addresses);
  }

  private void runTick() {
    heartbeats.recordTick(loop.getNanos());
    loop.schedule(TICK_NANOS, this::runTick);
  }
}
