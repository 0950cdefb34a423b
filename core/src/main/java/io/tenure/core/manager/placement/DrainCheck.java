package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Simulates a drain: it places the replicas of the node, and of those that are leaving already, the
 * largest first, each on the permitted node with the most room.
 */
final class DrainCheck {
  private static final int MAX_LISTED_NODES = 8;
  private static final long MEBIBYTE = 1 << 20;

  private final ClusterState state;
  private final int drainedId;
  private final SpacePlan space;
  private final int[] receiverIds;
  private final FailureDomains domains;

  /** The receivers that the hosts and zones permit for the replicas without room. */
  private final BitSet fullNodeIds = new BitSet();

  DrainCheck(ClusterState state, SpacePlan space, int drainedId) {
    this.state = state;
    this.space = space;
    this.drainedId = drainedId;
    receiverIds =
        IntStream.range(0, state.getNodeCount())
            .filter(nodeId -> !isLeaving(nodeId) && state.isUp(nodeId))
            .toArray();
    domains = new FailureDomains(state, receiverIds);
  }

  /** Returns why the replicas do not fit, with the figures, or null. */
  @Nullable String findRefusal() {
    List<PartitionConfig> configs = new ArrayList<>();
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.getConfig(partition);
      space.countReplicas(partition, Plan.getTargets(config), 1);
      if (Plan.getTargets(config).stream().anyMatch(this::isLeaving)) {
        configs.add(config);
      }
    }
    configs.sort(
        Comparator.comparingLong(config -> -space.getSize(config.partition()).getDiskBytes()));
    List<String> roomsByNodeId =
        IntStream.range(0, state.getNodeCount()).mapToObj(this::formatRoom).toList();
    List<SpaceReport.Replica> sizes = new ArrayList<>();
    List<SpaceReport.Replica> unplacedSizes = new ArrayList<>();
    for (PartitionConfig config : configs) {
      List<Integer> targets = new ArrayList<>(Plan.getTargets(config));
      for (int index = 0; index < ClusterSettings.REPLICA_COUNT; index++) {
        if (isLeaving(targets.get(index))) {
          sizes.add(space.getSize(config.partition()));
          if (!placeReplica(config.partition(), targets, index)) {
            unplacedSizes.add(sizes.getLast());
          }
        }
      }
    }
    if (unplacedSizes.isEmpty()) {
      return null;
    }
    return ("draining node '%s' would move %s, and %s would not fit. Above twice"
            + " disk_reserve_bytes, the nodes that may take them have room for: %s%s. Add a node or"
            + " free space first")
        .formatted(
            state.getNodeName(drainedId),
            formatSizes(sizes),
            formatSizes(unplacedSizes),
            fullNodeIds.stream()
                .limit(MAX_LISTED_NODES)
                .mapToObj(roomsByNodeId::get)
                .collect(Collectors.joining("; ")),
            fullNodeIds.cardinality() > MAX_LISTED_NODES
                ? "; and %d more".formatted(fullNodeIds.cardinality() - MAX_LISTED_NODES)
                : "");
  }

  /** Returns false if only space is lacking. A replica may also wait for a node that is down. */
  private boolean placeReplica(int partition, List<Integer> targets, int index) {
    int firstId = targets.get((index + 1) % ClusterSettings.REPLICA_COUNT);
    int secondId = targets.get((index + 2) % ClusterSettings.REPLICA_COUNT);
    int[] candidateIds =
        Arrays.stream(receiverIds)
            .filter(nodeId -> domains.allowsReplica(nodeId, firstId, secondId))
            .toArray();
    int receiverId =
        Arrays.stream(candidateIds)
            .filter(nodeId -> space.fitsMove(nodeId, partition))
            .reduce(
                (best, nodeId) ->
                    space.getSpareBytes(nodeId) > space.getSpareBytes(best) ? nodeId : best)
            .orElse(PartitionConfig.NO_NODE);
    if (receiverId == PartitionConfig.NO_NODE) {
      Arrays.stream(candidateIds).forEach(fullNodeIds::set);
      return candidateIds.length == 0;
    }
    space.countReplicas(partition, targets, -1);
    targets.set(index, receiverId);
    space.countReplicas(partition, targets, 1);
    return true;
  }

  private boolean isLeaving(int nodeId) {
    return nodeId == drainedId || state.getNode(nodeId).getLifecycle() != NodeLifecycle.ACTIVE;
  }

  private String formatRoom(int nodeId) {
    return "%s %d MiB of disk and %d MiB of heap"
        .formatted(
            state.getNodeName(nodeId),
            Math.max(0, space.getSpareBytes(nodeId)) / MEBIBYTE,
            Math.max(0, space.getSpareHeapBytes(nodeId)) / MEBIBYTE);
  }

  private static String formatSizes(List<SpaceReport.Replica> sizes) {
    return "%d replicas with %d MiB of disk and %d MiB of heap"
        .formatted(
            sizes.size(),
            Math.ceilDiv(
                sizes.stream().mapToLong(SpaceReport.Replica::getDiskBytes).sum(), MEBIBYTE),
            Math.ceilDiv(
                sizes.stream().mapToLong(SpaceReport.Replica::getHeapBytes).sum(), MEBIBYTE));
  }
}
