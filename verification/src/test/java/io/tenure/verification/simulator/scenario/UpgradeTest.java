package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.proto.AdminReply;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class UpgradeTest {
  @Test
  void startsNewClusterAtHighestLevel() {
    assertThat(getFeatureLevel(SimulatedCluster.startCluster(1, _ -> {})))
        .isEqualTo(ClusterMode.MAX_FEATURE_LEVEL);
  }

  @Test
  void keepsPreviousLevelUntilOperatorFinalizes() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, spec -> spec.featureLevel = 0);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getFeatureLevel(cluster)).isEqualTo(ClusterMode.PREVIOUS_FEATURE_LEVEL);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cluster.awaitResult(cluster.getOperator().finalizeUpgrade()).hasError()).isFalse();
      assertThat(getFeatureLevel(cluster)).isEqualTo(ClusterMode.MAX_FEATURE_LEVEL);
    }
  }

  @Test
  void refusesToFinalizeWhileManagerIsDown() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1, spec -> spec.featureLevel = ClusterMode.PREVIOUS_FEATURE_LEVEL);
    SimulatedManager leader = cluster.awaitManagerLeader();
    cluster.getManagers().stream().filter(manager -> manager != leader).findFirst().get().kill();
    cluster.runFor(Duration.ofSeconds(10));

    AdminReply reply = cluster.awaitResult(cluster.getOperator().finalizeUpgrade());

    assertThat(reply.getError().getMessage()).contains("a manager is not running");
    assertThat(getFeatureLevel(cluster)).isEqualTo(ClusterMode.PREVIOUS_FEATURE_LEVEL);
  }

  private static int getFeatureLevel(SimulatedCluster cluster) {
    return cluster.getMap().getMode().featureLevel();
  }
}
