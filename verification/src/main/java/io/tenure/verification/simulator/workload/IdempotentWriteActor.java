package io.tenure.verification.simulator.workload;

import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.SimulatedClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An HTTP caller that repeats a write through several gateways under one idempotency key. */
final class IdempotentWriteActor extends Actor {
  static final String PREFIX = "idempotent/";

  private static final int MAX_ATTEMPT_COUNT = 4;

  @SuppressWarnings("ArrayRecordComponent")
  private record Write(
      Operation operation, byte[] value, Gateways.HttpRequest request, long retryEndNanos) {}

  private final Gateways gateways;
  private final KeyNamespace namespace;

  IdempotentWriteActor(WorkloadContext context, SimulatedClient host, Gateways gateways) {
    super(context, host);
    this.gateways = gateways;
    this.namespace = new KeyNamespace(context.cluster, choices, PREFIX, 1, 0);
  }

  @Override
  CompletableFuture<?> runStep() {
    String key = namespace.drawKey();
    return client
        .getAsync(key)
        .thenCompose(entry -> sendAttempts(createWrite(key, getVersion(entry)), 1));
  }

  private Write createWrite(String key, long version) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    byte[] value = context.createValue();
    Mutation put = new Mutation.Put(keyBytes, value, 0, 0);
    Condition condition =
        choices.drawBoolean(0.5)
            ? new Condition.VersionEquals(keyBytes, version)
            : new Condition.Present(keyBytes);

    return new Write(
        choices.drawBoolean(0.7)
            ? put
            : new Operation.Transaction(List.of(condition), List.of(put)),
        value,
        gateways.createRequest(host),
        host.getNanos() + Gateways.RETRY_PERIOD.toNanos());
  }

  private CompletableFuture<Boolean> sendAttempts(Write write, int attemptNumber) {
    if (attemptNumber > MAX_ATTEMPT_COUNT || host.getNanos() > write.retryEndNanos) {
      return CompletableFuture.completedFuture(true);
    }
    context.cluster.getCoverage().increment("client.idempotent_attempts");
    gateways.sendRequest(
        write.request,
        (gateway, key) ->
            gateway
                .submitOperation(write.operation, key)
                .thenAccept(result -> checkResult(write, result)));
    return awaitDelay(choices.drawMillis(1, 1_000))
        .thenCompose(_ -> sendAttempts(write, attemptNumber + choices.drawInt(1, 2)));
  }

  /** Any other failure concerns only its own attempt. */
  private void checkResult(Write write, Result result) {
    if (result instanceof Result.Written written) {
      var _ =
          context.writes.checkWrite(
              write.value, CompletableFuture.completedFuture(written.index()));
    } else if (result instanceof Result.Conflict) {
      var _ =
          context.writes.checkWrite(
              write.value, CompletableFuture.failedFuture(Errors.toException(result)));
    }
  }
}
