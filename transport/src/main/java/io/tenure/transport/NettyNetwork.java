package io.tenure.transport;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.tenure.runtime.Address;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the TCP connections of one {@link NettyEventLoop}. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through listeners or the pipeline.
final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  /** A server's queue of handshakes is silent, and a new attempt would only join its end. */
  private static final int OUTBOUND_HANDSHAKE_TIMEOUT_MILLIS = 20_000;

  private static final int MAX_ACCEPTS_PER_ITERATION = 256;

  private final NettyEventLoop loop;
  private final IoBackend backend;
  private final SharedBuffers buffers;
  private final ArrayDeque<NettyConnection> unflushedConnections;

  /** Has only the hosts with several IP addresses. */
  private final Map<Address, Integer> connectCounts;

  private final PartialFrameBudget partialFrames;
  private final HandshakeQueue handshakes;
  private final OutboundHandshakes outboundHandshakes;
  private final @Nullable TlsContexts tls;
  private final ServerVerifier serverVerifier;

  NettyNetwork(NettyEventLoop loop, IoBackend backend) {
    this.loop = loop;
    this.backend = backend;
    buffers = new SharedBuffers();
    unflushedConnections = new ArrayDeque<>();
    partialFrames =
        new PartialFrameBudget(PartialFrameBudget.DEFAULT_CAPACITY_BYTES, loop::getNanos);
    handshakes = new HandshakeQueue(loop);
    outboundHandshakes = new OutboundHandshakes(loop, handshakes);
    connectCounts = new HashMap<>();
    tls = null;
    serverVerifier = certificate -> null;
  }

  /** Creates a TLS network that shares the buffers and queues of {@code base}. */
  NettyNetwork(NettyNetwork base, TlsContexts tls, ServerVerifier serverVerifier) {
    loop = base.loop;
    backend = base.backend;
    buffers = base.buffers;
    unflushedConnections = base.unflushedConnections;
    partialFrames = base.partialFrames;
    handshakes = base.handshakes;
    outboundHandshakes = base.outboundHandshakes;
    connectCounts = base.connectCounts;
    this.tls = tls;
    this.serverVerifier = serverVerifier;
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    loop.checkInEventLoop();
    NettyConnection connection = new NettyConnection(loop, buffers, unflushedConnections);
    connection.setPartialFrameBudget(partialFrames);
    connection.setHandler(handler);
    boolean reloadDue = tls != null && tls.isReloadDue();
    Executor resolver =
        !reloadDue && NetUtil.isValidIpV4Address(address.host())
            ? Runnable::run
            : HelperThreads.getResolverExecutor();
    resolver.execute(
        () -> {
          if (reloadDue) {
            Objects.requireNonNull(tls).reloadFilesIfDue();
          }
          List<InetSocketAddress> addresses = HostAddresses.resolveAddresses(address);
          Runnable start = () -> openChannel(address, addresses, connection);
          loop.enqueueTask(
              tls == null
                  ? start
                  : () -> outboundHandshakes.addAttempt(address, connection, start));
        });
    return connection;
  }

  @Override
  public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    loop.checkInEventLoop();
    InetSocketAddress socketAddress = HostAddresses.findListenAddress(address);
    Channel serverChannel = backend.createServerChannel();
    serverChannel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    // With epoll, Netty takes an accept for a short read and would stop after one connection.
    serverChannel
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION));
    serverChannel
        .pipeline()
        .addLast(new AcceptHandler(acceptor, new UnauthenticatedConnections(loop, serverChannel)));
    // On the loop, both operations complete before they return.
    loop.registerChannel(serverChannel);
    ChannelFuture binding = serverChannel.bind(socketAddress);
    if (!binding.isSuccess()) {
      serverChannel.close();
      String reason = String.valueOf(binding.cause().getMessage()).replaceFirst("^bind.*: ", "");
      throw new BindException("cannot listen on %s: %s".formatted(address, reason));
    }
    return () -> {
      if (!loop.isStopped()) {
        serverChannel.close();
      }
    };
  }

  /** Takes over a detached connection. Without {@code budget}, it shares this network's. */
  void attachConnection(NettyConnection connection, @Nullable PartialFrameBudget budget) {
    connection.setPartialFrameBudget(budget == null ? partialFrames : budget);
    connection.attachToLoop(loop, buffers, unflushedConnections);
  }

  /** Writes the queued frames. */
  void flushConnections() {
    while (!unflushedConnections.isEmpty()) {
      unflushedConnections.remove().flushFrames();
    }
  }

  void flushPriorityConnections() {
    for (int count = unflushedConnections.size(); count > 0; count--) {
      NettyConnection connection = unflushedConnections.remove();
      if (connection.hasPriority()) {
        connection.flushFrames();
      } else {
        unflushedConnections.add(connection);
      }
    }
  }

  private void openChannel(
      Address address, List<InetSocketAddress> addresses, NettyConnection connection) {
    if (!connection.isOpen()) {
      return;
    }
    if (addresses.isEmpty()) {
      connection.closeWithReason(CloseReason.UNREACHABLE, "unknown host " + address.host());
      return;
    }

    // Each connection starts at the next address, because a paused server also accepts sockets.
    int firstIndex =
        addresses.size() == 1
            ? 0
            : Math.floorMod(connectCounts.merge(address, 1, Integer::sum) - 1, addresses.size());
    SocketConnector connector =
        new SocketConnector(
            loop,
            backend,
            addresses,
            firstIndex,
            connection,
            channel -> startOutboundChannel(address, channel, connection));
    connection.setConnector(connector, addresses.size());
    connector.startNextAttempt();
  }

  private void startOutboundChannel(Address address, Channel channel, NettyConnection connection) {
    if (tls != null) {
      // The host and port select a session to resume. Reloaded files start new sessions.
      SslHandler sslHandler =
          tls.getClientContext().newHandler(channel.alloc(), address.host(), address.port());
      sslHandler.setHandshakeTimeoutMillis(OUTBOUND_HANDSHAKE_TIMEOUT_MILLIS);
      addTlsHandlers(channel, connection, sslHandler);
      if (!channel.isOpen()) {
        return; // The handshake's first write has failed, and its listener closes the connection.
      }
    }
    attachChannel(channel, connection);
  }

  private TlsHandshake addTlsHandlers(
      Channel channel, NettyConnection connection, SslHandler sslHandler) {
    sslHandler.setCloseNotifyFlushTimeoutMillis(1);
    TlsHandshake handshake = new TlsHandshake(loop, handshakes, sslHandler, connection);
    channel.pipeline().addLast(handshake, sslHandler);
    sslHandler
        .handshakeFuture()
        .addListener(
            result -> {
              if (result.isSuccess()) {
                completeHandshake(connection, sslHandler);
              } else {
                connection.closeAfterFailure(result.cause());
              }
            });
    return handshake;
  }

  private void completeHandshake(NettyConnection connection, SslHandler sslHandler) {
    X509Certificate certificate;
    try {
      certificate = (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException exception) {
      certificate = null; // A client with an access token.
    }
    String rejection =
        sslHandler.engine().getUseClientMode()
            ? findServerRejection(Objects.requireNonNull(certificate))
            : null;
    if (rejection == null) {
      connection.markConnected(certificate);
    } else {
      connection.closeWithReason(CloseReason.TLS_FAILURE, rejection);
    }
  }

  private @Nullable String findServerRejection(X509Certificate certificate) {
    try {
      certificate.checkValidity(); // A resumed session skips the trust manager.
    } catch (CertificateException exception) {
      return TlsFailures.describeFailure(exception);
    }
    return serverVerifier.findRejection(certificate);
  }

  /** Completes the pipeline of an inbound or outbound channel. */
  private void attachChannel(Channel channel, NettyConnection connection) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    // An SslHandler retains its input, so it cannot use the shared socket buffer.
    channel
        .config()
        .setRecvByteBufAllocator(
            tls == null
                ? buffers.createReceiveAllocator(loop)
                : new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, SharedBuffers.READ_BYTES));
    connection.attachChannel(channel, tls != null);
  }

  private final class AcceptHandler extends ChannelInboundHandlerAdapter {
    private final Function<Connection, ConnectionHandler> acceptor;

    private final UnauthenticatedConnections unauthenticated;

    AcceptHandler(
        Function<Connection, ConnectionHandler> acceptor,
        UnauthenticatedConnections unauthenticated) {
      this.unauthenticated = unauthenticated;
      this.acceptor = acceptor;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      NettyConnection connection = new NettyConnection(loop, buffers, unflushedConnections);
      connection.setPartialFrameBudget(partialFrames);
      connection.limitPartialFrames();
      if (tls != null) {
        SslHandler sslHandler = tls.getServerContext().newHandler(channel.alloc());
        sslHandler.setHandshakeTimeoutMillis(0); // It would count the wait in the queue.
        unauthenticated.addConnection(connection, addTlsHandlers(channel, connection, sslHandler));
      }
      attachChannel(channel, connection);
      loop.registerChannel(channel);
      Connection accepted = loop.wrapAcceptedConnection(connection);
      loop.runTask(() -> accepted.setHandler(acceptor.apply(accepted)));
      if (!connection.hasHandler()) {
        connection.close();
      }
    }

    /** Pauses accepting: without free file descriptors, the listener would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Channel channel = context.channel();
      LOG.warn("Cannot accept a connection on {}: {}", channel.localAddress(), cause.toString());
      channel.config().setAutoRead(false);
      loop.schedule(TimeUnit.SECONDS.toNanos(1), () -> channel.config().setAutoRead(true));
    }
  }
}
