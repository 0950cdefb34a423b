package io.tenure.client.internal.link;

import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.RouteUpdate;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lazily opened connection with its handshake, its reconnect backoff and its failure detection.
 * Silence is counted in ticks, so that a pause of this process does not time out the peer.
 */
public abstract class Link implements ConnectionHandler {
  private static final int NO_PROBE = Integer.MAX_VALUE;

  final NodeLinks pool;
  final EventLoop loop;
  private final Address address;
  private Address socketAddress;
  private final Backoff backoff = new Backoff();
  private final GrowingTimeout disconnectTimeout = new GrowingTimeout();
  private @Nullable Connection connection;
  private @Nullable Welcome welcome;
  private boolean mapRequested;
  private boolean probePending;
  private boolean replacesFailedConnection;
  private long probeNanos;
  private long welcomeNanos;
  private long lastTick;
  private int silentTicks;
  private int partialFrameBytes;
  private boolean receivingSlowly;

  /** The value of {@link #silentTicks} when the unanswered probe was sent. */
  private int probeTicks = NO_PROBE;

  /** Each doubles the silence before the next probe, until a call gets a response. */
  private int answeredProbeCount;

  private boolean suspected;
  private boolean unreachable;
  private ErrorCode failureCode = ErrorCode.UNAVAILABLE;
  private String failureDetail = "";
  long lastUseNanos;

  Link(NodeLinks pool, Address address) {
    this.pool = pool;
    this.loop = pool.getLoop();
    this.address = address;
    this.socketAddress = address;
  }

  /** Opens a connection and sends its {@code Hello}, or returns null if that must wait. */
  abstract @Nullable Connection createConnection(long nowNanos);

  /** Handles the peer's clock from a handshake or probe that was sent at {@code requestNanos}. */
  abstract void handleClock(long peerNanos, long requestNanos, long nowNanos, boolean handshake);

  /** Handles a frame after the handshake, other than a probe or a map. */
  abstract void handleFrame(int type, ByteReader body);

  /** Discards the state of the closed connection. */
  abstract void handleDisconnect();

  /** Returns whether the connection is a socket, and not a channel on one. */
  abstract boolean hasOwnSocket();

  public Address getAddress() {
    return address;
  }

  /** Returns the address that was dialed, which for an endpoint may differ from the map's. */
  Address getSocketAddress() {
    return socketAddress;
  }

  boolean isIdleSince(long nanos) {
    return lastUseNanos <= nanos;
  }

  public boolean isOpen() {
    return connection != null;
  }

  /** Returns the peer's handshake, or null until it arrives. */
  public @Nullable Welcome getWelcome() {
    return welcome;
  }

  /** Returns whether the peer has failed or left a probe unanswered since its last frame. */
  public boolean isSuspected() {
    return suspected;
  }

  public boolean isHealthy() {
    return welcome != null && !suspected;
  }

  /** Returns whether the connection waits for its turn among the handshakes of this process. */
  public boolean isQueued() {
    return connection != null && connection.getPhase() == Connection.Phase.QUEUED;
  }

  /** Returns whether the last failure was a connection that could not be established. */
  public boolean isUnreachable() {
    return unreachable;
  }

  public boolean isMapRequested() {
    return mapRequested;
  }

  public int getFailureCount() {
    return backoff.getFailureCount();
  }

  /**
   * Returns the code of the last failure: {@code UNAVAILABLE}, unless the peer refused the
   * handshake with another.
   */
  public ErrorCode getFailureCode() {
    return failureCode;
  }

  public String describeFailure() {
    return address + ": " + (backoff.getFailureCount() > 0 ? failureDetail : "no response");
  }

  /**
   * Starts a long poll for a map above {@code knownVersion}, unless one is pending or the link
   * cannot connect yet.
   */
  public void requestMap(long knownVersion, long nowNanos) {
    if (openConnection(nowNanos, false) && !mapRequested) {
      mapRequested = true;
      sendFrame(new MapRequest(knownVersion, /* routesOnly= */ true));
    }
  }

  /** Closes a connection without a handshake, if the next one would reach another address. */
  public void skipSilentAddress() {
    if (connection != null && welcome == null && connection.hasAlternativeAddress()) {
      closeConnection();
    }
  }

  /**
   * Checks a link on which something waits. Only the first call for each {@code tick} counts, so
   * the highest priority goes first.
   */
  public void checkLiveness(long tick, long nowNanos, ProbePriority priority) {
    if (tick != lastTick) {
      lastTick = tick;
      countSilentTick(tick, nowNanos, priority);
    }
  }

  void countSilentTick(long tick, long nowNanos, ProbePriority priority) {
    if (!openConnection(nowNanos, priority.isFree()) || isQueued()) {
      return;
    }
    measurePartialFrame();
    if (receivingSlowly) {
      pool.recordSlowFrame(nowNanos);
      endSilence();
      return;
    }
    silentTicks++;
    int timeoutTicks = getTimeoutTicks();
    if (probeTicks == NO_PROBE) {
      boolean free = priority.isFree();
      if (welcome == null || probePending) {
        probeTicks = silentTicks >= timeoutTicks ? silentTicks : NO_PROBE;
      } else if (silentTicks
              >= timeoutTicks * (free ? priority.probeTimeoutCount : getProbeTimeoutCount(priority))
          && (free || pool.getSearchTokens().tryAcquire(nowNanos))) {
        sendProbe(nowNanos);
        probeTicks = silentTicks;
      }
      return; // Without a probe, further silence is no evidence of a failure.
    }
    suspected |= silentTicks - probeTicks >= timeoutTicks - 1;
    // The transport limits a handshake itself. The limit doubles, because a slow link is silent
    // while it sends a large frame.
    if (Objects.requireNonNull(connection).getPhase() == Connection.Phase.CONNECTING) {
      probeTicks = Math.max(probeTicks, silentTicks - timeoutTicks);
    } else if (disconnectTimeout.checkExpiry(
        silentTicks - probeTicks, priority.getDisconnectTicks())) {
      failConnection(ErrorCode.UNAVAILABLE, "no response", false);
    }
  }

  private void measurePartialFrame() {
    int byteCount = getConnection().getPartialFrameBytes();
    receivingSlowly = partialFrameBytes > 0 && byteCount > partialFrameBytes;
    pool.addReceivedBytes(Math.max(0, byteCount - partialFrameBytes));
    partialFrameBytes = byteCount;
  }

  /** Returns whether one frame has been arriving throughout the last tick. */
  boolean isReceivingSlowly() {
    return receivingSlowly;
  }

  private void endSilence() {
    silentTicks = 0;
    probeTicks = NO_PROBE;
    suspected = false;
  }

  private int getProbeTimeoutCount(ProbePriority priority) {
    return Math.min(
        priority.probeTimeoutCount << Math.min(answeredProbeCount, Byte.SIZE),
        ProbePriority.LOW.probeTimeoutCount);
  }

  long getMinReconnectNanos() {
    return 0;
  }

  int getTimeoutTicks() {
    return pool.getDelayEstimator().getTimeoutTicks();
  }

  /** Returns whether a probe has been unanswered for a tick. */
  boolean isProbeOverdue() {
    return silentTicks > probeTicks;
  }

  boolean isProbePending() {
    return probePending;
  }

  /** Returns whether something has waited for a timeout since the last frame. */
  boolean isSilent() {
    return silentTicks >= getTimeoutTicks();
  }

  /**
   * Returns whether the connection is open, after opening it if the backoff allows.
   *
   * @param free whether a reconnect needs no token
   */
  boolean openConnection(long nowNanos, boolean free) {
    lastUseNanos = nowNanos;
    if (connection == null
        && (free ? backoff.isDue(nowNanos) : backoff.tryRetry(nowNanos, pool.getRetryTokens()))) {
      probeNanos = nowNanos;
      socketAddress = address;
      if (!tryResumeConnection(nowNanos)) {
        connection = createConnection(nowNanos);
      }
    }
    return connection != null;
  }

  /** Returns whether it has called {@link #setEstablished}, so that no handshake is needed. */
  boolean tryResumeConnection(long nowNanos) {
    return false;
  }

  void setEstablished(Connection established, Welcome peer) {
    connection = established;
    welcome = peer;
  }

  /** Continues the connection of {@code source}, if it has one, in whatever phase. */
  void adoptConnection(Link source) {
    connection = source.connection;
    if (connection == null) {
      return;
    }
    connection.setHandler(this);
    source.connection = null;
    socketAddress = source.address;
    lastUseNanos = source.lastUseNanos;
    mapRequested = source.mapRequested;
    probeNanos = source.probeNanos;
    welcome = source.welcome;
    if (welcome != null) {
      handleClock(welcome.clockNanos(), probeNanos, source.welcomeNanos, true);
    }
  }

  void sendProbe(long nowNanos) {
    if (welcome != null && !probePending) {
      probePending = true;
      probeNanos = nowNanos;
      sendFrame(createProbe(nowNanos));
    }
  }

  ClockProbe createProbe(long nowNanos) {
    return new ClockProbe(nowNanos, 0);
  }

  void sendFrame(Message message) {
    getConnection().send(message);
  }

  Connection getConnection() {
    return Objects.requireNonNull(connection);
  }

  /** Notes that the peer answers calls, so that the timeouts start again from their minimum. */
  void recordResponse() {
    answeredProbeCount = 0;
    disconnectTimeout.reset();
  }

  /** Closes the connection, and counts the next one as reopened. */
  void replaceConnection() {
    replacesFailedConnection |= welcome != null;
    closeConnection();
  }

  void closeConnection() {
    discardConnection();
    pool.getListener().onDisconnect(this);
  }

  /** Closes the connection without telling the listener, so no call may depend on it. */
  void discardConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    welcome = null;
    mapRequested = false;
    probePending = false;
    silentTicks = 0;
    probeTicks = NO_PROBE;
    suspected = backoff.getFailureCount() > 0;
    handleDisconnect();
  }

  void failConnection(ErrorCode code, String detail, boolean unreachable) {
    this.unreachable = unreachable;
    failureCode = code;
    failureDetail = detail;
    backoff.recordFailure(loop.getNanos(), getMinReconnectNanos(), loop.getRandom());
    replaceConnection();
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    endSilence();
    partialFrameBytes = 0;
    receivingSlowly = false;
    if (type == FrameTypes.REFUSAL) {
      Refusal refusal = Refusal.decode(body);
      failConnection(refusal.code(), refusal.message(), false);
    } else if (welcome == null) {
      if (type != FrameTypes.WELCOME) {
        throw new MalformedDataException(
            "first frame has type %d; expected type %d".formatted(type, FrameTypes.WELCOME));
      }
      handleWelcome(Welcome.decode(body));
    } else {
      if (backoff.getFailureCount()
          > 0) { // A handshake alone is no success: the peer may close again.
        backoff.reset();
        failureCode = ErrorCode.UNAVAILABLE;
        pool.getRetryTokens().recordRecovery();
      }
      switch (type) {
        case FrameTypes.ROUTE_UPDATE, FrameTypes.MAP_UPDATE -> {
          mapRequested = false;
          pool.getListener()
              .onMapUpdate(
                  this,
                  type == FrameTypes.ROUTE_UPDATE
                      ? RouteUpdate.decode(body)
                      : RouteUpdate.create(MapUpdate.decode(body)));
        }
        case FrameTypes.CLOCK_PROBE -> {
          probePending = false;
          answeredProbeCount++;
          long nowNanos = loop.getNanos();
          pool.getDelayEstimator().addSample(nowNanos - probeNanos);
          handleClock(ClockProbe.decode(body).nodeNanos(), probeNanos, nowNanos, false);
        }
        default -> handleFrame(type, body);
      }
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    failConnection(
        Errors.toErrorCode(reason),
        reason == CloseReason.REFUSED ? "connection refused" : detail,
        reason != CloseReason.RESET);
  }

  private void handleWelcome(Welcome received) {
    if (!pool.pinClusterId(received.clusterId())) {
      failConnection(
          ErrorCode.WRONG_CLUSTER,
          "node belongs to cluster %s; expected %s"
              .formatted(received.clusterId(), pool.getClusterId()),
          false);
      return;
    }
    welcome = received;
    welcomeNanos = loop.getNanos();
    if (hasOwnSocket()) {
      pool.countConnection(address, replacesFailedConnection);
    }
    replacesFailedConnection = false;
    handleClock(received.clockNanos(), probeNanos, welcomeNanos, true);
  }
}
