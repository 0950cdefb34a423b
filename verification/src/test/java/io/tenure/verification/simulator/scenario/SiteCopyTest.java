package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.protocol.map.ClusterMode;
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
  private static final int LONG_LOG_KEY_COUNT = 10_500;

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
    SiteScenario sites = createLongLog();
    FeedCursor start =
        sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.fromEarliest())).cursor();
    sites.startStandby();
    assertThat(sites.pair.getStandby().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isEqualTo(3);

    sites.pair.switchOver();

    assertThat(sites.pair.getActive().getPrimary(0).getFirstRetainedIndex(0)).isEqualTo(1);
    FeedReader reader =
        sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.from(start)));
    assertThat(sites.readKeys(reader, LONG_LOG_KEY_COUNT))
        .hasSize(LONG_LOG_KEY_COUNT)
        .doesNotHaveDuplicates();
  }

  @Test
  void passesHistoryToFollowersSoonAfterItArrives() {
    SiteScenario sites = createLongLog();
    sites.pair.startStandby();
    SimulatedCluster standby = sites.pair.getStandby();
    sites.cluster.runUntil(() -> standby.getCount(Counters.Event.SNAPSHOTS_INSTALLED) > 0);
    sites.blockCopy(0);
    sites.cluster.runFor(Duration.ofSeconds(8));

    sites.cluster.healNetwork();

    sites.cluster.runUntil(() -> standby.getPrimary(0).getFirstRetainedIndex(0) == 1);
    sites.cluster.runUntil(
        () -> standby.getNodes().stream().allMatch(node -> node.getFirstRetainedIndex(0) == 1),
        Duration.ofSeconds(3));
  }

  /** Writes so many records to partition 0 that a standby starts from a snapshot. */
  private static SiteScenario createLongLog() {
    SiteScenario sites = new SiteScenario(spec -> spec.nodeSettings.journalSegmentBytes = 1 << 20);
    for (int first = 0; first < LONG_LOG_KEY_COUNT; first += 500) {
      sites.cluster.awaitResult(
          CompletableFuture.allOf(
              IntStream.range(first, first + 500)
                  .mapToObj(i -> sites.client.putAsync(sites.createKey(0, "key/" + i), "value"))
                  .toArray(CompletableFuture<?>[]::new)));
    }
    return sites;
  }

  @Test
  void continuesFromSnapshotThatOutlastsTheRetention() {
    SiteScenario sites =
        new SiteScenario(
            spec -> {
              spec.nodeSettings.retentionBytes = 1 << 10;
              spec.nodeSettings.journalSegmentBytes = 2 << 10;
              spec.nodeSettings.checkpointBytes = 4 << 10;
            });
    long endNanos = sites.cluster.getNanos() + Duration.ofSeconds(7).toNanos();
    var _ = repeatPut(sites, endNanos);
    sites.cluster.runFor(Duration.ofSeconds(1));
    sites.pair.startStandby();
    sites.pair.setLinkDelay(Duration.ofMillis(100));

    sites.cluster.runUntil(sites.pair::isStandbyClosed, Duration.ofSeconds(5));

    sites.cluster.runFor(Duration.ofSeconds(1));
    assertThat(sites.pair.getActive().getPrimary(0).getFirstRetainedIndex(0))
        .isGreaterThan(sites.cluster.getCommittedLog(0).getLastIndex() - 500);
  }

  private static CompletableFuture<Boolean> repeatPut(SiteScenario sites, long endNanos) {
    return sites.cluster.getNanos() >= endNanos
        ? CompletableFuture.completedFuture(true)
        : sites
            .client
            .putAsync(sites.createKey(0, "key"), new byte[500])
            .thenCompose(_ -> repeatPut(sites, endNanos));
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

  @Test
  void keepsUpWithTransactionsWithoutPause() {
    SiteScenario sites = SiteScenario.startSites();
    long endNanos = sites.cluster.getNanos() + Duration.ofSeconds(2).toNanos();

    sites.cluster.awaitResult(
        CompletableFuture.allOf(
            IntStream.range(0, 4)
                .mapToObj(i -> repeatTransaction(sites, "key/" + i, endNanos))
                .toArray(CompletableFuture<?>[]::new)));

    sites.cluster.runUntil(sites.pair::isStandbyCaughtUp, Duration.ofMillis(500));
  }

  private static CompletableFuture<Boolean> repeatTransaction(
      SiteScenario sites, String name, long endNanos) {
    return sites.cluster.getNanos() >= endNanos
        ? CompletableFuture.completedFuture(true)
        : sites
            .client
            .transaction()
            .put(sites.createKey(0, name), "value")
            .put(sites.createKey(1, name), "value")
            .commitWithResultAsync()
            .thenCompose(_ -> repeatTransaction(sites, name, endNanos));
  }

  @Test
  void copiesRestoredCluster() {
    SiteScenario sites = new SiteScenario(spec -> spec.baseIndex = 1L << 45);
    SimulatedCluster active = sites.pair.getActive();
    active.commitChanges(
        Change.newBuilder()
            .setRestore(
                RestoreChange.newBuilder().setExpectedId(active.getMap().getMode().restoreId()))
            .build());
    long version = sites.putKey(0, "key");

    sites.startStandby().pair.switchOver();

    assertThat(
            sites
                .cluster
                .awaitResult(sites.client.getAsync(sites.createKey(0, "key")))
                .orElseThrow()
                .version())
        .isEqualTo(version);
    assertThat(sites.putKey(0, "key")).isGreaterThan(version);
  }

  @Test
  void copiesLogFromBeforeTheUpgrade() {
    SiteScenario sites =
        new SiteScenario(spec -> spec.featureLevel = ClusterMode.PREVIOUS_FEATURE_LEVEL);
    Lock lock = sites.awaitLock(sites.client, "lock");
    sites.cluster.runFor(Duration.ofSeconds(5));
    sites.cluster.awaitResult(sites.pair.getActive().getOperator().finalizeUpgrade());

    sites.startStandby().pair.switchOver();

    sites.cluster.runFor(SiteScenario.MAX_LEASE_PERIOD.multipliedBy(2));
    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void copiesAgainAfterLosingEveryDisk() {
    SiteScenario sites = SiteScenario.startSites();
    commitTransaction(sites);
    sites.pair.awaitStandby();
    SimulatedCluster standby = sites.pair.getStandby();
    for (SimulatedNode node : standby.getNodes()) {
      node.losePower();
    }
    for (SimulatedNode node : standby.getNodes()) {
      node.wipeDisk();
      node.start();
    }
    sites.cluster.runFor(Duration.ofSeconds(3));

    for (int partition = 0; partition < 2; partition++) {
      assertThat(
              sites
                  .cluster
                  .awaitResult(
                      standby
                          .getOperator()
                          .recoverPartition(partition, /* holdersStopped= */ false))
                  .hasError())
          .isFalse();
    }

    sites.pair.switchOver();
    assertThat(sites.cluster.awaitResult(sites.client.getAsync(sites.createKey(0, "part"))))
        .isPresent();
    sites.awaitLock(sites.client, "lock");
  }

  @Test
  void reportsLagAfterRestartWithoutTheActiveSite() {
    SiteScenario sites = SiteScenario.startSites();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.cluster.runFor(Duration.ofSeconds(30));
    SimulatedCluster standby = sites.pair.getStandby();

    standby.getNodes().forEach(SimulatedNode::restart);
    sites.cluster.runFor(Duration.ofSeconds(3));

    AdminReply reply =
        sites.cluster.awaitResult(
            standby
                .getOperator()
                .sendRequest(
                    AdminRequest.newBuilder()
                        .setSite(SiteRequest.newBuilder().setStatus(true))
                        .build()));
    assertThat(reply.getSite().getPartitionsList())
        .hasSize(2)
        .allMatch(report -> report.getLagMillis() >= 30_000);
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
