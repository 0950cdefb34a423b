package io.tenure.verification.simulator.workload;

import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.verification.simulator.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Leases with an attached key and lock, which end by release, revocation or expiry. */
final class LeaseActor extends Actor {
  LeaseActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    String lockName = context.mixed.drawLock();
    return recordingClient
        .grantLeaseAsync(lockName, LeaseOptions.ttl(context.drawLeasePeriod()))
        .thenCompose(
            lease -> {
              context.holds.trackLease(host, lease);
              return ignoreFailure(attachToLease(lease, lockName))
                  .thenCompose(_ -> awaitHoldTime())
                  .thenCompose(_ -> endLease(lease));
            });
  }

  private CompletableFuture<?> attachToLease(Lease lease, String lockName) {
    return putKey(context.mixed.drawColocatedKey(lockName), PutOptions.defaults().lease(lease))
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    Stream.generate(() -> ignoreFailure(runCaller(lease, lockName)))
                        .limit(choices.drawElement(List.of(1, 1, 2, 3)))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** Acts as one of the callers that share {@code lease} and compete for the lock. */
  private CompletableFuture<?> runCaller(Lease lease, String lockName) {
    return awaitDelay(choices.drawMillis(1, 300))
        .thenCompose(
            _ ->
                acquireLock(
                    lockName, LockOptions.lease(lease).waitUpTo(choices.drawMillis(1, 2_000))))
        .thenCompose(
            lock ->
                choices.drawBoolean(0.3)
                    ? releaseHold(lock).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(true));
  }

  private CompletableFuture<?> endLease(Lease lease) {
    return switch (choices.drawInt(0, 19)) {
      case 0 -> {
        lease.abandon();
        yield awaitHoldTime();
      }
      case 1 ->
          ignoreFailure(client.revokeLeaseAsync(lease.id()))
              .thenCompose(_ -> awaitDelay(lease.ttl()))
              .thenCompose(_ -> releaseHold(lease));
      default -> releaseHold(lease);
    };
  }
}
