package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.SiteRole;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.SitePair;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S6, S7, S9 and S10: a forced promotion, and the failback after it. */
class SitePromotionTest {
  /** Until then, the managers take the old site for running. */
  private static final Duration OLD_SITE_TIMEOUT = Duration.ofMillis(2_500);

  @Test
  void withholdsGrantsWhileOldSiteMayGrant() {
    SiteScenario sites = SiteScenario.startSites();
    TenureClient oldClient = sites.connectLocalClient(sites.pair.getActive());
    sites.pair.cutLink();
    Lock oldLock = sites.awaitLock(oldClient, "lock");
    sites.pair.promoteStandby();
    TenureClient newClient = sites.connectLocalClient(sites.pair.getActive());
    sites.pair.getActive().getPrimary(sites.cluster.getPartition("lock")).restart();

    sites.cluster.runFor(SiteScenario.MAX_LEASE_PERIOD.multipliedBy(2));
    assertThatThrownBy(() -> sites.cluster.awaitResult(sites.acquireLock(newClient, "lock")))
        .hasMessageContaining("confirm-stopped");
    assertThat(oldLock.isHeld()).isTrue();

    sites.cluster.healNetwork();
    Lock newLock = sites.awaitLock(newClient, "lock");
    assertThat(oldLock.isHeld()).isFalse();
    assertThat(newLock.fencingToken()).isGreaterThan(oldLock.fencingToken());
  }

  @Test
  void endsCopiedLeasesWithoutGrantingToTheirWaiters() {
    SiteScenario sites = SiteScenario.startSites();
    Lock lock = sites.awaitLock(sites.client, "lock");
    var _ =
        sites.client.acquireLockAsync(
            "lock", LockOptions.ttl(SiteScenario.MAX_LEASE_PERIOD).waitUpTo(Duration.ofMinutes(1)));
    sites.cluster.runFor(Duration.ofMillis(500));
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);

    sites.pair.promoteStandby();

    TenureClient client = sites.connectLocalClient(sites.pair.getActive());
    assertThatThrownBy(
            () ->
                sites.cluster.awaitResult(
                    client.putAsync(
                        "key",
                        "value",
                        PutOptions.defaults().fencedBy("lock", lock.fencingToken()))))
        .isInstanceOfSatisfying(
            TenureException.class,
            error -> assertThat(error.getCode()).isEqualTo(TenureException.Code.STALE_TOKEN));
  }

  @Test
  void grantsToNamedConsumerWhileGrantsAreWithheld() {
    SiteScenario sites = SiteScenario.startSites();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    TenureClient client = sites.connectLocalClient(sites.pair.getActive());
    sites.cluster.awaitResult(client.putAsync("key", "value"));

    FeedConsumer consumer =
        sites.cluster.awaitResult(
            new Consumers(client)
                .openInstanceAsync("exporter", ConsumerOptions.of(FeedOptions.fromEarliest())));

    assertThat(sites.cluster.awaitResult(consumer.pollAsync(Duration.ofSeconds(20))))
        .extracting(Change::key)
        .startsWith("key");
  }

  @Test
  void waitsForLeaseThatIsLongerThanTheLimit() {
    SiteScenario sites = new SiteScenario(_ -> {});
    Lock oldLock =
        sites.cluster.awaitResult(
            sites.client.acquireLockAsync(
                "lock", LockOptions.ttl(Duration.ofSeconds(60)).withoutRenewal()));
    long endNanos = sites.cluster.getNanos() + Duration.ofSeconds(60).toNanos();
    sites.startStandby();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    sites.pair.awaitCommand(
        sites.pair.getActive(), SiteRequest.newBuilder().setConfirmStopped(false));

    Lock newLock = sites.awaitLock(sites.connectLocalClient(sites.pair.getActive()), "lock");

    assertThat(sites.cluster.getNanos()).isGreaterThan(endNanos);
    assertThat(newLock.fencingToken()).isGreaterThan(oldLock.fencingToken());
  }

  @Test
  void reportsHoldoffOfLeaseThatIsLongerThanTheLimit() {
    SiteScenario sites = new SiteScenario(_ -> {});
    sites.cluster.awaitResult(
        sites.client.acquireLockAsync("lock", LockOptions.ttl(Duration.ofMinutes(10))));
    sites.startStandby();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    sites.cluster.runFor(OLD_SITE_TIMEOUT);

    assertThat(confirmStopped(sites, /* holdersStopped= */ false))
        .isEqualTo(Duration.ofMinutes(10));
    assertThat(confirmStopped(sites, /* holdersStopped= */ true)).isZero();
  }

  /** Returns the holdoff that the command prints. */
  private static Duration confirmStopped(SiteScenario sites, boolean holdersStopped) {
    AdminRequest request =
        AdminRequest.newBuilder()
            .setSite(SiteRequest.newBuilder().setConfirmStopped(holdersStopped))
            .build();
    AdminReply reply =
        sites.cluster.awaitResult(sites.pair.getActive().getOperator().sendRequest(request));
    assertThat(reply.getError().getMessage()).isEmpty();
    return Duration.ofMillis(
        reply.getSite().getLocal().getPartitions().getMaxHoldoffRemainingMillis());
  }

  @Test
  void writesBehindSentAcquisitionAtTheEndOfTheHoldoff() {
    assertPutPassesAcquisition(/* putDelayMillis= */ 0);
  }

  @Test
  void writesBehindRefusedAcquisitionAtTheEndOfTheHoldoff() {
    assertPutPassesAcquisition(/* putDelayMillis= */ 500);
  }

  private static void assertPutPassesAcquisition(int putDelayMillis) {
    SiteScenario sites = SiteScenario.startSites();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    TenureClient client = sites.connectLocalClient(sites.pair.getActive());
    sites.cluster.runFor(OLD_SITE_TIMEOUT);
    confirmStopped(sites, /* holdersStopped= */ false);
    sites.cluster.runFor(Duration.ofSeconds(1));

    CompletableFuture<Lock> acquisition = sites.acquireLock(client, "lock");
    sites.cluster.runFor(Duration.ofMillis(putDelayMillis));
    CompletableFuture<Long> put = client.putAsync("{lock}key", "value");
    sites.cluster.runFor(Duration.ofMillis(100));

    assertThat(put).isCompleted();
    assertThat(acquisition.exceptionNow())
        .isInstanceOfSatisfying(
            TenureException.class,
            error -> assertThat(error.getCode()).isEqualTo(TenureException.Code.UNAVAILABLE));
    // Without a later write, an acquisition waits for the end.
    assertThat(sites.cluster.awaitResult(sites.acquireLock(client, "lock")).isHeld()).isTrue();
  }

  @Test
  void endsRunningHoldoffOnceHoldersAreStopped() {
    SiteScenario sites = SiteScenario.startSites();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    TenureClient client = sites.connectLocalClient(sites.pair.getActive());
    sites.pair.awaitCommand(
        sites.pair.getActive(), SiteRequest.newBuilder().setConfirmStopped(false));
    long confirmationNanos = sites.cluster.getNanos();
    sites.cluster.runFor(Duration.ofSeconds(1));

    sites.pair.awaitCommand(
        sites.pair.getActive(), SiteRequest.newBuilder().setConfirmStopped(true));

    sites.awaitLock(client, "lock");
    assertThat(Duration.ofNanos(sites.cluster.getNanos() - confirmationNanos))
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void refusesOnlyCursorsThatHaveReadTheLostTail() {
    SiteScenario sites = SiteScenario.startSites();
    FeedReader oldReader =
        sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.fromEarliest()));
    sites.putKey(0, "kept");
    sites.readKeys(oldReader, 1);
    FeedCursor keptCursor = oldReader.cursor();
    sites.pair.awaitStandby();
    sites.pair.cutLink();
    sites.putKey(0, "lost");
    sites.readKeys(oldReader, 1);
    FeedCursor lostCursor = oldReader.cursor();

    sites.pair.promoteStandby();
    TenureClient client = sites.connectLocalClient(sites.pair.getActive());
    sites.cluster.awaitResult(client.putAsync(sites.createKey(0, "new"), "value"));

    assertThat(
            sites.readKeys(
                sites.cluster.awaitResult(client.openFeedAsync(FeedOptions.from(keptCursor))), 1))
        .containsExactly(sites.createKey(0, "new"));
    assertThatThrownBy(
            () ->
                sites.readKeys(
                    sites.cluster.awaitResult(client.openFeedAsync(FeedOptions.from(lostCursor))),
                    1))
        .isInstanceOfSatisfying(
            TenureException.class,
            error -> assertThat(error.getCode()).isEqualTo(TenureException.Code.CURSOR_EXPIRED));
  }

  @Test
  void savesTheLostTailAtFailback() {
    SiteScenario sites = SiteScenario.startSites();
    SimulatedCluster oldSite = sites.pair.getActive();
    FeedCursor start =
        sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.fromEarliest())).cursor();
    sites.putKey(0, "kept");
    sites.pair.awaitStandby();
    sites.pair.cutLink();
    LogRecord lost =
        Objects.requireNonNull(
            sites.cluster.getCommittedLog(0).findRecord(sites.putKey(0, "lost")));
    sites.pair.promoteStandby();
    sites.cluster.healNetwork();
    sites.cluster.runUntil(() -> SitePair.getState(oldSite).role() == SiteRole.RETIRED);
    sites.putKey(0, "new");

    sites.pair.failBack();
    sites.pair.switchOver();

    assertThat(oldSite.getNodes()).allMatch(node -> node.getLog(0).isSaved(lost));
    // The other partition has lost only its seal.
    assertThat(oldSite.getCount(Counters.Event.LOST_RECORD_ALARMS)).isEqualTo(3);
    assertThat(sites.cluster.awaitResult(sites.client.getAsync(sites.createKey(0, "lost"))))
        .isEmpty();
    assertThat(
            sites.readKeys(
                sites.cluster.awaitResult(sites.client.openFeedAsync(FeedOptions.from(start))), 2))
        .containsExactly(sites.createKey(0, "kept"), sites.createKey(0, "new"));
  }
}
