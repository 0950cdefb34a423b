package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the nodes have told one leader about their capacity and the partitions' sizes. */
final class SpaceTable {
  /** A capacity that has fallen by less than this fraction still counts as its peak. */
  private static final double PEAK_TOLERANCE = 0.02;

  /**
   * A node's last report.
   *
   * @param sequence orders the reports of all nodes
   */
  record NodeSpace(Member member, SpaceReport report, long sequence) {}

  private record Peak(long capacityBytes, long nanos) {}

  private record Refusals(Set<Integer> partitions, long firstNanos, long lastNanos) {}

  private final ClusterState state;
  private final long delayNanos;
  private final @Nullable NodeSpace[] spacesByNodeId = new NodeSpace[ClusterSettings.MAX_NODES];
  private final SpaceReport.@Nullable Replica[] sizesByPartition;
  private final Map<Integer, Refusals> refusalsByNodeId = new HashMap<>();
  private final Map<Long, Peak> peaksByVolumeId = new HashMap<>();
  private long reportCount;

  /**
   * Creates an empty table.
   *
   * @param delayNanos how long a loss of space must last before replicas leave for it
   */
  SpaceTable(ClusterState state, long delayNanos) {
    this.state = state;
    this.delayNanos = delayNanos;
    sizesByPartition = new SpaceReport.Replica[state.getPartitionCount()];
  }

  void recordReport(Member sender, SpaceReport report) {
    for (SpaceReport.Replica size : report.getReplicasList()) {
      PartitionConfig config = state.findConfig(size.getPartition());
      if (config != null && config.primary().equals(sender)) {
        sizesByPartition[size.getPartition()] = size;
      }
    }
    spacesByNodeId[sender.nodeId()] =
        new NodeSpace(sender, report.toBuilder().clearReplicas().build(), ++reportCount);
  }

  /** Replaces the partitions whose snapshots the node refuses. */
  void recordRefusals(int nodeId, List<Integer> partitions, long nowNanos) {
    Refusals previous = refusalsByNodeId.get(nodeId);
    boolean refusing = isRefusing(nodeId, nowNanos);
    if (!partitions.isEmpty() || (previous != null && !previous.partitions.isEmpty())) {
      refusalsByNodeId.put(
          nodeId,
          new Refusals(
              Set.copyOf(partitions),
              previous != null && refusing ? previous.firstNanos : nowNanos,
              nowNanos));
    }
  }

  /** Returns whether the node has refused a snapshot so recently that it gets no further one. */
  boolean isRefusing(int nodeId, long nowNanos) {
    Refusals refusals = refusalsByNodeId.get(nodeId);
    return refusals != null
        && (!refusals.partitions.isEmpty() || nowNanos - refusals.lastNanos < delayNanos);
  }

  /**
   * Returns whether the node refuses the partition's snapshot.
   *
   * @param lasting whether it must also have been refusing for longer than a disk's brief shortage
   */
  boolean isRefused(int nodeId, int partition, boolean lasting, long nowNanos) {
    Refusals refusals = refusalsByNodeId.get(nodeId);
    return refusals != null
        && refusals.partitions.contains(partition)
        && (!lasting || nowNanos - refusals.firstNanos >= delayNanos);
  }

  /** Returns null for a node that is down, or has sent no report, as one of release 0.2.0. */
  @Nullable NodeSpace findSpace(int nodeId) {
    NodeSpace space = spacesByNodeId[nodeId];
    return space != null && state.isUp(nodeId) && state.isCurrent(space.member) ? space : null;
  }

  SpaceReport.@Nullable Replica findSize(int partition) {
    return sizesByPartition[partition];
  }

  /** Returns the mean of the reported sizes, which stands for the others. */
  SpaceReport.Replica computeMeanSize() {
    long diskBytes = 0;
    long heapBytes = 0;
    long count = 0;
    for (SpaceReport.Replica size : sizesByPartition) {
      if (size != null) {
        diskBytes += size.getDiskBytes();
        heapBytes += size.getHeapBytes();
        count++;
      }
    }
    return SpaceReport.Replica.newBuilder()
        .setDiskBytes(diskBytes / Math.max(1, count))
        .setHeapBytes(heapBytes / Math.max(1, count))
        .build();
  }

  /**
   * Returns the volume's recent highest capacity. So growing replicas move at once, and a disk that
   * another program fills for a moment moves none.
   */
  long updatePeakCapacity(long volumeId, long capacityBytes, long nowNanos) {
    Peak peak = peaksByVolumeId.get(volumeId);
    if (peak == null
        || capacityBytes >= (1 - PEAK_TOLERANCE) * peak.capacityBytes
        || nowNanos - peak.nanos >= delayNanos) {
      peak = new Peak(capacityBytes, nowNanos);
      peaksByVolumeId.put(volumeId, peak);
    }
    return peak.capacityBytes;
  }

  /** Forgets the other volumes, whose ids end with their machines' boots. */
  void retainVolumes(Set<Long> volumeIds) {
    peaksByVolumeId.keySet().retainAll(volumeIds);
  }
}
