package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Acquisitions in and after an outage that outlasts every retry. */
class LongOutageTest {
  private static final LockOptions OPTIONS = LockOptions.ttl(ofMinutes(30));

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
  private final TenureClient client = cluster.connectClient().getApi();

  @Test
  void releasesOnlyTheGrantsThatCommitAfterTheirCallsHaveEnded() {
    List.of("{jobs}/1", "{jobs}/2").forEach(key -> cluster.awaitResult(client.putAsync(key, "")));
    TenureClient other = cluster.connectClient().getApi();
    cluster.awaitResult(other.claimNextAsync("{jobs}/", OPTIONS));
    List<SimulatedNode> secondaries = cluster.getSecondaries(0);
    secondaries.forEach(SimulatedHost::pause);
    List<CompletableFuture<?>> calls =
        List.of(
            client.acquireLockAsync("lock", OPTIONS),
            client.acquireLockAsync("{jobs}/1", OPTIONS),
            client.claimNextAsync("{jobs}/", OPTIONS),
            client.transaction().acquire("other-lock", OPTIONS).commitWithResultAsync());
    cluster.runFor(ofSeconds(150));
    secondaries.forEach(SimulatedHost::resume);
    cluster.runFor(ofSeconds(20));

    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(cluster.awaitResult(other.listLocksAsync("")))
        .map(LockInfo::name)
        .containsExactly("{jobs}/1");
  }

  @Test
  void writesBehindAnAcquisitionThatTheHoldoffRefuses() {
    cluster.awaitResult(client.putAsync("key", ""));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(ofSeconds(5));
    cluster.awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ false));
    cluster.awaitResult(client.putAsync("key", ""));

    CompletableFuture<?> acquisition = client.acquireLockAsync("lock");
    CompletableFuture<Long> put = client.putAsync("key", "");
    cluster.runFor(ofSeconds(2));
    assertThat(put).isCompleted();
    assertThat(acquisition.exceptionNow()).hasMessageContaining("grants no lock");
  }
}
