package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition whose assigned nodes are all lost. */
class LostPartitionTest extends ScriptedPartition {
  private static final Duration PLANNING_DELAY = Duration.ofSeconds(2);

  private final List<SimulatedNode> oldNodes = List.of(nodeA, nodeB, nodeC);

  @Test
  void recoversOnNewNodesOnlyAfterEveryAssignedNodeIsDeclaredLost() {
    long oldVersion = commitWrite();
    replaceAllNodes();
    assertDeclaredLost(nodeA);
    assertDeclaredLost(nodeB);
    assertThat(recoverPartition().hasError()).as("recovery while node C may return").isTrue();
    assertDeclaredLost(nodeC);
    assertForcedRecovery(oldVersion);
  }

  /** A node that starts under a removed node's name gets a new id, so it is not assigned. */
  @Test
  void recoversOnNewNodesAfterEveryAssignedNodeIsRemoved() {
    long oldVersion = commitWrite();
    stopNodes(nodeA, nodeB, nodeC);
    oldNodes.forEach(SimulatedNode::wipeDisk);
    startNodes(nodeA, nodeB, nodeC);
    replaceAllNodes();
    for (SimulatedNode node : oldNodes) {
      assertDeclaredLost(node);
      assertSuccess(
          cluster.awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.REMOVED)));
    }
    assertForcedRecovery(oldVersion);
  }

  @Test
  void keepsWritesIfDeclaredNodesReturnBeforeForcedRecovery() {
    commitWrite();
    replaceAllNodes();
    oldNodes.forEach(this::assertDeclaredLost);
    cluster.runUntil(() -> getConfig().assigned().size() > oldNodes.size(), PLANNING_DELAY);
    assertNoPromotion();
    assertRecovery();
  }

  private void replaceAllNodes() {
    stopNodes(nodeA, nodeB, nodeC);
    markNodesDown(nodeA, nodeB, nodeC);
    for (int i = 0; i < oldNodes.size(); i++) {
      SimulatedNode node = cluster.addNode();
      cluster.runUntil(() -> node.findReplicas() != null);
    }
  }

  private void assertDeclaredLost(SimulatedNode node) {
    assertSuccess(declareLost(node));
  }

  private AdminReply recoverPartition() {
    cluster.runFor(PLANNING_DELAY);
    return cluster.awaitResult(cluster.getOperator().recoverPartition(0, true));
  }

  private void assertForcedRecovery(long oldVersion) {
    assertSuccess(recoverPartition());
    cluster.awaitHealthy();
    assertThat(cluster.awaitResult(cluster.connectClient().getApi().putAsync("key", "value")))
        .as("version after the forced recovery")
        .isGreaterThan(oldVersion);
  }

  private static void assertSuccess(AdminReply reply) {
    assertThat(reply.hasError()).as("%s is an error", reply).isFalse();
  }
}
