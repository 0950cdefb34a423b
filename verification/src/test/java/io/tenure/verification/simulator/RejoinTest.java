package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A restarted node rejoins although its disk is nearly full, or it is far away. */
class RejoinTest {
  private static final long RESERVE_BYTES = 64 << 20;

  private SimulatedCluster cluster;
  private TenureClient client;
  private SimulatedNode restarted;

  @Test
  void deletesCheckpointedHistoryBeforeFirstCheckpointOfNewProcess() {
    startCluster(_ -> {});
    writeValues(50);
    restarted.kill();
    restarted.setFreeBytes(RESERVE_BYTES / 2);
    // A node checkpoints only once it has registered.
    cluster
        .getFrameRules()
        .holdFrames(
            frame ->
                frame.type() == FrameTypes.MANAGER_LINK
                    && frame.source().equals(restarted.getMachine()));

    restarted.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(restarted.getFirstRetainedIndex(0)).isGreaterThan(25);
  }

  @Test
  void stagesNoSnapshotBelowReserveAndDiscardsOutdatedCopy() {
    stopNodeBeyondRetention();
    restarted.setFreeBytes(RESERVE_BYTES / 2);
    FrameRules.Rule chunks =
        cluster
            .getFrameRules()
            .countFrames(
                frame ->
                    frame.type() == FrameTypes.TRANSFER_CHUNK
                        && frame.target().equals(restarted.getMachine()));

    restarted.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(chunks.getMatchCount()).isZero();
    assertThat(restarted.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isOne();
    restarted.setFreeBytes(1L << 40);
    cluster.awaitHealthy();
  }

  @Test
  void stagesSnapshotBelowReserveForBlockedPartition() {
    stopNodeBeyondRetention();
    restarted.setFreeBytes(RESERVE_BYTES / 2);
    cluster.getSecondaries(0).getFirst().kill();

    restarted.start();

    cluster.runUntil(() -> isInSync(cluster.getConfig(0)), Duration.ofSeconds(5));
    assertThat(restarted.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();
  }

  @Test
  void admitsDistantReplicaUnderSteadyWrites() {
    assertDistantReplicaJoins(/* recordAges= */ true);
  }

  @Test
  void admitsDistantReplicaUnderSteadyWritesOnTheSharedClock() {
    assertDistantReplicaJoins(/* recordAges= */ false);
  }

  /** The probation shifts the first attempt against the replacements of the learner's time. */
  private void assertDistantReplicaJoins(boolean recordAges) {
    for (int probationMillis : List.of(1375, 1250, 1125, 1000)) {
      startCluster(
          spec -> {
            spec.nodeSettings.recordAges = recordAges;
            spec.nodeSettings.joinProbation = Duration.ofMillis(probationMillis);
          });
      restartAtDistance();
      writeSteadily(5000);

      assertThat(isInSync(cluster.getConfig(0))).isTrue();
    }
  }

  private void restartAtDistance() {
    restarted.kill();
    for (SimulatedNode node : cluster.getNodes()) {
      Duration delay = Duration.ofMillis(75);
      cluster.getNetwork().setExtraDelay(node.getMachine(), restarted.getMachine(), delay);
      cluster.getNetwork().setExtraDelay(restarted.getMachine(), node.getMachine(), delay);
    }
    restarted.start();
  }

  private void writeSteadily(int durationMillis) {
    for (int count = 0; count < durationMillis / 5; count++) {
      var _ = client.putAsync("key", "value");
      cluster.runFor(Duration.ofMillis(5));
    }
  }

  /** The writes end while commits wait for the learner, which then gets no commit index. */
  @Test
  void sendsLastCommitIndexToDistantReplicaOfIdlePartition() {
    for (int writeMillis = 1360; writeMillis < 1500; writeMillis += 20) {
      startCluster(spec -> spec.nodeSettings.joinProbation = Duration.ofMillis(1375));
      restartAtDistance();
      writeSteadily(writeMillis);
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(restarted.getLog(0).getCommitIndex())
          .as("commit index after writes for %d ms", writeMillis)
          .isEqualTo(cluster.getPrimary(0).getLog(0).getCommitIndex());
    }
  }

  private void startCluster(Consumer<ClusterSpec> customizer) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
              spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
              customizer.accept(spec);
            });
    client = cluster.connectClient().getApi();
    restarted = cluster.getSecondaries(0).getFirst();
  }

  private void stopNodeBeyondRetention() {
    startCluster(spec -> spec.nodeSettings.retention = Duration.ofSeconds(2));
    writeValues(10);
    restarted.kill();
    writeValues(50);
    cluster.runUntil(() -> cluster.getPrimary(0).getFirstRetainedIndex(0) > 20);
  }

  private void writeValues(int count) {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[4_000];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key-" + index, value));
    }
    cluster.runFor(Duration.ofSeconds(5));
  }

  private boolean isInSync(PartitionConfig config) {
    return config.inSync().stream()
        .anyMatch(member -> member.nodeId() == restarted.getNodeId() && cluster.isRunning(member));
  }
}
