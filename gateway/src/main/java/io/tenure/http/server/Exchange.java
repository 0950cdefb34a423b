package io.tenure.http.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.LastHttpContent;
import io.tenure.protocol.Limits;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WallClockWindow;
import io.tenure.runtime.Sha256;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request and the means to answer it. Used by its handler's thread. */
public final class Exchange {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;

  /**
   * Counts from before the request's first byte. A result is kept for 90 s, which covers the
   * caller's 60 s of retries and this delay.
   */
  public static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(20);

  private static final String FIRST_ATTEMPT_HEADER = "Tenure-First-Attempt-Ms";
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(60);

  /**
   * With the retry period and the write delay, it stays 5 s below the time that a result is kept.
   */
  private static final Duration MAX_CALLER_CLOCK_LEAD = Duration.ofSeconds(5);

  /** Precedes the request's first byte, on the server's clock. */
  private final long arrivalNanos;

  private final HttpConnection connection;
  private final Route route;
  private final RequestTarget target;
  private final HttpHeaders headers;
  private final Principal principal;
  private final HttpCaller caller;
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
  private final long receivedNanos = System.nanoTime();
  private final CompletableFuture<Boolean> disconnection = new CompletableFuture<>();
  private byte[] body = new byte[0];
  private volatile boolean streaming;
  private long reservedBytes;
  private boolean valuesReleased;
  private boolean longRequest;
  private int status;

  Exchange(
      HttpConnection connection,
      Route route,
      RequestTarget target,
      HttpHeaders headers,
      Principal principal,
      HttpCaller caller,
      long startNanos) {
    this.caller = caller;
    this.connection = connection;
    this.route = route;
    this.target = target;
    this.headers = headers;
    this.principal = principal;
    this.arrivalNanos = startNanos;
  }

  public Principal getPrincipal() {
    return principal;
  }

  public String getPeerAddress() {
    return connection.getPeerAddress();
  }

  public HttpCaller getCaller() {
    return caller;
  }

  /** Returns a future that completes when the server stops, so that a long wait should end. */
  public CompletableFuture<Boolean> getStopRequest() {
    return stopRequest;
  }

  public String getPathParameter() {
    return Objects.requireNonNull(route.matchPath(target.path()));
  }

  public Parameters getQuery() {
    return new Parameters("the query", target.query());
  }

  /** Returns the header's value, or the empty string. */
  public String getHeader(String name) {
    return headers.get(name, "");
  }

  public byte[] getBody() {
    return body;
  }

  /**
   * Parses a JSON object with at most the fields {@code allowedNames}. An empty body has no field.
   */
  public Parameters parseBody(String... allowedNames) {
    return new Parameters("the body", body.length == 0 ? Json.createObject() : Json.parseBody(body))
        .checkNames(allowedNames);
  }

  /**
   * Derives the request id from the idempotency key with the method and path, and from the
   * parameters and body. The primary adds the principal.
   */
  public @Nullable IdempotencyKey findIdempotencyKey() {
    String key = headers.get("Idempotency-Key");
    if ((key != null) != headers.contains(FIRST_ATTEMPT_HEADER)) {
      throw new IllegalArgumentException(
          key == null
              ? FIRST_ATTEMPT_HEADER + " needs an Idempotency-Key"
              : "Idempotency-Key needs the header %s, the time of the call's first attempt in ms since 1970"
                  .formatted(FIRST_ATTEMPT_HEADER));
    }
    if (key == null) {
      return null;
    }
    Limits.checkRange("the length of Idempotency-Key", key.length(), 1, MAX_IDEMPOTENCY_KEY_LENGTH);
    MessageDigest digest = Sha256.createDigest();
    byte[] keyHash =
        digest.digest(
            Json.toBytes(
                target.query().arrayNode().add(key).add(route.method()).add(target.path())));
    digest.update(Json.toBytes(target.query()));
    return IdempotencyKey.fromHashes(
            keyHash, digest.digest(body), computeDeadlineNanos(MAX_WRITE_DELAY))
        .withWindow(computeWindow());
  }

  /**
   * Returns when {@code timeout} ends after the arrival, on the scale of {@link System#nanoTime}.
   */
  public long computeDeadlineNanos(Duration timeout) {
    return System.nanoTime() + (arrivalNanos + timeout.toNanos() - connection.getNanos());
  }

  private WallClockWindow computeWindow() {
    String text = getHeader(FIRST_ATTEMPT_HEADER);
    if (!text.matches("-?[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "%s is '%.100s'; expected ms since 1970".formatted(FIRST_ATTEMPT_HEADER, text));
    }
    long firstAttemptMillis = Long.parseLong(text);
    return new WallClockWindow(
        firstAttemptMillis - MAX_CALLER_CLOCK_LEAD.toMillis(),
        firstAttemptMillis + RETRY_PERIOD.plus(MAX_WRITE_DELAY).toMillis());
  }

  /** Returns {@code result}, or throws it if it is a refusal for the idempotency key's window. */
  public Result checkInWindow(Result result) {
    if (!(result instanceof Result.OutsideWindow(long wallMillis))) {
      return result;
    }
    ApiException failure =
        new ApiException(
            ApiError.UNAVAILABLE,
            "%s %s is too far from the primary's clock (%d); this attempt had no effect, but an earlier one may have"
                .formatted(FIRST_ATTEMPT_HEADER, getHeader(FIRST_ATTEMPT_HEADER), wallMillis));
    failure.getBody().put("server_time_ms", wallMillis);
    throw failure;
  }

  /**
   * Tells whether the caller was connected at some time after this call. {@link #getDisconnection}
   * cannot, because it lags after a pause of this process.
   */
  public CompletableFuture<Boolean> checkConnected() {
    return connection.checkConnected();
  }

  /**
   * Returns 32 hexadecimal digits that only this call's caller can learn. Attempts with one
   * idempotency key get the same on every server, and the request id does not reveal them.
   */
  public String deriveCallSecret() {
    String key = headers.get("Idempotency-Key");
    byte[] source =
        Json.toBytes(
            target
                .query()
                .arrayNode()
                .add("release secret")
                .add(key != null ? key : UUID.randomUUID().toString())
                .add(target.path()));
    return HexFormat.of().formatHex(Sha256.createDigest().digest(source), 0, 16);
  }

  /** Returns a future that completes if the connection closes before the response is complete. */
  public CompletableFuture<Boolean> getDisconnection() {
    return disconnection;
  }

  /** Call this before a stream or a wait has any effect. It throws if there are too many. */
  public void beginLongRequest() {
    connection.getServer().getLongRequests().addRequest(this);
    longRequest = true;
  }

  /** Throws while the server is stopping or cut off from the cluster. */
  public void checkServerReady() {
    String error = connection.getServer().findStreamError();
    if (error != null) {
      throw new ApiException(ApiError.UNAVAILABLE, error + "; resume on another server");
    }
  }

  /**
   * Charges a value that this request has read until its response is encoded, or throws if there is
   * no room. Thread-safe.
   */
  public void reserveValue(int byteCount) {
    if (!tryReserveValue(byteCount)) {
      throw BufferBudget.createRefusal();
    }
  }

  /** Like {@link #reserveValue}, but returns false without room, or once the handler has ended. */
  public synchronized boolean tryReserveValue(int byteCount) {
    BufferBudget budget = connection.getServer().getBudget();
    if (valuesReleased || !budget.hasRoom(principal.getName(), byteCount)) {
      return false;
    }
    budget.addBytes(principal.getName(), byteCount);
    reservedBytes += byteCount;
    return true;
  }

  private synchronized void releaseValues() {
    valuesReleased = true;
    if (reservedBytes > 0) {
      connection.getServer().getBudget().addBytes(principal.getName(), -reservedBytes);
      reservedBytes = 0;
    }
  }

  public void sendJson(JsonNode json) {
    int escapeBytes = isRefusableRead() ? Json.countEscapeBytes(json) : 0;
    if (escapeBytes > BufferBudget.EXEMPT_BYTES) {
      reserveValue(escapeBytes);
    }
    sendSuccess(Responses.createJson(200, json));
  }

  public void sendBytes(String contentType, byte[] content, Map<String, String> extraHeaders) {
    var response = Responses.create(200, contentType, Unpooled.wrappedBuffer(content));
    extraHeaders.forEach(response.headers()::set);
    sendSuccess(response);
  }

  /**
   * Sends the next part of an event stream, and blocks until the socket has taken it or is closed.
   */
  public void sendEventBytes(byte[]... parts) {
    sendChunk(parts, connection.getNanos());
  }

  /**
   * Like {@link #sendEventBytes}, but encodes {@code json} only as fast as the socket takes it,
   * because escaping can make it six times as large. Returns its encoded size.
   */
  public int sendEventJson(byte[] prefix, JsonNode json, byte[] suffix) {
    long startNanos = connection.getNanos();
    ChunkOutput output = new ChunkOutput(prefix, parts -> sendChunk(parts, startNanos));
    try {
      Json.writeJson(json, output);
      return output.sendLastChunk(suffix);
    } catch (RuntimeException | Error failure) {
      connection.close(); // A later event would complete the partial one.
      throw failure;
    }
  }

  private void sendChunk(byte[][] parts, long startNanos) {
    if (!streaming) {
      streaming = true;
      status = 200;
      connection.startEventStream();
    }
    connection.writeAndWait(new DefaultHttpContent(Unpooled.wrappedBuffer(parts)), startNanos);
  }

  public void closeConnection() {
    connection.close();
  }

  public boolean isStreaming() {
    return streaming;
  }

  /** Only a read can be refused this late. */
  private boolean isRefusableRead() {
    return route.method().equals("GET") && route.access() != Route.Access.OPEN;
  }

  private void sendSuccess(LastHttpContent response) {
    releaseValues();
    if (isRefusableRead()) {
      connection
          .getServer()
          .getBudget()
          .checkRoom(principal.getName(), response.content().readableBytes());
    }
    status = 200;
    connection.sendResponse(principal.getName(), response);
  }

  /** Runs the handler, and completes the response. */
  void runHandler(byte[] requestBody, HttpServer.Listener listener) {
    body = requestBody;
    try {
      getQuery().checkNames(route.queryNames().toArray(String[]::new));
      route.handler().accept(this);
    } catch (RuntimeException | Error exception) {
      ApiException failure = ApiException.from(exception);
      connection.auditRefusal(failure, principal.getName(), route.method() + " " + route.path());
      if (status == 0) {
        status = failure.getError().getStatus();
        connection.sendResponse(principal.getName(), Responses.createError(failure));
      }
    }
    releaseValues();
    if (longRequest) {
      connection.getServer().getLongRequests().removeRequest(this);
    }
    if (streaming) {
      connection.sendResponse(principal.getName(), LastHttpContent.EMPTY_LAST_CONTENT);
    }
    listener.onResponse(route.method(), route.path(), status, System.nanoTime() - receivedNanos);
  }
}
