package io.tenure.verification.simulator.workload;

import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.WallClockWindow;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs operations as the HTTP API does. The workload's clients act as its gateways, so a request
 * can wait in a paused process or a frozen machine for any time.
 */
record Gateways(RandomChoices choices, Supplier<List<SimulatedClient>> hosts) {
  /** The time for which a caller may repeat a request. */
  static final Duration RETRY_PERIOD = Duration.ofSeconds(60);

  /** A gateway's 28 s, on a clock that may be slewed. */
  private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(25);

  /**
   * What all attempts of one request share.
   *
   * @param hash what its idempotency key and content hash to
   * @param window null unless the caller dates its attempts
   */
  @SuppressWarnings("ArrayRecordComponent")
  record HttpRequest(byte[] hash, @Nullable WallClockWindow window) {}

  /** Creates a request whose first attempt {@code caller} sends now. Half are dated. */
  HttpRequest createRequest(SimulatedClient caller) {
    byte[] hash = new byte[2 * Long.BYTES];
    choices.random().nextBytes(hash);
    long wallMillis = caller.getMachine().getWallMillis();
    return new HttpRequest(
        hash,
        hash[0] < 0
            ? null
            : new WallClockWindow(
                wallMillis, wallMillis + RETRY_PERIOD.plus(MAX_WRITE_DELAY).toMillis()));
  }

  /**
   * Runs {@code handler} in a random gateway, unless that is not connected. The gateway dates the
   * request from its arrival at the socket, however late it reads it.
   */
  void sendRequest(
      HttpRequest request,
      BiFunction<OperationClient, IdempotencyKey, CompletableFuture<?>> handler) {
    SimulatedClient gateway = choices.drawElement(hosts.get());
    if (gateway.getConnection().state() == Future.State.SUCCESS) {
      WallClockWindow arrivalWindow =
          new WallClockWindow(
              Long.MIN_VALUE, gateway.getMachine().getWallMillis() + MAX_WRITE_DELAY.toMillis());
      IdempotencyKey key =
          IdempotencyKey.fromHash(
                  request.hash, gateway.getMachine().getNanos() + MAX_WRITE_DELAY.toNanos())
              .withWindow(Objects.requireNonNullElse(request.window, arrivalWindow));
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
