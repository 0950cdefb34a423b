package io.tenure.client.internal.call;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.OverloadedException;
import io.tenure.client.PutOptions;
import io.tenure.client.RefusedException;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests R10. */
class RetryTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.connect();
  private final String key = cluster.getKey(0);

  @Test
  void reportsADefiniteFailureWhenEveryAttemptWasRefused() {
    cluster.script = attempt -> new Result.Failure(ErrorCode.UNAVAILABLE, "no replicas");
    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no replicas");
    assertThat(cluster.attempts).hasSizeBetween(5, 20);
    assertThat(cluster.attempts.stream().map(attempt -> attempt.request().sequence()).distinct())
        .hasSize(1);
  }

  @Test
  void reportsAnUnknownOutcomeForAnUnansweredWriteButNotForARead() {
    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.awaitFailure(client.getAsync(key))).isInstanceOf(UnavailableException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE", "DISK_FULL", "NOT_AUTHORIZED"})
  void reportsAnUnknownOutcomeWhenOnlyLaterAttemptsWereRefused(ErrorCode code) {
    CompletableFuture<Long> put = client.putAsync(key, "a");
    cluster.awaitAttempt(Mutation.Put.class, 0).connection().close();
    cluster.script = attempt -> new Result.Failure(code, "refused");
    assertThat(cluster.awaitFailure(put)).isInstanceOf(OutcomeUnknownException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "DISK_FULL", "NOT_AUTHORIZED"})
  void doesNotRetryARefusalForCapacityOrPermission(ErrorCode code) {
    cluster.script = attempt -> new Result.Failure(code, "refused");
    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .isInstanceOf(RefusedException.class);
    assertThat(cluster.attempts).hasSize(1);
  }

  @Test
  void stopsRetryingOnAFullDiskAlthoughAnEarlierAttemptIsUnanswered() {
    CompletableFuture<Long> put = client.putAsync(key, "a");
    cluster.awaitAttempt(Mutation.Put.class, 0).connection().close();
    cluster.script = attempt -> new Result.Failure(ErrorCode.DISK_FULL, "refused");
    assertThat(cluster.awaitFailure(put)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.attempts).hasSize(2);
  }

  @Test
  void ignoresAConflictOfASupersededAttempt() {
    CompletableFuture<Long> put = client.putAsync(key, "a", PutOptions.defaults().ifAbsent());
    var first = cluster.awaitAttempt(Operation.Transaction.class, 0);
    cluster.promoteNode(0, 1);
    var second = cluster.awaitAttempt(Operation.Transaction.class, 1);
    first.sendResult(new Result.Conflict(ErrorCode.CONDITION_FAILED, "exists", 0, 3, null));
    cluster.simulation.runFor(ofMillis(50));
    second.sendResult(new Result.Written(9, 0));

    assertThat(cluster.await(put)).isEqualTo(9);
    assertThat(second.request().sequence()).isEqualTo(first.request().sequence());
    assertThat(second.request().primaryEpoch()).isGreaterThan(first.request().primaryEpoch());
  }

  @Test
  void keepsAttemptDeadlinesWithinTheCallTimeoutOnEveryNodesClock() {
    cluster.script = attempt -> new Result.Written(1, 0);
    for (int i = 0; i < 60; i++) {
      cluster.await(client.putAsync(cluster.getKey(i % 6), "a"));
      cluster.simulation.runFor(ofSeconds(10));
    }
    assertThat(cluster.attempts)
        .allSatisfy(
            attempt ->
                assertThat(attempt.request().deadlineMillis() - attempt.nodeNanos() / 1_000_000)
                    .isBetween(4_350L, 5_000L * 10 / 11)); // The client's clock may be 10% fast.
  }

  @Test
  void holdsFirstIncompleteSequenceAtTheOldestWrite() {
    CompletableFuture<Long> slowPut = client.putAsync(key, "a");
    var slowAttempt = cluster.awaitAttempt(Mutation.Put.class, 0);
    cluster.script = attempt -> new Result.Written(1, 0);
    for (int i = 0; i < 40; i++) {
      cluster.await(client.putAsync(key, "b"));
    }
    assertThat(cluster.attempts)
        .allMatch(
            attempt ->
                attempt.request().firstIncompleteSequence() == slowAttempt.request().sequence());

    slowAttempt.sendResult(new Result.Written(2, 0));
    assertThat(cluster.await(slowPut)).isEqualTo(2);
    cluster.await(client.putAsync(key, "c"));
    Request last = cluster.attempts.get(41).request();
    assertThat(last.firstIncompleteSequence()).isEqualTo(last.sequence());
  }

  @Test
  void refusesCallsAboveTheLimitsUntilEarlierOnesComplete() {
    TenureClient limited =
        cluster.await(
            cluster.connectAsync(
                ScriptedCluster.createOptions().maxCallsInFlight(5).maxBytesInFlight(4 << 20)));
    cluster.script = attempt -> new Result.Written(1, 0);
    List<CompletableFuture<Long>> puts =
        IntStream.of(1 << 20, 1 << 20, 1 << 20, 1 << 20, 1, 1, 1)
            .mapToObj(size -> limited.putAsync(key, new byte[size]))
            .toList();
    assertThat(puts.stream().map(put -> cluster.awaitFailure(put) instanceof OverloadedException))
        .containsExactly(false, false, false, true, false, false, true);
    assertThat(cluster.await(limited.putAsync(key, new byte[1 << 20]))).isEqualTo(1);
  }

  @Test
  void rejectsInvalidArgumentsWithoutSending() {
    assertThatThrownBy(() -> client.put("k".repeat(1025), "a"))
        .hasMessageContainingAll("key", "1025", "1024");
    assertThatThrownBy(() -> client.put(String.valueOf(Character.MIN_SURROGATE), "a"))
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> client.delete(Keys.INTERNAL_PREFIX + "a"))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> client.transaction().put(key, "a").delete(cluster.getKey(1)).commit())
        .hasMessageContaining("hash tag");
  }

  @Test
  void sendsFencedWriteOfAnotherPartitionAsOneCall() {
    cluster.script = attempt -> new Result.Written(6, 0);

    assertThat(
            cluster.await(
                client.putAsync(key, "a", PutOptions.defaults().fencedBy(cluster.getKey(1), 5))))
        .isEqualTo(6);
    assertThat(cluster.attempts).hasSize(1);
    assertThat(((Operation.Transaction) cluster.attempts.get(0).getOperation()).conditions())
        .singleElement()
        .isInstanceOf(Condition.LockHeld.class)
        .hasFieldOrPropertyWithValue("token", 5L);
  }

  @Test
  void failsIncompleteCallsOnClose() {
    CompletableFuture<Long> put = client.putAsync(key, "a");
    cluster.await(client.closeAsync());
    assertThat(cluster.awaitFailure(put)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.awaitFailure(client.getAsync(key)))
        .hasFieldOrPropertyWithValue("code", TenureException.Code.CLIENT_CLOSED);
    cluster.simulation.runFor(ofSeconds(2));
    assertThat(cluster.nodes).allMatch(node -> node.connections.isEmpty());
  }
}
