package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The grants that one acquisition can cause, which the checkers of the feed must allow. */
class LockGrantCountTest extends ScriptedPartition {
  @Test
  void grantsAStalledWaiterTwiceWithinHalfOfItsPeriod() {
    LockOptions options = LockOptions.ttl(ofSeconds(10)).waitUpTo(ofSeconds(10));
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", options));
    TenureClient waiter = cluster.connectClient().getApi();
    rules.blockForwarding();
    FrameRules.Rule polls =
        rules.holdFrames(
            frame ->
                frame.type() == FrameTypes.REQUEST
                    && Request.decode(frame.body()).operation() instanceof Operation.AwaitGrant);
    long startNanos = cluster.getNanos();
    CompletableFuture<Lock> wait = waiter.acquireLockAsync("lock", options);
    deliverMessages();
    cluster.awaitResult(lock.releaseAsync());
    long withdrawnToken =
        cluster.awaitResult(client.getLockInfoAsync("lock")).orElseThrow().fencingToken();
    cluster.runFor(ofMillis(3_100));
    assertThat(cluster.awaitResult(client.getLockInfoAsync("lock"))).isEmpty();
    polls.remove();

    assertThat(cluster.awaitResult(wait).fencingToken()).isGreaterThan(withdrawnToken);
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofSeconds(5));
  }
}
