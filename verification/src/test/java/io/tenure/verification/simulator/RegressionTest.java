package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.client.system.OperationClient;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The product bugs of journal/simulation.md and journal/audit.md, without dependence on a seed. */
class RegressionTest {
  @Test
  void failsOverWhileManagerLeaderReachesOnlyItsFollowers() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    TenureClient client = cluster.connectClient().getApi();
    SimulatedManager leader = cluster.awaitManagerLeader();
    cluster.partitionNetwork(List.of(leader), cluster.getNodes());
    cluster.getPrimary(0).losePower();
    CompletableFuture<Long> put = client.putAsync("key", "value");
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(put).isCompleted();
    assertThat(leader.isLeader()).isTrue();
  }

  @Test
  void dropsIdempotentWriteOfGatewayThatWasPausedUntilItsResultWasForgotten() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    SimulatedClient pausedGateway = cluster.connectClient();
    SimulatedClient otherGateway = cluster.connectClient();
    pausedGateway.pause();
    CompletableFuture<?> delayedWrite = submitIdempotentPut(pausedGateway);
    cluster.awaitResult(submitIdempotentPut(otherGateway));
    cluster.runFor(Duration.ofSeconds(110));
    long version = cluster.awaitResult(otherGateway.getApi().putAsync("k", "new"));

    pausedGateway.resume();
    cluster.awaitResult(delayedWrite);

    assertThat(cluster.awaitResult(otherGateway.getApi().getAsync("k")).orElseThrow().version())
        .isEqualTo(version);
  }

  private static CompletableFuture<?> submitIdempotentPut(SimulatedClient gateway) {
    long deadlineNanos =
        gateway.getProcess().getEventLoop().getNanos() + Duration.ofSeconds(28).toNanos();
    return OperationClient.of(gateway.getApi())
        .submitOperation(
            new Mutation.Put(new byte[] {'k'}, new byte[0]),
            IdempotencyKey.fromHash(new byte[16], deadlineNanos));
  }

  /** A delay of 300 ms makes every clock sample too old for a join (R11). */
  @Test
  void limitsClockRequestsToTwoDistantLearners() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    SimulatedNode primary = cluster.getPrimary(0);
    List<SimulatedNode> learners = cluster.getSecondaries(0);
    for (SimulatedNode learner : learners) {
      setDelay(cluster, primary, learner, Duration.ofMillis(300));
      learner.restart();
    }
    FrameRules.Rule appends =
        cluster.getFrameRules().countFrames(frame -> frame.type() == FrameTypes.APPEND);

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(appends.getMatchCount()).isBetween(10, 200);
    for (SimulatedNode learner : learners) {
      setDelay(cluster, primary, learner, Duration.ZERO);
    }
    cluster.awaitHealthy();
  }

  private static void setDelay(
      SimulatedCluster cluster, SimulatedNode first, SimulatedNode second, Duration delay) {
    cluster.getNetwork().setExtraDelay(first.getMachine(), second.getMachine(), delay);
    cluster.getNetwork().setExtraDelay(second.getMachine(), first.getMachine(), delay);
  }

  @Test
  void resumesHistoryDownloadAfterRestartOfLearner() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1, spec -> spec.nodeSettings.retention = Duration.ofSeconds(16));
    TenureClient client = cluster.connectClient().getApi();
    cluster.awaitResult(client.putAsync("expired", "value"));
    SimulatedNode primary = cluster.getPrimary(0);
    cluster.runUntil(() -> primary.getFirstRetainedIndex(0) > 1);
    long retainedVersion = cluster.awaitResult(client.putAsync("retained", "value"));

    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.TRANSFER_CHUNK
                        && !TransferChunk.decode(frame.body()).history().isEmpty());
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    learner.kill();
    learner.wipeDisk();
    learner.start();
    cluster.runUntil(rule::hasMatched);
    learner.restart();
    rule.remove();
    cluster.awaitHealthy();

    assertThat(learner.getFirstRetainedIndex(0)).isLessThanOrEqualTo(retainedVersion);
  }
}
