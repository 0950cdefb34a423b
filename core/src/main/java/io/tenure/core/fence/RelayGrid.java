package io.tenure.core.fence;

import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;

/**
 * Arranges the node ids in a square. A node's <i>neighbors</i> are the nodes of its row and its
 * column, about twice the square root of all. Any other node is the neighbor of a neighbor.
 */
final class RelayGrid {
  /** In a cluster up to this size, all nodes are neighbors. */
  private static final int MIN_WIDTH = 16;

  private final int selfId;
  private final ClusterMap map;
  private long mapVersion = -1;
  private int width = MIN_WIDTH;

  RelayGrid(int selfId, ClusterMap map) {
    this.selfId = selfId;
    this.map = map;
  }

  boolean isNeighbor(int nodeId) {
    updateWidth();
    return nodeId / width == selfId / width || nodeId % width == selfId % width;
  }

  /** Returns the neighbor on the route to {@code target}, or {@code target} if none runs. */
  Member findNextHop(Member target) {
    if (!isNeighbor(target.nodeId())) {
      int[] cornerIds = {
        computeCornerId(selfId, target.nodeId()), computeCornerId(target.nodeId(), selfId)
      };
      for (int cornerId : cornerIds) {
        NodeInfo corner = map.findNode(cornerId);
        if (corner != null && corner.up()) {
          return corner.toMember();
        }
      }
    }
    return target;
  }

  private int computeCornerId(int rowNodeId, int columnNodeId) {
    return rowNodeId / width * width + columnNodeId % width;
  }

  /** The width is a power of two, so that the neighbors rarely change as the cluster grows. */
  private void updateWidth() {
    if (mapVersion != map.getVersion()) {
      mapVersion = map.getVersion();
      width = MIN_WIDTH;
      while (width * width < map.getNodes().size()) {
        width *= 2;
      }
    }
  }
}
