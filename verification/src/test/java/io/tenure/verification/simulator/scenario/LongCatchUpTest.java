package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A partition has two in-sync replicas, and a copy takes many times {@code rebuild_delay}. */
class LongCatchUpTest {
  private static final int VALUE_BYTES = 200_000;
  private static final int VALUE_COUNT = 30;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 5;
            spec.nodeSettings.rebuildBytesPerSecond = 128 << 10;
            spec.nodeSettings.journalSegmentBytes = 1 << 20;
            spec.managerSettings.rebuildDelay = Duration.ofSeconds(3);
            spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode learner = cluster.getSecondaries(0).getFirst();
  private final Set<Integer> assignedNodeIds = new HashSet<>();

  LongCatchUpTest() {
    cluster
        .getMonitor()
        .addObserver(
            new ClusterObserver() {
              @Override
              public void onConfigChanged(
                  @Nullable PartitionConfig previous, PartitionConfig config) {
                assignedNodeIds.addAll(config.assigned());
              }
            });
  }

  @Test
  void addsNoLearnerBesideOneThatReplaysTheLog() {
    learner.kill();
    putValues(VALUE_COUNT);

    assertLearnerJoinsAlone();
  }

  @Test
  void addsNoLearnerBesideOneThatCopiesSnapshotAndHistory() {
    putValues(3 * VALUE_COUNT);
    learner.kill();
    learner.wipeDisk();

    assertLearnerJoinsAlone();
  }

  @Test
  void replacesLearnerWhoseDiskGetsStuckDuringItsCopy() {
    learner.kill();
    putValues(VALUE_COUNT);
    learner.start();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(assignedNodeIds).hasSize(3);

    learner.getDisk().setSyncStuck(true);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(assignedNodeIds).hasSize(4);
  }

  @Test
  void gainsOnWritesThatExceedTheRebuildRateBesideScans() {
    learner.kill();
    putValues(VALUE_COUNT);
    learner.start();
    repeatScans();

    for (int count = 0; count < 600 && !hasJoined(); count++) {
      putValues(1);
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(hasJoined()).as("the learner is in sync").isTrue();
  }

  private void repeatScans() {
    var _ = client.scan("key-").nextPageAsync().thenRun(this::repeatScans);
  }

  private void assertLearnerJoinsAlone() {
    long startNanos = cluster.getNanos();
    learner.start();
    for (int seconds = 0; seconds < 400 && !hasJoined(); seconds++) {
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(assignedNodeIds).hasSize(3);
    assertThat(hasJoined()).as("the learner is in sync").isTrue();
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos))
        .isGreaterThan(Duration.ofSeconds(30));
  }

  private boolean hasJoined() {
    return learner.findReplicas() != null
        && cluster.getConfig(0).inSync().contains(learner.getMember());
  }

  private void putValues(int count) {
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key-" + index % VALUE_COUNT, value));
    }
  }
}
