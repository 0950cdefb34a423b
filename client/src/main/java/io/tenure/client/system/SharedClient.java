package io.tenure.client.system;

import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.SharedRuntimes;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.transport.NettyEventLoop;
import io.tenure.transport.TlsContexts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server's client, whose routes and retries serve many callers, each with its own credential. */
public final class SharedClient {
  private final TenureClient client;
  private final ClientRuntime runtime;
  private final @Nullable TlsContexts serverTls;

  private SharedClient(
      TenureClient client, ClientRuntime runtime, @Nullable TlsContexts serverTls) {
    this.client = client;
    this.runtime = runtime;
    this.serverTls = serverTls;
  }

  /** Connects with the certificate of {@code serverTls}, or in plaintext if that is null. */
  public static CompletableFuture<SharedClient> connectAsync(
      ClientOptions options, @Nullable TlsContexts serverTls) {
    ClientOptions serverOptions =
        options.credentials(createCredentials(serverTls, Authenticate.BY_CERTIFICATE));
    ClientRuntime runtime = SharedRuntimes.selectRuntime(serverOptions);
    return Clients.connectAsync(runtime, serverOptions)
        .thenApply(client -> new SharedClient(client, runtime, serverTls));
  }

  /** Returns the client with the server's own identity. */
  public TenureClient getServerClient() {
    return client;
  }

  /** Returns the loop on which the callers' channels must run. */
  public EventLoop getLoop() {
    return runtime.loop();
  }

  /** Returns the network that presents the server's own identity. */
  public Network getNetwork() {
    return runtime.network();
  }

  /**
   * Replaces the endpoints that the client asks for a map when the nodes that it knows fail. {@code
   * supplier} runs on the client's loop, and must not block.
   */
  public void setEndpointSupplier(Supplier<List<Address>> supplier) {
    getLoop().execute(() -> Clients.getEngine(client).getLinks().setEndpointSupplier(supplier));
  }

  /** Makes primaries confirm every read, because this process may freeze with one of them (R21). */
  public void requireConfirmedReads() {
    Clients.getEngine(client).requireConfirmedReads();
  }

  /**
   * Creates a client whose calls use {@code channels}, and whose feeds present {@code credential}.
   */
  public TenureClient createCallerClient(Authenticate credential, ChannelProvider channels) {
    return Clients.createCallerView(
        client,
        TlsCredentials.createNetwork(
            (NettyEventLoop) runtime.loop(), createCredentials(serverTls, credential)),
        channels);
  }

  private static @Nullable Credentials createCredentials(
      @Nullable TlsContexts serverTls, Authenticate credential) {
    return serverTls == null ? null : TlsCredentials.createForServer(serverTls, credential);
  }
}
