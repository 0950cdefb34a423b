package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.history.HistoryReply;
import io.tenure.core.history.HistoryRequest;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** R23: neither a snapshot nor the deletion of a replica takes the last copy of the history. */
class HistoryDeletionTest extends HistoryScenario {
  HistoryDeletionTest() {
    super(ClusterMode.MAX_FEATURE_LEVEL);
  }

  @Test
  void copiesFromNodeThatWasUnassignedWhileUnmounted() {
    replaceNodeWithLastCopy();
    SimulatedServer.Backup volume = primary.unmountVolume();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getConfig(0).assigned()).doesNotContain(primary.getNodeId());
    assertThat(getHealth().action()).contains("declare-history-lost");
    primary.kill();
    volume.restoreDisk();

    assertHistoryIsRestoredAfterStart();

    assertThat(primary.getLog(0).getLastIndex()).isZero();
  }

  @Test
  void keepsOlderRangeThroughSnapshotAndRestart() {
    secondary.kill();
    cluster.awaitResult(client.putAsync("order/2", "packed"));
    cluster.runFor(Duration.ofSeconds(1));
    FrameRules.Rule rule = holdHistoryRequests();
    wipeNodes(secondaries.subList(1, 2));
    primary.losePower();
    rule.remove();
    secondary.start();
    cluster.runFor(SETTLE_TIME);
    assertThat(secondary.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    secondary.losePower();
    secondary.start();
    cluster.runFor(SETTLE_TIME);
    assertThat(secondary.getHistoryBounds(0).intactIndex()).isOne();

    assertHistoryIsRestoredAfterStart();

    // The other replicas have copied 20 MB.
    assertThat(secondary.getCounters().getCount(Counters.Event.HISTORY_CHUNKS_COPIED)).isOne();
  }

  @Test
  void keepsRecordsBeforeThoseThatRecoveriesMayHaveLost() {
    spare.kill();
    restartNodes(List.of(primary, secondary, secondaries.getLast()));
    cluster.awaitResult(client.putAsync("order/2", "packed"));
    cluster.runFor(Duration.ofSeconds(1));
    secondary.kill();
    cluster.runFor(Duration.ofSeconds(3));
    // The map merges old recoveries, so the stopped replica takes its last records for lost.
    for (int count = 0; count < 6; count++) {
      restartNodes(List.of(primary, secondaries.getLast()));
    }
    holdHistoryRequests();

    secondary.start();
    cluster.runFor(SETTLE_TIME);

    assertThat(secondary.getCounters().getCount(Counters.Event.LOST_RECORD_ALARMS)).isOne();
    assertThat(secondary.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    assertThat(secondary.getHistoryBounds(0).intactIndex()).isOne();
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void keepsUnassignedLogUntilSecondMemberHasItsHistory() {
    replaceNodeWithLastCopy();
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.TRANSFER_REQUEST
                        && !frame.source().equals(secondary.getMachine()));
    primary.start();
    cluster.runFor(SETTLE_TIME.multipliedBy(3));
    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
    assertThat(primary.getLog(0).getLastIndex()).isPositive();

    rule.remove();

    cluster.runUntil(() -> primary.getLog(0).getLastIndex() == 0);
  }

  @Test
  void keepsUnassignedLogUntilRaisedFloorHasCommitted() {
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.APPEND
                        && Append.decode(frame.body()).records().stream()
                            .anyMatch(record -> record.getKind() == LogRecord.Kind.HISTORY_FLOOR));
    FrameRules.Rule queries = dropQueries(_ -> true);
    // The poll that raises the floor is the one that the request has started.
    dropQueries(query -> query.unassignedStores().isEmpty());
    moveReplica(secondary, spare);
    List.of(primary, secondaries.getLast(), spare)
        .forEach(node -> node.setFreeBytes(RESERVE_BYTES * 3 / 2));
    cluster.runFor(SETTLE_TIME);

    queries.remove();
    cluster.runUntil(rule::hasMatched);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(secondary.getLog(0).getLastIndex()).isPositive();
    rule.remove();

    cluster.runUntil(() -> secondary.getLog(0).getLastIndex() == 0);
  }

  @Test
  void continuesSnapshotWhenEarlierMapArrives() {
    FrameRules.Rule maps =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.MAP_UPDATE
                        && frame.target().equals(spare.getMachine()));
    FrameRules.Rule chunks =
        cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_CHUNK);
    assignNodes(cluster.getConfig(0).assigned());
    cluster.runUntil(maps::hasMatched);
    startMove(secondary, spare);
    cluster.runUntil(chunks::hasMatched);

    maps.remove();
    cluster.runFor(Duration.ofMillis(50));
    chunks.remove();

    cluster.runUntil(() -> cluster.getConfig(0).inSync().contains(spare.getMember()), SETTLE_TIME);
  }

  @Test
  void ignoresConfirmationThatPrecedesJoin() {
    FrameRules.Rule confirmations =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.HISTORY_REPLY
                        && frame.target().equals(secondary.getMachine())
                        && HistoryReply.decode(frame.body()).report() != null);
    moveReplica(secondary, spare);
    cluster.runUntil(confirmations::hasMatched);
    dropQueries(_ -> true);
    moveReplica(spare, secondary);
    moveReplica(secondary, spare);
    cluster.runFor(Duration.ofMillis(200));

    confirmations.remove();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(secondary.getLog(0).getLastIndex()).isPositive();
  }

  @Test
  void keepsHistoryOfOutvotedReplicaThatBlockedPartitionNeeds() {
    cluster.getSpec().nodeSettings.scrubInterval = Duration.ofSeconds(3);
    createGapAfterLogOfSecondary();
    secondary.start();
    cluster.runFor(SETTLE_TIME.multipliedBy(2));
    Runnable reversion = secondary.prepareRowReversion(FIRST_KEY);
    cluster.awaitResult(client.putAsync(FIRST_KEY, "shipped"));
    cluster.runFor(SETTLE_TIME);
    reversion.run();
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getConfig(0).inSync()).doesNotContain(secondary.getMember());
    long mismatchCount = cluster.getCount(Counters.Event.SCRUB_MISMATCHES);
    SimulatedNode other = cluster.getSecondaries(0).getFirst();

    other.kill();
    cluster.awaitResult(client.putAsync("order/3", "packed"));

    assertThat(cluster.getConfig(0).inSync()).contains(secondary.getMember());
    assertThat(secondary.getHistoryBounds(0).intactIndex()).isOne();
    other.start();
    cluster.runFor(SETTLE_TIME.multipliedBy(2));
    assertThat(cluster.getConfig(0).inSync()).hasSize(3);
    assertThat(cluster.getCount(Counters.Event.SCRUB_MISMATCHES)).isEqualTo(mismatchCount);
  }

  @Test
  void keepsLastCopyOfOutdatedReplicaOnNearlyFullNode() {
    SimulatedDisk stateVolume = secondary.addStateVolume();
    createGapAfterLogOfSecondary();
    secondary.start();
    cluster.runFor(SETTLE_TIME);

    stateVolume.setTotalBytes(RESERVE_BYTES / 4);
    cluster.runFor(SETTLE_TIME);
    cluster.awaitResult(client.putAsync("order/3", "packed"));

    assertSecondaryKeepsLogUntilLossIsDeclared();
  }

  @Test
  void keepsLastCopyOfUnassignedReplicaOnNearlyFullNode() {
    createGapAfterLogOfSecondary();
    spare.start();
    cluster.runUntil(() -> !cluster.getConfig(0).assigned().contains(secondary.getNodeId()));

    secondary.addStateVolume().setTotalBytes(RESERVE_BYTES / 4);
    secondary.start();

    assertSecondaryKeepsLogUntilLossIsDeclared();
  }

  @Test
  void deletesTrimmedReplicaOfNearlyFullNodeDuringGap() {
    createGapAfterLogOfSecondary();
    spare.start();
    cluster.runUntil(() -> !cluster.getConfig(0).assigned().contains(secondary.getNodeId()));

    secondary.setFreeBytes(RESERVE_BYTES / 4);
    secondary.start();

    cluster.runUntil(() -> secondary.getCounters().getCount(Counters.Event.REPLICAS_DELETED) > 0);
  }

  private void assertSecondaryKeepsLogUntilLossIsDeclared() {
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(secondary.getHistoryBounds(0).intactIndex()).isOne();
    assertThat(secondary.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();

    cluster.awaitResult(cluster.getOperator().declareHistoryLost(0));
    cluster.runUntil(() -> secondary.getLog(0).getLastIndex() == 0);
  }

  /** Stops {@link #secondary} and the spare node. */
  private void createGapAfterLogOfSecondary() {
    spare.kill();
    secondary.kill();
    cluster.awaitResult(client.putAsync("order/2", "packed"));
    cluster.runFor(Duration.ofSeconds(1));
    FrameRules.Rule rule = holdHistoryRequests();
    wipeNodes(secondaries.subList(1, 2));
    wipeNodes(List.of(primary));
    rule.remove();
  }

  @Test
  void keepsDamagedReplicaThatHasRecordsBeforeGap() {
    createGapAfterLogOfSecondary();
    secondary.start();
    cluster.runFor(SETTLE_TIME);
    assertThat(secondary.damageStoredRow(FIRST_KEY)).isTrue();
    secondary.getState(0).computeDigest(_ -> {});
    cluster.runFor(SETTLE_TIME);
    assertThat(secondary.getCounters().getCount(Counters.Event.STATE_CORRUPTIONS)).isOne();
    assertThat(secondary.getHistoryBounds(0).intactIndex()).isOne();

    cluster.awaitResult(cluster.getOperator().declareHistoryLost(0));
    cluster.runFor(SETTLE_TIME);

    assertThat(secondary.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isOne();
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void deletesUnassignedLogThatAddsNothingDuringGap() {
    replaceNodeWithLastCopy();
    SimulatedNode added = cluster.addNode();
    cluster.runFor(SETTLE_TIME);
    SimulatedNode moved = cluster.getSecondaries(0).getFirst();

    moveReplica(moved, added);

    cluster.runUntil(() -> moved.getLog(0).getLastIndex() == 0);
  }

  @Test
  void refusesToRemoveDrainedNodeWithLastCopy() {
    replaceNodeWithLastCopy();
    FrameRules.Rule rule = holdHistoryRequests();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitResult(cluster.getOperator().setLifecycle(primary, NodeLifecycle.DRAINING));
    assertThat(removeNode(primary).getError().getMessage()).contains("still stores 1 replicas");
    assertThat(fetchStoredReplicaCount(primary)).isOne();

    rule.remove();
    cluster.runFor(SETTLE_TIME.multipliedBy(3));

    assertThat(fetchStoredReplicaCount(primary)).isZero();
  }

  private int fetchStoredReplicaCount(SimulatedNode node) {
    AdminRequest request =
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();
    return cluster
        .awaitResult(cluster.getOperator().sendRequest(request))
        .getStatus()
        .getStoredReplicaCountsByNodeOrThrow(node.getName());
  }

  private AdminReply removeNode(SimulatedNode node) {
    return cluster.awaitResult(
        cluster
            .getOperator()
            .sendRequest(
                AdminRequest.newBuilder()
                    .setLifecycle(
                        LifecycleRequest.newBuilder()
                            .setNodeName(node.getName())
                            .setLifecycle(NodeLifecycle.REMOVED))
                    .build(),
                secondary.getAddress()));
  }

  private FrameRules.Rule dropQueries(Predicate<HistoryRequest> selector) {
    return cluster
        .getFrameRules()
        .dropFrames(
            frame ->
                frame.type() == FrameTypes.HISTORY_REQUEST
                    && HistoryRequest.decode(frame.body()).kind() == HistoryRequest.Kind.QUERY
                    && selector.test(HistoryRequest.decode(frame.body())));
  }

  /**
   * Makes {@code target} a target in place of {@code source}, and waits until that is unassigned.
   */
  private void moveReplica(SimulatedNode source, SimulatedNode target) {
    startMove(source, target);
    cluster.runUntil(() -> !cluster.getConfig(0).assigned().contains(source.getNodeId()));
  }

  private void startMove(SimulatedNode source, SimulatedNode target) {
    List<Integer> nodeIds = new ArrayList<>(cluster.getConfig(0).assigned());
    nodeIds.set(nodeIds.indexOf(source.getNodeId()), target.getNodeId());
    nodeIds.add(source.getNodeId());
    assignNodes(nodeIds);
  }

  private void assignNodes(List<Integer> nodeIds) {
    PartitionConfig config = cluster.getConfig(0);
    cluster.commitChanges(
        Change.newBuilder()
            .setAssignment(
                Assignment.newBuilder()
                    .setBaseEpoch(config.epoch())
                    .addAllNodeIds(nodeIds)
                    .setHandoverTarget(PartitionConfig.NO_NODE))
            .build());
  }
}
