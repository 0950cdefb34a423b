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
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.runtime.Address;
import io.tenure.runtime.ProcessLimits;
import io.tenure.server.process.Ports;
import io.tenure.server.security.ServerSecurity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 listener with one I/O thread of its own, and the limits that its connections share.
 */
public final class HttpServer implements AutoCloseable {
  /** The main port may take half of the descriptors, and storage and peers need the rest. */
  private static final int MAX_CONNECTIONS =
      Math.min(16_384, ProcessLimits.getDescriptorShare() / 4);

  /** Container runtimes send SIGKILL after 10 s, which a call without a primary can outlast. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(9);

  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(20);

  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 256;

  /** A handler can outlive its connection by a call timeout. */
  private static final int MAX_HANDLERS = 32_768;

  /**
   * Observes completed requests, on virtual threads. Method and route are empty for a request that
   * reached no handler.
   */
  public interface Listener {
    void onResponse(String method, String routePath, int status, long durationNanos);

    /** Returns why the process should get no requests, or null if it is ready. It may block. */
    default @Nullable String findReadinessError() {
      return null;
    }

    /** Returns why open streams should move to another server, or null. It may block. */
    default @Nullable String findStreamError() {
      return findReadinessError();
    }
  }

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), EpollIoHandler.newFactory());
  private final Set<HttpConnection> connections = new HashSet<>();
  private final Set<HttpConnection> unauthenticatedConnections = new HashSet<>();

  /** The connections without a complete request, longest idle first. */
  private final SequencedSet<HttpConnection> idleConnections = new LinkedHashSet<>();

  private final BufferBudget budget = new BufferBudget();
  private final AtomicLong handlerCount = new AtomicLong();
  private final List<Route> routes;
  private final @Nullable ServerSecurity security;
  private final BrowserGuard guard;
  private final IntSupplier maxHeaderBytes;
  private final Listener listener;
  private final ReadinessCache readiness;
  private final List<Runnable> closeActions = new ArrayList<>();
  private @Nullable Channel serverChannel;
  private final LongSupplier clock;
  private final ArrivalBound acceptQueue;
  private final StopNotice stopNotice;
  private volatile boolean used;
  private volatile boolean stopping;
  private int maxConnections = MAX_CONNECTIONS;
  private LongRequests longRequests = new LongRequests(MAX_CONNECTIONS);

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
    this.stopNotice = new StopNotice(clock.getAsLong());
    this.routes = List.copyOf(routes);
    this.security = security;
    this.guard = new BrowserGuard(allowedHosts, security != null);
    this.maxHeaderBytes = maxHeaderBytes;
    this.listener = listener;
    this.readiness = new ReadinessCache(listener::findStreamError);
  }

  /**
   * Stops once {@code processExit} has completed, while the process's readiness probe fails.
   * Answers the accepted requests, and blocks until then or for {@link #DRAIN_TIMEOUT}.
   */
  public void drain(CompletableFuture<?> processExit) throws InterruptedException {
    stopping = true;
    long stopNanos = getNanos();
    while (used && !stopNotice.hasEnded(stopNanos, getNanos())) {
      Thread.sleep(STOP_POLL_INTERVAL);
    }
    processExit.join();
    while (group.submit(this::requestStop).sync().getNow() || handlerCount.get() > 0) {
      if (getNanos() - stopNanos >= DRAIN_TIMEOUT.toNanos()) {
        return;
      }
      Thread.sleep(STOP_POLL_INTERVAL);
    }
  }

  /** Has {@link #close} run {@code action}, and returns this server. */
  public HttpServer addCloseAction(Runnable action) {
    closeActions.add(action);
    return this;
  }

  /** Closes the port and all connections at once. A process that exits need not call it. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    closeActions.forEach(Runnable::run);
  }

  /** Returns whether a request is unanswered. */
  private boolean requestStop() {
    if (serverChannel != null) {
      var _ = serverChannel.close();
    }

    return List.copyOf(connections).stream().filter(HttpConnection::requestStop).count() > 0;
  }

  /** Call this before {@link #listen}. */
  void setMaxConnections(int maxConnections) {
    this.maxConnections = maxConnections;
    this.longRequests = new LongRequests(maxConnections);
  }

  void recordRequest(boolean probe) {
    stopNotice.recordRequest(probe, getNanos());
  }

  boolean isStopping() {
    return stopping;
  }

  void markBusy(HttpConnection connection) {
    idleConnections.remove(connection);
  }

  void markIdle(HttpConnection connection) {
    if (connections.contains(connection)) {
      idleConnections.add(connection);
      updateAccepting();
    }
  }

  /** Serves {@code address} until {@link #drain}, and returns this server. */
  public HttpServer listen(Address address) {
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
            .bind(Ports.findListenAddress(address))
            .syncUninterruptibly();
    var _ = group.scheduleWithFixedDelay(this::checkConnections, 0, 1, TimeUnit.SECONDS);
    return this;
  }

  @Nullable ServerSecurity findSecurity() {
    return security;
  }

  BrowserGuard getGuard() {
    return guard;
  }

  @Nullable String findStreamError() {
    return readiness.findError();
  }

  Listener getListener() {
    return listener;
  }

  @Nullable Route findRoute(String method, String path) {
    String routeMethod = method.equals("HEAD") ? "GET" : method;
    for (Route route : routes) {
      if (route.method().equals(routeMethod) && route.matchPath(path) != null) {
        return route;
      }
    }
    return null;
  }

  ApiException createRouteError(String method, String path) {
    String methods =
        routes.stream()
            .filter(route -> route.matchPath(path) != null)
            .map(route -> route.method().equals("GET") ? "GET, HEAD" : route.method())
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

  BufferBudget getBudget() {
    return budget;
  }

  LongRequests getLongRequests() {
    return longRequests;
  }

  void checkHandlerCount() {
    if (handlerCount.get() >= MAX_HANDLERS) {
      throw new ApiException(
          ApiError.OVERLOADED,
          "this server runs its limit of %d HTTP requests".formatted(MAX_HANDLERS));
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

  /** A socket counts as unauthenticated from its first byte, so silent ones block no other. */
  void markHandshakeStarted(HttpConnection connection) {
    unauthenticatedConnections.add(connection);
    updateAccepting();
  }

  void markAuthenticated(HttpConnection connection) {
    if (unauthenticatedConnections.remove(connection)) {
      updateAccepting();
    }
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
    idleConnections.remove(connection);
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
          .addLast(
              connection.createHandshakeHandler(),
              new SslHandler(security.getTlsContexts().createServerEngine()));
    }
    int headerBytes = maxHeaderBytes.getAsInt();
    channel
        .pipeline()
        .addLast(
            connection.createFirstByteHandler(),
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(headerBytes)
                    .setMaxHeaderSize(headerBytes)
                    .setHeadersFactory(
                        new LimitedHeadersFactory(DefaultHttpHeadersFactory.headersFactory()))
                    .setTrailersFactory(
                        new LimitedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory()))),
            connection);
    serverChannel = channel.parent();
    used = true;
    if (connections.size() >= maxConnections && !idleConnections.isEmpty()) {
      HttpConnection longestIdle = idleConnections.getFirst();
      removeConnection(longestIdle);
      longestIdle.close();
    }
    connections.add(connection);
    idleConnections.add(connection);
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
    return connections.size() - idleConnections.size() < maxConnections
        && unauthenticatedConnections.size() < MAX_UNAUTHENTICATED_CONNECTIONS;
  }

  private void checkConnections() {
    long nowNanos = getNanos();
    acceptQueue.recordCheck(nowNanos, isAccepting());
    List.copyOf(connections).forEach(connection -> connection.checkLimits(nowNanos));
  }
}
