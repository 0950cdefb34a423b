package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.admission.Admission;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.admission.MemoryPool;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secondary cannot refuse records, so its primaries refuse the callers that fill its memory. */
class SecondaryMemoryTest {
  private static final int MAX_LOCK_COUNT = 1000;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.callerMemoryBytes = 6 << 20);

  @Test
  void refusesOnlyTheCallerThatExceedsTheShareOfASecondary() {
    MemoryBudget memory = cluster.getSecondaries(0).getFirst().getAdmission().memory();
    long capacityBytes = memory.getRetained().getCapacityBytes();
    // These bytes stand for the locks of other primaries.
    MemoryAccount otherLocks = memory.getOwnCaller().retained();
    otherLocks.charge(capacityBytes * 3 / 4);
    TenureClient greedyClient = cluster.connectClient().getApi();

    Throwable refusal = null;
    for (int i = 0; i < MAX_LOCK_COUNT && refusal == null; i++) {
      refusal =
          cluster.awaitResult(
              acquireLock(greedyClient, "held/" + i).handle((_, failure) -> failure));
    }

    assertThat(refusal).hasMessageContainingAll("retained_memory", "another replica");
    assertThat(memory.getRetained().getUsedBytes()).isLessThan(capacityBytes * 9 / 10);
    cluster.awaitResult(acquireLock(cluster.connectClient().getApi(), "other"));

    otherLocks.release(capacityBytes * 3 / 4);
    cluster.runFor(ofSeconds(2));
    cluster.awaitResult(acquireLock(greedyClient, "later"));
  }

  @Test
  void leavesOtherPrincipalsAShareWhenOneKeepsOpeningConnections() {
    MemoryBudget memory = cluster.getSecondaries(0).getFirst().getAdmission().memory();
    MemoryPool pool = memory.getRetained();
    memory.getOwnCaller().retained().charge(pool.getCapacityBytes() * 85 / 100);

    Throwable refusal = null;
    for (int i = 0; i < MAX_LOCK_COUNT && refusal == null; i++) {
      TenureClient client = cluster.connectClient().getApi();
      refusal =
          cluster.awaitResult(acquireLock(client, "held/" + i).handle((_, failure) -> failure));
    }

    assertThat(refusal).hasMessageContainingAll("retained_memory", "another replica");
    assertThat(pool.computePeerShareBytes()).isGreaterThan(pool.getCapacityBytes() / 400);
  }

  @Test
  void servesSmallCallersOfALargePrincipalBesideASmallSecondary() {
    SimulatedNode node = cluster.getSecondaries(0).getFirst();
    cluster.getSpec().nodeSettings.callerMemoryBytes = 1 << 20;
    node.restart();
    cluster.runFor(ofSeconds(5));
    cluster.awaitHealthy();
    MemoryBudget memory = node.getAdmission().memory();
    long capacityBytes = memory.getRetained().getCapacityBytes();
    assertThat(capacityBytes).isLessThan(1 << 20);
    memory.getOwnCaller().retained().charge(capacityBytes * 3 / 4);
    cluster.getPrimary(0).getAdmission().memory().createCaller("", 0).retained().charge(1 << 20);
    cluster.runFor(ofSeconds(2));

    cluster.awaitResult(acquireLock(cluster.connectClient().getApi(), "small"));
  }

  @Test
  void ignoresTheShareOfAnEvictedReplica() {
    SimulatedNode node = cluster.getSecondaries(0).getFirst();
    TenureClient client = cluster.connectClient().getApi();
    node.getDisk().setSyncStuck(true);
    cluster.awaitResult(acquireLock(client, "first"));
    MemoryBudget memory = node.getAdmission().memory();
    // These bytes stand for locks whose expiry the replica cannot apply.
    memory.getOwnCaller().retained().charge(memory.getRetained().getCapacityBytes());
    cluster.runFor(ofSeconds(2));

    cluster.awaitResult(acquireLock(client, "second"));
  }

  @ParameterizedTest(name = "wipesDisk={0}")
  @ValueSource(booleans = {false, true})
  void stopsCatchingUpBeforeTheHeapIsExhausted(boolean wipesDisk) {
    SimulatedNode node = cluster.getSecondaries(0).getFirst();
    MemoryBudget memory = restartAfterMissedLocks(node, wipesDisk);
    long otherBytes = MemoryPool.MAX_LEARNER_BYTES - (100 << 10);
    memory.getOwnCaller().retained().charge(otherBytes);
    cluster.healNetwork();

    TenureClient client = cluster.connectClient().getApi();
    for (int i = 0; i < 60; i++) {
      cluster.awaitResult(acquireLock(client, "later/" + i));
      cluster.runFor(ofSeconds(1));
    }
    assertThat(cluster.getConfig(0).findInSync(node.getNodeId())).isNull();
    cluster.runUntil(() -> memory.getRetained().getUsedBytes() == otherBytes);

    memory.getOwnCaller().retained().release(otherBytes);
    cluster.awaitHealthy();
  }

  @ParameterizedTest(name = "wipesDisk={0}")
  @ValueSource(booleans = {false, true})
  void servesCallersAfterCatchingUpBeyondTheCapacity(boolean wipesDisk) {
    SimulatedNode node = cluster.getSecondaries(0).getFirst();
    MemoryBudget memory = restartAfterMissedLocks(node, wipesDisk);
    long capacityBytes = memory.getRetained().getCapacityBytes();
    memory.getOwnCaller().retained().charge(capacityBytes * 3 / 4);
    cluster.healNetwork();
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(2));

    assertThat(memory.getRetained().getUsedBytes()).isGreaterThan(capacityBytes);
    cluster.awaitResult(acquireLock(cluster.connectClient().getApi(), "other"));
  }

  /** Returns the memory of the restarted node, which the primary cannot reach yet. */
  private MemoryBudget restartAfterMissedLocks(SimulatedNode node, boolean wipesDisk) {
    Admission previous = node.getAdmission();
    node.kill();
    if (wipesDisk) {
      node.wipeDisk();
    }
    TenureClient client = cluster.connectClient().getApi();
    for (int i = 0; i < MAX_LOCK_COUNT; i++) {
      cluster.awaitResult(acquireLock(client, "missed/" + i));
      if (wipesDisk && i % 50 == 0) {
        // An empty learner gets a snapshot instead of a long log.
        cluster.awaitResult(client.putAsync("key", new byte[1 << 20]));
      }
    }
    cluster.blockLink(cluster.getPrimary(0), node);
    node.start();
    cluster.runUntil(() -> !node.getAdmission().equals(previous) && node.findReplicas() != null);
    return node.getAdmission().memory();
  }

  private static CompletableFuture<Lock> acquireLock(TenureClient client, String prefix) {
    return client.acquireLockAsync(prefix + "/" + "x".repeat(980), LockOptions.ttl(ofHours(1)));
  }
}
