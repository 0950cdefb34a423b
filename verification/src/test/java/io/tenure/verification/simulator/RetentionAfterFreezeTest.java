package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** On the shared clock, the first record after a freeze of its primary has too early a time. */
class RetentionAfterFreezeTest {
  private static final Duration RETENTION = Duration.ofSeconds(40);
  private static final Duration FREEZE = Duration.ofSeconds(15);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.featureLevel = 2;
            spec.nodeSettings.retention = RETENTION;
            spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
          });
  private final TenureClient client = cluster.connectClient().getApi();

  @Test
  void keepsRecordForWholeRetention() {
    long index = writeAfterFreeze();

    assertRetention(index, cluster.getNanos());
  }

  @Test
  void keepsRecordForWholeRetentionThroughRestart() {
    long index = writeAfterFreeze();
    long commitNanos = cluster.getNanos();
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertRetention(index, commitNanos);
  }

  /** Without the managers, the frozen primary keeps its role. */
  private long writeAfterFreeze() {
    long earlierIndex = cluster.awaitResult(client.putAsync("key", "before"));
    SimulatedNode primary = cluster.getPrimary(0);
    cluster.getManagers().forEach(SimulatedServer::kill);
    cluster.partitionNetwork(List.of(primary), cluster.getSecondaries(0));
    cluster.runFor(Duration.ofMillis(10));
    primary.freeze();
    cluster.runFor(FREEZE.minusMillis(100));
    CompletableFuture<Long> put = client.putAsync("key", "after");
    cluster.runFor(Duration.ofMillis(100));
    primary.unfreeze();
    cluster.runUntil(() -> primary.getLog(0).getLastIndex() > earlierIndex);
    cluster.healNetwork();
    long index = cluster.awaitResult(put);
    cluster.getManagers().forEach(SimulatedServer::start);
    assertThat(getTimeMicros(index) - getTimeMicros(earlierIndex)).isLessThan(1_000_000);
    return index;
  }

  private long getTimeMicros(long index) {
    return Objects.requireNonNull(cluster.getCommittedLog(0).findRecord(index)).getTimeMicros();
  }

  private void assertRetention(long index, long commitNanos) {
    cluster.runFor(RETENTION.minusSeconds(1).minusNanos(cluster.getNanos() - commitNanos));
    assertThat(cluster.getNodes()).allMatch(node -> node.getFirstRetainedIndex(0) <= index);
    cluster.runFor(RETENTION.dividedBy(4));
    assertThat(cluster.getNodes()).allMatch(node -> node.getFirstRetainedIndex(0) > index);
  }
}
