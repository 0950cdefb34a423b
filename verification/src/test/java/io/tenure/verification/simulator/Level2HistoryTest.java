package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureException;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.protocol.map.ClusterMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** At feature level 2 the managers keep the last copy, and the first floor ends that search. */
class Level2HistoryTest extends HistoryScenario {
  Level2HistoryTest() {
    super(ClusterMode.PREVIOUS_FEATURE_LEVEL);
  }

  @Test
  void keepsReplacedNodeThatHasLastCopy() {
    replaceNodeWithLastCopy();
    assertThat(cluster.getConfig(0).assigned()).contains(primary.getNodeId());
    assertThat(getHealth().action()).startsWith("start " + primary.getName());

    assertHistoryIsRestoredAfterStart();
  }

  @Test
  void keepsNodeThatAnsweredFromEmptyMountPoint() {
    stopNodeWithLastCopy();
    SimulatedServer.Backup volume = primary.unmountVolume();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    primary.kill();
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getConfig(0).assigned()).hasSize(4);
    assertThat(getHealth().action()).startsWith("start " + primary.getName());

    volume.restoreDisk();

    assertHistoryIsRestoredAfterStart();
  }

  @Test
  void replacesNodeOnItsFirstStoreIfHistoryIsLost() {
    stopNodeWithLastCopy();
    primary.wipeDisk();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    primary.kill();
    cluster.runFor(Duration.ofMinutes(2));
    cluster.awaitResult(cluster.getOperator().declareLost(primary));
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getConfig(0).assigned()).hasSize(3).doesNotContain(primary.getNodeId());
    primary.start();
    cluster.runFor(SETTLE_TIME);

    spare.kill();
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getConfig(0).assigned()).hasSize(3).doesNotContain(spare.getNodeId());
  }

  @Test
  void givesUpHistoryOfNodeThatIsDeclaredLost() {
    replaceNodeWithLastCopy();

    cluster.awaitResult(cluster.getOperator().declareLost(primary));
    cluster.runFor(SETTLE_TIME);

    assertThat(cluster.getConfig(0).assigned()).doesNotContain(primary.getNodeId());
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void refusesDeclarationOfLostHistory() {
    AdminReply reply = cluster.awaitResult(cluster.getOperator().declareHistoryLost(0));

    assertThat(reply.getError().getMessage()).contains("tenure upgrade finalize");
    assertThat(primary.getState(0).getHistoryFloor()).isZero();
  }

  @Test
  void setsFirstFloorToStartOfLongestLog() {
    stopNodeWithLastCopy();
    primary.wipeDisk();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitResult(client.putAsync("order/2", "packed"));

    finalizeUpgrade();

    assertThat(cluster.getPrimary(0).getState(0).getHistoryFloor())
        .isEqualTo(secondary.getFirstRetainedIndex(0));
    assertThat(readKeys(FeedOptions.fromEarliest())).containsExactly("order/2");
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void setsNoFirstFloorWhileNodeWithLastCopyIsStopped() {
    FrameRules.Rule rule = holdHistoryRequests();
    wipeNodes(secondaries);
    cluster.awaitResult(cluster.getOperator().finalizeUpgrade());
    primary.losePower();
    rule.remove();
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getMap().getMode().hasLevel3()).isTrue();
    assertThat(secondary.getState(0).getHistoryFloor()).isZero();
    assertReadFails(FeedOptions.fromEarliest(), TenureException.Code.UNAVAILABLE);

    assertHistoryIsRestoredAfterStart();
  }

  private void finalizeUpgrade() {
    assertThat(cluster.awaitResult(cluster.getOperator().finalizeUpgrade()).hasError()).isFalse();
    cluster.runFor(SETTLE_TIME);
  }
}
