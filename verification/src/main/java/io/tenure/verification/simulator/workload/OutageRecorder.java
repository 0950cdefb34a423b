package io.tenure.verification.simulator.workload;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistorySink;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.invariant.DeadlinesFollowAges;
import io.tenure.verification.simulator.invariant.LeasesExpireOnTime;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records the time that P3 excuses: a replica that R7 promotes after power loss or on an old disk
 * can prove none since its last record, and a frozen node counts none.
 */
final class OutageRecorder implements ClusterObserver {
  private record FreezeStart(
      SimulatedNode node, long startNanos, long earlierFrozenNanos, BitSet partitions) {}

  private final SimulatedCluster cluster;
  private final HistorySink history;
  private final Map<SimulatedHost, FreezeStart> lastFreezes = new LinkedHashMap<>();

  OutageRecorder(SimulatedCluster cluster, HistorySink history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void onFrozen(SimulatedHost host) {
    if (host instanceof SimulatedNode node) {
      BitSet partitions = new BitSet();
      for (int partition = 0; partition < cluster.getSpec().partitionCount; partition++) {
        partitions.set(
            partition,
            cluster.getConfig(partition).assigned().stream()
                .map(cluster::getNode)
                .anyMatch(node::equals));
      }
      FreezeStart previous =
          lastFreezes.put(
              host,
              new FreezeStart(
                  node, cluster.getNanos(), host.getMachine().getFrozenNanos(), partitions));
      if (previous != null) {
        recordFreeze(previous);
      }
    }
  }

  /**
   * Records each node's last freeze, the lags from all freezes, and the power outages. Call it
   * once, after the faults have ended.
   */
  void recordLastFreezes() {
    lastFreezes.values().forEach(this::recordFreeze);
    if (cluster.isPair()) {
      return;
    }
    LeasesExpireOnTime invariant = cluster.getMonitor().getObserver(LeasesExpireOnTime.class);
    invariant.listClockLags().forEach(history::append);
    cluster
        .getMonitor()
        .getObserver(DeadlinesFollowAges.class)
        .listClockLags()
        .forEach(history::append);
    invariant.listPowerOutages().forEach(history::append);
  }

  private void recordFreeze(FreezeStart freeze) {
    long durationNanos = freeze.node.getMachine().getFrozenNanos() - freeze.earlierFrozenNanos;
    history.append(
        new HistoryEvent.NodeFreeze(
            freeze.startNanos,
            freeze.startNanos + durationNanos,
            freeze.partitions.stream().boxed().toList()));
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    for (int nodeId : config.assigned()) {
      FreezeStart freeze = lastFreezes.get(cluster.getNode(nodeId));
      if (freeze != null && freeze.node.getMachine().isFrozen()) {
        freeze.partitions.set(config.partition());
      }
    }
  }
}
