package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.gateway.forward.GatewayCounters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.LeaseIds;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every promise holds through a gateway, and a failed one costs its clients at most a second. */
class GatewayRulesTest extends GatewayScenario {
  private static final Duration MAX_STALL = ofSeconds(1);

  private final SimulatedClient workerHost = connectWorker(cluster.getGateways());
  private final TenureClient worker = workerHost.getApi();
  private final SimulatedGateway gateway = findUsedGateway();

  @ParameterizedTest
  @ValueSource(strings = {"kill", "power", "pause", "freeze", "nodes", "clients", "drain"})
  void movesWithinASecondAndKeepsItsLock(String fault) {
    Lock lock = cluster.awaitResult(worker.acquireLockAsync("lock", LockOptions.ttl(ofSeconds(3))));
    switch (fault) {
      case "kill" -> gateway.kill();
      case "power" -> gateway.losePower();
      case "pause" -> gateway.pause();
      case "freeze" -> gateway.freeze();
      case "nodes" -> cluster.partitionNetwork(List.of(gateway), cluster.getNodes());
      case "clients" -> cluster.partitionNetwork(List.of(gateway), List.of(workerHost));
      default -> gateway.shutDown();
    }

    cluster.runUntil(worker.putAsync("key", "value")::isDone, MAX_STALL);
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.awaitResult(directClient.getAsync("key"))).isPresent();
    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void rarelyRepeatsHandshakesWithANodeThatWaitsForAManagerLeader() {
    SimulatedNode primary = cluster.getPrimary(0);
    cluster.getManagers().forEach(SimulatedManager::pause);
    primary.kill();
    List<Predicate<SimulatedFrame>> selectors =
        List.of(
            FrameRules.selectFrames(primary, gateway, FrameTypes.REFUSAL),
            FrameRules.selectFrames(
                primary, cluster.getSecondaries(0).getFirst(), FrameTypes.REFUSAL));
    cluster.getManagers().getFirst().resume();
    primary.start();
    cluster.runFor(ofSeconds(3));
    List<FrameRules.Rule> refusals = selectors.stream().map(rules::countFrames).toList();

    for (int step = 0; step < 100; step++) {
      var _ = worker.renewLeaseAsync(LeaseIds.createLeaseId(0, 5));
      cluster.runFor(ofMillis(50));
    }

    assertThat(refusals).allSatisfy(rule -> assertThat(rule.getMatchCount()).isBetween(1, 20));
    cluster.getManagers().stream().skip(1).forEach(SimulatedManager::resume);
    cluster.awaitResult(worker.putAsync("key", "value"));
  }

  @Test
  void exitsOnceItsClientsHaveMoved() {
    gateway.shutDown();
    cluster.runUntil(() -> !gateway.isAlive(), ofMillis(200));
  }

  @Test
  void appliesNothingThatAGatewayForwardsAfterMinutesOfPause() {
    gateway.pause();
    cluster.awaitResult(worker.putAsync("key", "old"));
    putValue("key", "new");
    cluster.runFor(ofMinutes(3));
    FrameRules.Rule lateRequests = rules.countFrames(selectEnvelopes(gateway, FrameTypes.REQUEST));

    gateway.resume();
    cluster.runFor(ofSeconds(2));

    assertThat(lateRequests.hasMatched()).isTrue();
    assertThat(readValue(directClient, "key")).isEqualTo("new");
  }

  @Test
  void endsTheLockOfADeadWorkerOnTime() {
    cluster.awaitResult(worker.acquireLockAsync("lock", LockOptions.ttl(ofSeconds(3))));
    workerHost.losePower();
    cluster.runFor(ofMillis(3_500));
    assertThat(cluster.awaitResult(directClient.getLockInfoAsync("lock"))).isEmpty();
  }

  @Test
  void readsNoStaleValueFromAPrimaryThatWasFrozen() {
    SimulatedNode primary = cluster.getPrimary(0);
    TenureClient reader = connectWorker(List.of(gateway)).getApi();
    putValue("key", "old");
    for (int count = 0; count < 100; count++) {
      readValue(reader, "key");
      cluster.runFor(ofMillis(5));
    }
    primary.freeze();
    cluster.partitionNetwork(
        List.of(primary, gateway),
        cluster.getServers().stream().filter(server -> !server.equals(primary)).toList());
    putValue("key", "new");
    primary.unfreeze();

    CompletableFuture<Optional<KeyValue>> read = reader.getAsync("key");
    cluster.runFor(ofMillis(50));
    cluster.healNetwork();

    assertThat(cluster.awaitResult(read).orElseThrow().valueAsString()).isEqualTo("new");
  }

  @Test
  void opensNoNodeConnectionForAFurtherWorker() {
    cluster.awaitResult(worker.acquireLockAsync("lock", LockOptions.ttl(ofSeconds(3))));
    cluster.runFor(ofSeconds(20));
    FrameRules.Rule handshakes =
        rules.countFrames(
            frame ->
                frame.type() == FrameTypes.HELLO
                    && frame.target().equals(cluster.getPrimary(0).getMachine()));

    for (int index = 0; index < 50; index++) {
      TenureClient next = connectWorker(List.of(gateway)).getApi();
      cluster.awaitResult(next.acquireLockAsync("lock-" + index, LockOptions.ttl(ofSeconds(3))));
    }
    cluster.runFor(ofSeconds(5));

    assertThat(handshakes.getMatchCount()).isZero();
    assertThat(gateway.getGateway().measureUsage().clientCount()).isEqualTo(51);
  }

  @Test
  void refusesOnlyTheWorkerThatDoesNotRead() {
    checkUnreadResultsAreRefused(client -> client.getAsync("large"));
  }

  @Test
  void refusesTheAtomicReadsOfAWorkerThatDoesNotRead() {
    checkUnreadResultsAreRefused(client -> client.getAllAtomicallyAsync(List.of("large")));
  }

  private void checkUnreadResultsAreRefused(Function<TenureClient, CompletableFuture<?>> read) {
    putValue("large", "x".repeat(1 << 20));
    SimulatedClient slowHost = connectWorker(List.of(gateway));
    readValue(slowHost.getApi(), "large");
    cluster.blockLink(gateway, slowHost);
    List<? extends CompletableFuture<?>> reads =
        IntStream.range(0, 100).mapToObj(_ -> read.apply(slowHost.getApi())).toList();

    for (int round = 0; round < 20; round++) {
      cluster.runUntil(worker.putAsync("key", "x".repeat(10_000))::isDone, ofMillis(200));
      cluster.runFor(ofMillis(20));
      assertThat(gateway.getGateway().measureUsage().queuedBytes())
          .isLessThan(GATEWAY_MEMORY_BYTES / 3);
    }

    assertThat(getCount(gateway, GatewayCounters.Event.OVERLOAD_REFUSALS)).isPositive();
    cluster.healNetwork();
    cluster.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone));
    cluster.runFor(ofSeconds(1));
    assertThat(gateway.getGateway().measureUsage().queuedBytes()).isZero();
  }

  @Test
  void forwardsThroughANodeForADirectClientThatCannotReachThePrimary() {
    SimulatedClient host = cluster.connectClient();
    cluster.partitionNetwork(List.of(host), List.of(cluster.getPrimary(0)));
    long epoch = cluster.getConfig(0).primaryEpoch();

    cluster.awaitResult(host.getApi().putAsync("key", "value"));

    assertThat(readValue(host.getApi(), "key")).isEqualTo("value");
    assertThat(cluster.getConfig(0).primaryEpoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leavesAForwarderThatCannotReachThePrimaryEither(int secondaryIndex) {
    SimulatedClient host = cluster.connectClient();
    var primary = cluster.getPrimary(0);
    var secondaries = cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList();
    cluster.partitionNetwork(List.of(host, secondaries.get(secondaryIndex)), List.of(primary));
    long epoch = cluster.getConfig(0).primaryEpoch();

    cluster.awaitResult(host.getApi().putAsync("key", "value"));

    assertThat(cluster.getConfig(0).primaryEpoch()).isEqualTo(epoch);
  }

  private String readValue(TenureClient client, String key) {
    return cluster.awaitResult(client.getAsync(key)).orElseThrow().valueAsString();
  }

  private SimulatedGateway findUsedGateway() {
    cluster.awaitResult(worker.putAsync("first", ""));
    return cluster.getGateways().stream()
        .filter(candidate -> getCount(candidate, GatewayCounters.Event.REQUESTS) > 0)
        .findFirst()
        .orElseThrow();
  }

  @Override
  boolean usesReadLease() {
    return true;
  }
}
