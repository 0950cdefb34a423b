package io.tenure.verification.simulator.workload;

import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Runs operations as the HTTP API does. The workload's clients act as its gateways, so a request
 * can wait in a paused process for any time.
 */
record Gateways(RandomChoices choices, Supplier<List<SimulatedClient>> hosts) {
  /** The time for which a caller may repeat a request. */
  static final Duration RETRY_PERIOD = Duration.ofSeconds(60);

  /** A gateway's 28 s, on a clock that may be slewed. */
  private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(25);

  /** Returns what a new idempotency key and its request hash to. */
  byte[] createRequestHash() {
    byte[] hash = new byte[2 * Long.BYTES];
    choices.random().nextBytes(hash);
    return hash;
  }

  /**
   * Runs {@code handler} in a random gateway, unless that is not connected. The gateway dates the
   * request from its arrival at the socket, however late it reads it.
   */
  void sendRequest(
      byte[] hash, BiFunction<OperationClient, IdempotencyKey, CompletableFuture<?>> handler) {
    SimulatedClient gateway = choices.drawElement(hosts.get());
    if (gateway.getConnection().state() == Future.State.SUCCESS) {
      IdempotencyKey key =
          IdempotencyKey.fromHash(
              hash, gateway.getMachine().getNanos() + MAX_WRITE_DELAY.toNanos());
      gateway
          .getProcess()
          .getEventLoop()
          .execute(
              () -> {
                var _ = handler.apply(OperationClient.of(gateway.getApi()), key);
              });
    }
  }
}
