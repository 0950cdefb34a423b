package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeSettings.retention = Duration.ofSeconds(15);
            spec.nodeSettings.journalSegmentBytes = 1 << 20;
          });

  @Test
  void sendsSeveralChunksOfSnapshotAndHistoryPerRoundTrip() {
    writeValues("expired-");
    cluster.runUntil(() -> cluster.getPrimary(0).getFirstRetainedIndex(0) > 1000);
    writeValues("retained-");
    cluster.getNetwork().setDelay(ROUND_TRIP.dividedBy(2), ROUND_TRIP.dividedBy(2));
    FrameRules.Rule chunks =
        cluster.getFrameRules().countFrames(frame -> frame.type() == FrameTypes.TRANSFER_CHUNK);
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    learner.kill();
    learner.wipeDisk();
    learner.start();
    cluster.runUntil(chunks::hasMatched);
    long startNanos = cluster.getNanos();

    cluster.awaitHealthy();

    assertThat(cluster.getCount(Counters.Event.HISTORY_CHUNKS_COPIED)).isGreaterThan(40);
    assertThat(learner.getFirstRetainedIndex(0))
        .isLessThanOrEqualTo(cluster.getPrimary(0).getFirstRetainedIndex(0));
    long roundTripCount = (cluster.getNanos() - startNanos) / ROUND_TRIP.toNanos();
    assertThat(chunks.getMatchCount() / roundTripCount)
        .as("chunks per round trip")
        .isGreaterThanOrEqualTo(3);
  }

  @Test
  void sendsSnapshotAndWholeHistoryToEmptyLearnerOfLongLog() {
    TenureClient client = cluster.connectClient().getApi();
    for (int index = 0; index < 200; index++) {
      cluster.awaitResult(client.putAsync("key-" + index % 10, new byte[100_000]));
    }
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    learner.kill();
    learner.wipeDisk();
    learner.start();

    cluster.awaitHealthy();

    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    assertThat(learner.getFirstRetainedIndex(0)).isOne();
  }

  private void writeValues(String keyPrefix) {
    TenureClient client = cluster.connectClient().getApi();
    for (int index = 0; index < 1500; index++) {
      cluster.awaitResult(client.putAsync(keyPrefix + index, new byte[4_000]));
    }
  }
}
