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
import io.tenure.verification.simulator.SimulatedClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
