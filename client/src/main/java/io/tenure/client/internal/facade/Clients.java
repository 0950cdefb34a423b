package io.tenure.client.internal.facade;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.SharedRuntimes;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.concurrent.CompletableFuture;

/** Creates clients. */
public final class Clients {
  private Clients() {}

  public static TenureClient connect(ClientOptions options) {
    return Futures.await(
        startClient(new ClientEngine(SharedRuntimes.selectRuntime(options), options)));
  }

  public static CompletableFuture<TenureClient> connectAsync(ClientOptions options) {
    return connectAsync(SharedRuntimes.selectRuntime(options), options);
  }

  /**
   * Creates a deterministic client for a simulation. Futures and callbacks run on {@code loop}, so
   * only the asynchronous calls are usable. Deadlines of holds are on the loop's clock.
   */
  public static CompletableFuture<TenureClient> connectAsync(
      EventLoop loop, Network network, ClientOptions options) {
    return connectAsync(new ClientRuntime(loop, network, loop, loop, () -> 0), options);
  }

  public static CompletableFuture<TenureClient> connectAsync(
      ClientRuntime runtime, ClientOptions options) {
    ClientEngine engine = new ClientEngine(runtime, options);
    return engine.publish(startClient(engine), TenureClient::closeAsync);
  }

  public static TenureClient create(ClientOptions options) {
    return create(SharedRuntimes.selectRuntime(options), options);
  }

  /** Returns a client at once, which connects in the background. */
  public static TenureClient create(ClientRuntime runtime, ClientOptions options) {
    ClientEngine engine = new ClientEngine(runtime, options);
    ConnectionGate gate = new ConnectionGate(engine);
    gate.start();
    return new LazyClient(engine, gate);
  }

  /** See {@link ClientEngine#createCallerView}. */
  public static TenureClient createCallerView(
      TenureClient client, Network network, ChannelProvider channels) {
    return new DefaultClient(getEngine(client).createCallerView(network, channels));
  }

  public static ClientEngine getEngine(TenureClient client) {
    return awaitConnected(client).getEngine();
  }

  public static Invoker getInvoker(TenureClient client) {
    return awaitConnected(client).getInvoker();
  }

  private static DefaultClient awaitConnected(TenureClient client) {
    return client instanceof LazyClient lazy ? lazy.awaitClient() : (DefaultClient) client;
  }

  public static CompletableFuture<TenureClient> startClient(ClientEngine engine) {
    CompletableFuture<TenureClient> client = new CompletableFuture<>();
    Futures.addCallbacks(
        engine.connect(),
        unused -> {
          if (!client.complete(new DefaultClient(engine))) {
            var unusedClose = engine.close();
          }
        },
        client::completeExceptionally);
    return client;
  }
}
