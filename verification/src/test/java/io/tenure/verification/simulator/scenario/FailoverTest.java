package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The loss of a primary, of all managers and of all power, with production timeouts. */
class FailoverTest {
  private static final Duration PERIOD = Duration.ofSeconds(10);

  @Test
  void keepsLeasesAndConnectionsWhenPrimaryOf27PartitionsIsKilled() {
    failPrimaryWith80Leases(SimulatedNode::kill);
  }

  @Test
  void keepsLeasesAndConnectionsWhenPrimaryOf27PartitionsLosesPower() {
    failPrimaryWith80Leases(SimulatedNode::losePower);
  }

  @Test
  void expiresLockOfDeadHolderOnTimeThroughThreeFailovers() {
    assertLockExpiresOnTimeThroughFailovers(SimulatedCluster.startCluster(1));
  }

  @Test
  void expiresLockOnTimeThroughThreeFailoversOnTheSharedClock() {
    assertLockExpiresOnTimeThroughFailovers(
        SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.recordAges = false));
  }

  private static void assertLockExpiresOnTimeThroughFailovers(SimulatedCluster cluster) {
    LeaseTimeline leases = LeaseTimeline.observeLeases(cluster);
    SimulatedClient holder = cluster.connectClient();
    Lock lock = acquireLock(cluster, holder.getApi(), "lock");
    holder.losePower();
    CompletableFuture<Lock> contender =
        cluster
            .connectClient()
            .getApi()
            .acquireLockAsync(
                "lock", LockOptions.ttl(Duration.ofMinutes(1)).waitUpTo(Duration.ofMinutes(1)));

    for (int i = 0; i < 3; i++) {
      cluster.runFor(Duration.ofSeconds(1));
      SimulatedNode primary = cluster.getPrimary(0);
      primary.losePower();
      cluster.runUntil(() -> cluster.isServing(0));
      primary.start();
      cluster.awaitHealthy();
    }

    assertThat(cluster.getCount(Counters.Event.FAILOVERS)).isEqualTo(3);
    assertThat(contender).isNotDone();
    assertThat(cluster.awaitResult(contender).fencingToken()).isGreaterThan(lock.fencingToken());
    leases.assertExpiredOnTime(lock, PERIOD);
  }

  @Test
  void givesNoStaleAnswerWhenDeposedPrimaryResumes() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    SimulatedClient attachedHost = cluster.connectClient();
    TenureClient attached = attachedHost.getApi();
    TenureClient writer = cluster.connectClient().getApi();
    cluster.awaitResult(attached.putAsync("key", "old"));
    Lock lock = acquireLock(cluster, writer, "lock");
    SimulatedNode deposed = cluster.getPrimary(0);
    cluster.partitionNetwork(
        List.of(deposed, attachedHost),
        cluster.getServers().stream().filter(server -> !server.equals(deposed)).toList());
    deposed.pause();
    long newVersion = cluster.awaitResult(writer.putAsync("key", "new"));
    cluster.awaitResult(lock.releaseAsync());

    FrameRules.Rule requests =
        cluster
            .getFrameRules()
            .countFrames(FrameRules.selectFrames(attachedHost, deposed, FrameTypes.REQUEST));
    CompletableFuture<Optional<KeyValue>> read = attached.getAsync("key");
    CompletableFuture<Boolean> tokenCheck = attached.checkTokenAsync("lock", lock.fencingToken());
    CompletableFuture<Optional<Lock>> acquisition =
        attached.tryAcquireLockAsync("lock", LockOptions.defaults());
    CompletableFuture<Long> write = attached.putAsync("other", "value");
    deposed.resume();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(requests.getMatchCount()).isGreaterThanOrEqualTo(4);
    assertThat(deposed.isServing(0)).isTrue();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(deposed.isServing(0)).isFalse();
    assertThat(List.of(read, tokenCheck, acquisition, write))
        .as("calls to the deposed primary")
        .noneMatch(CompletableFuture::isDone);
    cluster.healNetwork();
    assertThat(cluster.awaitResult(read).map(KeyValue::version)).contains(newVersion);
    assertThat(cluster.awaitResult(tokenCheck)).isFalse();
    assertThat(cluster.awaitResult(acquisition)).isPresent();
    assertThat(cluster.awaitResult(write)).isGreaterThan(newVersion);
  }

  @Test
  void keepsAcknowledgedWritesAndLocksWhenEverythingLosesPower() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 8);
    SimulatedClient host = cluster.connectClient();
    Lock lock = acquireLock(cluster, host.getApi(), "lock");
    Map<String, Long> acknowledgedVersions = new TreeMap<>();
    for (int i = 0; i < 200; i++) {
      String key = "key-" + i;
      var _ =
          host.getApi()
              .putAsync(key, key)
              .thenAccept(version -> acknowledgedVersions.put(key, version));
      cluster.runFor(Duration.ofNanos(100_000));
    }

    host.losePower();
    cluster.getServers().forEach(SimulatedServer::losePower);
    assertThat(acknowledgedVersions)
        .as("acknowledged writes, with others in flight")
        .hasSizeBetween(100, 199);
    cluster.runFor(PERIOD.multipliedBy(2));
    cluster.getServers().forEach(SimulatedServer::start);
    cluster.awaitHealthy();

    TenureClient client = cluster.connectClient().getApi();
    assertThat(cluster.getCount(Counters.Event.RESTART_PROMOTIONS)).isEqualTo(8);
    assertThat(cluster.awaitResult(client.checkTokenAsync("lock", lock.fencingToken())))
        .as("the time without power does not count")
        .isTrue();
    acknowledgedVersions.forEach(
        (key, version) ->
            assertThat(cluster.awaitResult(client.getAsync(key)))
                .contains(new KeyValue(key, key.getBytes(StandardCharsets.UTF_8), version)));
    Lock next =
        cluster.awaitResult(
            client.acquireLockAsync(
                "lock", LockOptions.defaults().waitUpTo(PERIOD.plusSeconds(1))));
    assertThat(next.fencingToken()).isGreaterThan(lock.fencingToken());
  }

  @Test
  void servesWhileAllManagersAreDown() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 8);
    Lock lock = acquireLock(cluster, cluster.connectClient().getApi(), "lock");

    cluster.getManagers().forEach(SimulatedManager::losePower);
    TenureClient client = cluster.connectClient().getApi();
    CheckedReader reader = new CheckedReader(cluster, client);
    for (int partition = 0; partition < 8; partition++) {
      cluster.runFor(PERIOD);
      String key = cluster.findHashTag(partition);
      long version = cluster.awaitResult(client.putAsync(key, "value"));
      assertThat(cluster.awaitResult(client.getAsync(key)).map(KeyValue::version))
          .contains(version);
      cluster.awaitResult(acquireLock(cluster, client, key).releaseAsync());
      reader.awaitCaughtUp();
    }

    assertThat(lock.isHeld()).isTrue();
    cluster.getManagers().forEach(SimulatedManager::start);
    cluster.awaitManagerLeader();
    cluster.runFor(PERIOD);
    assertThat(cluster.getCount(Counters.Event.FAILOVERS)).isZero();
    assertThat(cluster.isHealthy()).isTrue();
  }

  private static void failPrimaryWith80Leases(Consumer<SimulatedNode> fault) {
    int partitionCount = 5 * 27;
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = 5;
              spec.partitionCount = partitionCount;
            });
    LeaseTimeline leases = LeaseTimeline.observeLeases(cluster);
    TenureClient client = cluster.connectClient().getApi();
    SimulatedNode primary = cluster.getPrimary(0);
    List<String> tags = IntStream.range(0, partitionCount).mapToObj(cluster::findHashTag).toList();
    tags.forEach(tag -> cluster.awaitResult(client.putAsync(tag, "value")));
    List<String> primaryTags =
        tags.stream()
            .filter(tag -> cluster.getPrimary(cluster.getPartition(tag)).equals(primary))
            .toList();
    assertThat(primaryTags).hasSize(27);
    List<Lock> locks =
        IntStream.range(0, 80)
            .mapToObj(i -> acquireLock(cluster, client, primaryTags.get(i % 27) + i))
            .toList();
    List<Lock> abandonedLocks = locks.subList(0, 20);
    cluster.runFor(Duration.ofSeconds(6));
    abandonedLocks.forEach(Lock::abandon);
    List<SimulatedMachine> survivors =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(primary))
            .map(SimulatedNode::getMachine)
            .toList();
    FrameRules.Rule handshakes =
        cluster
            .getFrameRules()
            .countFrames(
                frame -> frame.type() == FrameTypes.HELLO && survivors.contains(frame.target()));

    fault.accept(primary);
    cluster.runFor(PERIOD.multipliedBy(2));

    assertThat(cluster.getCount(Counters.Event.FAILOVERS)).isEqualTo(27);
    for (Lock lock : locks) {
      boolean renewed = !abandonedLocks.contains(lock);
      assertThat(lock.isHeld()).as("%s is held", lock.name()).isEqualTo(renewed);
      assertThat(cluster.awaitResult(client.checkTokenAsync(lock.name(), lock.fencingToken())))
          .isEqualTo(renewed);
    }
    abandonedLocks.forEach(lock -> leases.assertExpiredOnTime(lock, PERIOD));
    tags.forEach(tag -> assertThat(cluster.awaitResult(client.getAsync(tag))).isPresent());
    assertThat(handshakes.getMatchCount()).as("new connections to the other nodes").isZero();
  }

  private static Lock acquireLock(SimulatedCluster cluster, TenureClient client, String name) {
    return cluster.awaitResult(client.acquireLockAsync(name, LockOptions.ttl(PERIOD)));
  }
}
