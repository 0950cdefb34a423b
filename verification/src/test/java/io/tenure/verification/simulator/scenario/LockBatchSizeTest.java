package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** The store's writer copies a whole batch, and no memory limit counts that copy. */
class LockBatchSizeTest {
  /** A stored lock has two copies of its name, so these take 10 MB. */
  private static final int LOCK_COUNT = 5000;

  private static final long MAX_BATCH_BYTES = 8 << 20;

  @Test
  void storesLocksWithLongNamesBeforeTheyExceedTheBatchLimit() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeSettings.callerMemoryBytes = 256 << 20;
              spec.nodeSettings.checkpointInterval = ofHours(1);
              spec.nodeSettings.checkpointBytes = 1 << 30;
            });
    TenureClient client = cluster.connectClient().getApi();

    for (int i = 0; i < LOCK_COUNT; i++) {
      cluster.awaitResult(
          client.acquireLockAsync(i + "/" + "x".repeat(1000), LockOptions.ttl(ofHours(1))));
    }
    cluster.runFor(ofSeconds(2));

    assertThat(cluster.getPrimary(0).getStoredStateBytes()).isGreaterThan(MAX_BATCH_BYTES * 9 / 10);
    assertThat(cluster.getSecondaries(0))
        .allMatch(node -> node.getStoredStateBytes() > MAX_BATCH_BYTES * 9 / 10);
  }
}
