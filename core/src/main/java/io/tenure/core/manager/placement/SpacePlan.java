package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.protocol.map.PartitionConfig;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bytes that one planning round's layout puts on each volume and heap. A volume's
 * <em>capacity</em> is what states can take before puts are refused, and its <em>utilization</em>
 * the fraction of that which its targets take. A node without a report has no limit.
 */
final class SpacePlan {
  /** Above this utilization, a volume sheds replicas. */
  static final double HIGH_UTILIZATION = 0.85;

  /** Up to this one, bytes do not affect a node's share of the replicas. */
  static final double LOW_UTILIZATION = 0.75;

  /** A move of this size, with its history, counts as a whole one towards the limit per node. */
  private static final long FULL_MOVE_BYTES = 32 << 20;

  private static final double MIN_MOVE_WEIGHT = 1.0 / 32;

  /** A file system, which several nodes of a machine can share. */
  private static final class Volume {
    boolean limited;
    long sequence;
    long usedBytes;
    long spareBytes;
    long reserveBytes;
    long peakCapacityBytes;
    long targetBytes;

    /** Includes the surplus replicas, which stay until their moves are complete. */
    long assignedBytes;

    long getCapacityBytes() {
      return usedBytes + spareBytes;
    }
  }

  private final SpaceTable table;
  private final long nowNanos;
  private final SpaceReport.Replica meanSize;
  private final Volume[] volumesByNodeId;
  private final long[] spareHeapBytes;
  private final BitSet refusingNodeIds = new BitSet();

  SpacePlan(ClusterState state, SpaceTable table, long nowNanos) {
    this.table = table;
    this.nowNanos = nowNanos;
    meanSize = table.computeMeanSize();
    volumesByNodeId = new Volume[state.getNodeCount()];
    spareHeapBytes = new long[state.getNodeCount()];
    Map<Long, Volume> volumesById = new HashMap<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      refusingNodeIds.set(nodeId, table.isRefusing(nodeId, nowNanos));
      SpaceTable.NodeSpace space = table.findSpace(nodeId);
      if (space == null) {
        volumesByNodeId[nodeId] = new Volume();
        spareHeapBytes[nodeId] = Long.MAX_VALUE / 2;
        continue;
      }
      Volume volume = volumesById.computeIfAbsent(space.report().getVolumeId(), _ -> new Volume());
      volumesByNodeId[nodeId] = volume;
      spareHeapBytes[nodeId] = space.report().getHeapBytes();
      volume.limited = true;
      volume.usedBytes += space.report().getUsedBytes();
      if (space.sequence() > volume.sequence) {
        volume.sequence = space.sequence();
        volume.spareBytes = space.report().getSpareBytes();
        volume.reserveBytes = space.report().getReserveBytes();
      }
    }
    table.retainVolumes(volumesById.keySet());
    volumesById.forEach(
        (id, volume) ->
            volume.peakCapacityBytes =
                table.updatePeakCapacity(id, volume.getCapacityBytes(), nowNanos));
  }

  /** Adds the replicas on {@code assigned}, or with a {@code sign} of -1 removes them. */
  void countReplicas(int partition, List<Integer> assigned, int sign) {
    SpaceReport.Replica size = getSize(partition);
    for (int index = 0; index < assigned.size(); index++) {
      int nodeId = assigned.get(index);
      spareHeapBytes[nodeId] -= sign * size.getHeapBytes();
      volumesByNodeId[nodeId].assignedBytes += sign * size.getDiskBytes();
      if (index < ClusterSettings.REPLICA_COUNT) {
        volumesByNodeId[nodeId].targetBytes += sign * size.getDiskBytes();
      }
    }
  }

  SpaceReport.Replica getSize(int partition) {
    SpaceReport.Replica size = table.findSize(partition);
    return size == null ? meanSize : size;
  }

  /** Returns the share of {@code max_rebuilds_per_node} that a move of the partition takes. */
  double getMoveWeight(int partition) {
    SpaceReport.Replica size = table.findSize(partition);
    return size == null
        ? 1
        : Math.clamp(
            (double) (size.getDiskBytes() + size.getHistoryBytes()) / FULL_MOVE_BYTES,
            MIN_MOVE_WEIGHT,
            1);
  }

  /** Returns what moves can add to the node's volume. They leave a second reserve free. */
  long getSpareBytes(int nodeId) {
    Volume volume = volumesByNodeId[nodeId];
    return volume.limited
        ? volume.getCapacityBytes() - volume.reserveBytes - volume.assignedBytes
        : Long.MAX_VALUE / 2;
  }

  long getSpareHeapBytes(int nodeId) {
    return spareHeapBytes[nodeId];
  }

  boolean fitsMove(int nodeId, int partition) {
    SpaceReport.Replica size = getSize(partition);
    return size.getDiskBytes() <= getSpareBytes(nodeId)
        && size.getHeapBytes() <= spareHeapBytes[nodeId];
  }

  /** A missing copy may take half of the second reserve, and as much heap as the node accepts. */
  boolean fitsRepair(int nodeId, int partition) {
    return getSize(partition).getDiskBytes()
        <= getSpareBytes(nodeId) + volumesByNodeId[nodeId].reserveBytes / 2;
  }

  /** See {@link SpaceTable#isRefusing}. */
  boolean isRefusing(int nodeId) {
    return refusingNodeIds.get(nodeId);
  }

  /** See {@link SpaceTable#isRefused}. */
  boolean isRefused(int nodeId, PartitionConfig config, boolean lasting) {
    return isRefusing(nodeId)
        && config.findInSync(nodeId) == null
        && table.isRefused(nodeId, config.partition(), lasting, nowNanos);
  }

  boolean sharesVolume(int firstId, int secondId) {
    return volumesByNodeId[firstId].equals(volumesByNodeId[secondId]);
  }

  /** Returns the utilization of the node's volume with {@code addedBytes} more. */
  double getUtilization(int nodeId, long addedBytes) {
    Volume volume = volumesByNodeId[nodeId];
    return computeUtilization(volume, addedBytes, volume.getCapacityBytes());
  }

  /** Returns whether the node's volume has been above {@link #HIGH_UTILIZATION} lastingly. */
  boolean isOverloaded(int nodeId) {
    Volume volume = volumesByNodeId[nodeId];
    return computeUtilization(
            volume, 0, Math.max(volume.peakCapacityBytes, volume.getCapacityBytes()))
        > HIGH_UTILIZATION;
  }

  /** Returns whether the node has room for another replica of the mean size. */
  boolean isLightlyUsed(int nodeId) {
    return getUtilization(nodeId, meanSize.getDiskBytes()) <= LOW_UTILIZATION;
  }

  /**
   * Returns whether a move for the replica counts leaves the receiver lightly used, or less used
   * than the donor was. No such move is undone for space.
   */
  boolean allowsBalancing(int partition, int donorId, int receiverId) {
    double utilization = getUtilization(receiverId, getSize(partition).getDiskBytes());
    return fitsMove(receiverId, partition)
        && (utilization <= LOW_UTILIZATION
            || utilization < getUtilization(donorId, 0)
            || sharesVolume(donorId, receiverId));
  }

  private static double computeUtilization(Volume volume, long addedBytes, long capacityBytes) {
    return volume.limited
        ? (double) (volume.targetBytes + addedBytes) / Math.max(1, capacityBytes)
        : 0;
  }
}
