package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An acquisition in flight at a restart of every replica completes once the partition serves. */
class AcquireDuringRestartTest extends ScriptedPartition {
  private static final LockOptions SHORT_TTL = LockOptions.ttl(ofSeconds(3));
  private static final Duration COMPLETION_TIMEOUT = ofSeconds(2);

  private final SimulatedClient callerHost = cluster.connectClient();

  @Test
  void failsWithoutDelayIfTheGrantHasEnded() {
    CompletableFuture<Lock> acquisition = loseReplyUntilExpiry(SHORT_TTL);

    assertThat(acquisition).isDone();
    assertThatThrownBy(acquisition::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void acquiresAgainIfTheGrantHasEndedDuringAWait() {
    assertHoldsLock(loseReplyUntilExpiry(SHORT_TTL.waitUpTo(ofHours(1))));
  }

  @Test
  void replacesAGrantThatHasNotEnded() {
    FrameRules.Rule responses = startDroppingFrames(false);
    CompletableFuture<Lock> acquisition = startAcquisition(LockOptions.ttl(ofHours(1)));
    long oldToken = getLockInfo().orElseThrow().fencingToken();
    restartPartition(responses);

    assertHoldsLock(acquisition);
    assertThat(acquisition.join().fencingToken()).isGreaterThan(oldToken);
  }

  @Test
  void evaluatesARequestThatNeverArrived() {
    FrameRules.Rule requests = startDroppingFrames(true);
    CompletableFuture<Lock> acquisition = startAcquisition(SHORT_TTL);
    assertThat(getLockInfo()).isEmpty();
    restartPartition(requests);

    assertHoldsLock(acquisition);
  }

  @Test
  void keepsTheGrantOfADuplicatedRequest() {
    OperationClient operations = OperationClient.of(callerHost.getApi());
    IdempotencyKey key = new IdempotencyKey(7, Request.MIN_KEYED_SEQUENCE, Long.MAX_VALUE / 2);
    Operation acquire =
        new Mutation.Acquire(
            "lock".getBytes(StandardCharsets.UTF_8), 0, 600_000, "", false, new ReleaseSecret(1));
    Result.LockGranted grant =
        (Result.LockGranted) cluster.awaitResult(operations.submitOperation(acquire, key));
    restartPartition(startDroppingFrames(true));

    CompletableFuture<Result> duplicate = operations.submitOperation(acquire, key);
    cluster.runFor(COMPLETION_TIMEOUT);

    assertThat(duplicate)
        .isCompletedWithValueMatching(result -> result.hasCode(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(getLockInfo().map(LockInfo::fencingToken)).contains(grant.token());
  }

  @Test
  void releasesTheGrantOfAClaim() {
    cluster.awaitResult(client.putAsync("{jobs}/1", "value"));
    FrameRules.Rule responses = startDroppingFrames(false);
    assertReleasesUnreceivedGrant(
        callerHost.getApi().claimNextAsync("{jobs}/", LockOptions.ttl(ofHours(1))), responses);
  }

  @Test
  void releasesTheGrantOfATransaction() {
    FrameRules.Rule responses = startDroppingFrames(false);
    assertReleasesUnreceivedGrant(
        callerHost
            .getApi()
            .transaction()
            .acquire("{jobs}/1", LockOptions.ttl(ofHours(1)))
            .commitWithResultAsync(),
        responses);
  }

  private void assertReleasesUnreceivedGrant(CompletableFuture<?> call, FrameRules.Rule responses) {
    deliverMessages();
    assertThat(cluster.awaitResult(client.getLockInfoAsync("{jobs}/1"))).isPresent();
    restartPartition(responses);

    assertThat(call).isDone();
    assertThatThrownBy(call::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.awaitResult(client.getLockInfoAsync("{jobs}/1"))).isEmpty();
  }

  private CompletableFuture<Lock> loseReplyUntilExpiry(LockOptions options) {
    FrameRules.Rule responses = startDroppingFrames(false);
    CompletableFuture<Lock> acquisition = startAcquisition(options);
    assertThat(getLockInfo()).isPresent();
    cluster.runFor(ofSeconds(4));
    assertThat(getLockInfo()).isEmpty();
    restartPartition(responses);
    return acquisition;
  }

  private FrameRules.Rule startDroppingFrames(boolean requests) {
    cluster.awaitResult(callerHost.getApi().putAsync("key", "value"));
    rules.blockForwarding();
    return rules.dropFrames(
        requests
            ? FrameRules.selectFrames(callerHost, nodeA, FrameTypes.REQUEST)
            : FrameRules.selectFrames(nodeA, callerHost, FrameTypes.RESPONSE));
  }

  private CompletableFuture<Lock> startAcquisition(LockOptions options) {
    CompletableFuture<Lock> acquisition = callerHost.getApi().acquireLockAsync("lock", options);
    deliverMessages();
    return acquisition;
  }

  private void restartPartition(FrameRules.Rule droppedFrames) {
    stopNodes(nodeA, nodeB, nodeC);
    droppedFrames.remove();
    startNodes(nodeA, nodeB, nodeC);
    commitWrite();
    cluster.runFor(COMPLETION_TIMEOUT);
  }

  private void assertHoldsLock(CompletableFuture<Lock> acquisition) {
    assertThat(acquisition).isCompleted();
    assertThat(getLockInfo().map(LockInfo::fencingToken))
        .contains(acquisition.join().fencingToken());
  }

  private Optional<LockInfo> getLockInfo() {
    return cluster.awaitResult(client.getLockInfoAsync("lock"));
  }
}
