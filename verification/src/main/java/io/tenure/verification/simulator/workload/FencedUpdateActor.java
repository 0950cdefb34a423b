package io.tenure.verification.simulator.workload;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Read-modify-write under a lock, with the key in another partition. The holder never asks whether
 * it still holds the lock, so only the fence protects the key (R18).
 */
final class FencedUpdateActor extends Actor {
  FencedUpdateActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    String name = context.guarded.drawLock();
    int keyPartition = (client.getPartition(name) + 1) % client.getPartitionCount();
    String key = context.guarded.getKeys(keyPartition).getFirst();
    return acquireLock(
            name,
            LockOptions.ttl(context.drawLeasePeriod()).waitUpTo(choices.drawMillis(500, 10_000)))
        .thenCompose(
            lock ->
                ignoreFailure(updateKey(key, lock, choices.drawInt(1, 3)))
                    .thenCompose(_ -> releaseHold(lock)));
  }

  private CompletableFuture<Long> updateKey(String key, Lock lock, int updateCount) {
    return readKey(key)
        .thenCompose(
            entry -> awaitDelay(choices.drawMillis(1, 20)).thenApply(_ -> getVersion(entry)))
        .thenCompose(
            readVersion -> {
              if (updateCount == 1 && choices.drawBoolean(0.3)) {
                // The next grant then races with the write, as it does when a lease expires.
                scheduleTask(
                    Duration.ofNanos(choices.drawLogUniform(10_000, 20_000_000)),
                    () -> {
                      var _ = ignoreFailure(releaseHold(lock));
                    });
              }
              return writeKey(key, lock, readVersion);
            })
        .thenCompose(
            version ->
                updateCount == 1
                    ? CompletableFuture.completedFuture(version)
                    : updateKey(key, lock, updateCount - 1));
  }

  private CompletableFuture<Long> writeKey(String key, Lock lock, long readVersion) {
    byte[] value = context.createValue();
    context.updates.trackUpdate(value, readVersion);
    return putKey(key, value, PutOptions.defaults().fencedBy(lock));
  }
}
