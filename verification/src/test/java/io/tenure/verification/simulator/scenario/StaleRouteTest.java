package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R10: a write succeeds although its client missed a failover that precedes the discard floor. */
class StaleRouteTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = 6;
            spec.managerSettings.primaryBalanceDelay = ofDays(1);
          });
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();
  private final SimulatedNode oldPrimary = cluster.getPrimary(0);
  private final String key = cluster.findHashTag(0) + "key";

  @Test
  void succeedsIfTheOldPrimaryAnswersAnotherCallAndThenStops() {
    int otherPartition = 1;
    while (!cluster.getPrimary(otherPartition).equals(oldPrimary)) {
      otherPartition++;
    }
    missFailover();
    cluster.awaitResult(client.getAsync(cluster.findHashTag(otherPartition) + "key"));
    oldPrimary.pause();

    assertSucceeds(client.putAsync(key, "second"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void succeedsIfTheOldPrimaryAnswersOnlyProbes(boolean restarted) {
    missFailover();
    if (restarted) {
      oldPrimary.restart();
      cluster.awaitHealthy();
    }
    cluster
        .getFrameRules()
        .dropFrames(FrameRules.selectFrames(host, oldPrimary, FrameTypes.REQUEST));

    assertSucceeds(client.putAsync(key, "second"));
  }

  /** Its map confirms the client's, so it must refuse the attempt. */
  @Test
  void succeedsIfTheOldPrimaryReachesOnlyTheClient() {
    cluster.awaitResult(client.putAsync(key, "first"));
    cluster.partitionNetwork(
        List.of(oldPrimary),
        cluster.getServers().stream().filter(server -> !server.equals(oldPrimary)).toList());
    awaitFailover();
    raiseDiscardFloor();

    assertSucceeds(client.putAsync(key, "second"));
  }

  @Test
  void confirmsAnUnchangedMapOnceAMinuteWithoutFetchingIt() {
    FrameRules rules = cluster.getFrameRules();
    FrameRules.Rule probes =
        rules.countFrames(FrameRules.selectFrames(host, oldPrimary, FrameTypes.CLOCK_PROBE));
    FrameRules.Rule updates = rules.countFrames(frame -> frame.type() == FrameTypes.ROUTE_UPDATE);
    for (int second = 0; second < 130; second++) {
      assertSucceeds(client.putAsync(key, "value"));
      cluster.runFor(ofSeconds(1));
    }
    cluster.getSecondaries(0).getFirst().restart();
    cluster.runFor(ofSeconds(10));

    assertThat(probes.getMatchCount()).isEqualTo(2);
    assertThat(updates.getMatchCount()).isZero();
  }

  private void missFailover() {
    cluster.awaitResult(client.putAsync(key, "first"));
    oldPrimary.pause();
    awaitFailover();
    oldPrimary.resume();
    raiseDiscardFloor();
    assertThat(cluster.getPrimary(0)).isNotEqualTo(oldPrimary);
  }

  private void awaitFailover() {
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(oldPrimary) && cluster.isServing(0));
  }

  private void raiseDiscardFloor() {
    TenureClient other = cluster.connectClient().getApi();
    cluster.awaitResult(other.putAsync(key, "newer"));
    cluster.runFor(ofSeconds(101));
    cluster.awaitResult(other.putAsync(key, "new"));
  }

  private void assertSucceeds(CompletableFuture<Long> put) {
    cluster.runUntil(put::isDone);
    assertThat(put).isCompleted();
  }
}
