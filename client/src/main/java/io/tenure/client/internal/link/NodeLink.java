package io.tenure.client.internal.link;

import io.tenure.client.internal.support.Backoff;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.RelayedGet;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The lazily opened connection to one address, with its handshake, clock, backlog and reconnect
 * backoff.
 */
public final class NodeLink implements ConnectionHandler {
  /** Keeps a write's origin far above the partition's discard floor (R10). */
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The allowance for slew on a sample of this many timeouts takes half of the timeout. */
  private static final int MAX_SAMPLE_AGE_IN_TIMEOUTS = 4;

  /** A clock sample from a slower handshake may be too old for the attempts' deadlines. */
  private static final long MAX_HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_UNANSWERED_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long NEVER = Long.MAX_VALUE;

  // Silence is counted in ticks, so that a pause of this process is not blamed on the node.
  private static final int PROBE_TICKS = 3;
  private static final int SUSPICION_TICKS = 5;
  private static final int DISCONNECT_TICKS = 20;

  /** Receives the events of links. */
  public interface Listener {
    /** Encodes the next attempt of {@code call}, which left the backlog. */
    Request createAttempt(Call call, NodeClock clock, long nowNanos);

    void onResponse(NodeLink link, Response response);

    void onMapUpdate(NodeLink link, MapUpdate update);

    void onRouteNotice(RouteNotice notice);

    void onRelayHint(RelayHint hint);

    /** Reports that the link has dropped its connection and its backlog. */
    void onDisconnect(NodeLink link);
  }

  private final NodeLinks pool;
  private final EventLoop loop;
  private final ArrayDeque<Call> backlog = new ArrayDeque<>(0);
  private final Map<Integer, RouteWatch> watchesByPartition = new HashMap<>();
  private final RequestPacer pacer;
  private final GrowingTimeout disconnectTimeout = new GrowingTimeout();
  private Address address;
  private @Nullable Connection connection;
  private @Nullable NodeClock clock;
  private int nodeId = PartitionConfig.NO_NODE;
  private boolean ready;
  private boolean awaitingSample;
  private boolean mapRequested;
  private boolean probePending;
  private boolean downSinceLastFrame;
  private boolean replacesFailedConnection;
  private long probeNanos;
  private long lastUseNanos;
  private long firstUnansweredNanos = NEVER;
  private long reconnectNanos;
  private long reconnectTurnNanos;
  private long lastTick;
  private int silentTicks;
  private int failureCount;
  private boolean unreachable;
  private ErrorCode failureCode = ErrorCode.UNAVAILABLE;
  private String failureDetail = "";

  NodeLink(NodeLinks pool, EventLoop loop, Address address) {
    this.pool = pool;
    this.loop = loop;
    this.pacer = new RequestPacer(loop, this::onWritable);
    this.address = address;
  }

  public Address getAddress() {
    return address;
  }

  void setAddress(Address address) {
    this.address = address;
  }

  /** Returns the id from the last handshake. */
  public int getNodeId() {
    return nodeId;
  }

  public boolean isOpen() {
    return connection != null;
  }

  /** Returns whether the node has failed or been silent since it last answered. */
  public boolean isSuspected() {
    return failureCount > 0 || silentTicks >= SUSPICION_TICKS;
  }

  /** Returns whether the last failure was a connection that could not be established. */
  public boolean isUnreachable() {
    return unreachable;
  }

  public boolean isMapRequested() {
    return mapRequested;
  }

  public int getFailureCount() {
    return failureCount;
  }

  /**
   * Returns the code of the last failure: {@code UNAVAILABLE}, unless the node refused the
   * handshake with another.
   */
  public ErrorCode getFailureCode() {
    return failureCode;
  }

  public String describeFailure() {
    return address + ": " + (failureCount > 0 ? failureDetail : "no response");
  }

  public RequestPacer getPacer() {
    return pacer;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Sends an attempt of {@code call} now, or when the connection can take it. */
  public void sendCall(Call call, long nowNanos) {
    lastUseNanos = nowNanos;
    call.link = this;
    if (ready && needsFreshSample(call, nowNanos)) {
      awaitingSample = true;
      sendProbe(nowNanos);
    }
    boolean held = canSendCalls() && pacer.tryHoldCall(call, backlog.size(), nowNanos);
    if (!held && !backlog.isEmpty()) {
      onWritable(); // The held calls share this call's packet.
    }
    if (canSendCalls()
        && !held
        && (call.canBypassBacklog() || (backlog.isEmpty() && isWritable()))) {
      writeAttempt(call, nowNanos);
    } else {
      call.state = Call.State.QUEUED;
      backlog.add(call);
      if (call.priority == Call.Priority.URGENT) {
        openConnection(nowNanos);
      } else {
        openConnectionInTurn(nowNanos);
      }
    }
  }

  /** Adds a sample from the response to an attempt that was sent at {@code requestNanos}. */
  public void addClockSample(long nodeNanos, long requestNanos, long nowNanos) {
    Objects.requireNonNull(clock).addSample(nodeNanos, requestNanos, nowNanos);
  }

  /**
   * Starts a long poll for a map above {@code knownVersion}, unless one is pending or the reconnect
   * backoff forbids it.
   */
  public void requestMap(long knownVersion, long nowNanos) {
    lastUseNanos = nowNanos;
    if (mapRequested || (connection == null && !canConnect(nowNanos))) {
      return;
    }
    openConnection(nowNanos);
    mapRequested = true;
    sendFrame(new MapRequest(knownVersion));
  }

  /** Sends {@code watch}, unless it is pending or the link cannot connect yet. */
  public void watchRoute(RouteWatch watch, long nowNanos) {
    lastUseNanos = nowNanos;
    openConnectionInTurn(nowNanos);
    if (connection != null && !watch.equals(watchesByPartition.put(watch.partition(), watch))) {
      sendFrame(watch);
    }
  }

  void clearReconnectTurn() {
    reconnectTurnNanos = 0;
  }

  private void sendProbe(long nowNanos) {
    if (connection != null && clock != null && !probePending) {
      probePending = true;
      probeNanos = nowNanos;
      sendFrame(new ClockProbe(nowNanos, 0));
    }
  }

  /** Checks a link on which something waits. Only the first call for each {@code tick} counts. */
  public void checkLiveness(long tick, long nowNanos) {
    if (tick == lastTick) {
      return;
    }
    lastTick = tick;
    lastUseNanos = nowNanos;
    backlog.removeIf(call -> !isQueuedHere(call));
    if (connection == null) {
      openConnectionInTurn(nowNanos);
      return;
    }
    if (silentTicks + 1 >= PROBE_TICKS && clock != null && !probePending) {
      if (!pool.getBudget().probes.tryAcquire(nowNanos)) {
        return; // Without a probe, further silence is no evidence of a failure.
      }
      sendProbe(nowNanos);
    }
    // The limit doubles, because a slow link is silent while it carries a large frame.
    if (disconnectTimeout.checkExpiry(++silentTicks, DISCONNECT_TICKS)) {
      failConnection(ErrorCode.UNAVAILABLE, "no response", false);
    }
  }

  /** Opens the connection now, or once fewer handshakes are in progress. */
  void openConnectionInTurn(long nowNanos) {
    if (connection == null
        && canConnect(nowNanos)
        && (failureCount <= 1 || pool.getBudget().tryReconnect(nowNanos))
        && pool.tryStartHandshake(this, nowNanos)) {
      openConnection(nowNanos);
    }
  }

  /** Notes that the map shows the node as down, or that a call has gone to another node instead. */
  public void markDown() {
    downSinceLastFrame = ready;
  }

  /**
   * Closes a connection that has had unanswered frames while its node was down. TCP doubles the
   * delay of each retransmission, so it may stay silent for as long again after the node's return.
   */
  public void closeIfBackedOff(long nowNanos) {
    if (ready && downSinceLastFrame && firstUnansweredNanos <= nowNanos - MAX_UNANSWERED_NANOS) {
      replacesFailedConnection = true;
      closeConnection();
    }
  }

  void closeConnection() {
    if (connection != null) {
      connection.close();
      if (clock == null) {
        pool.endHandshake();
      }
    }
    connection = null;
    clock = null;
    ready = false;
    awaitingSample = false;
    mapRequested = false;
    watchesByPartition.clear();
    probePending = false;
    silentTicks = 0;
    backlog.clear();
    pool.getListener().onDisconnect(this);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    silentTicks = 0;
    firstUnansweredNanos = NEVER;
    downSinceLastFrame = false;
    if (type == FrameTypes.REFUSAL) {
      Refusal refusal = Refusal.decode(body);
      failConnection(refusal.code(), refusal.message(), false);
    } else if (clock == null) {
      if (type != FrameTypes.WELCOME) {
        throw new MalformedDataException(
            "first frame has type %d; expected type %d".formatted(type, FrameTypes.WELCOME));
      }
      handleWelcome(Welcome.decode(body));
    } else {
      failureCount = 0;
      switch (type) {
        case FrameTypes.RESPONSE -> {
          disconnectTimeout.reset();
          pool.getListener().onResponse(this, Response.decode(body));
        }
        case FrameTypes.MAP_UPDATE -> {
          mapRequested = false;
          pool.getListener().onMapUpdate(this, MapUpdate.decode(body));
        }
        case FrameTypes.ROUTE_NOTICE -> {
          RouteNotice notice = RouteNotice.decode(body);
          if (watchesByPartition.remove(notice.config().partition()) != null) {
            pool.getListener().onRouteNotice(notice);
          }
        }
        case FrameTypes.RELAY_HINT -> pool.getListener().onRelayHint(RelayHint.decode(body));
        case FrameTypes.CLOCK_PROBE -> {
          probePending = false;
          pool.getBudget().recordRoundTrip(loop.getNanos() - probeNanos);
          clock.addSample(ClockProbe.decode(body).nodeNanos(), probeNanos, loop.getNanos());
          startSending();
        }
        default -> throw new MalformedDataException("unexpected frame type " + type);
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

  @Override
  public void onWritable() {
    long nowNanos = loop.getNanos();
    while (canSendCalls() && !backlog.isEmpty() && isWritable()) {
      Call call = backlog.remove();
      if (isQueuedHere(call)) {
        writeAttempt(call, nowNanos);
      }
    }
  }

  private boolean canSendCalls() {
    return ready && !awaitingSample;
  }

  /** A get has no deadline or origin, and the primary confirms it if its sample is too old. */
  private boolean needsFreshSample(Call call, long nowNanos) {
    return !(call.operation instanceof Operation.Get)
        && Objects.requireNonNull(clock).getSampleAgeNanos(nowNanos)
            > Math.min(MAX_SAMPLE_AGE_NANOS, MAX_SAMPLE_AGE_IN_TIMEOUTS * call.timeoutNanos);
  }

  private boolean canConnect(long nowNanos) {
    return nowNanos >= Math.max(reconnectNanos, reconnectTurnNanos);
  }

  private void openConnection(long nowNanos) {
    if (connection == null && canConnect(nowNanos)) {
      probeNanos = nowNanos;
      connection = pool.openConnection(this);
      connection.prioritizeInput(); // Responses go ahead of the feed streams on the same loop.
    }
  }

  private void handleWelcome(Welcome welcome) {
    if (!pool.pinClusterId(welcome.clusterId())) {
      failConnection(
          ErrorCode.WRONG_CLUSTER,
          "node belongs to cluster %s; expected %s"
              .formatted(welcome.clusterId(), pool.getClusterId()),
          false);
      return;
    }
    long nowNanos = loop.getNanos();
    nodeId = welcome.sender().nodeId();
    clock = new NodeClock(welcome.clockNanos(), probeNanos, nowNanos);
    if (failureCount > 1) {
      pool.clearReconnectTurns();
    }
    pool.getBudget().recordRoundTrip(nowNanos - probeNanos);
    pool.endHandshake();
    pool.countConnection(address, replacesFailedConnection);
    replacesFailedConnection = false;
    if (nowNanos - probeNanos > MAX_HANDSHAKE_NANOS) {
      sendProbe(nowNanos);
    } else {
      startSending();
    }
  }

  private void startSending() {
    if (canSendCalls()) {
      return;
    }
    ready = true;
    awaitingSample = false;
    onWritable();
    for (Call call : backlog) {
      if (call.canBypassBacklog() && isQueuedHere(call)) {
        writeAttempt(call, loop.getNanos());
      }
    }
  }

  private void writeAttempt(Call call, long nowNanos) {
    if (nowNanos >= call.deadlineNanos) {
      call.state = Call.State.PARKED; // The next tick reports the timeout.
      return;
    }
    call.sendNanos = nowNanos;
    pacer.recordSend(nowNanos);

    Request request =
        pool.getListener().createAttempt(call, Objects.requireNonNull(clock), nowNanos);
    sendFrame(call.relayed ? new RelayedGet(request) : request);
  }

  private void sendFrame(Message message) {
    if (firstUnansweredNanos == NEVER) {
      firstUnansweredNanos = loop.getNanos();
    }
    Objects.requireNonNull(connection).send(message);
  }

  private void failConnection(ErrorCode code, String detail, boolean unreachable) {
    this.unreachable = unreachable;
    failureCode = code;
    failureDetail = detail;
    failureCount++;
    if (failureCount > 1) {
      reconnectTurnNanos = pool.getBudget().reserveReconnectTurn(loop.getNanos());
    }
    replacesFailedConnection |= clock != null;
    reconnectNanos = loop.getNanos() + Backoff.getDelayNanos(failureCount, loop.getRandom());
    closeConnection();
  }

  private boolean isWritable() {
    return connection != null && connection.isWritable();
  }

  private boolean isQueuedHere(Call call) {
    return call.link == this && call.state == Call.State.QUEUED;
  }
}
