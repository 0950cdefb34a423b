package io.tenure.verification.simulator.workload;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The fenced job cycle on contended locks, with cancelled waits and abandoned holds. */
final class JobActor extends Actor {
  JobActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    KeyNamespace namespace = context.drawNamespace();
    String name = namespace.drawLock();
    LockOptions options =
        LockOptions.ttl(context.drawLeasePeriod())
            .waitUpTo(choices.drawBoolean(0.2) ? Duration.ZERO : choices.drawMillis(10, 5_000));
    return acquireLock(name, options)
        .thenCompose(
            lock ->
                ignoreFailure(putFenced(namespace, lock))
                    .thenCompose(_ -> awaitHoldTime())
                    .thenCompose(_ -> finishJob(namespace, lock)));
  }

  private CompletableFuture<?> finishJob(KeyNamespace namespace, Lock lock) {
    if (choices.drawBoolean(0.05)) {
      lock.abandon();
      // The holder writes again at about the time at which a rival gets the lock.
      return awaitDelay(lock.timeLeft().plus(choices.drawMillis(1, 200)))
          .thenCompose(_ -> putFenced(namespace, lock));
    }
    if (namespace.equals(context.plain)) {
      return ignoreFailure(putFenced(namespace, lock)).thenCompose(_ -> releaseHold(lock));
    }
    byte[] value = context.createValue();
    context.losses.recordRelease(lock);
    CompletableFuture<Long> commit =
        recordingClient
            .createTransaction()
            .put(namespace.drawColocatedKey(lock.name()), value)
            .release(lock)
            .commitAsync();
    return ignoreFailure(trackWrite(lock.name(), value, commit))
        .thenCompose(_ -> lock.releaseAsync());
  }

  private CompletableFuture<Long> putFenced(KeyNamespace namespace, Lock lock) {
    return putKey(
        choices.drawBoolean(0.5) ? namespace.drawKey() : namespace.drawColocatedKey(lock.name()),
        PutOptions.defaults().fencedBy(lock));
  }
}
