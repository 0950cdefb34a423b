package io.tenure.core.manager.classifier;

import static io.tenure.core.manager.classifier.NodeState.HEALTHY;
import static io.tenure.core.manager.classifier.NodeState.NO_PRIMARIES;
import static io.tenure.core.manager.classifier.NodeState.OUT_OF_SYNC;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.proto.MemberId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster has 20 nodes, and so a budget of two. */
class NodeClassifierTest {
  private static final int NODE_COUNT = 20;

  private final ClassifierFixture fixture = new ClassifierFixture(NODE_COUNT);

  @Test
  void takesPrimariesFromSlowNodeBeforeEvictingIt() {
    fixture.setDelay(3, 40);
    fixture.runFor(1900);
    assertThat(fixture.getState(3)).isEqualTo(HEALTHY);
    fixture.runFor(200);
    assertThat(fixture.getState(3)).isEqualTo(NO_PRIMARIES);
    assertThat(fixture.listSlowIds(0)).isEmpty();
    fixture.runFor(2000);
    assertThat(fixture.getState(3)).isEqualTo(OUT_OF_SYNC);
    assertThat(fixture.listSlowIds(0)).containsExactly(3);

    fixture.setDelay(3, 1);
    fixture.runFor(1000);
    assertThat(fixture.getState(3)).isEqualTo(HEALTHY);
  }

  @ParameterizedTest
  @CsvSource({"60,4,HEALTHY", "60,1,OUT_OF_SYNC", "95,50,HEALTHY", "120,50,OUT_OF_SYNC"})
  void excusesModerateDelayOfNodeThatLacksCpuTime(
      int delayMillis, int loopDelayMillis, NodeState expected) {
    fixture.setDelay(3, delayMillis);
    fixture.getMeasurements(3).setLoopDelayNanos(MILLISECONDS.toNanos(loopDelayMillis));
    fixture.runFor(5000);
    assertThat(fixture.getState(3)).isEqualTo(expected);
  }

  @Test
  void findsNoNodeSlowWhileMostAre() {
    IntStream.range(0, 11).forEach(nodeId -> fixture.setDelay(nodeId, 80));
    fixture.runFor(5000);
    assertThat(fixture.listNodes(HEALTHY)).hasSize(NODE_COUNT);
  }

  @Test
  void comparesSyncingNodesOnlyWithEachOther() {
    IntStream.range(0, 3).forEach(nodeId -> fixture.setDelay(nodeId, 50));
    IntStream.range(3, NODE_COUNT).forEach(id -> fixture.getMeasurements(id).setSyncing(false));
    fixture.runFor(5000);
    assertThat(fixture.listNodes(HEALTHY)).hasSize(NODE_COUNT);
  }

  @Test
  void keepsBudgetWithItsHoldersWhenMoreNodesBecomeSlow() {
    fixture.setDelay(8, 40);
    fixture.setDelay(9, 40);
    fixture.runFor(5000);
    IntStream.range(0, 4).forEach(nodeId -> fixture.setDelay(nodeId, 90));
    fixture.runFor(10_000);
    assertThat(fixture.listNodes(OUT_OF_SYNC)).containsExactly(8, 9);
    assertThat(fixture.listNodes(HEALTHY)).hasSize(NODE_COUNT - 2);
  }

  @Test
  void givesSlowNodesShareToFarSlowerNode() {
    fixture.setDelay(8, 50);
    fixture.setDelay(9, 40);
    fixture.runFor(5000);
    fixture.setDelay(0, 500);
    fixture.runFor(5000);
    assertThat(fixture.listNodes(OUT_OF_SYNC)).containsExactly(0, 8);
  }

  @Test
  void evictsAcrossSlowLinkOnly() {
    fixture.getLink(1, 2).setDelayNanos(MILLISECONDS.toNanos(40));
    fixture.runFor(4100);
    assertThat(fixture.listSlowIds(1)).containsExactly(2);
    assertThat(fixture.listSlowIds(2)).containsExactly(1);
    assertThat(fixture.listSlowIds(3)).isEmpty();
    assertThat(fixture.listNodes(HEALTHY)).hasSize(NODE_COUNT);
  }

  @Test
  void blamesNodeWhoseLinksAreAllDelayed() {
    fixture.setDelay(0, 400);
    for (int peerId = 1; peerId < NODE_COUNT; peerId++) {
      fixture
          .getLink(0, peerId)
          .setDelayNanos(MILLISECONDS.toNanos(400))
          .setRoundTripNanos(MILLISECONDS.toNanos(400));
    }
    fixture.setStall(0, 1, 600, /* silent= */ true);
    fixture.runFor(5000);
    assertThat(fixture.listFailedIds(0)).isEmpty();
    assertThat(fixture.listSlowIds(0)).isEmpty();
    assertThat(fixture.listNodes(OUT_OF_SYNC)).containsExactly(0);
  }

  @Test
  void believesDelayedReporterIfLeaderMissesThePeerToo() {
    IntStream.range(1, NODE_COUNT).forEach(id -> fixture.setStall(0, id, 260, /* silent= */ true));
    fixture.getFacts(5).add(Fact.SILENT);
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(5);
  }

  @Test
  void evictsSilentNodesAtOnceAndBeyondBudget() {
    IntStream.range(1, 6).forEach(id -> fixture.setStall(0, id, 260, /* silent= */ true));
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(1, 2, 3, 4, 5);
    assertThat(fixture.listFailedIds(6)).isEmpty();
  }

  @Test
  void evictsRunningNodesWithinBudgetUntilTheyMakeNoProgress() {
    IntStream.range(1, 6).forEach(id -> fixture.setStall(0, id, 260, /* silent= */ false));
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(1, 2);

    // The evicted nodes hold up nothing any more, but have not rejoined.
    IntStream.range(1, 3).forEach(id -> fixture.setStall(0, id, 0, /* silent= */ false));
    fixture.runFor(1500);
    assertThat(fixture.listFailedIds(0)).isEmpty();

    IntStream.range(3, 6).forEach(id -> fixture.setStall(0, id, 3000, /* silent= */ false));
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(3, 4, 5);
  }

  @Test
  void givesSlowNodesShareToStuckNode() {
    fixture.setDelay(8, 40);
    fixture.setDelay(9, 40);
    fixture.runFor(5000);
    fixture.setStall(0, 1, 260, /* silent= */ false);
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(1);
    assertThat(fixture.listNodes(OUT_OF_SYNC)).containsExactly(8);
    assertThat(fixture.listNodes(NO_PRIMARIES)).containsExactly(9);
  }

  @Test
  void waitsForBusyNodeForLimitedTime() {
    fixture.getLink(0, 1).setBusy(true);
    fixture.getFacts(2).add(Fact.BUSY);
    IntStream.of(1, 2).forEach(id -> fixture.setStall(0, id, 3900, /* silent= */ false));
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).isEmpty();

    IntStream.of(1, 2).forEach(id -> fixture.setStall(0, id, 4000, /* silent= */ false));
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(1, 2);
  }

  @Test
  void failsNodeWhoseOwnJournalStallsUnlessItIsBusy() {
    IntStream.of(1, 2)
        .forEach(id -> fixture.getMeasurements(id).setJournalStallNanos(MILLISECONDS.toNanos(500)));
    fixture.getFacts(2).add(Fact.BUSY);
    fixture.runRound();
    assertThat(fixture.listFailedIds(1)).containsExactly(1);
    assertThat(fixture.listFailedIds(2)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10,0", "11,600"})
  void toleratesDelayOnlyIfMostNodesHaveHadOne(int delayedCount, int toleratedMillis) {
    for (int nodeId = 0; nodeId < delayedCount; nodeId++) {
      fixture.changeLinksTo(nodeId, link -> link.setPeakDelayNanos(MILLISECONDS.toNanos(200)));
    }
    fixture.setStall(0, 19, 500, /* silent= */ true);
    fixture.runRound();
    assertThat(fixture.getCondition().toleratedNanos())
        .isEqualTo(MILLISECONDS.toNanos(toleratedMillis));
    assertThat(fixture.listFailedIds(0)).hasSize(toleratedMillis == 0 ? 1 : 0);
  }

  @Test
  void keepsFlappingNodeOutUntilItRestarts() {
    for (int count = 0; count < 2; count++) {
      fixture.setStall(0, 1, 260, /* silent= */ true);
      fixture.runRound();
      fixture.setStall(0, 1, 0, /* silent= */ false);
      fixture.runFor(5000);
      assertThat(fixture.getState(1)).isEqualTo(count == 0 ? HEALTHY : OUT_OF_SYNC);
    }

    fixture.restartNode(1);
    fixture.runRound();
    assertThat(fixture.getState(1)).isEqualTo(HEALTHY);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "10,10", "11,0"})
  void suppressesImpairedNodesUnlessMostAre(int impairedCount, int suppressedCount) {
    IntStream.range(0, impairedCount).forEach(id -> fixture.getFacts(id).add(Fact.IMPAIRED));
    fixture.runRound();
    assertThat(fixture.listNodes(NO_PRIMARIES)).hasSize(suppressedCount);
  }

  @Test
  void leavesBudgetToOthersWhileNodesAreImpaired() {
    IntStream.of(1, 2).forEach(id -> fixture.getFacts(id).add(Fact.IMPAIRED));
    fixture.setDelay(3, 1200);
    fixture.setStall(0, 4, 260, /* silent= */ false);
    fixture.runFor(5000);
    assertThat(fixture.listNodes(OUT_OF_SYNC)).containsExactly(1, 2, 3);
    assertThat(fixture.listSlowIds(0)).containsExactly(1, 2, 3);
    assertThat(fixture.listFailedIds(0)).containsExactly(4);
  }

  @Test
  void evictsBusyNodesOnlyWithinBudget() {
    for (int nodeId = 1; nodeId < 6; nodeId++) {
      fixture.getLink(0, nodeId).setBusy(true);
      fixture.setStall(0, nodeId, 9000, /* silent= */ false);
    }
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).containsExactly(1, 2);
  }

  @Test
  void keepsSuppressionOfEarlierLeaderUntilItHasMeasured() {
    fixture.getFacts(4).add(Fact.SUPPRESSED);
    fixture.runFor(9000);
    assertThat(fixture.getState(4)).isEqualTo(NO_PRIMARIES);
    fixture.runFor(2000);
    assertThat(fixture.getState(4)).isEqualTo(HEALTHY);
  }

  @ParameterizedTest
  @CsvSource({"2,false,false", "3,true,false", "5,true,true"})
  void findsClusterWideCauses(int nodeCount, boolean common, boolean outage) {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      fixture.getFacts(nodeId).add(Fact.STALLED);
      fixture.getFacts(nodeId).add(Fact.MISSED);
      fixture.getFacts(nodeId).add(Fact.RECENTLY_FAILED);
    }
    fixture.runRound();
    assertThat(fixture.getCondition()).isEqualTo(new ClusterCondition(0, common, common, outage));
  }

  @Test
  void ignoresMeasurementsOfUnknownMembers() {
    IntStream.range(1, 4).forEach(id -> fixture.setStall(0, id, 5000, /* silent= */ true));
    fixture.getLink(0, 1).setPeer(MemberId.newBuilder().setNodeId(-1));
    fixture.getLink(0, 2).setPeer(MemberId.newBuilder().setNodeId(NODE_COUNT));
    fixture.getLink(0, 3).setPeer(MemberId.newBuilder().setNodeId(3).setIncarnation(7));
    fixture.runRound();
    assertThat(fixture.listFailedIds(0)).isEmpty();
  }
}
