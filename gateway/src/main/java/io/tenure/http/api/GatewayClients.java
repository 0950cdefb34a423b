package io.tenure.http.api;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.system.OperationClient;
import io.tenure.client.system.SharedClient;
import io.tenure.gateway.forward.LocalCallers;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.server.security.ServerSecurity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one client engine behind the HTTP API, connected at the first request. It routes and retries
 * every caller's calls, and each call reaches its node with its own caller's credential.
 */
public final class GatewayClients {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final int NAME_OVERHEAD_BYTES = 24;
  private static final int CLAIM_OVERHEAD_BYTES = 192;

  private record Engine(SharedClient client, LocalCallers callers) {}

  private final Supplier<List<Address>> endpoints;
  private final @Nullable ServerSecurity security;
  private final boolean insideNode;
  private @Nullable CompletableFuture<Engine> engine;
  private boolean closed;

  public GatewayClients(
      Supplier<List<Address>> endpoints, @Nullable ServerSecurity security, boolean insideNode) {
    this.endpoints = endpoints;
    this.security = security;
    this.insideNode = insideNode;
  }

  /** Returns the client with the process's own identity. */
  public TenureClient getNodeClient() {
    return connectEngine().join().client.getServerClient();
  }

  public boolean isInsideNode() {
    return insideNode;
  }

  /** Returns the client with the credential of the request's caller. */
  public TenureClient getClient(Exchange exchange) {
    Engine shared = connectEngine().join();
    return exchange
        .getCaller()
        .getClient(
            credential ->
                shared.client.createCallerClient(
                    credential,
                    shared.callers.createCaller(credential, exchange.getPeerAddress())));
  }

  OperationClient getOperationClient(Exchange exchange) {
    return OperationClient.of(getClient(exchange));
  }

  /**
   * Runs {@code operation} under the request's principal and idempotency key, and throws any
   * refusal.
   */
  <R extends Result> R runOperation(Exchange exchange, Operation operation, Class<R> expectedType) {
    return ResultJson.requireResult(
        exchange.checkInWindow(
            getOperationClient(exchange)
                .submitOperation(operation, exchange.findIdempotencyKey())
                .thenApply(arrived -> reserveReadResult(exchange, operation, arrived))
                .join()),
        expectedType);
  }

  /** Runs at the arrival of {@code result}, because results arrive faster than they are encoded. */
  private static Result reserveReadResult(Exchange exchange, Operation operation, Result result) {
    switch (result) {
      case Result.Found found -> exchange.reserveValue(found.valueLength());
      case Result.Written written when !written.readRows().isEmpty() && !operation.isWrite() ->
          exchange.reserveValue(written.estimateReadBytes());
      case Result.LeaseStatus lease ->
          exchange.reserveValue(
              Stream.concat(lease.keys().stream(), lease.lockNames().stream())
                  .mapToInt(name -> name.length + NAME_OVERHEAD_BYTES)
                  .sum());
      case Result.LockPage page ->
          exchange.reserveValue(
              page.locks().stream()
                  .flatMap(
                      lock ->
                          Stream.concat(
                              lock.waiters().stream().map(LockStatus.Waiter::holder),
                              lock.sharedGrants().stream().map(LockStatus.Grant::holder)))
                  .mapToInt(holder -> holder.length() + CLAIM_OVERHEAD_BYTES)
                  .sum());
      default -> {}
    }
    return result;
  }

  /** Closes the engine, and fails all later calls. */
  public synchronized void closeEngine() {
    closed = true;
    if (engine != null) {
      var _ = engine.thenAcceptAsync(connected -> connected.client.getServerClient().close());
    }
  }

  private synchronized CompletableFuture<Engine> connectEngine() {
    if (closed) {
      throw new ApiException(ApiError.UNAVAILABLE, "this server has stopped");
    }
    if (engine == null || engine.isCompletedExceptionally()) {
      ClientOptions options =
          ClientOptions.endpoints(
                  endpoints.get().stream().map(Address::toString).collect(Collectors.joining(",")))
              .callTimeout(CALL_TIMEOUT);
      engine =
          SharedClient.connectAsync(options, security == null ? null : security.getTlsContexts())
              .thenApply(this::createEngine);
    }
    return engine;
  }

  private Engine createEngine(SharedClient client) {
    client.setEndpointSupplier(endpoints);
    if (insideNode) {
      client.requireConfirmedReads();
    }
    return new Engine(client, new LocalCallers(client.getLoop(), client.getNetwork()));
  }
}
