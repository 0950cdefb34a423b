package io.tenure.core.manager.leader;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.proto.ManagerStatus.StuckMoves;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the replica moves that have taken longer than {@code rebuild_delay}, and the drains for
 * which none has started in that time.
 */
final class MoveTimer {
  /** Spans the planning rounds and a join's probation, however short {@code rebuild_delay} is. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClusterState state;
  private final long timeoutNanos;

  /** For each partition, when its assigned nodes last changed or this leader started. */
  private final long[] assignmentNanos;

  private long lastChangeNanos;

  MoveTimer(ClusterState state, ManagerSettings settings, long nowNanos) {
    this.state = state;
    timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, settings.rebuildDelay.toNanos());
    assignmentNanos = new long[state.getPartitionCount()];
    Arrays.fill(assignmentNanos, nowNanos);
    lastChangeNanos = nowNanos;
  }

  void onMapChanged(MapChange change, long nowNanos) {
    for (PartitionConfig previous : change.previousConfigs()) {
      if (!previous.assigned().equals(state.getConfig(previous.partition()).assigned())) {
        assignmentNanos[previous.partition()] = nowNanos;
        lastChangeNanos = nowNanos;
      }
    }
    for (NodeInfo previous : change.previousNodes()) {
      if (previous.lifecycle() != state.getMap().getNode(previous.id()).lifecycle()) {
        lastChangeNanos = nowNanos;
      }
    }
  }

  List<StuckMoves> listStuckMoves(long nowNanos) {
    Map<Integer, StuckMoves.Builder> movesByTargetId = new TreeMap<>();
    Map<Integer, StuckMoves.Builder> movesBySourceId = new TreeMap<>();
    boolean moving = false;
    for (PartitionConfig config : state.getMap().createUpdate(0).configs()) {
      boolean started = config.assigned().size() > ClusterSettings.REPLICA_COUNT;
      moving |= started;
      long ageNanos = nowNanos - (started ? assignmentNanos[config.partition()] : lastChangeNanos);
      if (ageNanos < timeoutNanos || config.isSingleCopy()) {
        continue;
      }
      for (int nodeId : config.assigned().subList(0, ClusterSettings.REPLICA_COUNT)) {
        NodeInfo node = state.getMap().getNode(nodeId);
        // A node that is down stays assigned until its turn to be replaced, and is no target.
        if (started
            ? node.up() && config.findInSync(nodeId) == null
            : node.lifecycle() != NodeInfo.Lifecycle.ACTIVE) {
          StuckMoves.Builder moves =
              (started ? movesByTargetId : movesBySourceId)
                  .computeIfAbsent(nodeId, _ -> StuckMoves.newBuilder());
          moves
              .setNodeName(state.getNodeName(nodeId))
              .setStarted(started)
              .setAgeSeconds(
                  Math.max(moves.getAgeSeconds(), TimeUnit.NANOSECONDS.toSeconds(ageNanos)))
              .addPartitions(config.partition());
        }
      }
    }
    // While replicas move, the rest of a drain waits for them.
    return (moving ? movesByTargetId : movesBySourceId)
        .values().stream().map(StuckMoves.Builder::build).toList();
  }
}
