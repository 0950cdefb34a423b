package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.Registration;
import io.tenure.core.manager.proto.ReusingRegistration;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.PartitionConfig;
import org.junit.jupiter.api.Test;

final class NodeIdReuseRulesTest {
  private final ClusterFixture cluster = ClusterFixture.createPlaced(1, 5);
  private final ClusterState state = cluster.state;
  private final NodeRules rules = new NodeRules(state);

  NodeIdReuseRulesTest() {
    state.setFeatureLevel(ClusterMode.MAX_FEATURE_LEVEL);
  }

  @Test
  void registersMoreNodesThanIdsAndRefusesEveryRemovedStore() {
    int count = ClusterSettings.MAX_NODES + 10;
    for (int index = 0; index < count; index++) {
      cluster.setLifecycle(3, NodeLifecycle.REMOVED);
      registerWithId(3, "new-" + index, "new-store-" + index);
    }

    assertThat(state.getNodeCount()).isEqualTo(5);
    assertThat(state.getMember(3).incarnation()).isEqualTo(count + 1);
    for (String storeId : new String[] {"store-3", "new-store-0", "new-store-" + (count - 2)}) {
      assertThat(rules.findRegistrationError(createProcess("node-4", storeId))).contains("removed");
    }
  }

  @Test
  void givesIdToOnlyOneOfTwoNewNodes() {
    cluster.setLifecycle(3, NodeLifecycle.REMOVED);

    registerWithId(3, "first", "first-store");
    registerWithId(3, "second", "second-store");

    assertThat(state.getNodeName(3)).isEqualTo("first");
    assertThat(state.findNodeId("second")).isEqualTo(PartitionConfig.NO_NODE);
  }

  @Test
  void findsRunningNodeBelowRemovedOneOfItsName() {
    cluster.setLifecycle(3, NodeLifecycle.REMOVED);
    cluster.setLifecycle(4, NodeLifecycle.REMOVED);

    registerWithId(3, "node-4", "new-store");

    assertThat(state.findNodeId("node-4")).isEqualTo(3);
  }

  @Test
  void keepsIdOfRemovedNodeThatIsStillAssigned() {
    cluster.setLiveness(2, Liveness.DOWN);
    cluster.setLifecycle(2, NodeLifecycle.REMOVED);
    assertThat(state.getNode(2).getLifecycle()).isEqualTo(NodeLifecycle.REMOVED);

    registerWithId(2, "new", "new-store");

    assertThat(state.getNodeName(2)).isEqualTo("node-2");
  }

  private void registerWithId(int nodeId, String name, String storeId) {
    cluster.applyChange(
        Change.newBuilder()
            .setReusingRegistration(
                ReusingRegistration.newBuilder()
                    .setNodeId(nodeId)
                    .setRegistration(
                        Registration.newBuilder()
                            .setProcess(createProcess(name, storeId))
                            .setBaseIncarnation(rules.getBaseIncarnation(name)))));
  }

  private NodeProcess createProcess(String name, String storeId) {
    return cluster
        .createNextProcess(4)
        .setName(name)
        .setStoreId(storeId)
        .setMaxFeatureLevel(ClusterMode.MAX_FEATURE_LEVEL)
        .build();
  }
}
