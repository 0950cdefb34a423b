package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the <em>stalled</em> nodes: those that neither join nor get closer to any of the in-sync
 * sets that wait for them, for example because their disk is stuck or full, or that keep failing
 * before they have joined all.
 */
final class JoinProgress {
  /**
   * How many rebuild delays a running node may take for its next progress before it is replaced.
   */
  private static final long TIMEOUT_FACTOR = 5;

  /** Spans the planning rounds, however short {@code rebuild_delay} is. */
  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long NOT_AWAITED = Long.MAX_VALUE;

  private final ClusterState state;

  /** For each node, since when a partition has waited for it without any progress. */
  private final long[] awaitedSinceNanos = new long[ClusterSettings.MAX_NODES];

  /** For each node, its first failure since it was last in sync wherever it is needed. */
  private final long[] firstFailureNanos = new long[ClusterSettings.MAX_NODES];

  /** The nodes that have failed since the last round. */
  private final BitSet failedNodeIds = new BitSet();

  /** The nodes that a partition with too few replicas waited for in the last round. */
  private BitSet previousNeededNodeIds = new BitSet();

  /** The replicas that were assigned under this leader, and have never been in sync. */
  private final Set<NewReplica> newReplicas = new HashSet<>();

  private record NewReplica(int partition, int nodeId) {}

  private final long[] stalledUntilNanos = new long[ClusterSettings.MAX_NODES];

  JoinProgress(ClusterState state) {
    this.state = state;
    Arrays.fill(awaitedSinceNanos, NOT_AWAITED);
    Arrays.fill(firstFailureNanos, NOT_AWAITED);
  }

  void onMapChanged(MapChange change) {
    for (NodeInfo previous : change.previousNodes()) {
      // A restart may be the cure, so the node is a candidate again unless a partition awaits it.
      stalledUntilNanos[previous.id()] = 0;
      if (previous.up() && !state.isHealthy(previous.toMember())) {
        failedNodeIds.set(previous.id());
      }
    }
    for (PartitionConfig previous : change.previousConfigs()) {
      PartitionConfig config = state.getConfig(previous.partition());
      updateNewReplicas(previous, config);
      for (Member member : config.inSync()) {
        if (!previous.inSync().contains(member)) {
          recordProgress(member.nodeId());
        }
      }
    }
  }

  private void updateNewReplicas(PartitionConfig previous, PartitionConfig config) {
    for (int nodeId : config.assigned()) {
      if (!previous.assigned().contains(nodeId) && config.findInSync(nodeId) == null) {
        newReplicas.add(new NewReplica(config.partition(), nodeId));
      }
    }
    for (int nodeId : previous.assigned()) {
      if (!config.assigned().contains(nodeId) || config.findInSync(nodeId) != null) {
        newReplicas.remove(new NewReplica(config.partition(), nodeId));
      }
    }
  }

  /** Returns whether the node is known never to have had a complete replica of the partition. */
  boolean isNewReplica(int partition, int nodeId) {
    return newReplicas.contains(new NewReplica(partition, nodeId));
  }

  /**
   * A copy can take any time, and a further learner would share its source's bandwidth. A move's
   * progress does not excuse a node that a partition with too few replicas waits for.
   */
  void recordCopyProgress(int nodeId, int partition) {
    PartitionConfig config = state.findConfig(partition);
    if (config != null
        && !state.isHealthyInSync(config, nodeId)
        && (!previousNeededNodeIds.get(nodeId) || lacksReplica(state, config))) {
      recordProgress(nodeId);
    }
  }

  private void recordProgress(int nodeId) {
    awaitedSinceNanos[nodeId] = NOT_AWAITED;
    stalledUntilNanos[nodeId] = 0;
  }

  /**
   * Returns the stalled nodes. One that no partition has awaited for {@code rebuildDelayNanos} may
   * have recovered, and is not among them.
   */
  BitSet findStalledNodes(long rebuildDelayNanos, long nowNanos) {
    BitSet awaitedNodeIds = new BitSet();
    BitSet neededNodeIds = new BitSet();
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.getConfig(partition);
      if (state.isHealthy(config.primary())) {
        for (int nodeId : Plan.getTargets(config)) {
          if (!state.isHealthyInSync(config, nodeId)) {
            awaitedNodeIds.set(nodeId);
            neededNodeIds.set(nodeId, neededNodeIds.get(nodeId) || lacksReplica(state, config));
          }
        }
      }
    }
    BitSet stalledNodeIds = new BitSet();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      if (neededNodeIds.get(nodeId) && !previousNeededNodeIds.get(nodeId)) {
        // An earlier wait does not count, or one eviction during a long move would cost the node
        // its replicas.
        recordProgress(nodeId);
      }
      if (!neededNodeIds.get(nodeId)) {
        firstFailureNanos[nodeId] = NOT_AWAITED;
      } else if (failedNodeIds.get(nodeId)) {
        // The failure has undone the joins since the first one. An earlier wait does not count.
        firstFailureNanos[nodeId] = Math.min(firstFailureNanos[nodeId], nowNanos);
        awaitedSinceNanos[nodeId] = firstFailureNanos[nodeId];
      }
      if (!awaitedNodeIds.get(nodeId)) {
        awaitedSinceNanos[nodeId] = NOT_AWAITED;
      } else if (awaitedSinceNanos[nodeId] == NOT_AWAITED) {
        awaitedSinceNanos[nodeId] = nowNanos;
      } else if (nowNanos - awaitedSinceNanos[nodeId] >= TIMEOUT_FACTOR * rebuildDelayNanos
          || nowNanos < stalledUntilNanos[nodeId]) {
        stalledUntilNanos[nodeId] = nowNanos + Math.max(rebuildDelayNanos, MIN_STALL_NANOS);
      }
      stalledNodeIds.set(nodeId, nowNanos < stalledUntilNanos[nodeId]);
    }
    failedNodeIds.clear();
    previousNeededNodeIds = neededNodeIds;
    return stalledNodeIds;
  }

  static boolean lacksReplica(ClusterState state, PartitionConfig config) {
    return config.inSync().stream().filter(state::isHealthy).count()
        < ClusterSettings.REPLICA_COUNT;
  }
}
