package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Puts that two other replicas can store leave a node half of its reserve (R16). */
class DiskReserveTest {
  private static final long RESERVE_BYTES = 16 << 20;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
            spec.nodeSettings.journalSegmentBytes = 256 << 10;
            spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final List<SimulatedNode> secondaries = cluster.getSecondaries(0);
  private final SimulatedNode fullNode = secondaries.getFirst();

  @Test
  void fullNodeStopsStoringPutsAndRejoinsWithSpace() {
    suspendFullNode();
    fullNode.setFreeBytes(1L << 40);
    cluster.awaitHealthy();
    assertThat(cluster.getConfig(0).inSync()).contains(fullNode.getMember());
    assertThat(fullNode.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
  }

  @Test
  void rebuiltReplicaRelievesFullDiskBeforeItHasTheHistory() {
    putRandomValues(/* putCount= */ 200, /* keyCount= */ 2);
    cluster
        .getFrameRules()
        .holdFrames(
            frame ->
                frame.type() == FrameTypes.TRANSFER_REQUEST
                    && TransferRequest.decode(frame.body()).content()
                        == TransferRequest.Content.HISTORY);
    SimulatedNode rebuilt = secondaries.getLast();
    rebuilt.kill();
    rebuilt.wipeDisk();
    rebuilt.start();
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getConfig(0).inSync()).doesNotContain(rebuilt.getMember());

    fullNode.setFreeBytes(RESERVE_BYTES / 4);

    for (int count = 0; count < 100; count++) {
      cluster.awaitResult(client.putAsync("key", "value"));
      cluster.runFor(Duration.ofMillis(50));
    }
    assertThat(cluster.getConfig(0).inSync()).contains(rebuilt.getMember());
  }

  @Test
  void suspendedNodeJoinsWhenAnotherMemberFails() {
    suspendFullNode();
    secondaries.getLast().kill();
    cluster.awaitResult(client.deleteAsync("key"));
    assertThat(cluster.getConfig(0).inSync()).contains(fullNode.getMember());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void suspendedNodeJoinsWhenSyncsOfAnotherMemberHang(boolean discarded, boolean onPrimary) {
    suspendFullNode();
    cluster.runFor(discarded ? Duration.ofMinutes(1) : Duration.ZERO);
    (onPrimary ? cluster.getPrimary(0) : secondaries.getLast()).getDisk().setSyncStuck(true);

    CompletableFuture<?> deletion = client.deleteAsync("key");
    cluster.runUntil(deletion::isDone, Duration.ofSeconds(5));

    assertThat(deletion).isCompleted();
    assertThat(cluster.getConfig(0).inSync()).contains(fullNode.getMember());
  }

  @Test
  void nodeIsSuspendedAgainIfStallEndsBeforeItJoins() {
    suspendFullNode();
    SimulatedNode secondary = secondaries.getLast();
    FrameRules.Rule answers =
        cluster
            .getFrameRules()
            .holdFrames(
                FrameRules.selectFrames(
                    fullNode, cluster.getPrimary(0), FrameTypes.ACKNOWLEDGEMENT));
    secondary.getDisk().setSyncStuck(true);
    CompletableFuture<?> deletion = client.deleteAsync("key");
    cluster.runUntil(answers::hasMatched);
    long lastIndex = fullNode.getLog(0).getLastIndex();

    secondary.getDisk().setSyncStuck(false);
    cluster.awaitResult(deletion);
    cluster.runFor(Duration.ofMillis(100));
    answers.remove();
    cluster.runFor(SETTLE_TIME);

    assertThat(fullNode.getLog(0).getLastIndex()).isLessThanOrEqualTo(lastIndex);
    assertThat(fullNode.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
  }

  @Test
  void neededNodeResumesFromSnapshotIfMissedRecordsDoNotFit() {
    suspendFullNodeAndMissRecords(/* keyCount= */ 2);
    secondaries.getLast().kill();

    CompletableFuture<?> deletion = client.deleteAsync("key");
    cluster.runUntil(deletion::isDone, Duration.ofSeconds(5));

    assertThat(deletion).isCompleted();
    assertThat(getFreeBytes()).isGreaterThan(RESERVE_BYTES / 4);
  }

  @Test
  void neededNodeStoresSmallSnapshotInTheLastQuarterOfItsReserve() {
    suspendFullNodeAndMissRecords(/* keyCount= */ 13);
    fullNode.setFreeBytes(RESERVE_BYTES * 24 / 100);
    cluster.runFor(SETTLE_TIME);
    secondaries.getLast().kill();

    CompletableFuture<?> deletion = client.deleteAsync("key");
    cluster.runUntil(deletion::isDone, Duration.ofSeconds(5));

    assertThat(deletion).isCompleted();
    assertThat(getFreeBytes()).isPositive();
  }

  @Test
  void shortStallLeavesSuspendedNodeSomeOfItsReserve() {
    suspendFullNodeAndMissRecords(/* keyCount= */ 120);
    secondaries.getLast().getDisk().setSyncStuck(true);
    var _ = client.deleteAsync("key-0");

    for (int count = 0; count < 1_000; count++) {
      cluster.runFor(Duration.ofMillis(5));
      assertThat(getFreeBytes()).isGreaterThan(RESERVE_BYTES / 8);
    }

    // The state is larger than the free space.
    assertThat(fullNode.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
  }

  /** A state of 12 MB does not fit in 4 MB, so the partition stays blocked. */
  @Test
  void neededNodeLeavesSpaceIfNeitherSnapshotNorMissedRecordsFit() {
    suspendFullNodeAndMissRecords(/* keyCount= */ 120);
    fullNode.setFreeBytes(RESERVE_BYTES * 24 / 100);
    secondaries.getLast().kill();

    for (int count = 0; count < 3_000; count++) {
      cluster.runFor(Duration.ofMillis(20));
      assertThat(getFreeBytes()).isGreaterThan(RESERVE_BYTES / 32);
    }
  }

  @Test
  void neededNodeReplaysMissedRecordsIfOnlyTheyFit() {
    joinByReplayAfterRefusedSnapshot();

    assertThat(fullNode.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
    assertThat(fullNode.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();
  }

  @Test
  void refusedRequestToDiscardDoesNotOutlastTheJoin() {
    joinByReplayAfterRefusedSnapshot();
    fullNode.setFreeBytes(1L << 40);
    secondaries.getLast().start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();

    assertThat(fullNode.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();
  }

  private void joinByReplayAfterRefusedSnapshot() {
    putRandomValues(/* putCount= */ 120, /* keyCount= */ 120);
    // The later rounds take the space that the deletion of history has freed.
    for (int round = 0; round < 3; round++) {
      fullNode.setFreeBytes(RESERVE_BYTES * 24 / 100);
      cluster.runFor(SETTLE_TIME);
    }
    putRandomValues(/* putCount= */ 6, /* keyCount= */ 6);
    cluster.runUntil(() -> !cluster.getConfig(0).inSync().contains(fullNode.getMember()));
    secondaries.getLast().kill();
    cluster.runUntil(
        () -> cluster.getConfig(0).inSync().contains(fullNode.getMember()), Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @CsvSource({"1", "1000000000"})
  void neededReplicasOfManyPartitionsShareTheFreeSpace(long retentionBytes) {
    int partitionCount = 16;
    SimulatedCluster large =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.partitionCount = partitionCount;
              spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
              spec.nodeSettings.journalSegmentBytes = 256 << 10;
              spec.nodeSettings.retentionBytes = retentionBytes;
            });
    SimulatedNode full = large.getNodes().getLast();
    full.setFreeBytes(RESERVE_BYTES * 24 / 100);
    large.runFor(SETTLE_TIME);
    TenureClient writer = large.connectClient().getApi();
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 9 * partitionCount; index++) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      large.awaitResult(writer.putAsync(large.findHashTag(index % partitionCount) + index, value));
    }
    large.runFor(SETTLE_TIME);
    large.getNodes().getFirst().kill();

    for (int count = 0; count < 1_000; count++) {
      large.runFor(Duration.ofMillis(5));
      assertThat(full.getDisk().getTotalBytes() - full.getDisk().getUsedBytes())
          .isGreaterThan(RESERVE_BYTES / 64);
    }
  }

  private void suspendFullNodeAndMissRecords(int keyCount) {
    fullNode.setFreeBytes(RESERVE_BYTES * 45 / 100);
    cluster.runFor(SETTLE_TIME);
    putRandomValues(/* putCount= */ 120, keyCount);
  }

  private void putRandomValues(int putCount, int keyCount) {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < putCount; index++) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key-" + index % keyCount, value));
    }
  }

  private long getFreeBytes() {
    return fullNode.getDisk().getTotalBytes() - fullNode.getDisk().getUsedBytes();
  }

  /** The catch-up of a suspended replica is never acknowledged, and each link has few slots. */
  @Test
  void suspendedReplicasOfOtherPartitionsDelayNoJoin() {
    int partitionCount = 512;
    SimulatedCluster large =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = 4;
              spec.partitionCount = partitionCount;
              spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
              spec.nodeSettings.journalSegmentBytes = 1 << 20;
            });
    TenureClient writer = large.connectClient().getApi();
    List<String> keys = IntStream.range(0, partitionCount).mapToObj(large::findHashTag).toList();
    keys.forEach(key -> large.awaitResult(writer.putAsync(key, "old")));
    large.getNodes().getLast().setFreeBytes(RESERVE_BYTES / 3);
    large.runFor(SETTLE_TIME);
    keys.forEach(key -> large.awaitResult(writer.putAsync(key, "new")));
    large.runFor(Duration.ofSeconds(40));

    SimulatedNode full = large.getNodes().getLast();
    for (SimulatedNode node : large.getNodes()) {
      // Meanwhile the partitions that are not blocked take every slot that becomes free.
      large.getNetwork().setExtraDelay(full.getMachine(), node.getMachine(), Duration.ofMillis(30));
    }
    large.getNodes().getFirst().kill();

    CompletableFuture<?> deletions =
        CompletableFuture.allOf(
            keys.stream().map(writer::deleteAsync).toArray(CompletableFuture[]::new));
    large.runUntil(deletions::isDone, Duration.ofSeconds(3));
    assertThat(deletions).isCompleted();
  }

  @Test
  void suspendedNodeDiscardsOutdatedDataWhileItsDiskStaysFull() {
    suspendFullNode();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(fullNode.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isOne();
    fullNode.setFreeBytes(1L << 40);
    cluster.awaitHealthy();
  }

  /** Copying the state of 4 MB takes 2 minutes at this rate. */
  @Test
  void briefShortageOfSpaceKeepsTheReplicaAndReplaysItsMissedRecords() {
    putRandomValues(/* putCount= */ 40, /* keyCount= */ 40);
    cluster.getSpec().nodeSettings.rebuildBytesPerSecond = 32 << 10;
    suspendFullNode();
    cluster.runFor(Duration.ofSeconds(40));

    fullNode.setFreeBytes(1L << 40);
    cluster.runUntil(
        () -> cluster.getConfig(0).inSync().contains(fullNode.getMember()), SETTLE_TIME);

    assertThat(fullNode.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();
    assertThat(fullNode.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
  }

  private void suspendFullNode() {
    fullNode.setFreeBytes(RESERVE_BYTES / 4);
    cluster.runFor(SETTLE_TIME);
    long lastIndex = fullNode.getLog(0).getLastIndex();
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 20; index++) {
      byte[] value = new byte[10_000];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key", value));
    }
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getConfig(0).inSync()).doesNotContain(fullNode.getMember());
    assertThat(fullNode.getLog(0).getLastIndex()).isLessThanOrEqualTo(lastIndex);
  }
}
