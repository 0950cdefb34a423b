package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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

  private static CompletableFuture<Lock> acquireLock(TenureClient client, String prefix) {
    return client.acquireLockAsync(prefix + "/" + "x".repeat(980), LockOptions.ttl(ofHours(1)));
  }
}
