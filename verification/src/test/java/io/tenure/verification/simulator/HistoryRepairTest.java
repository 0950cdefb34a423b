package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.PartitionHealth;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica that lacks history keeps trying to copy it, and its last copy is kept meanwhile. */
class HistoryRepairTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);
  private static final long RESERVE_BYTES = 64 << 20;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 4;
            spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
            spec.nodeSettings.journalSegmentBytes = 1 << 20;
            spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
            spec.managerSettings.rebuildDelay = Duration.ofSeconds(20);
            spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
          });
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final List<SimulatedNode> secondaries = cluster.getSecondaries(0);
  private final SimulatedNode secondary = secondaries.getFirst();

  HistoryRepairTest() {
    TenureClient client = cluster.connectClient().getApi();
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 200; index++) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key", value));
    }
    cluster.runFor(SETTLE_TIME);
  }

  @Test
  void copiesHistoryThatWasDeletedAboveReserve() {
    setFreeBytes(RESERVE_BYTES * 3 / 2);
    assertThat(secondary.getFirstRetainedIndex(0)).isGreaterThan(150);

    setFreeBytes(1L << 40);

    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
  }

  @Test
  void continuesCopyWhenSpaceReturnsInSteps() {
    setFreeBytes(RESERVE_BYTES / 2);
    setFreeBytes(2 * RESERVE_BYTES + (8 << 20));
    assertThat(secondary.getFirstRetainedIndex(0)).isBetween(100L, 190L);
    long chunkCount = cluster.getCount(Counters.Event.HISTORY_CHUNKS_COPIED);
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getCount(Counters.Event.HISTORY_CHUNKS_COPIED)).isEqualTo(chunkCount);
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);

    setFreeBytes(1L << 40);

    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
  }

  @Test
  void reportsMissingHistoryUntilItIsCopied() {
    setFreeBytes(RESERVE_BYTES * 3 / 2);
    FrameRules.Rule rule = holdHistoryRequests();
    setFreeBytes(1L << 40);
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(getHealth().cause()).isEqualTo("feed history is missing on " + secondary.getName());

    rule.remove();
    cluster.runFor(SETTLE_TIME.multipliedBy(3));

    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void keepsReplacedNodeThatHasLastCopy() {
    replaceNodeWithLastCopy();
    assertThat(cluster.getConfig(0).assigned()).contains(primary.getNodeId());
    assertThat(getHealth().action()).startsWith("start " + primary.getName());

    assertHistoryIsRestoredAfterStart();
  }

  @Test
  void keepsNodeThatAnsweredFromEmptyMountPoint() {
    stopNodeWithLastCopy();
    SimulatedServer.Backup volume = primary.unmountVolume();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    primary.kill();
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getConfig(0).assigned()).hasSize(4);
    assertThat(getHealth().action()).startsWith("start " + primary.getName());

    volume.restoreDisk();

    assertHistoryIsRestoredAfterStart();
  }

  @Test
  void replacesNodeOnItsFirstStoreIfHistoryIsLost() {
    stopNodeWithLastCopy();
    primary.wipeDisk();
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    primary.kill();
    cluster.runFor(Duration.ofMinutes(2));
    cluster.awaitResult(cluster.getOperator().declareLost(primary));
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getConfig(0).assigned()).hasSize(3).doesNotContain(primary.getNodeId());
    primary.start();
    cluster.runFor(SETTLE_TIME);

    SimulatedNode spare = getSpareNode();
    spare.kill();
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getConfig(0).assigned()).hasSize(3).doesNotContain(spare.getNodeId());
  }

  @Test
  void delaysEarliestStartUntilNodeWithLastCopyReturns() {
    stopNodeWithLastCopy();
    cluster.runFor(Duration.ofSeconds(2));
    CompletableFuture<FeedReader> opening =
        cluster.connectClient().getApi().openFeedAsync(FeedOptions.fromEarliest());
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(opening.isDone()).isFalse();

    primary.start();

    cluster.awaitResult(opening).close();
  }

  @Test
  void startsFromEarliestBesideStoppedNodeIfHistoryWasDeleted() {
    cluster.getSpec().nodeSettings.retention = Duration.ofSeconds(60);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofMinutes(5));
    assertThat(primary.getFirstRetainedIndex(0)).isGreaterThan(1);
    secondary.kill();
    cluster.runFor(Duration.ofSeconds(2));

    CompletableFuture<FeedReader> opening =
        cluster.connectClient().getApi().openFeedAsync(FeedOptions.fromEarliest());
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(opening.isDone()).isTrue();
    cluster.awaitResult(opening).close();
  }

  private SimulatedNode getSpareNode() {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(primary) && !secondaries.contains(node))
        .findFirst()
        .orElseThrow();
  }

  private void assertHistoryIsRestoredAfterStart() {
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    cluster.runFor(SETTLE_TIME.multipliedBy(3));

    for (int nodeId : cluster.getConfig(0).assigned()) {
      assertThat(cluster.getNode(nodeId).getFirstRetainedIndex(0)).isOne();
    }
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void givesUpHistoryOfNodeThatIsDeclaredLost() {
    replaceNodeWithLastCopy();

    cluster.awaitResult(cluster.getOperator().declareLost(primary));
    cluster.runFor(SETTLE_TIME);

    assertThat(cluster.getConfig(0).assigned()).doesNotContain(primary.getNodeId());
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  /** Rebuilds both secondaries without their history, and stops the primary. */
  private void stopNodeWithLastCopy() {
    FrameRules.Rule rule = holdHistoryRequests();
    for (SimulatedNode node : secondaries) {
      node.kill();
      node.wipeDisk();
    }
    secondaries.forEach(SimulatedNode::start);
    cluster.runFor(SETTLE_TIME);
    primary.losePower();
    rule.remove();
  }

  private void replaceNodeWithLastCopy() {
    stopNodeWithLastCopy();
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getConfig(0).inSync()).hasSize(3).allMatch(cluster::isRunning);
    assertThat(cluster.getPrimary(0).getFirstRetainedIndex(0)).isGreaterThan(1);
  }

  private FrameRules.Rule holdHistoryRequests() {
    return cluster
        .getFrameRules()
        .holdFrames(
            frame ->
                frame.type() == FrameTypes.TRANSFER_REQUEST
                    && TransferRequest.decode(frame.body()).content()
                        == TransferRequest.Content.HISTORY);
  }

  private void setFreeBytes(long freeBytes) {
    secondary.setFreeBytes(freeBytes);
    cluster.runFor(SETTLE_TIME);
  }

  private PartitionHealth getHealth() {
    return HealthReports.fetchReport(cluster).partitions().getFirst();
  }
}
