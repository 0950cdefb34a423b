package io.tenure.http.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.runtime.Address;
import io.tenure.server.security.ServerSecurity;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 listener with one I/O thread of its own, and the limits that its connections share.
 */
public final class HttpServer {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 256;
  private static final long MAX_BUFFERED_BYTES = 64L << 20;

  /** A handler can outlive its connection by a call timeout. */
  private static final int MAX_HANDLERS = 2 * MAX_CONNECTIONS;

  /**
   * Observes completed requests, on virtual threads. Method and route are empty for a request that
   * reached no handler.
   */
  public interface Listener {
    void onResponse(String method, String routePath, int status, long durationNanos);
  }

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), EpollIoHandler.newFactory());
  private final Set<HttpConnection> connections = new HashSet<>();
  private final Set<HttpConnection> unauthenticatedConnections = new HashSet<>();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final AtomicLong handlerCount = new AtomicLong();
  private final List<Route> routes;
  private final @Nullable ServerSecurity security;
  private final BrowserGuard guard;
  private final IntSupplier maxHeaderBytes;
  private final Listener listener;
  private @Nullable Channel serverChannel;
  private final LongSupplier clock;
  private final ArrivalBound acceptQueue;

  /** Creates a server. {@code clock} returns nanoseconds, and counts the time suspended. */
  public HttpServer(
      List<Route> routes,
      @Nullable ServerSecurity security,
      Collection<String> allowedHosts,
      IntSupplier maxHeaderBytes,
      Listener listener,
      LongSupplier clock) {
    this.clock = clock;
    this.acceptQueue = new ArrivalBound(clock.getAsLong());
    this.routes = List.copyOf(routes);
    this.security = security;
    this.guard = new BrowserGuard(allowedHosts, security != null);
    this.maxHeaderBytes = maxHeaderBytes;
    this.listener = listener;
  }

  /** Serves {@code address} until the JVM exits. */
  public void listen(Address address) {
    var _ =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            // Each poll empties the accept queue.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_CONNECTIONS))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addConnection(channel);
                  }
                })
            .bind(address.host(), address.port())
            .syncUninterruptibly();
    var _ = group.scheduleWithFixedDelay(this::checkConnections, 0, 1, TimeUnit.SECONDS);
  }

  @Nullable ServerSecurity findSecurity() {
    return security;
  }

  BrowserGuard getGuard() {
    return guard;
  }

  Listener getListener() {
    return listener;
  }

  @Nullable Route findRoute(String method, String path) {
    for (Route route : routes) {
      if (route.method().equals(method) && route.matchPath(path) != null) {
        return route;
      }
    }
    return null;
  }

  ApiException createRouteError(String method, String path) {
    String methods =
        routes.stream()
            .filter(route -> route.matchPath(path) != null)
            .map(Route::method)
            .distinct()
            .collect(Collectors.joining(", "));
    if (methods.isEmpty()) {
      return new ApiException(
          ApiError.UNKNOWN_PATH,
          "path '%.100s' is unknown; this server has %s"
              .formatted(path, routes.stream().map(Route::path).distinct().sorted().toList()));
    }
    ApiException failure =
        new ApiException(
            ApiError.METHOD_NOT_ALLOWED,
            "method is %.20s; this path takes %s".formatted(method, methods));
    failure.getBody().put("allow", methods);
    return failure;
  }

  /** Accounts for request bodies and unsent responses. Thread-safe. */
  void addBufferedBytes(long byteCount) {
    bufferedBytes.addAndGet(byteCount);
  }

  void checkBufferedBytes() {
    if (bufferedBytes.get() > MAX_BUFFERED_BYTES) {
      throw new ApiException(
          ApiError.OVERLOADED,
          "the node's HTTP requests and responses exceed %d bytes".formatted(MAX_BUFFERED_BYTES));
    }
  }

  void checkHandlerCount() {
    if (handlerCount.get() >= MAX_HANDLERS) {
      throw new ApiException(
          ApiError.OVERLOADED,
          "the node runs its limit of %d HTTP requests".formatted(MAX_HANDLERS));
    }
  }

  void startHandler(Runnable handler) {
    handlerCount.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          try {
            handler.run();
          } finally {
            handlerCount.decrementAndGet();
          }
        });
  }

  long getNanos() {
    return clock.getAsLong();
  }

  void markAuthenticated(HttpConnection connection) {
    if (unauthenticatedConnections.remove(connection)) {
      updateAccepting();
    }
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
    unauthenticatedConnections.remove(connection);
    updateAccepting();
  }

  private void addConnection(Channel channel) {
    // On TLS, a request follows this server's part of the handshake.
    HttpConnection connection =
        new HttpConnection(
            this,
            channel,
            new ArrivalBound(security != null ? getNanos() : acceptQueue.getEmptyNanos()));
    if (security != null) {
      channel
          .pipeline()
          .addLast(security.getTlsContexts().getServerContext().newHandler(channel.alloc()));
      unauthenticatedConnections.add(connection);
    }
    int headerBytes = maxHeaderBytes.getAsInt();
    channel
        .pipeline()
        .addLast(
            connection.createFirstByteHandler(),
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(headerBytes)
                    .setMaxHeaderSize(headerBytes)),
            connection);
    serverChannel = channel.parent();
    connections.add(connection);
    updateAccepting();
  }

  /** At a limit, new connections wait in the kernel's backlog. */
  private void updateAccepting() {
    Objects.requireNonNull(serverChannel).config().setAutoRead(isAccepting());
    if (!isAccepting()) {
      acceptQueue.interruptPolling();
    }
  }

  private boolean isAccepting() {
    return connections.size() < MAX_CONNECTIONS
        && unauthenticatedConnections.size() < MAX_UNAUTHENTICATED_CONNECTIONS;
  }

  private void checkConnections() {
    long nowNanos = getNanos();
    acceptQueue.recordCheck(nowNanos, isAccepting());
    List.copyOf(connections).forEach(connection -> connection.checkLimits(nowNanos));
  }
}
