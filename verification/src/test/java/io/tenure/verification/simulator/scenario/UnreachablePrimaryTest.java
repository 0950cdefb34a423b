package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.ClientOptions;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that cannot reach a healthy primary goes through another node or gateway. */
class UnreachablePrimaryTest extends GatewayScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensAFeedFromTheLatestChange(boolean throughGateways) {
    putValue("earlier", "value");
    TenureClient client = connectWithoutPathToPrimary(throughGateways);
    FeedReader reader = cluster.awaitResult(client.openFeedAsync(FeedOptions.fromLatest()));
    putValue("later", "value");
    assertThat(pollChanges(reader)).map(Change::key).containsExactly("later");
  }

  /** As behind a forwarded port, the client reaches only a node that has no replica. */
  @Test
  void readsAFeedThroughAnotherNodeIfItReachesNoReplica() {
    putValue("earlier", "value");
    SimulatedNode forwarder = cluster.addNode();
    cluster.runFor(ofSeconds(5));
    SimulatedClient host =
        cluster.startClient(ClientOptions.endpoints(forwarder.getAddress().toString()));
    cluster.awaitResult(host.getConnection());
    List<SimulatedNode> replicas = new ArrayList<>(cluster.getSecondaries(0));
    replicas.add(cluster.getPrimary(0));
    assertThat(replicas).doesNotContain(forwarder);
    cluster.partitionNetwork(List.of(host), replicas);

    FeedReader reader =
        cluster.awaitResult(host.getApi().openFeedAsync(FeedOptions.fromEarliest()));
    assertThat(pollChanges(reader)).map(Change::key).containsExactly("earlier");
    putValue("later", "value");
    assertThat(pollChanges(reader)).map(Change::key).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watchesAKey(boolean throughGateways) {
    putValue("key", "earlier");
    TenureClient client = connectWithoutPathToPrimary(throughGateways);
    FeedReader watch = cluster.awaitResult(client.watchAsync(WatchOptions.key("key")));
    assertThat(pollChanges(watch)).map(Change::valueAsString).containsExactly("earlier");
    putValue("key", "later");
    assertThat(pollChanges(watch)).map(Change::valueAsString).containsExactly("later");
  }

  /** One of the two secondaries is the forwarder. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsItsLockWhenASecondaryFallsSilent(int secondaryIndex) {
    SimulatedClient host = cluster.connectClient();
    cluster.partitionNetwork(List.of(host), List.of(cluster.getPrimary(0)));
    Lock lock = cluster.awaitResult(host.getApi().acquireLockAsync("lock"));
    cluster.runFor(ofSeconds(10));

    SimulatedNode secondary = cluster.getSecondaries(0).get(secondaryIndex);
    cluster.partitionNetwork(List.of(host), List.of(secondary));
    for (int second = 0; second < 15; second++) {
      cluster.runFor(ofSeconds(1));
      assertThat(lock.timeLeft()).isGreaterThan(ofSeconds(2));
    }
  }

  private TenureClient connectWithoutPathToPrimary(boolean throughGateways) {
    SimulatedClient host =
        throughGateways ? connectWorker(cluster.getGateways()) : cluster.connectClient();
    cluster.partitionNetwork(
        List.of(throughGateways ? cluster.getGateways().getFirst() : host),
        List.of(cluster.getPrimary(0)));
    return host.getApi();
  }

  private List<Change> pollChanges(FeedReader reader) {
    List<Change> changes;
    do {
      changes = cluster.awaitResult(reader.pollAsync(ofSeconds(10))).orElseThrow().changes();
    } while (changes.isEmpty());
    return changes;
  }
}
