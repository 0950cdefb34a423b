package io.tenure.verification.simulator.invariant;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * R16: a partition that has three running members moves to no node whose disk cannot hold the
 * replicas assigned to it. Reports are late, so a partition counts with its least recent size, and
 * a disk with its highest.
 */
public final class MovesFitDisks extends Invariant {
  private static final long WINDOW_SECONDS = 8;

  private final Map<Integer, NavigableMap<Long, Long>> sizesByPartition = new HashMap<>();
  private final Map<SimulatedNode, NavigableMap<Long, Long>> diskSizesByNode = new HashMap<>();
  private long sampleSecond = -1;

  MovesFitDisks(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Nodes cause this call several times a second. */
  @Override
  public void onHistoryBounds(
      SimulatedNode reporter, int reportedPartition, HistoryBounds bounds, boolean trimDue) {
    if (getSecond() == sampleSecond
        || cluster.getNodes().stream().noneMatch(SimulatedServer::wasSpaceLimited)) {
      return;
    }
    sampleSecond = getSecond();
    cluster.getNodes().forEach(this::sampleDisk);
    for (int partition = 0; partition < cluster.getSpec().partitionCount; partition++) {
      SimulatedNode primary = cluster.getPrimary(partition);
      if (primary.isServing(partition)) {
        sizesByPartition
            .computeIfAbsent(partition, _ -> new TreeMap<>())
            .put(sampleSecond, primary.getState(partition).estimateStoredBytes());
      }
    }
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    if (previous == null
        || previous.inSync().stream().filter(cluster.getMap()::isRunning).count()
            < ClusterSettings.REPLICA_COUNT) {
      return;
    }
    for (int nodeId : config.assigned()) {
      if (!previous.assigned().contains(nodeId)) {
        checkReceiver(cluster.getNode(nodeId), config.partition());
      }
    }
  }

  private void checkReceiver(SimulatedNode node, int movedPartition) {
    long diskBytes =
        sampleDisk(node).tailMap(getSecond() - WINDOW_SECONDS).values().stream()
            .reduce(0L, Math::max);
    long replicaBytes = 0;
    for (int partition = 0; partition < cluster.getSpec().partitionCount; partition++) {
      if (partition == movedPartition
          || cluster.getConfig(partition).assigned().contains(node.getNodeId())) {
        Map<Long, Long> sizes =
            sizesByPartition
                .getOrDefault(partition, new TreeMap<>())
                .tailMap(getSecond() - WINDOW_SECONDS);
        replicaBytes +=
            sizes.size() < WINDOW_SECONDS
                ? 0
                : sizes.values().stream().reduce(Math::min).orElseThrow();
      }
    }
    checkCondition(
        replicaBytes <= diskBytes,
        "partition %d moves to %s, whose replicas then take %d bytes of a disk of %d",
        movedPartition,
        node,
        replicaBytes,
        diskBytes);
  }

  private NavigableMap<Long, Long> sampleDisk(SimulatedNode node) {
    NavigableMap<Long, Long> sizes = diskSizesByNode.computeIfAbsent(node, _ -> new TreeMap<>());
    sizes.merge(getSecond(), node.getDisk().getTotalBytes(), Math::max);
    return sizes;
  }

  private long getSecond() {
    return TimeUnit.NANOSECONDS.toSeconds(cluster.getNanos());
  }
}
