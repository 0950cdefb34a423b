package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Places every partition of a new cluster. It forms a few copysets (groups of three nodes) per
 * node, which bounds the node's peers, and then fills the copysets evenly.
 */
final class InitialPlacement {
  /** Even with few partitions, a node needs several copysets to choose from. */
  private static final int MIN_COPYSET_CHOICES = 8;

  /**
   * Without a bound on peers, a node has thousands of copysets. Comparing them all for every
   * partition would block the leader for longer than its election timeout.
   */
  private static final int MAX_COPYSET_CHOICES = 32;

  private final int[] nodeIds;
  private final FailureDomains domains;
  private final RandomGenerator random;
  private final List<List<int[]>> copysetsByNode = new ArrayList<>();
  private final int[] copysetCounts;
  private final int[] replicaCounts;

  private InitialPlacement(
      int nodeCount, int[] nodeIds, FailureDomains domains, RandomGenerator random) {
    this.nodeIds = nodeIds.clone();
    this.domains = domains;
    this.random = random;
    copysetCounts = new int[nodeCount];
    replicaCounts = new int[nodeCount];
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      copysetsByNode.add(new ArrayList<>());
    }
  }

  /** Returns the assignments over {@code nodeIds}, which span at least three hosts. */
  static List<Assignment> placePartitions(
      ClusterState state, int[] nodeIds, FailureDomains domains, RandomGenerator random) {
    int partitionCount = state.getPartitionCount();
    int copysetsPerNode =
        Math.max(
            MIN_COPYSET_CHOICES,
            Math.ceilDiv(partitionCount * ClusterSettings.REPLICA_COUNT, nodeIds.length));
    int scatterWidth = state.getSettings().getScatterWidth();
    if (scatterWidth != 0 && scatterWidth < nodeIds.length - 1) {
      // A copyset adds two peers. One copyset is held in reserve for the last nodes' partners and
      // for later moves.
      copysetsPerNode = Math.max(1, Math.min(copysetsPerNode, scatterWidth / 2 - 1));
    }
    InitialPlacement placement =
        new InitialPlacement(state.getNodeCount(), nodeIds, domains, random);
    for (int round = 1; round <= copysetsPerNode; round++) {
      placement.addCopysets(round);
    }
    int[][] copysets = new int[partitionCount][];
    Arrays.setAll(copysets, _ -> placement.takeLeastLoadedCopyset());
    int[] primaryIds = selectPrimaries(copysets, state.getNodeCount());
    List<Assignment> assignments = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      Assignment.Builder assignment =
          Assignment.newBuilder()
              .setPartition(partition)
              .setHandoverTarget(PartitionConfig.NO_NODE)
              .addNodeIds(primaryIds[partition]);
      for (int nodeId : copysets[partition]) {
        if (nodeId != primaryIds[partition]) {
          assignment.addNodeIds(nodeId);
        }
      }
      assignments.add(assignment.build());
    }
    return assignments;
  }

  /** Assigns every unplaced partition to {@code nodeId} alone. Such a replica never moves. */
  static List<Assignment> placeSingleCopies(ClusterState state, int nodeId) {
    return IntStream.range(0, state.getPartitionCount())
        .filter(partition -> state.findConfig(partition) == null)
        .mapToObj(
            partition ->
                Assignment.newBuilder()
                    .setPartition(partition)
                    .setHandoverTarget(PartitionConfig.NO_NODE)
                    .addNodeIds(nodeId)
                    .build())
        .toList();
  }

  /** Adds copysets, in a random order of nodes, until every node is in {@code minCount} of them. */
  private void addCopysets(int minCount) {
    for (int i = nodeIds.length - 1; i > 0; i--) {
      int otherIndex = random.nextInt(i + 1);
      int nodeId = nodeIds[i];
      nodeIds[i] = nodeIds[otherIndex];
      nodeIds[otherIndex] = nodeId;
    }
    for (int firstId : nodeIds) {
      if (copysetCounts[firstId] >= minCount) {
        continue;
      }
      int secondId =
          findMinimum(nodeIds, copysetCounts, nodeId -> domains.allowsPair(nodeId, firstId));
      int thirdId =
          findMinimum(
              nodeIds, copysetCounts, nodeId -> domains.allowsReplica(nodeId, firstId, secondId));
      int[] copyset = {firstId, secondId, thirdId};
      for (int nodeId : copyset) {
        copysetCounts[nodeId]++;
        copysetsByNode.get(nodeId).add(copyset);
      }
    }
  }

  private int[] takeLeastLoadedCopyset() {
    List<int[]> candidates = copysetsByNode.get(findMinimum(nodeIds, replicaCounts, _ -> true));
    // A random offset makes equally loaded copysets take turns.
    int offset = random.nextInt(candidates.size());
    int[] copyset = candidates.get(offset);
    for (int i = 1; i < Math.min(candidates.size(), MAX_COPYSET_CHOICES); i++) {
      int[] candidate = candidates.get((offset + i) % candidates.size());
      if (sumSquaredReplicaCounts(candidate) < sumSquaredReplicaCounts(copyset)) {
        copyset = candidate;
      }
    }
    for (int nodeId : copyset) {
      replicaCounts[nodeId]++;
    }
    return copyset;
  }

  private int sumSquaredReplicaCounts(int[] copyset) {
    int sum = 0;
    for (int nodeId : copyset) {
      sum += replicaCounts[nodeId] * replicaCounts[nodeId];
    }
    return sum;
  }

  private static int[] selectPrimaries(int[][] copysets, int nodeCount) {
    int[] primaryCounts = new int[nodeCount];
    int[] primaryIds = new int[copysets.length];
    for (int partition = 0; partition < copysets.length; partition++) {
      primaryIds[partition] = findMinimum(copysets[partition], primaryCounts, _ -> true);
      primaryCounts[primaryIds[partition]]++;
    }
    boolean improved = true;
    while (improved) {
      improved = false;
      for (int partition = 0; partition < copysets.length; partition++) {
        int nodeId = findMinimum(copysets[partition], primaryCounts, _ -> true);
        if (primaryCounts[primaryIds[partition]] - primaryCounts[nodeId] > 1) {
          primaryCounts[primaryIds[partition]]--;
          primaryCounts[nodeId]++;
          primaryIds[partition] = nodeId;
          improved = true;
        }
      }
    }
    return primaryIds;
  }

  /** Returns the first of the candidates that pass {@code filter} with the lowest count. */
  private static int findMinimum(int[] candidateIds, int[] counts, IntPredicate filter) {
    int bestId = PartitionConfig.NO_NODE;
    int bestCount = Integer.MAX_VALUE;
    for (int nodeId : candidateIds) {
      if (counts[nodeId] < bestCount && filter.test(nodeId)) {
        bestId = nodeId;
        bestCount = counts[nodeId];
      }
    }
    return bestId;
  }
}
