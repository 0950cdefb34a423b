package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransferChunkSizeTest {
  /** Half of ZGC's limit for small objects, because a buffer grows by doubling. */
  private static final int MAX_FRAME_BYTES = 128 << 10;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 3;
            spec.partitionCount = 1;
            spec.nodeSettings.retention = Duration.ofSeconds(8);
          });

  @Test
  void rebuildSendsOnlySmallChunks() {
    writeValues("expired-");
    cluster.runUntil(() -> cluster.getPrimary(0).getFirstRetainedIndex(0) > 1);
    writeValues("retained-");
    FrameRules.Rule largeChunks =
        cluster
            .getFrameRules()
            .countFrames(
                frame ->
                    frame.type() == FrameTypes.TRANSFER_CHUNK
                        && frame.body().getRemaining() > MAX_FRAME_BYTES);
    SimulatedNode learner =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(cluster.getPrimary(0)))
            .findFirst()
            .orElseThrow();
    learner.kill();
    learner.wipeDisk();
    learner.start();

    cluster.runUntil(() -> cluster.getCount(Counters.Event.HISTORY_CHUNKS_COPIED) > 0);

    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(largeChunks.hasMatched()).isFalse();
  }

  private void writeValues(String keyPrefix) {
    TenureClient client = cluster.connectClient().getApi();
    for (int index = 0; index < 500; index++) {
      cluster.awaitResult(client.putAsync(keyPrefix + index, new byte[4_000]));
    }
  }
}
