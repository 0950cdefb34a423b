package io.tenure.verification.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WallClockWindow;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R10 for HTTP callers, whose attempts pass through different nodes' clients. */
class IdempotentWriteTest extends ScriptedPartition {
  private static final String KEY = "key";

  @Test
  void dropsAttemptThatWaitedInPausedGatewayBeyondItsRequestId() {
    SimulatedClient pausedGateway = cluster.connectClient();
    SimulatedClient otherGateway = cluster.connectClient();
    pausedGateway.pause();
    CompletableFuture<Result> delayedAttempt = submitPut(pausedGateway);
    assertThat(cluster.awaitResult(submitPut(otherGateway))).isInstanceOf(Result.Written.class);
    cluster.runFor(ofSeconds(105));
    cluster.awaitResult(client.putAsync(KEY, "new"));

    pausedGateway.resume();
    cluster.runUntil(delayedAttempt::isDone);

    assertThat(cluster.awaitResult(client.getAsync(KEY)).map(KeyValue::valueAsString))
        .contains("new");
    assertThat(delayedAttempt.join()).isInstanceOf(Result.Failure.class);
  }

  @Test
  void dropsAttemptThatWaitedInFrozenGatewayBeyondItsRequestId() {
    SimulatedClient frozenGateway = cluster.connectClient();
    SimulatedClient otherGateway = cluster.connectClient();
    frozenGateway.getMachine().freeze();
    CompletableFuture<Result> delayedAttempt = submitDatedPut(frozenGateway);
    assertThat(cluster.awaitResult(submitDatedPut(otherGateway)))
        .isInstanceOf(Result.Written.class);
    cluster.runFor(ofSeconds(105));
    cluster.awaitResult(client.putAsync(KEY, "new"));

    frozenGateway.getMachine().unfreeze();
    cluster.runUntil(delayedAttempt::isDone);

    assertThat(cluster.awaitResult(client.getAsync(KEY)).map(KeyValue::valueAsString))
        .contains("new");
    assertThat(delayedAttempt.join()).isInstanceOf(Result.OutsideWindow.class);
  }

  @ParameterizedTest(name = "freezeSeconds={0}")
  @ValueSource(ints = {50, 105})
  void repeatsResultOfWriteThatFollowedFreezeOfPrimary(int freezeSeconds) {
    retryWriteThatFollowedFreeze(freezeSeconds, () -> cluster.runFor(ofSeconds(50)));
  }

  @Test
  void repeatsResultOfWriteThatFollowedFreezeOfFormerPrimary() {
    retryWriteAfterFreezeAndFailover();
  }

  final void retryWriteAfterFreezeAndFailover() {
    retryWriteThatFollowedFreeze(
        105,
        () -> {
          promoteNode(nodeB);
          cluster.awaitHealthy();
        });
  }

  @Test
  void repeatsResultOfWriteThatFollowedFreezeAfterRestartOfAllNodes() {
    retryWriteThatFollowedFreeze(
        105,
        () -> {
          // A checkpoint covers the write, so that no replay brings its request id back.
          for (int index = 0; index < 200; index++) {
            cluster.awaitResult(client.putAsync("filler", new byte[16_384]));
          }
          cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(3));
          cluster.getNodes().forEach(SimulatedHost::kill);
          cluster.getNodes().forEach(SimulatedNode::start);
          cluster.awaitHealthy();
        });
  }

  @Test
  void repeatsResultToAttemptThatWasFrozenWithPrimary() {
    SimulatedClient firstGateway = cluster.connectClient();
    Result result = cluster.awaitResult(submitPut(firstGateway));
    cluster.runFor(ofSeconds(1));
    SimulatedClient frozenGateway = cluster.connectClient();
    frozenGateway.getMachine().freeze();
    CompletableFuture<Result> delayedAttempt = submitPut(frozenGateway);
    freezePrimary(105);
    commitWrite();
    commitWrite();

    frozenGateway.getMachine().unfreeze();

    assertThat(cluster.awaitResult(delayedAttempt)).isEqualTo(result);
  }

  private void retryWriteThatFollowedFreeze(int freezeSeconds, Runnable beforeRetry) {
    SimulatedClient gateway = cluster.connectClient();
    cluster.awaitResult(gateway.getApi().putAsync(KEY, "first"));
    FrameRules.Rule answers =
        rules.holdFrames(
            frame ->
                frame.source().equals(nodeB.getMachine())
                    || frame.source().equals(nodeC.getMachine()));
    freezePrimary(freezeSeconds);
    CompletableFuture<Result> firstAttempt = submitPut(gateway);
    awaitSync(nodeA, getCommitIndex() + 1);
    answers.remove();
    Result result = cluster.awaitResult(firstAttempt);
    commitWrite();
    assertThat(getConfig().primaryEpoch()).isOne();
    cluster.getManagers().forEach(SimulatedManager::start);
    cluster.awaitHealthy();
    beforeRetry.run();
    commitWrite();

    assertThat(result).isInstanceOf(Result.Written.class);
    assertThat(cluster.awaitResult(submitPut(cluster.connectClient()))).isEqualTo(result);
  }

  private void freezePrimary(int freezeSeconds) {
    cluster.getManagers().forEach(SimulatedHost::kill);
    nodeA.freeze();
    cluster.runFor(ofSeconds(freezeSeconds));
    nodeA.unfreeze();
  }

  @Test
  void tellsARepeatedClaimThatItsWaitHasEnded() {
    SimulatedClient gateway = cluster.connectClient();
    OperationClient operations = OperationClient.of(gateway.getApi());
    IdempotencyKey key =
        IdempotencyKey.fromHash(
            "a request's hash".getBytes(UTF_8),
            gateway.getMachine().getNanos() + ofSeconds(20).toNanos());
    Operation.ClaimNext claim =
        new Operation.ClaimNext("{jobs}/".getBytes(UTF_8), 10_000, "", 0, ReleaseSecret.NONE);

    assertThat(cluster.awaitResult(operations.submitOperation(claim.createPoll(5_000), key)))
        .isInstanceOf(Result.Written.class);
    assertThat(cluster.awaitResult(operations.submitOperation(claim, key)))
        .isInstanceOf(Result.Written.class);
    assertThat(cluster.awaitResult(operations.submitOperation(claim.createPoll(5_000), key)))
        .isInstanceOf(Result.NotFound.class);
  }

  /** The window ends 20 s from now on the primary's wall clock. */
  private CompletableFuture<Result> submitDatedPut(SimulatedClient gateway) {
    return submitPut(gateway, new WallClockWindow(0, nodeA.getMachine().getWallMillis() + 20_000));
  }

  private static CompletableFuture<Result> submitPut(SimulatedClient gateway) {
    return submitPut(gateway, WallClockWindow.UNLIMITED);
  }

  /** The deadline counts from the request's arrival at the gateway's socket. */
  private static CompletableFuture<Result> submitPut(
      SimulatedClient gateway, WallClockWindow window) {
    long deadlineNanos = gateway.getMachine().getNanos() + ofSeconds(20).toNanos();
    return OperationClient.of(gateway.getApi())
        .submitOperation(
            new Mutation.Put(KEY.getBytes(UTF_8), "old".getBytes(UTF_8), 0, 0),
            IdempotencyKey.fromHash("a request's hash".getBytes(UTF_8), deadlineNanos)
                .withWindow(window));
  }
}
