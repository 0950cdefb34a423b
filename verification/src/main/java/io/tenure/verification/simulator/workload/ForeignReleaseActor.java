package io.tenure.verification.simulator.workload;

import io.tenure.client.LockInfo;
import io.tenure.verification.simulator.SimulatedClient;
import java.util.concurrent.CompletableFuture;

/**
 * Releases locks by their public tokens, and revokes their leases, while others hold them (R20).
 */
final class ForeignReleaseActor extends Actor {
  ForeignReleaseActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    KeyNamespace namespace = choices.drawBoolean(0.2) ? context.guarded : context.drawNamespace();
    return awaitDelay(choices.drawMillis(50, 1_000))
        .thenCompose(_ -> client.getLockInfoAsync(namespace.drawLock()))
        .thenCompose(
            info ->
                info.isPresent()
                    ? endHold(info.get()).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<?> endHold(LockInfo lock) {
    context.cluster.getCoverage().increment("client.foreign_releases");
    return switch (choices.drawInt(0, 3)) {
      case 0 -> client.revokeLeaseAsync(lock.leaseId());
      case 1 -> client.transaction().release(lock.name(), lock.fencingToken()).commitAsync();
      default -> client.releaseLockAsync(lock.name(), lock.fencingToken());
    };
  }
}
