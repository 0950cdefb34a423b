package io.tenure.core.manager.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.PartitionConfig;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement by the bytes of replicas and the capacities of disks. */
final class SpacePlacementTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest(name = "nodes={0} partitions={1} zones={2}")
  @CsvSource({"4,64,1", "6,64,3", "9,256,1", "24,512,3", "40,1024,1"})
  void relievesSmallDisksAndThenMovesNothing(int nodeCount, int partitionCount, int zoneCount) {
    for (int seed = 0; seed < 3; seed++) {
      PlannerFixture fixture =
          new PlannerFixture(new ClusterSettings(partitionCount, nodeCount), 1, zoneCount);
      SplittableRandom random = new SplittableRandom(seed);
      long[] sizes = random.longs(partitionCount, GIB / 10, 2 * GIB).toArray();
      long meanBytes = 3L * partitionCount / nodeCount * GIB;
      fixture.partitionBytes = partition -> sizes[partition];
      fixture.capacities = nodeId -> nodeId < nodeCount / 3 ? meanBytes * 3 / 4 : 3 * meanBytes;

      fixture.runFor(Duration.ofMinutes(3));
      int copyCount = fixture.copyCount;
      fixture.replaceLeader();
      fixture.runFor(Duration.ofMinutes(3));

      assertThat(fixture.copyCount).isEqualTo(copyCount);
      for (int nodeId = 0; nodeId < nodeCount / 3; nodeId++) {
        assertThat(fixture.getStoredBytes(nodeId) / (meanBytes * 0.75)).isBetween(0.6, 0.86);
      }
      assertThat(copyCount).isLessThan(partitionCount / 2);
    }
  }

  @Test
  void fillsSmallNewNodeOnlyAsFarAsItsDiskAllows() {
    PlannerFixture fixture = createFixture(64, 3, 200 * GIB);
    fixture.capacities = nodeId -> nodeId == 3 ? 21 * GIB : 200 * GIB;

    fixture.addNodes(1);
    fixture.runFor(Duration.ofMinutes(5));

    assertThat(fixture.countTargets(3)).isEqualTo(15);
    assertThat(fixture.copyCount).isEqualTo(15);
  }

  @Test
  void sharesReplicasEquallyWithNodeAddedToFullCluster() {
    PlannerFixture fixture = createFixture(32, 3, 32 * GIB);
    fixture.runFor(Duration.ofMinutes(2));

    fixture.addNodes(1);
    fixture.runFor(Duration.ofMinutes(5));

    assertThat(IntStream.range(0, 4).map(fixture::countTargets)).containsOnly(24);
    assertThat(fixture.copyCount).isEqualTo(24);
  }

  @ParameterizedTest(name = "nodesPerHost={0} zones={1}")
  @CsvSource({"1,3", "2,1"})
  void sharesReplicasEquallyWithinZoneOrHost(int nodesPerHost, int zoneCount) {
    PlannerFixture fixture =
        new PlannerFixture(new ClusterSettings(128, 6), nodesPerHost, zoneCount);

    fixture.observeChange(
        fixture.cluster.addNode(nodesPerHost == 1 ? "other" : "host-0", "zone-0"));
    fixture.runUntilStable();

    assertThat(fixture.countTargets(6)).isEqualTo(42);
    assertThat(fixture.copyCount).isEqualTo(42);
  }

  @ParameterizedTest(name = "seconds={0}")
  @ValueSource(ints = {50, 90})
  void movesReplicasOnlyForLastingLossOfSpace(int seconds) {
    PlannerFixture fixture = createFixture(64, 4, 100 * GIB);

    fixture.capacities = nodeId -> nodeId == 0 ? 40 * GIB : 100 * GIB;
    fixture.runFor(Duration.ofSeconds(seconds));

    assertThat(fixture.copyCount > 0).isEqualTo(seconds > 60);
  }

  @Test
  void refusesDrainThatDoesNotFit() {
    PlannerFixture fixture = createFixture(64, 4, 66 * GIB);

    assertThat(findDrainRefusal(fixture, 3))
        .contains("48 replicas with 49152 MiB of disk", "6 replicas with 6144 MiB", "node-0 14");

    fixture.capacities = _ -> 70 * GIB;
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(findDrainRefusal(fixture, 3)).isNull();
    fixture.observeChange(fixture.cluster.setLifecycle(3, NodeLifecycle.DRAINING));
    fixture.runUntilStable();
    assertThat(fixture.countTargets(3)).isZero();
  }

  @Test
  void refusesDrainThatDoesNotFitItsZoneOrTheHeap() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(64, 6), 1, 3);
    fixture.partitionBytes = _ -> GIB;
    fixture.capacities = nodeId -> nodeId == 0 ? 50 * GIB : 1000 * GIB;
    fixture.runFor(Duration.ofSeconds(1));

    assertThat(findDrainRefusal(fixture, 3)).contains("node-0").doesNotContain("node-1");
    assertThat(findDrainRefusal(fixture, 1)).isNull();

    fixture.partitionHeapBytes = fixture.heapBytes / 40;
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(findDrainRefusal(fixture, 1)).isNotNull();
  }

  @Test
  void countsSharedVolumeOnce() {
    PlannerFixture fixture = new PlannerFixture(new ClusterSettings(64, 8), 2, 1);
    fixture.partitionBytes = _ -> GIB;
    fixture.volumeIds = nodeId -> nodeId / 2;
    fixture.capacities = _ -> 64 * GIB;
    fixture.runFor(Duration.ofSeconds(1));
    fixture.observeChange(fixture.cluster.setLifecycle(6, NodeLifecycle.DRAINING));

    assertThat(findDrainRefusal(fixture, 7)).isNotNull();
  }

  @ParameterizedTest(name = "drains={0}")
  @ValueSource(booleans = {false, true})
  void fillsNoDiskForDrainOrRepair(boolean drains) {
    PlannerFixture fixture = createFixture(64, 4, 60 * GIB);

    if (drains) {
      fixture.observeChange(fixture.cluster.setLifecycle(3, NodeLifecycle.DRAINING));
    } else {
      fixture.setLiveness(3, Liveness.DOWN);
    }
    fixture.runFor(Duration.ofMinutes(4));

    assertThat(IntStream.range(0, 3).map(fixture::countTargets))
        .allMatch(count -> count >= 56 && count <= (drains ? 57 : 58));
  }

  @Test
  void reversesMoveThatReceiverRefuses() {
    PlannerFixture fixture = createFixture(64, 3, 200 * GIB);
    fixture.completesJoins = false;
    fixture.addNodes(1);
    fixture.runFor(Duration.ofSeconds(2));
    List<Integer> partitions =
        fixture.state.getConfigsOfNode(3).stream().map(PartitionConfig::partition).toList();

    fixture.getPlanner().recordRefusals(3, partitions, fixture.getNanos());
    fixture.runFor(Duration.ofSeconds(2));
    fixture.getPlanner().recordRefusals(3, List.of(), fixture.getNanos());
    fixture.completesJoins = true;
    fixture.runFor(Duration.ofSeconds(50));

    assertThat(partitions).isNotEmpty();
    assertThat(fixture.state.getConfigsOfNode(3)).isEmpty();
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(fixture.countTargets(3)).isEqualTo(48);
  }

  @Test
  void movesManySmallReplicasAtOnce() {
    PlannerFixture fixture = createFixture(1024, 3, 10_000 * GIB);
    fixture.partitionBytes = _ -> 1000;
    fixture.completesJoins = false;

    fixture.addNodes(1);
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.countTargets(3)).isEqualTo(32 * fixture.settings.maxRebuildsPerNode);
  }

  private static @Nullable String findDrainRefusal(PlannerFixture fixture, int nodeId) {
    return fixture.getPlanner().findDrainRefusal(nodeId, fixture.getNanos());
  }

  /** Each partition has 1 GiB. */
  private static PlannerFixture createFixture(
      int partitionCount, int nodeCount, long capacityBytes) {
    PlannerFixture fixture =
        new PlannerFixture(new ClusterSettings(partitionCount, nodeCount), 1, 1);
    fixture.partitionBytes = _ -> GIB;
    fixture.capacities = _ -> capacityBytes;
    fixture.runFor(Duration.ofSeconds(1));
    return fixture;
  }
}
