package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.ClientOptions;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients and gateways follow the active site with their calls, holds, watches and readers. */
class SiteClientTest {
  enum Endpoints {
    OLD_SITE_NODES,
    NEW_SITE_NODES,
    OLD_SITE_GATEWAY
  }

  private final SiteScenario sites = new SiteScenario(spec -> spec.gatewayCount = 1).startStandby();
  private final SimulatedCluster cluster = sites.cluster;
  private final SimulatedCluster oldSite = sites.pair.getActive();
  private final SimulatedCluster newSite = sites.pair.getStandby();

  @ParameterizedTest
  @EnumSource
  void followsSwitchoversWithHoldWatchAndReader(Endpoints endpoints) {
    TenureClient client = connectClient(endpoints);
    Lock lock = sites.awaitLock(client, "lock");
    List<FeedReader> readers = openReaders(client);

    for (int i = 0; i < 3; i++) {
      sites.pair.switchOver();
      assertDelivery(client, readers, Duration.ofMillis(1_500));
      cluster.runFor(SiteScenario.MAX_LEASE_PERIOD);
      assertThat(lock.isHeld()).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void followsForcedPromotionAfterFreeze(Endpoints endpoints) {
    TenureClient client = connectClient(endpoints);
    List<FeedReader> readers = openReaders(client);
    sites.pair.awaitStandby();
    oldSite.getServers().forEach(server -> server.getMachine().freeze());
    spendTokens(client);

    sites.pair.promoteStandby();

    assertDelivery(client, readers, Duration.ofSeconds(4));
  }

  /** During the outage, the reader forwards its streams through its endpoints, at the standby. */
  @Test
  void readerContinuesAfterAnOutageOfTheActiveSite() {
    TenureClient client = connectClient(Endpoints.NEW_SITE_NODES);
    List<FeedReader> readers = openReaders(client);
    oldSite.getServers().forEach(SimulatedServer::losePower);
    cluster.runFor(Duration.ofSeconds(5));

    oldSite.getServers().forEach(SimulatedServer::restart);
    oldSite.awaitHealthy();

    assertDelivery(client, readers, Duration.ofSeconds(4));
  }

  @Test
  void callsActiveSiteAfterConnectingToStandby() {
    for (SimulatedNode node : newSite.getNodes()) {
      ClientOptions options = ClientOptions.endpoints(node.getAddress().toString());
      TenureClient client = cluster.awaitResult(cluster.startClient(options).getConnection());

      CompletableFuture<Long> put = client.putAsync(sites.createKey(0, "key"), "value");
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(put).isCompleted();
    }
  }

  @Test
  void findsStandbyThatOnlyTheMapLists() {
    TenureClient client = connectClient(Endpoints.OLD_SITE_NODES);
    oldSite.getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();

    CompletableFuture<Long> put = client.putAsync("key", "value");
    cluster.runFor(Duration.ofMillis(2_500)); // The poll starts after a stall of 2 s.

    assertThat(put).isCompleted();
  }

  @Test
  void findsListedStandbyThatIsNewerThanTheMap() {
    SiteScenario late = new SiteScenario(spec -> spec.partitionCount = 32);
    String endpoints = "a-node-0:7400,a-node-1:7400,a-node-2:7400,b-node-0:7400";
    TenureClient client =
        late.cluster.awaitResult(
            late.cluster.startClient(ClientOptions.endpoints(endpoints)).getConnection());
    // A client that keeps calling fetches no map, and its stalled calls spend its tokens.
    for (int i = 0; i < 2_000; i++) {
      String key = "key-" + i;
      late.cluster
          .getSimulation()
          .schedule(
              Duration.ofMillis(20L * i),
              () -> {
                var _ = client.getAsync(key);
              });
    }
    late.startStandby();
    late.pair.getActive().getServers().forEach(SimulatedServer::losePower);
    late.cluster.runFor(Duration.ofSeconds(5));
    late.pair.promoteStandby();

    CompletableFuture<Long> put = client.putAsync("key", "value");
    late.cluster.runFor(Duration.ofSeconds(2));

    assertThat(put).isCompleted();
  }

  @Test
  void tellsNewClientThatTheStandbyReachesNoActiveSite() {
    oldSite.getServers().forEach(SimulatedServer::losePower);
    oldSite.getGateways().forEach(SimulatedGateway::losePower);
    // The standby keeps the old map for as long as somebody polls it.
    newSite.getNodes().forEach(SimulatedServer::restart);
    cluster.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> connectClient(Endpoints.NEW_SITE_NODES))
        .hasMessageContaining("this site is not active");
  }

  @Test
  void refusesWithheldGrantWithoutDelayingLaterWrites() {
    oldSite.getServers().forEach(SimulatedServer::losePower);
    sites.pair.promoteStandby();
    TenureClient client = connectClient(Endpoints.NEW_SITE_NODES);
    long startNanos = cluster.getNanos();

    CompletableFuture<Lock> acquisition = sites.acquireLock(client, sites.createKey(0, "lock"));
    cluster.awaitResult(client.putAsync(sites.createKey(0, "key"), "value"));

    assertThatThrownBy(() -> cluster.awaitResult(acquisition))
        .hasMessageContaining("confirm-stopped");
    // Nor is an acquisition retried that no write follows.
    assertThatThrownBy(() -> cluster.awaitResult(sites.acquireLock(client, "lock")))
        .hasMessageContaining("confirm-stopped");
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void refusesLeaseAboveTheAgreedPeriod() {
    LockOptions options = LockOptions.ttl(SiteScenario.MAX_LEASE_PERIOD.plusMillis(1));

    assertThatThrownBy(() -> cluster.awaitResult(sites.client.acquireLockAsync("lock", options)))
        .hasMessageContaining("max_lease_period of 10000 ms");
  }

  private TenureClient connectClient(Endpoints endpoints) {
    ClientOptions options =
        switch (endpoints) {
          case OLD_SITE_NODES -> oldSite.createClientOptions();
          case NEW_SITE_NODES -> newSite.createClientOptions();
          case OLD_SITE_GATEWAY -> oldSite.createClientOptions(oldSite.getGateways());
        };
    return cluster.awaitResult(cluster.startClient(options).getConnection());
  }

  private List<FeedReader> openReaders(TenureClient client) {
    cluster.awaitResult(client.putAsync("key", "first"));
    FeedReader watch = cluster.awaitResult(client.watchAsync(WatchOptions.key("key")));
    sites.readKeys(watch, 1);
    return List.of(
        watch, cluster.awaitResult(client.openFeedAsync(FeedOptions.fromLatest().prefix("key"))));
  }

  private void spendTokens(TenureClient client) {
    for (int i = 0; i < 200; i++) {
      var _ = client.getAsync("other-" + i);
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private void assertDelivery(TenureClient client, List<FeedReader> readers, Duration timeout) {
    long startNanos = cluster.getNanos();
    cluster.awaitResult(client.putAsync("key", "next"));
    readers.forEach(reader -> assertThat(sites.readKeys(reader, 1)).containsExactly("key"));
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(timeout);
  }
}
