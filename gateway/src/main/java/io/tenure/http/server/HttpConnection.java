package io.tenure.http.server;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.NetUtil;
import io.tenure.protocol.Limits;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.Principal;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one request at a time. It checks a request's origin and credential before it buffers any
 * of its body.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Holds the largest transaction in Base64. */
  private static final int MAX_BODY_BYTES = 2 * Limits.MAX_TRANSACTION_BYTES;

  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);

  /** Closing with unread input resets the connection, which can destroy the response. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private enum State {
    AWAITING_HEADERS,
    READING_BODY,
    HANDLING,
    DRAINING
  }

  private final HttpServer server;
  private final Channel channel;
  private final ArrivalBound arrivalBound;
  private final String peerAddress;

  /** When the socket was last seen empty before the first byte of an incomplete request. */
  private @Nullable Long requestStartNanos;

  private State state = State.AWAITING_HEADERS;
  private volatile long deadlineNanos;
  private boolean keepAlive;
  private boolean headRequest;
  private boolean supportsChunks;
  private @Nullable Exchange exchange;
  private @Nullable HttpCredential credential;

  /** That of the current request, once it is authenticated. */
  private String principalName = "";

  private HttpCaller caller = new HttpCaller(null);
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  HttpConnection(HttpServer server, Channel channel, ArrivalBound arrivalBound) {
    this.arrivalBound = arrivalBound;
    this.server = server;
    this.channel = channel;
    this.peerAddress = NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress());
    setTimeout(server.findSecurity() == null ? IDLE_TIMEOUT : AUTHENTICATION_TIMEOUT);
  }

  /** Returns a handler, to precede TLS, that reports the first byte of the handshake. */
  ChannelHandler createHandshakeHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        server.markHandshakeStarted(HttpConnection.this);
        context.fireChannelRead(bytes);
        context.pipeline().remove(this);
      }
    };
  }

  /** Returns a handler, to precede the HTTP codec, that dates a request at its first byte. */
  ChannelHandler createFirstByteHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (requestStartNanos == null) {
          requestStartNanos = arrivalBound.getEmptyNanos();
        }
        context.fireChannelRead(bytes);
      }
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (state == State.HANDLING || state == State.DRAINING) {
      keepAlive =
          false; // A client that pipelines repeats its unanswered requests on a new connection.
      return;
    }
    try {
      Throwable failure = message.decoderResult().cause();
      if (failure != null) {
        throw new ApiException(
            failure instanceof TooLongFrameException
                ? ApiError.HEADERS_TOO_LARGE
                : ApiError.INVALID_ARGUMENT,
            "the request is malformed: %.200s".formatted(failure.getMessage()));
      }
      if (message instanceof HttpRequest request) {
        readHeaders(request);
      }
      if (message instanceof HttpContent content) {
        readContent(content);
      }
    } catch (RuntimeException exception) {
      state = State.DRAINING;
      keepAlive = false;
      ApiException refusal = ApiException.from(exception);
      if (message instanceof HttpRequest request) {
        // The query is left out, because a caller may have put a credential there.
        auditRefusal(
            refusal,
            principalName,
            "%.20s %.200s".formatted(request.method(), request.uri().split("\\?", 2)[0]));
      }
      sendResponse(
          principalName,
          message instanceof HttpRequest request
                  && BrowserGuard.isForStatusPage(request)
                  && request.headers().get("Accept", "").contains("text/html")
              ? Responses.createErrorPage(refusal)
              : Responses.createError(refusal));
      Thread.startVirtualThread(
          () -> server.getListener().onResponse("", "", refusal.getError().getStatus(), 0));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    server.getBudget().addBytes(principalName, -body.size());
    server.removeConnection(this);
    caller.release();
    if (exchange != null) {
      exchange.getDisconnection().complete(true);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause.getCause() instanceof SSLHandshakeException failure) {
      AuditLog.recordRefusedCredential(
          peerAddress, "TLS handshake of HTTP: " + failure.getMessage());
    }
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }

  /**
   * Closes the connection if its deadline has passed, or if the credential of its request is no
   * longer valid.
   */
  void checkLimits(long nowNanos) {
    arrivalBound.recordCheck(nowNanos, /* polling= */ true);
    try {
      if (nowNanos - deadlineNanos > 0) {
        channel.close();
      } else if (credential != null) {
        var _ = credential.principal().get();
      }
    } catch (ApiException exception) {
      auditRefusal(exception, principalName, "closed the connection");
      channel.close();
    }
  }

  /** Ends a stream or a wait. Returns whether the connection has a request to answer. */
  boolean requestStop() {
    if (exchange != null && exchange.isStreaming()) {
      channel.close();
    } else if (exchange != null) {
      exchange.getStopRequest().complete(true);
    }
    return state == State.HANDLING || state == State.READING_BODY;
  }

  void close() {
    channel.close();
  }

  HttpServer getServer() {
    return server;
  }

  /** Sends a whole response or the end of a stream. Thread-safe. */
  void sendResponse(String principal, LastHttpContent response) {
    server.getBudget().addBytes(principal, response.content().readableBytes());
    channel.eventLoop().execute(() -> writeResponse(principal, response));
  }

  /** Sends the headers of an event stream, which end the response to a HEAD request. */
  void startEventStream() {
    HttpResponse response = Responses.createEventStream();
    HttpUtil.setTransferEncodingChunked(response, supportsChunks);
    if (headRequest || !supportsChunks) {
      response.headers().set("Connection", "close");
    }
    writeAndWait(response, getNanos());
    if (headRequest) {
      channel.close();
    }
  }

  /**
   * Blocks the handler's thread until the socket has taken {@code part} or is closed. The transfer
   * timeout counts from {@code startNanos}.
   */
  void writeAndWait(HttpObject part, long startNanos) {
    deadlineNanos = startNanos + TRANSFER_TIMEOUT.toNanos();
    channel.writeAndFlush(part).awaitUninterruptibly();
    setTimeout(NO_TIMEOUT);
  }

  /** Records {@code refusal} if it concerns a credential or a permission. Thread-safe. */
  void auditRefusal(ApiException refusal, String principal, String action) {
    boolean unauthenticated = refusal.getError() == ApiError.NOT_AUTHENTICATED;
    if (unauthenticated || refusal.getError() == ApiError.NOT_AUTHORIZED) {
      AuditLog.recordEvent(
          unauthenticated ? AuditLog.Event.CREDENTIAL_REFUSED : AuditLog.Event.PERMISSION_DENIED,
          principal,
          peerAddress,
          action + ": " + refusal.getMessage());
    }
  }

  /** Returns whether the socket is open after a poll that starts later than now. Thread-safe. */
  CompletableFuture<Boolean> checkConnected() {
    CompletableFuture<Boolean> connected = new CompletableFuture<>();
    EventLoop loop = channel.eventLoop();
    // The loop polls before it runs a task that another task has scheduled.
    loop.execute(
        () -> loop.schedule(() -> connected.complete(channel.isActive()), 0, TimeUnit.NANOSECONDS));
    return connected;
  }

  String getPeerAddress() {
    return peerAddress;
  }

  long getNanos() {
    return server.getNanos();
  }

  private void readHeaders(HttpRequest request) {
    principalName = "";
    RequestTarget.convertToOriginForm(request);
    server.getGuard().checkRequest(request);
    RequestTarget target =
        RequestTarget.parse(BrowserGuard.isForStatusPage(request) ? "/" : request.uri());
    Route route = server.findRoute(request.method().name(), target.path());
    keepAlive = HttpUtil.isKeepAlive(request) && request.protocolVersion().isKeepAliveDefault();
    server.recordRequest(/* probe= */ route != null && route.access() == Route.Access.OPEN);
    Principal principal;
    if (route != null && route.access() == Route.Access.OPEN) {
      principal = Principal.ANONYMOUS;
      keepAlive = false;
    } else {
      credential =
          Authenticator.readCredential(
              server.findSecurity(), channel, request.headers().get("Authorization"));
      principal = credential.principal().get();
      principalName = principal.getName();
      if (!caller.hasCredential(credential.forwarded())) {
        caller.release();
        caller = new HttpCaller(credential.forwarded());
      }
      server.markAuthenticated(this);
      setTimeout(TRANSFER_TIMEOUT);
    }
    if (route == null) {
      throw server.createRouteError(request.method().name(), target.path());
    }
    if (route.access() == Route.Access.ADMIN && !principal.isAdmin()) {
      throw new ApiException(ApiError.NOT_AUTHORIZED, principal.describeAdminDenial());
    }
    if (route.access() == Route.Access.METRICS && !principal.canReadMetrics()) {
      throw new ApiException(
          ApiError.NOT_AUTHORIZED,
          "principal '%s' has no metrics permission".formatted(principal.getName()));
    }
    if (route.access() == Route.Access.ADMIN) {
      AuditLog.recordEvent(
          AuditLog.Event.ADMIN_READ,
          principalName,
          peerAddress,
          route.method() + " " + route.path());
    }
    checkBodyHeaders(request);
    server.checkHandlerCount();
    exchange =
        new Exchange(
            this,
            route,
            target,
            request.headers(),
            principal,
            caller,
            Objects.requireNonNull(requestStartNanos));
    headRequest = request.method().equals(HttpMethod.HEAD);
    supportsChunks = request.protocolVersion().isKeepAliveDefault();
    state = State.READING_BODY;
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void checkBodyHeaders(HttpRequest request) {
    long contentLength = HttpUtil.getContentLength(request, 0L);
    checkBodySize(contentLength);
    String transferCodings = String.join(", ", request.headers().getAll("Transfer-Encoding"));
    if (!transferCodings.isEmpty() && !transferCodings.equalsIgnoreCase("chunked")) {
      throw new ApiException(
          ApiError.UNSUPPORTED_MEDIA_TYPE,
          "Transfer-Encoding is '%.100s'; only chunked is supported".formatted(transferCodings));
    }
    if (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)) {
      if (contentLength > 0 || HttpUtil.isTransferEncodingChunked(request)) {
        throw new IllegalArgumentException(
            "a %s request must have no body".formatted(request.method()));
      }
    } else if (request.headers().contains("If-Match")
        || request.headers().contains("If-None-Match")
        || request.headers().contains("If-Unmodified-Since")) {
      throw new IllegalArgumentException(
          "If-Match, If-None-Match and If-Unmodified-Since are not supported; use the parameter"
              + " if_version");
    } else if (request.headers().contains("Content-Range")) {
      throw new IllegalArgumentException("Content-Range is not supported; send the whole body");
    } else if (request.headers().contains("Content-Encoding")) {
      throw new ApiException(ApiError.UNSUPPORTED_MEDIA_TYPE, "Content-Encoding is not supported");
    }
  }

  private static void checkBodySize(long byteCount) {
    if (byteCount > MAX_BODY_BYTES) {
      throw new ApiException(
          ApiError.BODY_TOO_LARGE,
          "the body has at least %d bytes; the limit is %d".formatted(byteCount, MAX_BODY_BYTES));
    }
  }

  private void readContent(HttpContent content) {
    int byteCount = content.content().readableBytes();
    if (byteCount > 0) {
      checkBodySize((long) body.size() + byteCount);
      server.getBudget().checkRoom(principalName, (long) body.size() + byteCount);
      server.getBudget().addBytes(principalName, byteCount);
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
    }
    if (content instanceof LastHttpContent) {
      state = State.HANDLING;
      server.markBusy(this);
      requestStartNanos = null;
      setTimeout(NO_TIMEOUT);
      // Deferred until the socket is read to its end: after a pause of this process, a request
      // whose caller has given up is dropped.
      channel.eventLoop().execute(this::startHandler);
    }
  }

  private void startHandler() {
    if (!channel.isActive()) {
      return;
    }
    Exchange started = Objects.requireNonNull(exchange);
    String principal = principalName;
    byte[] bytes = body.toByteArray();
    body = new ByteArrayOutputStream(0);
    started.getCaller().retain();
    server.startHandler(
        () -> {
          try {
            started.runHandler(bytes, server.getListener());
          } finally {
            started.getCaller().release();
            server.getBudget().addBytes(principal, -bytes.length);
          }
        });
  }

  private void writeResponse(String principal, LastHttpContent response) {
    keepAlive &= !server.isStopping();
    if (!keepAlive && response instanceof HttpResponse head) {
      head.headers().set("Connection", "close");
    }
    int byteCount = response.content().readableBytes();
    exchange = null;
    credential = null;
    setTimeout(state == State.DRAINING ? DRAIN_TIMEOUT : TRANSFER_TIMEOUT);
    channel
        .writeAndFlush(response)
        .addListener(
            write -> {
              server.getBudget().addBytes(principal, -byteCount);
              if (keepAlive && write.isSuccess()) {
                state = State.AWAITING_HEADERS;
                server.markIdle(this);
                setTimeout(IDLE_TIMEOUT);
              } else if (state != State.DRAINING) {
                channel.close();
              }
            });
  }

  private void setTimeout(Duration timeout) {
    deadlineNanos = server.getNanos() + timeout.toNanos();
  }
}
