package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.protocol.FrameTypes;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R13 for renewals that overlap, because each takes about half of the period. */
class SlowRenewalTest extends ScriptedPartition {
  private static final Duration PERIOD = ofSeconds(10);
  private static final LockOptions WAITING = LockOptions.ttl(PERIOD).waitUpTo(ofSeconds(100));

  private final SimulatedClient holder = cluster.connectClient();
  private final Lock lock = cluster.awaitResult(holder.getApi().acquireLockAsync("lock", WAITING));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLockWhileEveryRenewalIsSlow(boolean delaysRequests) {
    raiseDelay(delaysRequests);

    cluster.runFor(ofSeconds(60));

    assertThat(lock.isHeld()).isTrue();
    assertThat(cluster.awaitResult(client.checkTokenAsync("lock", lock.fencingToken()))).isTrue();
  }

  @Test
  void reportsTheLossBeforeTheNextGrantIfTheLaterRenewalsNeverArrive() {
    raiseDelay(/* delaysRequests= */ false);
    CompletableFuture<Boolean> heldAtGrant =
        client.acquireLockAsync("lock", WAITING).thenApply(_ -> lock.isHeld());

    rules.dropFrames(FrameRules.selectFrames(holder, nodeA, FrameTypes.REQUEST));
    rules.blockForwarding();

    cluster.runUntil(heldAtGrant::isDone, PERIOD.plusMillis(100));
    assertThat(heldAtGrant).isCompletedWithValue(false);
  }

  @Test
  void passesTheLockOnWithinAPeriodOfTheLossIfOnlyTheRepliesAreLost() {
    CompletableFuture<Lock> next = client.acquireLockAsync("lock", WAITING);
    rules.dropFrames(FrameRules.selectFrames(nodeA, holder, FrameTypes.RESPONSE));
    rules.blockForwarding();

    cluster.runUntil(() -> !lock.isHeld(), PERIOD);
    holder.kill();

    assertThat(next).isNotDone();
    cluster.runUntil(next::isDone, PERIOD);
  }

  /** Rises as a queue does. A step would look like a dead connection. */
  private void raiseDelay(boolean delaysRequests) {
    SimulatedMachine source = delaysRequests ? holder.getMachine() : nodeA.getMachine();
    SimulatedMachine target = delaysRequests ? nodeA.getMachine() : holder.getMachine();
    for (int millis = 200; millis <= 4_800; millis += 200) {
      cluster.getSimulation().getNetwork().setExtraDelay(source, target, ofMillis(millis));
      cluster.runFor(ofSeconds(2));
    }
  }
}
