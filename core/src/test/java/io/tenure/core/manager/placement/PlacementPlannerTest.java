package io.tenure.core.manager.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.replication.HistoryState;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PlacementPlannerTest {
  @ParameterizedTest(name = "nodes={0} partitions={1} nodesPerHost={2} zones={3} scatterWidth={4}")
  @CsvSource({
    "3,1,1,1,16",
    "3,64,1,1,16",
    "3,4096,1,3,16",
    "4,64,1,1,16",
    "6,64,2,1,16",
    "6,256,1,2,16",
    "20,512,1,1,16",
    "150,64,1,1,16",
    "150,4096,1,3,16",
    "150,4096,5,1,16",
    "150,4096,1,1,6",
    "150,4096,1,5,0",
    "1000,16384,4,5,16"
  })
  void placesBalancedAndStable(
      int nodeCount, int partitionCount, int nodesPerHost, int zoneCount, int scatterWidth) {
    PlannerFixture fixture =
        new PlannerFixture(
            new ClusterSettings(partitionCount, nodeCount, scatterWidth, 7, true),
            nodesPerHost,
            zoneCount);
    fixture.runUntilStable();
    assertThat(fixture.cluster.getConfigs())
        .allMatch(
            config ->
                config.epoch() == 1 && config.generationIndex() == 7 && config.holdersStopped());
    assertFullyReplicated(fixture, Math.min(3, zoneCount));
    assertNearMean(fixture.getReplicaCounts(), 0.05);
    assertNearMean(fixture.getPrimaryCounts(), 0.05);
    assertThat(fixture.getPeerCounts().getMax())
        .isLessThanOrEqualTo(scatterWidth == 0 ? nodeCount : scatterWidth);
  }

  @ParameterizedTest(name = "slowCount={0}")
  @CsvSource({"1,30,32", "2,16,18", "3,11,13"})
  void returnsFewerPrimariesToNodeThatWasSlowRepeatedly(int slowCount, int minCount, int maxCount) {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(96, 3), 1, 1);
    for (int count = 0; count < slowCount; count++) {
      fixture.runFor(Duration.ofSeconds(10));
      fixture.reportSlowness(0);
    }
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.runFor(Duration.ofSeconds(1));
    fixture.setLiveness(0, Liveness.UP);

    fixture.runFor(Duration.ofMinutes(2));
    assertThat(fixture.state.getPrimaryCount(0)).isBetween(minCount, maxCount);
    fixture.runFor(Duration.ofHours(1));
    assertThat(fixture.state.getPrimaryCount(0)).isGreaterThanOrEqualTo(30);
  }

  @Test
  void waitsForThreeHosts() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(8, 4), 2, 1);
    assertThat(fixture.state.isPlaced()).isFalse();
    fixture.addNodes(1);
    fixture.runUntilStable();
    assertFullyReplicated(fixture, 1);
  }

  @ParameterizedTest(name = "nodes={0} added={1} partitions={2} zones={3}")
  @CsvSource({
    "3,1,64,1",
    "3,3,256,3",
    "6,1,256,1",
    "15,30,1024,1",
    "150,1,4096,1",
    "150,30,4096,3",
    "1000,10,16384,1"
  })
  void fillsNewNodesWithLittleMovement(
      int nodeCount, int addedCount, int partitionCount, int zoneCount) {
    PlannerFixture fixture =
        new PlannerFixture(new ClusterSettings(partitionCount, nodeCount), 1, zoneCount);
    fixture.addNodes(addedCount);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.replaceLeader();
    fixture.runUntilStable();
    assertFullyReplicated(fixture, zoneCount);
    assertNearMean(fixture.getReplicaCounts(), nodeCount + addedCount <= 17 ? 0.03 : 0.25);
    assertNearMean(fixture.getPrimaryCounts(), 0.15);
    assertThat((double) fixture.copyCount)
        .isLessThanOrEqualTo(1.25 * addedCount * fixture.getReplicaCounts().getAverage());
    assertThat(fixture.getPeerCounts().getAverage()).isLessThanOrEqualTo(16);
  }

  @Test
  void givesNewNodeNoPrimaryWhileItReceivesReplicas() {
    PlannerFixture fixture = createFixture(1024, 6);
    fixture.addNodes(1);
    fixture.runFor(Duration.ofSeconds(20));
    assertThat(countAssigned(fixture, 6)).isBetween(50L, 400L);
    assertThat(fixture.state.getPrimaryCount(6)).isZero();
  }

  @Test
  void waitsForNodesDuringOutageBeforeRepairingBlockedPartitions() {
    PlannerFixture fixture = createFixture(512, 20);
    for (int nodeId = 0; nodeId < 10; nodeId++) {
      fixture.setLiveness(nodeId, Liveness.DOWN);
    }
    fixture.runFor(Duration.ofSeconds(29));
    assertThat(fixture.copyCount).isZero();
    fixture.runFor(Duration.ofSeconds(3));
    assertThat(fixture.copyCount).isPositive();
  }

  @Test
  void repairsPartitionAtOnceAfterForcedRecoveryDuringOutage() {
    PlannerFixture fixture = createFixture(512, 20);
    List<Integer> assigned = fixture.state.getConfig(0).assigned();
    int survivorId = assigned.getLast();
    evictNode(fixture, 0, survivorId);
    IntStream.range(0, 20)
        .filter(nodeId -> nodeId != survivorId && (nodeId < 6 || assigned.contains(nodeId)))
        .forEach(nodeId -> fixture.setLiveness(nodeId, Liveness.DOWN));
    ForcedRecovery.Builder recovery =
        ForcedRecovery.newBuilder()
            .setBaseEpoch(fixture.state.getConfig(0).epoch())
            .setMember(ManagerMessages.toMemberId(fixture.state.getMember(survivorId)));
    fixture.observeChange(
        fixture.cluster.applyChanges(
            List.of(Change.newBuilder().setForcedRecovery(recovery).build())));
    assertThat(fixture.state.getConfig(0).primary().nodeId()).isEqualTo(survivorId);

    fixture.runFor(Duration.ofSeconds(2));

    assertThat(assigned.containsAll(fixture.state.getConfig(0).assigned())).isFalse();
  }

  @Test
  void doesNotOverloadZoneOfOneNode() {
    PlannerFixture fixture = createFixture(256, 12);
    fixture.observeChange(fixture.cluster.addNode("other-host", "other-zone"));
    fixture.runUntilStable();
    assertNearMean(fixture.getReplicaCounts(), 0.03);
  }

  @ParameterizedTest(name = "nodes={0} partitions={1}")
  @CsvSource({"6,64", "150,4096"})
  void rebuildsOnlyAfterDelay(int nodeCount, int partitionCount) {
    PlannerFixture fixture = createFixture(partitionCount, nodeCount);
    long lostCount = countAssigned(fixture, 0);
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.runFor(Duration.ofSeconds(59));
    assertThat(fixture.copyCount).isZero();
    fixture.runUntilStable();
    assertFullyReplicated(fixture, 1);
    assertThat((long) fixture.copyCount).isBetween(lostCount, lostCount * 5 / 4);
    assertThat(fixture.getPeerCounts().getMax()).isLessThanOrEqualTo(16);
  }

  @ParameterizedTest(name = "zones={0}")
  @ValueSource(strings = {"abbbccc", "aabbbccc", "aabbccc", "abbb", "aaaaaaaa"})
  void movesNoReplicaDuringRestart(String zones) {
    PlannerFixture fixture = createFixture(64, 3);
    for (int index = 0; index < zones.length(); index++) {
      fixture.observeChange(
          fixture.cluster.addNode("other-host-" + index, "other-" + zones.charAt(index)));
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.observeChange(fixture.cluster.setLifecycle(nodeId, NodeLifecycle.DRAINING));
    }
    fixture.runUntilStable();
    fixture.runFor(Duration.ofMinutes(5));
    fixture.copyCount = 0;

    for (int nodeId = 3; nodeId < fixture.state.getNodeCount(); nodeId++) {
      fixture.setLiveness(nodeId, Liveness.DOWN);
      fixture.runFor(Duration.ofSeconds(50));
      fixture.setLiveness(nodeId, Liveness.UP);
      fixture.runFor(Duration.ofMinutes(2));
      assertThat(fixture.copyCount).as("copies after the restart of node %d", nodeId).isZero();
    }
  }

  @Test
  void countsNoEarlierWaitForAMoveAgainstARestartedNode() {
    PlannerFixture fixture = createFixture(8, 4);
    fixture.refusesFirstNode = _ -> true;
    fixture.observeChange(fixture.cluster.setLifecycle(1, NodeLifecycle.DRAINING));
    fixture.runFor(Duration.ofSeconds(60));
    long delayNanos = Duration.ofSeconds(60).toNanos();
    JoinProgress progress = new JoinProgress(fixture.state);
    assertThat(progress.findStalledNodes(delayNanos, 0).get(0)).isFalse();
    assertThat(progress.findStalledNodes(delayNanos, 6 * delayNanos).get(0)).isTrue();

    progress.onMapChanged(fixture.cluster.setLiveness(0, Liveness.DOWN));

    assertThat(progress.findStalledNodes(delayNanos, 6 * delayNanos + 1).get(0)).isFalse();
  }

  /** A node that stops in order leaves the in-sync sets before the managers declare it down. */
  @Test
  void countsNoEarlierWaitForAMoveAgainstAnEvictedNode() {
    PlannerFixture fixture = createFixture(8, 4);
    fixture.refusesFirstNode = _ -> true;
    fixture.observeChange(fixture.cluster.setLifecycle(1, NodeLifecycle.DRAINING));
    fixture.runFor(Duration.ofMinutes(6));
    PartitionConfig config =
        fixture.cluster.getConfigs().stream()
            .filter(other -> other.findInSync(0) != null && other.primary().nodeId() != 0)
            .findFirst()
            .orElseThrow();
    fixture.addNodes(1);

    evictNode(fixture, config.partition(), 0);
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(Plan.getTargets(fixture.state.getConfig(config.partition()))).contains(0);

    fixture.runFor(Duration.ofMinutes(5));
    assertThat(Plan.getTargets(fixture.state.getConfig(config.partition()))).doesNotContain(0);
  }

  @ParameterizedTest(name = "replacesLeader={0}")
  @ValueSource(booleans = {false, true})
  void keepsRestartingTargetWhileAnotherReplicaMoves(boolean replacesLeader) {
    PlannerFixture fixture = createFixture(64, 3);
    fixture.completesJoins = false;
    fixture.addNodes(1);
    fixture.runFor(Duration.ofSeconds(5));
    PartitionConfig config =
        fixture.cluster.getConfigs().stream().filter(Plan::hasSurplus).findFirst().orElseThrow();
    int nodeId =
        Plan.getTargets(config).stream()
            .filter(targetId -> targetId != 3 && targetId != config.primary().nodeId())
            .findFirst()
            .orElseThrow();

    fixture.setLiveness(nodeId, Liveness.DOWN);
    evictNode(fixture, config.partition(), nodeId);
    if (replacesLeader) {
      fixture.replaceLeader();
    }
    fixture.completesJoins = true;
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(Plan.getTargets(fixture.state.getConfig(config.partition()))).contains(nodeId);
  }

  /** The targets wait for the answer of every assigned node, so a down one stops the move. */
  @ParameterizedTest(name = "surplusHistory={0} surplusInSync={1} keepsDownNode={2}")
  @CsvSource({
    "COMPLETE,true,false",
    "COMPLETE,false,true",
    "MISSING,true,true",
    "LIMITED_BY_SPACE,true,true"
  })
  void keepsDownSurplusNodeOnlyIfNoInSyncReplicaHasWholeHistory(
      HistoryState surplusHistory, boolean surplusInSync, boolean keepsDownNode) {
    PlannerFixture fixture = createFixture(1, 3);
    List<Integer> oldNodeIds = fixture.state.getConfig(0).assigned();
    int primaryId = fixture.state.getConfig(0).primary().nodeId();
    List<Integer> surplusIds = oldNodeIds.stream().filter(nodeId -> nodeId != primaryId).toList();
    int runningId = surplusIds.getFirst();
    int downId = surplusIds.getLast();
    fixture.historyStates = _ -> HistoryState.MISSING;
    fixture.addNodes(2);
    surplusIds.forEach(
        nodeId ->
            fixture.observeChange(fixture.cluster.setLifecycle(nodeId, NodeLifecycle.DRAINING)));
    fixture.runUntilStable();
    assertThat(fixture.state.getConfig(0).inSync()).hasSize(5);

    fixture.completesJoins = false;
    fixture.setLiveness(downId, Liveness.DOWN);
    evictNode(fixture, 0, downId);
    if (!surplusInSync) {
      evictNode(fixture, 0, runningId);
    }
    fixture.historyStates = nodeId -> nodeId == runningId ? surplusHistory : HistoryState.MISSING;
    fixture.runUntilStable();

    assertThat(fixture.state.getConfig(0).assigned()).contains(runningId);
    assertThat(fixture.state.getConfig(0).assigned().contains(downId)).isEqualTo(keepsDownNode);
  }

  private static void evictNode(PlannerFixture fixture, int partition, int nodeId) {
    PartitionConfig config = fixture.state.getConfig(partition);
    fixture.observeChange(
        fixture.cluster.applyChanges(
            List.of(
                ClusterFixture.createProposal(
                        config,
                        config.primary(),
                        config.inSync().stream()
                            .filter(member -> member.nodeId() != nodeId)
                            .toList())
                    .build())));
    assertThat(fixture.state.getConfig(partition).findInSync(nodeId)).isNull();
  }

  @ParameterizedTest(name = "joinedPartitions={0}")
  @ValueSource(ints = {0, 4})
  void replacesNodeThatKeepsFailingBeforeItIsInSync(int joinedPartitionCount) {
    PlannerFixture fixture = createFixture(8, 4);
    fixture.refusesFirstNode = partition -> partition >= joinedPartitionCount;
    for (int cycle = 0; cycle < 12; cycle++) {
      assertThat(fixture.copyCount > 0).as("copies in cycle %d", cycle).isEqualTo(cycle > 10);
      fixture.setLiveness(0, Liveness.DOWN);
      fixture.runFor(Duration.ofSeconds(29));
      fixture.setLiveness(0, Liveness.UP);
      fixture.runFor(Duration.ofSeconds(1));
    }

    assertThat(fixture.cluster.getConfigs())
        .allMatch(config -> config.inSync().stream().filter(fixture.state::isHealthy).count() >= 3);
  }

  @Test
  void throttlesRebuildsAndSlowsDownAfterMassFailure() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(256, 12), 1, 3);
    fixture.completesJoins = false;
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.setLiveness(3, Liveness.DOWN);
    fixture.runFor(Duration.ofSeconds(230));
    assertThat(fixture.copyCount).isZero();
    fixture.runFor(Duration.ofSeconds(20));
    // The zone has two other nodes, and each receives one replica at a time.
    assertThat(fixture.copyCount).isEqualTo(2);
  }

  @Test
  void rebuildsAtOnceWhenFloorBlocksPartition() {
    PlannerFixture fixture = createFixture(256, 6);
    long blockedCount =
        fixture.cluster.getConfigs().stream()
            .filter(config -> config.assigned().containsAll(List.of(0, 1)))
            .count();
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.setLiveness(1, Liveness.DOWN);
    fixture.runFor(Duration.ofMillis(500));
    assertThat(blockedCount).isGreaterThan(fixture.settings.maxRebuildsPerNode);
    assertThat(fixture.cluster.getConfigs())
        .allMatch(config -> config.inSync().stream().allMatch(fixture.state::isHealthy));
  }

  @Test
  void rebuildsOnNearlyFullNodeOnlyIfPartitionIsBlocked() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(64, 3), 1, 1);
    fixture.fullNodeIds.addAll(List.of(3, 4));
    fixture.addNodes(2);
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.runFor(Duration.ofMinutes(5));
    assertThat(fixture.copyCount).isZero();

    fixture.fullNodeIds.remove(4);
    fixture.runUntilStable();
    assertThat(countAssigned(fixture, 3)).isZero();
    assertThat(countAssigned(fixture, 4)).isEqualTo(64);

    fixture.setLiveness(1, Liveness.DOWN);
    fixture.setLiveness(4, Liveness.DOWN);
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(countAssigned(fixture, 3)).isPositive();
  }

  @Test
  void reversesMoveWhenNewTargetFails() {
    PlannerFixture fixture = createFixture(64, 3);
    fixture.completesJoins = false;
    fixture.addNodes(1);
    fixture.runFor(Duration.ofSeconds(5));
    assertThat(countAssigned(fixture, 3)).isEqualTo(fixture.settings.maxRebuildsPerNode);
    fixture.setLiveness(3, Liveness.DOWN);
    fixture.runFor(Duration.ofSeconds(2));
    assertFullyReplicated(fixture, 1);
  }

  @Test
  void spreadsOverZonesAgainWhenZoneReturns() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(64, 6), 1, 3);
    fixture.settings.rebuildDelay = Duration.ZERO;
    List.of(0, 3).forEach(nodeId -> fixture.setLiveness(nodeId, Liveness.DOWN));
    fixture.runUntilStable();
    assertFullyReplicated(fixture, 2);
    List.of(0, 3).forEach(nodeId -> fixture.setLiveness(nodeId, Liveness.UP));
    fixture.runUntilStable();
    assertFullyReplicated(fixture, 3);
  }

  @Test
  void drainsNode() {
    PlannerFixture fixture = createFixture(256, 6);
    fixture.observeChange(fixture.cluster.setLifecycle(0, NodeLifecycle.DRAINING));
    fixture.runUntilStable();
    assertThat(countAssigned(fixture, 0)).isZero();
    assertFullyReplicated(fixture, 1);
    assertNearMean(fixture.getReplicaCounts(), 0.03);
  }

  @Test
  void drainsNodeWhilePeersAreInLongBackoff() {
    PlannerFixture fixture = createFixture(64, 4);
    for (int failureCount = 0; failureCount < 21; failureCount++) {
      fixture.setLiveness(1 + failureCount % 3, Liveness.DOWN);
      fixture.setLiveness(1 + failureCount % 3, Liveness.UP);
      fixture.runFor(Duration.ofSeconds(1));
    }
    fixture.observeChange(fixture.cluster.setLifecycle(0, NodeLifecycle.DRAINING));
    int primaryCount = fixture.state.getPrimaryCount(0);
    // A drain waits for primaryBalanceDelay, and not for the peers' penalties to decay.
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(fixture.state.getPrimaryCount(0)).isPositive().isEqualTo(primaryCount);
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(fixture.state.getPrimaryCount(0)).isZero();
    fixture.runFor(Duration.ofSeconds(50));
    assertThat(countAssigned(fixture, 0)).isZero();
  }

  @Test
  void returnsPrimariesWithBackoff() {
    PlannerFixture fixture = createFixture(64, 3);
    for (Map.Entry<Integer, Integer> delaySecondsByFailures :
        List.of(Map.entry(1, 5), Map.entry(2, 45), Map.entry(20, 120))) {
      fixture.runFor(Duration.ofMinutes(5));
      fixture.handoverCount = 0;
      for (int count = 0; count < delaySecondsByFailures.getKey(); count++) {
        fixture.setLiveness(0, Liveness.DOWN);
        fixture.setLiveness(0, Liveness.UP);
        fixture.runFor(Duration.ofSeconds(1));
      }
      fixture.runFor(Duration.ofSeconds(delaySecondsByFailures.getValue() - 2));
      assertThat(fixture.state.getPrimaryCount(0)).isZero();
      fixture.runUntilStable();
      assertThat(fixture.state.getPrimaryCount(0)).isEqualTo(21);
      assertThat(fixture.handoverCount).isEqualTo(21);
    }
  }

  @Test
  void returnsPrimariesGradually() {
    PlannerFixture fixture = createFixture(64, 3);
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.setLiveness(0, Liveness.UP);
    fixture.runFor(Duration.ofSeconds(15));
    assertThat(fixture.state.getPrimaryCount(0)).isBetween(10, 12);
    fixture.runFor(Duration.ofSeconds(11));
    assertThat(fixture.state.getPrimaryCount(0)).isEqualTo(21);
  }

  @Test
  void cancelsHandoverThatPrimaryDoesNotPerform() {
    PlannerFixture fixture = createFixture(64, 3);
    fixture.completesHandovers = false;
    fixture.setLiveness(0, Liveness.DOWN);
    fixture.setLiveness(0, Liveness.UP);
    fixture.runFor(Duration.ofSeconds(7));
    assertThat(fixture.cluster.getConfigs())
        .filteredOn(config -> config.handoverTarget() == 0)
        .hasSize(2);
    fixture.runFor(Duration.ofSeconds(7));
    assertThat(fixture.cluster.getConfigs()).noneMatch(config -> config.handoverTarget() == 0);
  }

  @Test
  void movesPrimariesForHotPartitionsOnlyOnceTheirNodesAreLoaded() {
    PlannerFixture fixture = createFixture(4096, 40);
    fixture.loopDelay = Duration.ofMillis(1);
    fixture.handoverCount = 0;
    Arrays.setAll(fixture.requestRates, partition -> 15 + 5000.0 / (partition + 1));
    fixture.runFor(Duration.ofSeconds(60));
    assertThat(fixture.handoverCount).isZero();

    fixture.loopDelay = Duration.ofMillis(50);
    fixture.congested = true;
    fixture.runFor(Duration.ofSeconds(60));
    int hotNodeId = fixture.state.getConfig(0).primary().nodeId();
    assertThat(fixture.state.getPrimaryCount(hotNodeId)).isLessThan(10);
  }

  @Test
  void movesOtherPrimariesAwayFromHotPartitionAndThenStops() {
    PlannerFixture fixture = createFixture(64, 3);
    Arrays.fill(fixture.requestRates, 500);
    fixture.requestRates[0] = 30_000;
    int hotNodeId = fixture.state.getConfig(0).primary().nodeId();
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(fixture.state.getConfig(0).primaryEpoch()).isEqualTo(1);
    assertThat(fixture.state.getPrimaryCount(hotNodeId)).isEqualTo(1);
    long version = fixture.state.getVersion();
    fixture.runFor(Duration.ofMinutes(10));
    assertThat(fixture.state.getVersion()).isEqualTo(version);
  }

  @Test
  void movesPrimariesAwayFromHostOfHotPartitionAndThenStops() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(4096, 150), 2, 3);
    Arrays.setAll(fixture.requestRates, partition -> 60 + 8_000.0 / (partition + 1));
    fixture.runFor(Duration.ofMinutes(2));
    int hotNodeId = fixture.state.getConfig(0).primary().nodeId();
    assertThat(fixture.state.getPrimaryCount(hotNodeId)).isEqualTo(1);
    assertThat(fixture.state.getPrimaryCount(hotNodeId ^ 1)).isZero();
    long version = fixture.state.getVersion();
    fixture.runFor(Duration.ofMinutes(10));
    assertThat(fixture.state.getVersion()).isEqualTo(version);
  }

  @Test
  void movesNoPrimaryWhenSkewedLoadRisesFallsOrGetsNewLeader() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(4096, 150), 2, 3);
    Arrays.setAll(fixture.requestRates, partition -> 60 + 16_000.0 / (partition + 1));
    fixture.runFor(Duration.ofMinutes(2));
    fixture.handoverCount = 0;

    for (double scale : List.of(0.3, 0.001, 1.0)) {
      Arrays.setAll(fixture.requestRates, partition -> scale * (60 + 16_000.0 / (partition + 1)));
      fixture.runFor(Duration.ofMinutes(1));
    }
    assertThat(fixture.handoverCount).isZero();

    fixture.replaceLeader();
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(fixture.handoverCount).isLessThan(100);
  }

  @Test
  void ignoresModestSkewAndShortBursts() {
    PlannerFixture fixture = createFixture(64, 3);
    Arrays.setAll(fixture.requestRates, partition -> 700.0 / (partition + 1));
    fixture.runFor(Duration.ofMinutes(5));
    fixture.requestRates[9] = 10_000;
    fixture.runFor(Duration.ofSeconds(3));
    fixture.requestRates[9] = 70;
    fixture.runFor(Duration.ofMinutes(5));
    assertThat(fixture.cluster.getConfigs()).allMatch(config -> config.epoch() == 1);
  }

  private static PlannerFixture createFixture(int partitionCount, int nodeCount) {
    return new PlannerFixture(new ClusterSettings(partitionCount, nodeCount), 1, 1);
  }

  private static long countAssigned(PlannerFixture fixture, int nodeId) {
    return fixture.cluster.getConfigs().stream()
        .filter(config -> config.assigned().contains(nodeId))
        .count();
  }

  /** Allows {@code fraction} of the mean plus one, because counts are integers. */
  private static void assertNearMean(IntSummaryStatistics counts, double fraction) {
    double deviation =
        Math.max(counts.getMax() - counts.getAverage(), counts.getAverage() - counts.getMin());
    assertThat(deviation).as("%s", counts).isLessThanOrEqualTo(fraction * counts.getAverage() + 1);
  }

  private static void assertFullyReplicated(PlannerFixture fixture, int zoneCount) {
    for (PartitionConfig config : fixture.cluster.getConfigs()) {
      List<NodeInfo> nodes =
          config.assigned().stream().map(fixture.state.getMap()::getNode).toList();
      assertThat(config.inSync()).hasSize(3).allMatch(fixture.state::isHealthy);
      assertThat(nodes).extracting(NodeInfo::host).hasSize(3).doesNotHaveDuplicates();
      assertThat(nodes.stream().map(NodeInfo::zone).distinct()).hasSize(zoneCount);
    }
  }
}
