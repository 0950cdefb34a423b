package io.tenure.http.monitor;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells an orchestrator whether it may stop another node. While a partition waits for a running
 * node's replica, some node fails this probe. Beyond the nodes that have just started it is only
 * one, because a rebuild can involve them all, and a load balancer may use the same probe.
 */
final class SyncProbe {
  private boolean hasPassed;

  /** Returns why the node {@code selfId} fails the probe, or null. */
  synchronized @Nullable String findError(
      ClusterMap map, int selfId, IntPredicate isCopyingHistory) {
    int firstAwaitedId = Integer.MAX_VALUE;
    String error = null;
    for (int partition = 0; partition < map.getPartitionCount(); partition++) {
      PartitionConfig config = map.findConfig(partition);
      if (config == null) {
        return "partition %d is not placed yet".formatted(partition);
      }
      if (!hasPassed && isCopyingHistory.test(partition)) {
        return "the node is copying the feed history of partition " + partition;
      }
      for (int nodeId : config.assigned()) {
        if (!isAwaited(map, config, nodeId)) {
          continue;
        }
        firstAwaitedId = Math.min(firstAwaitedId, nodeId);
        if (nodeId == selfId) {
          error = "partition %d waits for this node's replica".formatted(partition);
          // A partition without a primary may wait for an operator, who needs ready nodes.
          if (!hasPassed && map.isRunning(config.primary())) {
            return error;
          }
        }
      }
    }
    if (firstAwaitedId == selfId) {
      return error;
    }
    hasPassed = true;
    return null;
  }

  private static boolean isAwaited(ClusterMap map, PartitionConfig config, int nodeId) {
    return map.getNode(nodeId).up()
        && !config.inSync().contains(map.getNode(nodeId).toMember())
        && config.inSync().stream().filter(map::isRunning).count() < ClusterSettings.REPLICA_COUNT;
  }
}
