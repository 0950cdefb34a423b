package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rolling upgrade of nodes that start at feature level 0. */
final class FeatureLevelTest {
  private final ClusterFixture cluster = ClusterFixture.createPlaced(1, 3);

  @Test
  void waitsForNodeThatIsDown() {
    restartNode(0, 1);
    restartNode(1, 1);
    cluster.setLiveness(2, Liveness.DOWN);

    cluster.applyChange(Change.newBuilder().setFeatureLevel(1));

    assertThat(cluster.state.getMap().getMode().featureLevel()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void risesWithoutNodeThatIsDownAndDrainedOrDeclaredLost(boolean declaredLost) {
    cluster.addNode("host-3", "");
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      restartNode(nodeId, 1);
    }
    if (!declaredLost) {
      cluster.setLifecycle(3, NodeLifecycle.DRAINING);
    }
    assertThat(cluster.state.getCommonNodeFeatureLevel()).isZero();
    cluster.setLiveness(3, Liveness.DOWN);
    if (declaredLost) {
      cluster.applyChange(
          Change.newBuilder()
              .setLossDeclaration(ManagerMessages.toMemberId(cluster.state.getMember(3))));
    }
    assertThat(cluster.state.getCommonNodeFeatureLevel()).isOne();

    Command.Builder command =
        Command.newBuilder().addChanges(Change.newBuilder().setFeatureLevel(1));
    cluster.machine.applyCommand(command.build());
    assertThat(cluster.state.getFeatureLevel()).as("after an earlier release's entry").isZero();
    cluster.machine.applyCommand(command.setLevelSkipsDepartedNodes(true).build());
    assertThat(cluster.state.getFeatureLevel()).isOne();
  }

  @Test
  void refusesOlderReleaseOnceRaised() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      restartNode(nodeId, 1);
    }
    cluster.applyChange(Change.newBuilder().setFeatureLevel(1));
    cluster.machine.installSnapshot(cluster.machine.takeSnapshot());
    ClusterState state = cluster.machine.findState();

    assertThat(state.getMap().getMode().featureLevel()).isOne();
    assertThat(
            new NodeRules(state)
                .findRegistrationError(cluster.createNextProcess(0).setMaxFeatureLevel(0).build()))
        .isEqualTo(
            "the cluster's feature level is 1; node 'node-0' supports up to 0, so upgrade it");
  }

  private void restartNode(int nodeId, int maxFeatureLevel) {
    cluster.registerProcess(
        cluster.createNextProcess(nodeId).setMaxFeatureLevel(maxFeatureLevel),
        cluster.state.getNode(nodeId).getIncarnation());
  }
}
