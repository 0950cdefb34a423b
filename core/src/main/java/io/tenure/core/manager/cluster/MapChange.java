package io.tenure.core.manager.cluster;

import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;

/**
 * What one command changed.
 *
 * @param previousNodes the changed nodes as they were before; a new node appears with incarnation 0
 * @param partitions the changed partitions
 * @param previousConfigs their earlier configurations, which the first placement does not have
 */
public record MapChange(
    List<NodeInfo> previousNodes,
    List<Integer> partitions,
    List<PartitionConfig> previousConfigs,
    boolean modeChanged) {
  public boolean isEmpty() {
    return previousNodes.isEmpty() && partitions.isEmpty() && !modeChanged;
  }
}
