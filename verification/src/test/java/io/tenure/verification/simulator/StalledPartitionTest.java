package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.Problem;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that stalls while two replicas work recovers within seconds. */
class StalledPartitionTest {
  private SimulatedCluster cluster;
  private TenureClient client;
  private SimulatedNode primary;
  private List<SimulatedNode> secondaries;

  @Test
  void evictsSecondaryThatRefusesConnections() {
    startCluster(_ -> {});
    SimulatedNode secondary = secondaries.getFirst();
    cluster.getFrameRules().dropFrames(selectConnections(primary, List.of(secondary)));

    assertSuccessWithin(2, this::startPut);

    assertThat(cluster.getPrimary(0)).isEqualTo(primary);
    assertThat(cluster.getSecondaries(0)).doesNotContain(secondary);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesPrimaryWithoutOutgoingConnections(boolean readsOnly) {
    startCluster(_ -> {});
    cluster.getFrameRules().holdFrames(selectConnections(primary, secondaries));
    cluster.runFor(Duration.ofMillis(500));

    assertSuccessWithin(6, readsOnly ? () -> client.getAsync("key") : this::startPut);

    long primaryEpoch = cluster.getConfig(0).primaryEpoch();
    cluster.runFor(Duration.ofMinutes(3));
    assertThat(cluster.getConfig(0).primaryEpoch()).isEqualTo(primaryEpoch);
    assertThat(getState()).isEqualTo(HealthState.DEGRADED);
    cluster.getFrameRules().removeRules();
    cluster.awaitHealthy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesPrimaryWhoseStateStoreHangs(boolean scans) {
    startCluster(spec -> spec.slowStateProbability = 1);
    primary.getDisk().setSyncStuck(true);
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      keys.add("uncached-" + index);
    }

    // A scan opens its view on the state writer, and a get uses a reader. Neither has a record.
    assertSuccessWithin(
        6,
        () ->
            scans
                ? client.scan("key").nextPageAsync()
                : CompletableFuture.allOf(
                    keys.stream().map(client::getAsync).toArray(CompletableFuture[]::new)));

    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getConfig(0).inSync()).doesNotContain(primary.getMember());
  }

  @Test
  void promotesLastSecondaryIfPrimaryCannotReachIt() {
    startCluster(_ -> {});
    stopLastSecondary();
    cluster.getFrameRules().holdFrames(selectConnections(primary, secondaries));

    assertSuccessWithin(6, this::startPut);
  }

  @Test
  void returnsNoPrimaryToNodeThatCannotReachItsLastPeer() {
    startCluster(spec -> spec.partitionCount = 6);
    stopLastSecondary();
    cluster.getFrameRules().holdFrames(selectConnections(primary, secondaries));
    for (int partition = 0; partition < 6; partition++) {
      var _ = client.putAsync(cluster.findHashTag(partition), "value");
    }
    cluster.runFor(Duration.ofSeconds(10));
    long promotionCount = cluster.getCount(Counters.Event.PROMOTIONS);

    cluster.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getCount(Counters.Event.PROMOTIONS)).isEqualTo(promotionCount);
  }

  @Test
  void addsSpareIfLastTwoMembersCannotReachEachOther() {
    startCluster(spec -> spec.nodeCount = 4);
    stopLastSecondary();
    cluster.partitionNetwork(List.of(primary), secondaries);

    assertSuccessWithin(15, this::startPut);
  }

  @Test
  void reportsStallAndSpacesPromotionsThatDoNotHelp() {
    startCluster(_ -> {});
    stopLastSecondary();
    cluster.partitionNetwork(List.of(primary), secondaries);
    var _ = startPut();
    long epoch = cluster.getConfig(0).epoch();

    cluster.runFor(Duration.ofMinutes(2));

    assertThat(getState()).isEqualTo(HealthState.UNAVAILABLE);
    assertThat(cluster.getConfig(0).epoch() - epoch).isLessThanOrEqualTo(5);
    cluster.healNetwork();
    assertSuccessWithin(6, this::startPut);
  }

  @Test
  void promotesNoMemberWhileAllDisksHang() {
    startCluster(_ -> {});
    cluster.getNodes().forEach(node -> node.getDisk().setSyncStuck(true));
    var _ = startPut();
    long epoch = cluster.getConfig(0).epoch();

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(getState()).isEqualTo(HealthState.UNAVAILABLE);
    assertThat(cluster.getConfig(0).epoch()).isEqualTo(epoch);
  }

  @Test
  void redirectsReadersOfPairThatIsCutOffFromTheOthers() {
    startCluster(spec -> spec.nodeCount = 4);
    List<SimulatedNode> pair = List.of(primary, secondaries.getFirst());
    cluster.partitionNetwork(
        pair, cluster.getServers().stream().filter(server -> !pair.contains(server)).toList());

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(pair).noneMatch(node -> node.findReplicas().isCurrent(0));
  }

  @Test
  void redirectsReadersOfRemovedReplicaWithoutManagerLink() {
    // The drain stops midway, so the node's peers stay connected for its other partitions.
    startCluster(
        spec -> {
          spec.partitionCount = 12;
          spec.managerSettings.maxRebuildsPerNode = 1;
        });
    SimulatedNode secondary = secondaries.getFirst();
    cluster.partitionNetwork(List.of(secondary), cluster.getManagers());
    cluster.addNode();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.awaitResult(cluster.getOperator().setLifecycle(secondary, NodeLifecycle.DRAINING));
    IntPredicate isRemoved =
        partition -> !cluster.getConfig(partition).assigned().contains(secondary.getNodeId());
    cluster.runUntil(() -> IntStream.range(0, 12).anyMatch(isRemoved));
    cluster.getNodes().getLast().kill();
    List<Integer> removedPartitions = IntStream.range(0, 12).filter(isRemoved).boxed().toList();

    cluster.runFor(Duration.ofSeconds(4));

    assertThat(removedPartitions).noneMatch(secondary.findReplicas()::isCurrent);
  }

  @Test
  void keepsReadersOfIdleSecondariesWithoutManagers() {
    startCluster(_ -> {});
    cluster.getManagers().forEach(SimulatedManager::kill);

    for (int count = 0; count < 400; count++) {
      cluster.runFor(Duration.ofMillis(50));
      assertThat(secondaries).allMatch(node -> node.findReplicas().isCurrent(0));
    }
  }

  @Test
  void redirectsReadersOfSecondaryThatMissesTheLastCommit() {
    startCluster(_ -> {});
    SimulatedNode secondary = secondaries.getFirst();
    cluster.awaitResult(startPut());
    cluster.getFrameRules().holdFrames(selectConnections(primary, List.of(secondary)));

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(secondary.getLog(0).getCommitIndex()).isLessThan(primary.getLog(0).getCommitIndex());
    assertThat(secondary.findReplicas().isCurrent(0)).isFalse();
  }

  /** The managers suppress one such node of three, but not two. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void redirectsReadersOfNodesWhoseLogReadsHang(int hungCount) {
    startCluster(_ -> {});
    FeedReader firstReader = cluster.awaitResult(client.openFeedAsync(FeedOptions.fromLatest()));
    FeedOptions options = FeedOptions.from(firstReader.cursor());
    firstReader.close();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.awaitResult(startPut());
    List<SimulatedNode> hungNodes = List.of(primary, secondaries.getFirst()).subList(0, hungCount);
    hungNodes.forEach(node -> node.getProcess().setWorkerStuck("journal-read", true));

    FeedReader reader = cluster.awaitResult(client.openFeedAsync(options));

    assertThat(cluster.awaitResult(reader.pollAsync(Duration.ofSeconds(4L * hungCount))))
        .hasValueSatisfying(batch -> assertThat(batch.changes()).hasSize(1));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(HealthReports.fetchReport(cluster).problems())
        .flatMap(Problem::servers)
        .containsAll(hungNodes.stream().map(SimulatedNode::getName).toList());
    hungNodes.forEach(node -> node.getProcess().setWorkerStuck("journal-read", false));
    cluster.awaitHealthy();
    cluster.runUntil(() -> primary.findReplicas().isCurrent(0));
  }

  @Test
  void movesWaitingClaimFromPrimaryThatIsCutOff() {
    startCluster(_ -> {});
    CompletableFuture<?> claim =
        client.claimNextAsync("{jobs}/", LockOptions.defaults().waitUpTo(Duration.ofMinutes(10)));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.partitionNetwork(
        List.of(primary),
        cluster.getServers().stream().filter(server -> !server.equals(primary)).toList());
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(primary));

    var _ = cluster.connectClient().getApi().putAsync("{jobs}/1", "value");

    cluster.runUntil(claim::isDone, Duration.ofSeconds(5));
    assertThat(claim).isCompleted();
  }

  @Test
  void resumesServingWhenMemberReturnsWithoutManagers() {
    startCluster(_ -> {});
    cluster.getManagers().forEach(SimulatedManager::kill);
    secondaries.getFirst().pause();
    var _ = startPut();
    cluster.runUntil(() -> !cluster.isServing(0), Duration.ofSeconds(3));

    secondaries.getFirst().resume();

    assertSuccessWithin(2, this::startPut);
  }

  private void startCluster(Consumer<ClusterSpec> customizer) {
    cluster = SimulatedCluster.startCluster(1, customizer);
    client = cluster.connectClient().getApi();
    cluster.awaitResult(startPut());
    cluster.runFor(Duration.ofSeconds(5));
    primary = cluster.getPrimary(0);
    secondaries = cluster.getSecondaries(0);
  }

  private void stopLastSecondary() {
    secondaries.getLast().kill();
    cluster.runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<?> startPut() {
    return client.putAsync("key", "value");
  }

  private HealthState getState() {
    return HealthReports.fetchReport(cluster).getState();
  }

  private void assertSuccessWithin(int maxSeconds, Supplier<CompletableFuture<?>> call) {
    long deadlineNanos = cluster.getNanos() + Duration.ofSeconds(maxSeconds).toNanos();
    boolean succeeded = false;
    while (!succeeded && cluster.getNanos() < deadlineNanos) {
      succeeded = cluster.awaitResult(call.get().handle((_, failure) -> failure == null));
    }
    assertThat(succeeded).as("a call has succeeded").isTrue();
    assertThat(cluster.getNanos()).as("time of success").isLessThan(deadlineNanos);
  }

  /** Selects the replication connections that {@code source} opens, but not those it accepts. */
  private static Predicate<SimulatedFrame> selectConnections(
      SimulatedNode source, List<SimulatedNode> targets) {
    return frame ->
        frame.source().equals(source.getMachine())
            && targets.stream().anyMatch(target -> frame.target().equals(target.getMachine()))
            && (frame.type() == FrameTypes.APPEND
                || frame.type() == FrameTypes.PING
                || (frame.type() == FrameTypes.HELLO
                    && Hello.decode(frame.body()).role() == Role.REPLICATION));
  }
}
