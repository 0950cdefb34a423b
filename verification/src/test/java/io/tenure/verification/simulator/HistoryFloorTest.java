package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureException;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.map.ClusterMode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R23: what raises the history floor, and what readers get on each side of it. */
class HistoryFloorTest extends HistoryScenario {
  /** Makes a node delete its archive, but leaves it in sync. */
  private static final long SHORT_BYTES = RESERVE_BYTES * 3 / 2;

  HistoryFloorTest() {
    super(ClusterMode.MAX_FEATURE_LEVEL);
  }

  @Test
  void reportsHistoryOfStoppedUnmountedNodeAsUnavailable() {
    stopNodeWithLastCopy();
    SimulatedServer.Backup volume = primary.unmountVolume();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    primary.kill();
    // A client of release 0.2.0 takes any other state for a proof that the records are gone.
    FrameRules.Rule proofs =
        cluster
            .getFrameRules()
            .countFrames(
                frame ->
                    frame.type() == FrameTypes.FEED_NOTICE
                        && FeedNotice.decode(frame.body()).kind() == FeedNotice.Kind.HISTORY_MISSING
                        && !FeedNotice.decode(frame.body())
                            .hasGapState(FeedNotice.GapState.UNCONFIRMED));

    assertReadFails(FeedOptions.fromEarliest(), TenureException.Code.UNAVAILABLE);
    assertReadFails(FeedOptions.from(firstCursor), TenureException.Code.UNAVAILABLE);
    assertReadFails(FeedOptions.fromTime(Instant.EPOCH), TenureException.Code.UNAVAILABLE);
    assertThat(proofs.hasMatched()).isFalse();

    volume.restoreDisk();
    assertHistoryIsRestoredAfterStart();
  }

  @Test
  void answersByFloorOfSnapshotAfterRestartBesideDeadNode() {
    trimHistory(List.of(primary, secondary, secondaries.getLast()));
    List.of(primary, secondary, secondaries.getLast())
        .forEach(node -> node.setFreeBytes(AMPLE_BYTES));
    cluster.awaitResult(client.putAsync("order/2", "packed"));
    secondaries.forEach(node -> wipeNodes(List.of(node)));
    cluster.awaitHealthy();
    primary.losePower();
    cluster.runFor(Duration.ofSeconds(3));
    secondaries.forEach(SimulatedNode::restart);
    cluster.awaitResult(client.putAsync("order/3", "packed"));

    assertThat(readKeys(FeedOptions.fromEarliest())).containsExactly("order/2", "order/3");
    assertReadFails(FeedOptions.from(firstCursor), TenureException.Code.CURSOR_EXPIRED);
    assertReadFails(FeedOptions.fromTime(Instant.EPOCH), TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void keepsFloorWhileMemberHasHistory() {
    trimHistory(List.of(primary, secondary));

    assertThat(getFloor()).isOne();
    assertThat(readKeys(FeedOptions.fromEarliest())).containsExactly(FIRST_KEY);
  }

  @Test
  void keepsFloorAfterTrimOfOneNode() {
    secondaries.getLast().kill();
    trimHistory(List.of(primary));
    FrameRules.Rule rule = holdHistoryRequests();
    wipeNodes(List.of(secondary));
    rule.remove();
    cluster.runFor(SETTLE_TIME);
    assertThat(secondary.getFirstRetainedIndex(0)).isGreaterThan(1);

    assertThat(getFloor()).isOne();
  }

  @Test
  void raisesFloorBesideDeadNodeForMarksFromBeforeRestart() {
    trimHistory(List.of(primary, secondary));
    // The third replica leaves the in-sync set before any poll could raise the floor.
    cluster.getFrameRules().dropFrames(frame -> frame.type() == FrameTypes.HISTORY_REQUEST);
    List.of(secondaries.getLast(), spare).forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofSeconds(3));
    List.of(primary, secondary).forEach(SimulatedNode::losePower);
    cluster.getFrameRules().removeRules();
    List.of(primary, secondary).forEach(SimulatedNode::start);
    cluster.runFor(SETTLE_TIME);

    assertThat(getFloor()).isGreaterThan(150);
    assertThat(readKeys(FeedOptions.fromEarliest())).isEmpty();
  }

  @Test
  void raisesFloorPastGapThatIsOlderThanRetention() {
    replaceNodeWithLastCopy();
    assertThat(getFloor()).isOne();

    // The gap is 130 s old, and the next record 120 s, so no replica deletes a file.
    cluster.getSpec().nodeSettings.retention = Duration.ofSeconds(127);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getNodes()).allMatch(node -> node.getHistoryBounds(0).trimIndex() <= 1);
    assertThat(getFloor()).isGreaterThan(1);
    assertReadFails(FeedOptions.from(firstCursor), TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void raisesFloorPastGapThatOperatorDeclaresLost() {
    replaceNodeWithLastCopy();
    cluster.awaitResult(client.putAsync("order/2", "packed"));

    AdminReply reply = cluster.awaitResult(cluster.getOperator().declareHistoryLost(0));

    assertThat(reply.getHistoryFloor()).isEqualTo(secondary.getFirstRetainedIndex(0));
    assertThat(readKeys(FeedOptions.fromEarliest())).containsExactly("order/2");
    assertReadFails(FeedOptions.from(firstCursor), TenureException.Code.CURSOR_EXPIRED);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
    primary.start();
    cluster.runUntil(() -> primary.getLog(0).getLastIndex() == 0);
  }

  @Test
  void refusesDeclarationWhileHistoryIsBeingCopied() {
    replaceNodeWithLastCopy();
    holdHistoryRequests();
    primary.start();
    cluster.runFor(Duration.ofSeconds(5));

    AdminReply reply = cluster.awaitResult(cluster.getOperator().declareHistoryLost(0));

    assertThat(reply.getError().getMessage()).contains("still copying history");
    assertThat(getFloor()).isOne();
  }

  @Test
  void writesNoFloorRecordOnceIdlePartitionHasExpired() {
    cluster.getSpec().nodeSettings.retention = Duration.ofSeconds(16);
    cluster.runFor(Duration.ofMinutes(1));
    long lastIndex = cluster.getCommittedLog(0).getLastIndex();
    assertThat(getFloor()).isEqualTo(lastIndex + 1);
    FrameRules.Rule polls =
        cluster.getFrameRules().countFrames(frame -> frame.type() == FrameTypes.HISTORY_REQUEST);

    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getCommittedLog(0).getLastIndex()).isEqualTo(lastIndex);
    assertThat(polls.hasMatched()).isFalse();
  }

  private void trimHistory(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.setFreeBytes(SHORT_BYTES));
    cluster.runFor(SETTLE_TIME);
    assertThat(nodes).allMatch(node -> node.getFirstRetainedIndex(0) > 150);
  }

  private long getFloor() {
    return cluster.getCommittedLog(0).getFloorIndex();
  }
}
