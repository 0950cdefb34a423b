package io.tenure.http.api;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.OperationClient;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.http.server.Exchange;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.TlsContexts;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One Java client per principal, connected at its first request. The nodes that it calls enforce
 * the principal's roles.
 */
public final class GatewayClients {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final Address nodeAddress;
  private final @Nullable ServerSecurity security;
  private final Map<String, CompletableFuture<TenureClient>> clientsByPrincipal =
      new ConcurrentHashMap<>();

  public GatewayClients(Address nodeAddress, @Nullable ServerSecurity security) {
    this.nodeAddress = nodeAddress;
    this.security = security;
  }

  /** Returns the client with the node's own identity. */
  public TenureClient getNodeClient() {
    return getOrConnectClient(Authenticate.BY_CERTIFICATE);
  }

  TenureClient getClient(Exchange exchange) {
    return getOrConnectClient(exchange.getCredential());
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
        getOperationClient(exchange)
            .submitOperation(operation, exchange.findIdempotencyKey())
            .join(),
        expectedType);
  }

  private TenureClient getOrConnectClient(Authenticate credential) {
    Delegation delegation = credential.delegation();
    return clientsByPrincipal
        .compute(
            delegation == null ? credential.token() : Arrays.toString(delegation.certificate()),
            (_, client) ->
                client == null || client.isCompletedExceptionally()
                    ? TenureClient.connectAsync(createOptions(credential))
                        .thenApply(GatewayClients::requireConfirmedReads)
                    : client)
        .join();
  }

  /** These clients freeze together with their node, so their clock cannot reveal that (R21). */
  private static TenureClient requireConfirmedReads(TenureClient client) {
    OperationClient.of(client).requireConfirmedReads();
    return client;
  }

  private ClientOptions createOptions(Authenticate credential) {
    ClientOptions options =
        ClientOptions.endpoints(nodeAddress.toString()).callTimeout(CALL_TIMEOUT);
    if (security == null) {
      return options;
    }
    TlsContexts contexts = security.getTlsContexts();
    return options.credentials(TlsCredentials.createForServer(contexts, credential));
  }
}
