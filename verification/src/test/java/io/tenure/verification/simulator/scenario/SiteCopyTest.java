package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.SitePair;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S1 and S2: what a standby appends, and when it can be promoted. */
class SiteCopyTest {
  @Test
  void copiesEachRecordWithinTheLinkDelayAndOneTick() {
    SiteScenario sites = SiteScenario.startSites();
    for (int i = 0; i < 20; i++) {
      sites.putKey(i % 2, "key/" + i);
      sites.cluster.runUntil(sites.pair::isStandbyCaughtUp, Duration.ofMillis(200));
    }
  }

  @Test
  void copiesTheHistoryBeforeItsSnapshot() {
    SiteScenario sites = new SiteScenario(spec -> spec.nodeSettings.journalSegmentBytes = 1 << 20);
    FeedCursor start =
        sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.fromEarliest())).cursor();
    int keyCount = 10_500;
    for (int first = 0; first < keyCount; first += 500) {
      sites.cluster.awaitResult(
          CompletableFuture.allOf(
              IntStream.range(first, first + 500)
                  .mapToObj(i -> sites.client.putAsync(sites.createKey(0, "key/" + i), "value"))
                  .toArray(CompletableFuture<?>[]::new)));
    }
    sites.startStandby();
    assertThat(sites.pair.getStandby().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isEqualTo(3);

    sites.pair.switchOver();

    FeedReader reader =
        sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.from(start)));
    assertThat(sites.readKeys(reader, keyCount)).hasSize(keyCount).doesNotHaveDuplicates();
  }

  @Test
  void promotesNoDecisionWithoutItsIntent() {
    SiteScenario sites = SiteScenario.startSites();
    sites.blockCopy(0);
    commitTransaction(sites);
    sites.cluster.runFor(Duration.ofSeconds(1));

    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();

    TenureClient client = sites.connectLocalClient(sites.pair.getActive());
    for (int partition = 0; partition < 2; partition++) {
      assertThat(sites.cluster.awaitResult(client.getAsync(sites.createKey(partition, "part"))))
          .isEmpty();
    }
  }

  @Test
  void refusesPromotionUntilEveryLogHasPassedTheLastSnapshot() {
    SiteScenario sites =
        new SiteScenario(
                spec -> {
                  spec.nodeSettings.retention = Duration.ofSeconds(2);
                  spec.nodeSettings.checkpointInterval = Duration.ofMillis(200);
                })
            .startStandby();
    sites.pair.cutLink();
    commitTransaction(sites);
    long decisionIndex = sites.cluster.getCommittedLog(1).getLastIndex();
    sites.cluster.runFor(Duration.ofSeconds(12));
    while (sites.pair.getActive().getPrimary(1).getFirstRetainedIndex(1) <= decisionIndex) {
      sites.putKey(1, "filler".repeat(100));
      sites.cluster.runFor(Duration.ofMillis(100));
    }
    sites.cluster.healNetwork();
    sites.blockCopy(0);
    sites.cluster.runUntil(
        () -> sites.pair.getStandby().getCount(Counters.Event.SNAPSHOTS_INSTALLED) >= 3);
    sites.cluster.runFor(Duration.ofSeconds(5));

    assertThat(
            sites.pair.runCommand(
                sites.pair.getStandby(), SiteRequest.newBuilder().setPromote(true)))
        .isFalse();

    sites.cluster.healNetwork();
    sites.pair.awaitStandby();
    sites.pair.promoteStandby();
    assertThat(sites.cluster.awaitResult(sites.client.getAsync(sites.createKey(0, "part"))))
        .isPresent();
  }

  @Test
  void readsEndPositionsAfterTheSnapshots() {
    SiteScenario sites = new SiteScenario(_ -> {});
    sites.pair.startStandby();
    SimulatedCluster standby = sites.pair.getStandby();
    sites.cluster.runUntil(() -> SitePair.getState(standby).closureRound() % 4 == 1);
    sites.blockCopy(0);
    sites.cluster.runFor(Duration.ofSeconds(5));

    assertThat(sites.pair.isStandbyClosed()).isFalse();
  }

  @Test
  void movesReplicasWhileTheActiveSiteIsIdle() {
    SiteScenario sites = SiteScenario.startSites();
    sites.putKey(0, "key");
    SimulatedCluster standby = sites.pair.getStandby();
    SimulatedNode drained = standby.getPrimary(0);
    standby.addNode();
    sites.cluster.runFor(Duration.ofSeconds(1));

    sites.cluster.awaitResult(standby.getOperator().setLifecycle(drained, NodeLifecycle.DRAINING));

    sites.cluster.runUntil(
        () -> drained.getLog(0).getLastIndex() == 0 && drained.getLog(1).getLastIndex() == 0);
    sites.putKey(0, "later");
    sites.pair.awaitStandby();
  }

  private static void commitTransaction(SiteScenario sites) {
    sites.cluster.awaitResult(
        sites
            .client
            .transaction()
            .put(sites.createKey(0, "part"), "value")
            .put(sites.createKey(1, "part"), "value")
            .commitWithResultAsync());
  }
}
