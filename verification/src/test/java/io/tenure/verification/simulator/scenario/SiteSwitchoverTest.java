package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.protocol.map.SiteRole;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.SitePair;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S4 and S5: seals, and what continues across a switchover. */
class SiteSwitchoverTest {
  @Test
  void keepsLocksTokensAndCursorsInBothDirections() {
    SiteScenario sites = SiteScenario.startSites();
    Lock lock = sites.awaitLock(sites.client, "held");
    List<FeedReader> readers =
        IntStream.range(0, 60)
            .mapToObj(
                _ ->
                    sites.cluster.awaitResult(
                        sites.client.openFeedAsync(
                            FeedOptions.fromLatest().prefix(sites.createKey(0, "key")))))
            .toList();
    long token = lock.fencingToken();

    for (int round = 0; round < 2; round++) {
      sites.putKey(0, "key/before");
      sites.pair.switchOver();
      sites.putKey(0, "key/after");
      sites.cluster.runFor(SiteScenario.MAX_LEASE_PERIOD.multipliedBy(2));

      assertThat(lock.isHeld()).isTrue();
      sites.cluster.awaitResult(
          sites.client.putAsync("fenced", "value", PutOptions.defaults().fencedBy(lock)));
      Lock next = sites.awaitLock(sites.client, "other");
      assertThat(next.fencingToken()).isGreaterThan(token);
      token = next.fencingToken();
      sites.cluster.awaitResult(next.releaseAsync());
      for (FeedReader reader : readers) {
        assertThat(sites.readKeys(reader, 2))
            .containsExactly(sites.createKey(0, "key/before"), sites.createKey(0, "key/after"));
      }
    }
    assertThat(sites.cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
    assertThat(sites.cluster.getCount(Counters.Event.LOST_RECORD_ALARMS)).isZero();
  }

  @Test
  void appliesEachIncrementOnceAndStallsForUnderThreeSeconds() {
    SiteScenario sites = SiteScenario.startSites();
    SimulatedCluster standby = sites.pair.getStandby();
    var _ =
        sites
            .pair
            .getActive()
            .getOperator()
            .sendRequest(
                AdminRequest.newBuilder()
                    .setSite(SiteRequest.newBuilder().setSwitchover(5_000))
                    .build());

    for (long count = 1, remaining = 10; remaining > 0; count++) {
      long startNanos = sites.cluster.getNanos();
      assertThat(sites.cluster.awaitResult(sites.client.incrementAsync("counter", 1)).value())
          .isEqualTo(count);
      assertThat(Duration.ofNanos(sites.cluster.getNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(3));
      remaining -= standby.equals(sites.pair.getActive()) ? 1 : 0;
      assertThat(count).isLessThan(10_000);
    }
  }

  @Test
  void expiresKeyOnTimeAtTheOtherSite() {
    SiteScenario sites = SiteScenario.startSites();
    Duration ttl = Duration.ofSeconds(20);
    // The standby gets the record late, so only the source's age ends the TTL on time.
    sites.pair.cutLink();
    sites.cluster.awaitResult(
        sites.client.putAsync("key", "value", PutOptions.defaults().ttl(ttl)));
    long expiryNanos = sites.cluster.getNanos() + ttl.toNanos();
    sites.cluster.runFor(Duration.ofSeconds(5));
    sites.cluster.healNetwork();
    sites.pair.awaitStandby();
    sites.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    TenureClient client = sites.connectLocalClient(sites.pair.getActive());

    sites.cluster.runFor(Duration.ofNanos(expiryNanos - sites.cluster.getNanos()).minusMillis(100));
    assertThat(sites.cluster.awaitResult(client.getAsync("key"))).isPresent();
    sites.cluster.runFor(Duration.ofMillis(300));
    assertThat(sites.cluster.awaitResult(client.getAsync("key"))).isEmpty();
  }

  @Test
  void resumesAfterCancelledSeal() {
    SiteScenario sites = SiteScenario.startSites();
    SimulatedCluster active = sites.pair.getActive();
    sealWithoutStandby(sites);
    // One primary ends its own seal, and the other one that of its predecessor.
    active.getPrimary(0).restart();

    sites.cluster.runUntil(() -> SitePair.getState(active).role() == SiteRole.ACTIVE);
    sites.cluster.runUntil(() -> active.isServing(0) && active.isServing(1), Duration.ofSeconds(1));
    sites.putKey(0, "key");
    sites.putKey(1, "key");

    sites.cluster.healNetwork();
    sites.pair.awaitStandby();
    assertThat(sites.pair.getActive()).isEqualTo(active);
    sites.pair.switchOver();
  }

  @Test
  void appendsNothingAfterSealAtFailoverOrExpiry() {
    SiteScenario sites = SiteScenario.startSites();
    SimulatedCluster active = sites.pair.getActive();
    sites.cluster.awaitResult(
        sites.client.putAsync(
            sites.createKey(1, "key"), "value", PutOptions.defaults().ttl(Duration.ofSeconds(1))));
    sealWithoutStandby(sites);
    List<Long> sealIndexes = listLastIndexes(sites);

    active.getPrimary(0).restart();
    sites.cluster.runFor(Duration.ofSeconds(3));

    assertThat(listLastIndexes(sites)).isEqualTo(sealIndexes);
    assertThat(active.isServing(0)).isFalse();
    assertThat(active.getConfig(0).inSync()).hasSize(3).allMatch(active::isRunning);
  }

  private static List<Long> listLastIndexes(SiteScenario sites) {
    return IntStream.range(0, 2)
        .mapToObj(partition -> sites.cluster.getCommittedLog(partition).getLastIndex())
        .toList();
  }

  private static void sealWithoutStandby(SiteScenario sites) {
    sites.pair.cutLink();
    sites.pair.awaitCommand(sites.pair.getActive(), SiteRequest.newBuilder().setSwitchover(5_000));
    sites.cluster.runUntil(
        () ->
            IntStream.range(0, 2)
                .allMatch(
                    partition ->
                        sites.cluster.getCommittedLog(partition).getRecordsFrom(0).stream()
                            .anyMatch(record -> record.findSealId() != 0)));
  }
}
