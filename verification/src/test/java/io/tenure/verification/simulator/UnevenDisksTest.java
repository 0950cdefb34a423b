package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.PartitionConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas are placed and moved by their bytes, and no move fills a disk (R16). */
class UnevenDisksTest {
  private static final int PARTITION_COUNT = 16;
  private static final long MIB = 1 << 20;
  private static final long RESERVE_BYTES = 2 * MIB;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = PARTITION_COUNT;
            spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
            spec.nodeSettings.journalSegmentBytes = 128 << 10;
            spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
            spec.nodeSettings.retentionBytes = 1;
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final SplittableRandom random = new SplittableRandom(1);

  /** Gives each partition 1 MiB. */
  UnevenDisksTest() {
    cluster.getNodes().forEach(node -> node.setFreeBytes(1000 * MIB));
    putRows(/* rowsPerPartition= */ 16);
    cluster.runFor(SETTLE_TIME);
  }

  @Test
  void movesToSmallNodeOnlyWhatFits() {
    SimulatedNode small = addNode(/* diskBytes= */ 9 * MIB);

    runAndAssertSpace(small, Duration.ofMinutes(2));

    assertThat(countReplicas(small)).isBetween(3L, 5L);
    assertThat(small.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void movesGrowingReplicasOffSmallNode() {
    SimulatedNode small = addNode(/* diskBytes= */ 21 * MIB);
    cluster.runUntil(() -> countReplicas(small) == 12 && cluster.isHealthy());

    for (int count = 0; count < 16; count++) {
      putRows(/* rowsPerPartition= */ 1);
      runAndAssertSpace(small, Duration.ofSeconds(4));
    }

    assertThat(countReplicas(small)).isBetween(6L, 8L);
    cluster.awaitHealthy();
  }

  @Test
  void refusesDrainUntilItFits() {
    SimulatedNode drained = addNode(/* diskBytes= */ 100 * MIB);
    cluster.runUntil(() -> countReplicas(drained) == 12 && cluster.isHealthy());
    cluster.runFor(SETTLE_TIME);
    SimulatedNode small = cluster.getNodes().getFirst();
    small.setFreeBytes(2 * RESERVE_BYTES + 5 * MIB / 2);
    cluster.runFor(SETTLE_TIME);

    assertThat(drainNode(drained).getError().getMessage())
        .contains("12 replicas", "would not fit", small.getName());

    small.setFreeBytes(2 * RESERVE_BYTES + 5 * MIB);
    cluster.runFor(SETTLE_TIME);
    assertThat(drainNode(drained).hasError()).isFalse();
    runAndAssertSpace(small, Duration.ofSeconds(30));
    assertThat(countReplicas(drained)).isZero();
  }

  /** The disk fills after its last report, so only the receiver can refuse the move. */
  @Test
  void reversesMoveThatReceiverRefuses() {
    SimulatedNode small = addNode(/* diskBytes= */ 3 * MIB);
    cluster.runFor(SETTLE_TIME);
    small.setFreeBytes(RESERVE_BYTES * 3 / 2 + MIB / 2);
    cluster.runFor(SETTLE_TIME);
    long usedBytes = small.getDisk().getUsedBytes();
    PartitionConfig config = cluster.getConfig(0);
    List<Integer> nodeIds = new ArrayList<>(config.assigned());
    nodeIds.add(nodeIds.set(2, small.getNodeId()));

    cluster.commitChanges(
        Change.newBuilder()
            .setAssignment(
                Assignment.newBuilder()
                    .setBaseEpoch(config.epoch())
                    .addAllNodeIds(nodeIds)
                    .setHandoverTarget(PartitionConfig.NO_NODE))
            .build());
    assertThat(countReplicas(small)).isOne();

    cluster.runUntil(
        () -> {
          assertThat(small.getDisk().getUsedBytes()).isLessThan(usedBytes + MIB / 8);
          return countReplicas(small) == 0;
        },
        SETTLE_TIME);
  }

  private AdminReply drainNode(SimulatedNode node) {
    return cluster.awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.DRAINING));
  }

  private void runAndAssertSpace(SimulatedNode node, Duration duration) {
    for (long count = duration.toMillis() / 20; count > 0; count--) {
      cluster.runFor(Duration.ofMillis(20));
      assertThat(node.getDisk().getTotalBytes() - node.getDisk().getUsedBytes())
          .isGreaterThan(RESERVE_BYTES);
    }
  }

  private SimulatedNode addNode(long diskBytes) {
    SimulatedNode node = cluster.addNode();
    node.setFreeBytes(diskBytes);
    cluster.runUntil(() -> node.findReplicas() != null);
    return node;
  }

  private long countReplicas(SimulatedNode node) {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partition -> cluster.getConfig(partition).assigned().contains(node.getNodeId()))
        .count();
  }

  private void putRows(int rowsPerPartition) {
    for (int index = 0; index < rowsPerPartition * PARTITION_COUNT; index++) {
      byte[] value = new byte[64 << 10];
      random.nextBytes(value);
      String key = cluster.findHashTag(index % PARTITION_COUNT) + random.nextLong();
      cluster.awaitResult(client.putAsync(key, value));
    }
  }
}
