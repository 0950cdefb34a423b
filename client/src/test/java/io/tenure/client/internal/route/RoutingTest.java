package io.tenure.client.internal.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Simulation simulation = cluster.simulation;
  private final String key = cluster.getKey(0);

  @BeforeEach
  void acceptWrites() {
    cluster.script = attempt -> new Result.Written(cluster.attempts.size(), 0);
  }

  @Test
  void connectsOnlyToPrimariesInUseAndRunsNoTimerWhenIdle() {
    TenureClient client = cluster.connect();
    cluster.await(client.putAsync(key, "a"));
    cluster.await(client.putAsync(cluster.getKey(4), "a"));
    simulation.runFor(ofSeconds(10));
    long eventCount = simulation.getEventCount();
    simulation.runFor(Duration.ofMinutes(4));
    assertThat(simulation.getEventCount()).isEqualTo(eventCount);
    assertThat(client.getStatistics().connectionsOpened())
        .isEqualTo(Map.of("node-0:1", 1L, "node-4:1", 1L));

    simulation.runFor(Duration.ofMinutes(4));
    assertThat(cluster.nodes).allMatch(node -> node.connections.isEmpty());
    assertThat(cluster.await(client.putAsync(key, "b"))).isEqualTo(3);
    assertThat(client.getStatistics().connectionsReopened()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retriesAsSoonAsASecondaryIsPromoted(boolean killed) {
    TenureClient client = cluster.connect();
    cluster.await(client.putAsync(cluster.getKey(4), "a"));
    if (killed) {
      cluster.nodes.get(0).process.kill();
    } else {
      cluster.nodes.get(0).process.pause();
    }
    CompletableFuture<Long> put = client.putAsync(key, "a");
    simulation.runFor(ofMillis(killed ? 30 : 500));
    cluster.promoteNode(0, 1);
    long promotionNanos = simulation.getNanos();
    cluster.await(put);

    assertThat(cluster.getTimeSince(promotionNanos)).isLessThan(ofMillis(10));
    assertThat(client.getStatistics().connectionsOpened())
        .isEqualTo(Map.of("node-0:1", 1L, "node-1:1", 1L, "node-2:1", 1L, "node-4:1", 1L));
    assertThat(client.getStatistics().mapFetches()).isLessThanOrEqualTo(3);
  }

  @Test
  void findsThePrimaryWhenAllKnownReplicasAreRemoved() {
    TenureClient client = cluster.connect();
    cluster.nodes.subList(0, 3).forEach(node -> node.machine.losePower());
    cluster.promoteNode(0, 3);
    assertThat(cluster.await(client.putAsync(key, "a"))).isEqualTo(1);
  }

  @Test
  void limitsReconnectsWhileManyCallsWait() {
    TenureClient client = cluster.connect();
    cluster.nodes.get(0).process.kill();
    simulation.runFor(ofMillis(10));
    List<CompletableFuture<Long>> puts =
        IntStream.range(0, 1000).mapToObj(i -> client.putAsync(key, "a")).toList();
    assertThat(puts).allMatch(put -> cluster.awaitFailure(put) instanceof UnavailableException);
    assertThat(client.getStatistics().connectionAttempts()).isLessThan(20);
    assertThat(client.getStatistics().mapFetches()).isEqualTo(1);
  }

  @Test
  void keepsTheOrderOfPipelinedWritesAcrossARedirect() {
    TenureClient client = cluster.connect();
    cluster.promoteNode(0, 1);
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      puts.add(client.putAsync(key, new byte[20_000]));
      simulation.runFor(Duration.ofNanos(20_000));
    }
    assertThat(puts.stream().map(cluster::await).toList()).isSorted();
    assertThat(client.getStatistics().redirects()).isPositive();
  }

  @Test
  void doesNotPollANodeWithAStaleMapTwiceInARow() {
    ScriptedCluster unplaced = new ScriptedCluster(4);
    unplaced.script = attempt -> new Result.Written(7, 0);
    List<TenureClient> clients = Stream.generate(unplaced::connect).limit(300).toList();
    unplaced.nodes.get(0).cutOffFromManagers = true;
    unplaced.placePartitions();
    List<CompletableFuture<Long>> puts =
        clients.stream().map(client -> client.putAsync(unplaced.getKey(1), "a")).toList();
    unplaced.simulation.runFor(ofMillis(2_500));
    assertThat(puts).allMatch(put -> put.getNow(0L) == 7);
  }

  @Test
  void bypassesARelayThatAnswersOnlyProbes() {
    TenureClient client = connectWithRelayHint();
    long startNanos = simulation.getNanos();
    cluster.await(client.getAsync(key));

    assertThat(cluster.nodes.get(4).unansweredRelayedGetCount).isEqualTo(1);
    assertThat(cluster.getTimeSince(startNanos)).isLessThan(ofSeconds(3));
  }

  @Test
  void sendsARelayedGetToTheNewPrimaryAtOnce() {
    TenureClient client = connectWithRelayHint();
    cluster.nodes.get(0).process.pause();
    var get = client.getAsync(key);
    simulation.runFor(ofMillis(500));
    cluster.promoteNode(0, 1);
    long promotionNanos = simulation.getNanos();
    cluster.await(get);

    assertThat(cluster.nodes.get(4).unansweredRelayedGetCount).isEqualTo(1);
    assertThat(cluster.getTimeSince(promotionNanos)).isLessThan(ofMillis(10));
  }

  @Test
  void waitsForTheFirstPlacement() {
    ScriptedCluster unplaced = new ScriptedCluster(4);
    unplaced.script = attempt -> new Result.Written(7, 0);
    CompletableFuture<Long> put = unplaced.connect().putAsync(key, "a");
    unplaced.simulation.runFor(ofSeconds(1));
    unplaced.placePartitions();
    assertThat(unplaced.await(put)).isEqualTo(7);
  }

  @Test
  void refusesANodeOfAnotherCluster() {
    TenureClient client = cluster.connect();
    cluster.nodes.get(0).process.kill();
    cluster.nodes.get(0).start(new UUID(2, 2));
    simulation.runFor(ofMillis(10));
    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .hasFieldOrPropertyWithValue("code", TenureException.Code.WRONG_CLUSTER);
    assertThat(cluster.attempts).isEmpty();
  }

  @Test
  void sendsNothingToAnotherNodeAtThePrimarysAddress() {
    TenureClient client = cluster.connect();
    cluster.nodes.get(0).process.kill();
    cluster.nodes.get(0).start(new UUID(1, 1), /* claimedId= */ 5);
    simulation.runFor(ofMillis(10));

    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("target node id is 0");
    assertThat(cluster.attempts).isEmpty();
  }

  @Test
  void failsAtOnceWhenEveryEndpointRefuses() {
    Throwable failure =
        cluster.awaitFailure(cluster.connectAsync(ClientOptions.endpoints("node-0:2,node-1:2")));
    assertThat(failure)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("node-0:2: connection refused; node-1:2: connection refused");
    assertThat(cluster.getTimeSince(0)).isLessThan(ofMillis(50));
  }

  @Test
  void skipsSilentEndpoints() {
    cluster.nodes.subList(0, 3).forEach(node -> node.process.pause());
    for (int i = 0; i < 4; i++) {
      long startNanos = simulation.getNanos();
      cluster.await(
          cluster.connectAsync(ClientOptions.endpoints("node-0:1,node-1:1,node-2:1,node-3:1")));
      assertThat(cluster.getTimeSince(startNanos)).isLessThan(ofSeconds(1));
    }
    assertThat(cluster.awaitFailure(cluster.connectAsync(ClientOptions.endpoints("node-0:1"))))
        .hasMessageContaining("node-0:1: no response");
  }

  private TenureClient connectWithRelayHint() {
    cluster.script =
        attempt -> {
          attempt.connection().send(new RelayHint(key.getBytes(UTF_8), /* nodeId= */ 4));
          return new Result.NotFound(1);
        };
    TenureClient client =
        cluster.await(
            cluster.connectAsync(ScriptedCluster.createOptions().callTimeout(ofSeconds(30))));
    cluster.await(client.getAsync(key));
    return client;
  }

  @Test
  void learnsTheAddressOfRestartedPrimaryWithoutWaitingForMap() {
    TenureClient client = cluster.connect();
    cluster.await(client.putAsync(key, "a"));
    cluster.moveNode(1);
    cluster.promoteNode(0, 1);

    long startNanos = simulation.getNanos();
    cluster.await(client.putAsync(key, "b"));
    assertThat(cluster.getTimeSince(startNanos)).isLessThan(Duration.ofMillis(100));
  }
}
