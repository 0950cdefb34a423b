package io.tenure.client.internal.link;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestPacerTest {
  private static final Result WRITTEN = new Result.Written(1, 0);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.connect();
  private final String key = cluster.getKey(0);

  @Test
  void sendsHeldCallsTogetherAfterHalfOfTheResponseTime() {
    completeSlowPut();
    startPuts(4);
    cluster.simulation.runFor(ofMillis(380));
    assertThat(cluster.attempts).hasSize(2);
    cluster.simulation.runFor(ofMillis(40));
    assertThat(cluster.attempts).hasSize(5);
    assertThat(cluster.attempts.stream().map(attempt -> attempt.request().sequence())).isSorted();
  }

  @Test
  void sendsHeldCallsAfterFastResponse() {
    completeSlowPut();
    startPuts(4);
    cluster.awaitAttempt(Mutation.Put.class, 1).sendResult(WRITTEN);
    cluster.simulation.runFor(ofMillis(20));
    assertThat(cluster.attempts).hasSize(5);
  }

  @Test
  void sendsFullBatchAtOnce() {
    completeSlowPut();
    startPuts(RequestPacer.MAX_HELD_CALLS + 2);
    cluster.simulation.runFor(ofMillis(20));
    assertThat(cluster.attempts).hasSize(RequestPacer.MAX_HELD_CALLS + 3);
  }

  @Test
  void sendsReleaseAtOnceAfterHeldWrites() {
    completeSlowPut();
    startPuts(3);
    var unused = client.releaseLockAsync(key, 1);
    cluster.simulation.runFor(ofMillis(20));
    assertThat(cluster.attempts).hasSize(5);
    assertThat(cluster.attempts.get(4).getOperation().isUrgent()).isTrue();
  }

  @Test
  void reroutesHeldCallsInOrder() {
    completeSlowPut();
    startPuts(3);
    cluster.promoteNode(0, 1);
    cluster.simulation.runFor(ofMillis(900));
    assertThat(cluster.attempts)
        .filteredOn(attempt -> attempt.nodeId() == 1)
        .extracting(attempt -> attempt.request().attempt())
        .containsExactly(2, 1, 1);
  }

  @Test
  void holdsNextCallToOverloadedNodeOnly() {
    cluster.script = attempt -> new Result.Failure(ErrorCode.OVERLOADED, "refused");
    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .isInstanceOf(OverloadedException.class);
    cluster.script = attempt -> WRITTEN;
    CompletableFuture<Long> heldPut = client.putAsync(key, "b");
    cluster.await(client.putAsync(cluster.getKey(1), "c"));
    assertThat(heldPut).isNotDone();
    cluster.simulation.runFor(ofMillis(120));
    assertThat(heldPut).isCompleted();
  }

  private void completeSlowPut() {
    CompletableFuture<Long> put = client.putAsync(key, "slow");
    var attempt = cluster.awaitAttempt(Mutation.Put.class, 0);
    cluster.simulation.runFor(ofMillis(800));
    attempt.sendResult(WRITTEN);
    cluster.await(put);
  }

  private void startPuts(int putCount) {
    for (int i = 0; i < putCount; i++) {
      var unused = client.putAsync(key + i, "value");
    }
  }
}
