package io.tenure.verification.simulator.fault;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Nodes that are added, drained or lost for good. At least three always remain. */
final class TopologyFaults {
  private static final int MAX_ADDED_NODES = 2;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final DataLossFaults dataLossFaults;
  private final Set<SimulatedNode> leavingNodes = new LinkedHashSet<>();

  TopologyFaults(FaultContext context, DataLossFaults dataLossFaults) {
    this.context = context;
    this.cluster = context.cluster;
    this.dataLossFaults = dataLossFaults;
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault("added_node", _ -> addNode()),
        new Fault("added_small_node", _ -> addSmallNode()),
        new Fault("drained_node", _ -> drainNode(context.choices.drawElement(cluster.getNodes()))),
        new Fault(
            "destroyed_node", _ -> destroyNode(context.choices.drawElement(cluster.getNodes()))));
  }

  private void addNode() {
    if (canAddNode()) {
      cluster.addNode();
    }
  }

  /** Its disk holds some of the replicas or none, until the repair enlarges it. */
  private void addSmallNode() {
    if (canAddNode()) {
      SimulatedNode node = cluster.addNode();
      node.setFreeBytes(context.choices.drawLogUniform(64 << 10, 8 << 20));
      context.scheduleRepair(() -> node.setFreeBytes(DiskFaults.UNLIMITED_FREE_BYTES));
    }
  }

  private boolean canAddNode() {
    return cluster.getNodes().size() < cluster.getSpec().nodeCount + MAX_ADDED_NODES;
  }

  private void drainNode(SimulatedNode node) {
    if (!prepareDeparture(node)) {
      return;
    }
    var _ = cluster.getOperator().setLifecycle(node, NodeLifecycle.DRAINING);
    if (context.choices.drawBoolean(0.5)) {
      context.scheduleRepair(
          () -> {
            var _ = cluster.getOperator().setLifecycle(node, NodeLifecycle.ACTIVE);
          });
    }
  }

  private void destroyNode(SimulatedNode candidate) {
    SimulatedNode node = dataLossFaults.selectFaultyNode(candidate);
    if (prepareDeparture(node)) {
      context.destroyServer(node);
    }
  }

  /**
   * Adds a replacement for {@code node} if one is needed, and returns whether {@code node} may
   * leave.
   */
  private boolean prepareDeparture(SimulatedNode node) {
    if (!hasSpareNode(node)) {
      addNode();
    }
    if (hasSpareNode(node)) {
      leavingNodes.add(node);
    }
    return leavingNodes.contains(node);
  }

  private boolean hasSpareNode(SimulatedNode candidate) {
    return cluster.getNodes().size() - leavingNodes.size() > ClusterSettings.REPLICA_COUNT
        && cluster.getNodes().stream()
                .filter(node -> !node.equals(candidate) && !leavingNodes.contains(node))
                .map(SimulatedNode::getHostLabel)
                .distinct()
                .count()
            >= ClusterSettings.REPLICA_COUNT;
  }
}
