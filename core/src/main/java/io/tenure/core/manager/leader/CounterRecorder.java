package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.StoreRules;
import io.tenure.core.manager.proto.CounterReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Selects the nodes' counters for the manager log (R19). Every entry carries them, so a node's last
 * counter is stored no later than its failure or its next registration.
 */
final class CounterRecorder {
  /** The longest time for which a counter is only in the leader's memory. */
  private static final long STORE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterState state;
  private final NodeLinks links;
  private final List<CounterReport> joinCounters = new ArrayList<>();
  private long lastEntryNanos;

  CounterRecorder(ClusterState state, NodeLinks links, long nowNanos) {
    this.state = state;
    this.links = links;
    this.lastEntryNanos = nowNanos;
  }

  /** Returns whether counters are due although no change is. */
  boolean needsEntry(long nowNanos) {
    return nowNanos - lastEntryNanos >= STORE_INTERVAL_NANOS && !listUnstoredCounters().isEmpty();
  }

  /** Adds a counter that a primary has relayed to the next entry, which holds its proposal. */
  void addJoinCounter(CounterReport report) {
    if (new StoreRules(state).raisesCounter(report)) {
      joinCounters.add(report);
    }
  }

  List<CounterReport> takeCountersForEntry(long nowNanos) {
    lastEntryNanos = nowNanos;
    List<CounterReport> reports = listUnstoredCounters();
    reports.addAll(joinCounters);
    joinCounters.clear();
    return reports;
  }

  private List<CounterReport> listUnstoredCounters() {
    StoreRules rules = new StoreRules(state);
    List<CounterReport> reports = new ArrayList<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      NodeSession session = links.findLastSession(nodeId);
      CounterReport report = session == null ? null : session.counter;
      if (report != null && rules.raisesCounter(report)) {
        reports.add(report);
      }
    }
    return reports;
  }
}
