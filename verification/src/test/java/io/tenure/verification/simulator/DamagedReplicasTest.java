package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.health.Problem;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas with damaged state are rebuilt one at a time, and never while they may be needed. */
class DamagedReplicasTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
            spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final List<SimulatedNode> secondaries = cluster.getSecondaries(0);

  DamagedReplicasTest() {
    cluster.awaitResult(client.putAsync("first", "value"));
    cluster.awaitResult(client.putAsync("second", "value"));
    cluster.runFor(SETTLE_TIME);
  }

  @Test
  void rebuildsTwoDamagedSecondariesInTurn() {
    FrameRules.Rule reports =
        cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.DIGEST);
    revealDamage(secondaries.getFirst(), "first");
    revealDamage(secondaries.getLast(), "second");
    cluster.runFor(Duration.ofMillis(100));

    reports.remove();
    cluster.runFor(SETTLE_TIME);

    assertThat(cluster.getCount(Counters.Event.REPLICAS_DELETED)).isEqualTo(2);
    assertThat(secondaries).noneMatch(node -> node.hasAlteredRow(0));
    assertThat(HealthReports.fetchReport(cluster).problems()).isEmpty();
  }

  @Test
  void reportsDamagedSecondaryThatCannotBeReplaced() {
    secondaries.getLast().kill();
    cluster.runFor(SETTLE_TIME);

    revealDamage(secondaries.getFirst(), "first");
    cluster.runFor(SETTLE_TIME);

    HealthReport report = HealthReports.fetchReport(cluster);
    assertThat(report.problems()).map(Problem::kind).contains(Problem.Kind.DATA_DAMAGED);
  }

  @Test
  void keepsDamagedReplicaWhoseEarlierIncarnationIsInSync() {
    SimulatedNode restarted = secondaries.getFirst();
    secondaries.getLast().kill();
    cluster.runFor(SETTLE_TIME);
    restarted.kill();
    FrameRules.Rule appends =
        cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.APPEND);
    restarted.start();
    cluster.runUntil(() -> restarted.findReplicas() != null);
    revealDamage(restarted, "first");
    cluster.runFor(Duration.ofMillis(100));

    appends.remove();
    cluster.runFor(SETTLE_TIME);

    assertThat(cluster.getCount(Counters.Event.REPLICAS_DELETED)).isZero();
    cluster.awaitResult(client.putAsync("third", "value"));
    secondaries.getLast().start();
    cluster.runFor(SETTLE_TIME);
    assertThat(restarted.hasAlteredRow(0)).isFalse();
    assertThat(cluster.getPrimary(0)).isEqualTo(primary);
    assertThat(cluster.isHealthy()).isTrue();
  }

  private static void revealDamage(SimulatedNode node, String key) {
    assertThat(node.damageStoredRow(key)).isTrue();
    node.getProcess().getEventLoop().execute(() -> node.getState(0).computeDigest(_ -> {}));
  }
}
