package io.tenure.verification.simulator.workload;

import io.tenure.client.Fence;
import io.tenure.client.LeaseOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.SimulatedClient;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * HTTP callers that share a lease and compete for one lock. Each repeats its request through
 * several gateways under an idempotency key, and no two may get the same grant.
 */
final class HttpLockActor extends Actor {
  private static final int ATTEMPT_COUNT = 3;
  private static final int LEASE_COUNT = 2;
  private static final int CALLER_COUNT = 4;

  private final Gateways gateways;
  private final String name;
  private final byte[] nameBytes;

  HttpLockActor(WorkloadContext context, SimulatedClient host, Gateways gateways) {
    super(context, host);
    this.gateways = gateways;
    this.name = new KeyNamespace(context.cluster, choices, "http/", 0, 1).drawLock();
    this.nameBytes = name.getBytes(StandardCharsets.UTF_8);
  }

  /** Runs the callers of two leases, so that some must wait in the queue. */
  @Override
  CompletableFuture<?> runStep() {
    return CompletableFuture.allOf(
        Stream.generate(this::runCallers).limit(LEASE_COUNT).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> runCallers() {
    return client
        .grantLeaseAsync(
            name,
            LeaseOptions.ttl(context.drawLeasePeriod()).withoutRenewal().releaseSecret("none"))
        .thenCompose(
            lease -> {
              for (int i = 0; i < CALLER_COUNT; i++) {
                Gateways.HttpRequest request = gateways.createRequest(host);
                String caller = "caller %d of lease %d".formatted(i, lease.id());
                for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                  scheduleTask(
                      choices.drawMillis(10, 1_000),
                      () ->
                          gateways.sendRequest(
                              request,
                              (gateway, key) ->
                                  handleRequest(gateway, key, lease.id())
                                      .thenAccept(result -> handleResult(caller, result))));
                }
              }
              return awaitDelay(lease.ttl());
            });
  }

  /** The calls of one request in a gateway. */
  private CompletableFuture<Result> handleRequest(
      OperationClient gateway, IdempotencyKey key, long leaseId) {
    return gateway
        .submitOperation(new Mutation.Acquire(nameBytes, leaseId, 0, "", /* queue= */ true), key)
        .thenCompose(
            result ->
                result instanceof Result.Queued queued
                    ? awaitGrant(gateway, queued)
                    : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<Result> awaitGrant(OperationClient gateway, Result.Queued queued) {
    Operation poll =
        new Operation.AwaitGrant(
            nameBytes, queued.leaseId(), choices.drawLogUniform(10, 500), queued.claimId());
    Operation cancel =
        new Operation.CancelWait(
            nameBytes,
            queued.leaseId(),
            /* keepGrant= */ true,
            queued.claimId(),
            ReleaseSecret.NONE);
    return gateway
        .submitOperation(poll, null)
        .thenCompose(
            result ->
                result instanceof Result.Queued
                    ? gateway.submitOperation(cancel, null)
                    : CompletableFuture.completedFuture(result));
  }

  private void handleResult(String caller, Result result) {
    if (result instanceof Result.LockGranted grant) {
      context.cluster.getCoverage().increment("client.http_grants");
      context.holds.trackGrant(caller, new Fence(name, grant.token()));
      scheduleTask(
          choices.drawMillis(10, 300),
          () -> {
            var _ = ignoreFailure(client.releaseLockAsync(name, grant.token()));
          });
    }
  }
}
