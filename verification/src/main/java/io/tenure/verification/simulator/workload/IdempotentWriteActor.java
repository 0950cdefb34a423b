package io.tenure.verification.simulator.workload;

import io.tenure.client.internal.facade.OperationClient;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.IdempotencyKey;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.SimulatedClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * An HTTP caller that repeats a write through several gateways under one idempotency key. The
 * workload's clients act as the gateways, so an attempt can wait in a paused process for any time.
 */
final class IdempotentWriteActor extends Actor {
  static final String PREFIX = "idempotent/";

  /** The time for which a caller may repeat a request. */
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(60);

  /** A gateway's 28 s, on a clock that may be slewed. */
  private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(25);

  private static final int MAX_ATTEMPT_COUNT = 4;

  private record Write(Operation operation, byte[] value, byte[] hash, long retryEndNanos) {}

  private final Supplier<List<SimulatedClient>> gateways;
  private final KeyNamespace namespace;

  IdempotentWriteActor(
      WorkloadContext context, SimulatedClient host, Supplier<List<SimulatedClient>> gateways) {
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
    byte[] hash = new byte[2 * Long.BYTES];
    choices.random().nextBytes(hash);
    return new Write(
        choices.drawBoolean(0.7)
            ? put
            : new Operation.Transaction(List.of(condition), List.of(put)),
        value,
        hash,
        host.getNanos() + RETRY_PERIOD.toNanos());
  }

  private CompletableFuture<Boolean> sendAttempts(Write write, int attemptNumber) {
    if (attemptNumber > MAX_ATTEMPT_COUNT || host.getNanos() > write.retryEndNanos) {
      return CompletableFuture.completedFuture(true);
    }
    SimulatedClient gateway = choices.drawElement(gateways.get());
    if (gateway.getConnection().state() == Future.State.SUCCESS) {
      sendAttempt(write, gateway);
    }
    return awaitDelay(choices.drawMillis(1, 1_000))
        .thenCompose(_ -> sendAttempts(write, attemptNumber + choices.drawInt(1, 2)));
  }

  /** The gateway dates the attempt from its arrival at the socket, however late it reads it. */
  private void sendAttempt(Write write, SimulatedClient gateway) {
    IdempotencyKey key =
        IdempotencyKey.fromHash(
            write.hash, gateway.getMachine().getNanos() + MAX_WRITE_DELAY.toNanos());
    context.cluster.getCoverage().increment("client.idempotent_attempts");
    gateway
        .getProcess()
        .getEventLoop()
        .execute(
            () -> {
              var _ =
                  OperationClient.of(gateway.getApi())
                      .submitOperation(write.operation, key)
                      .thenAccept(result -> checkResult(write, result));
            });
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
