package io.tenure.client.internal.link;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.StartedChannel;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.NodeClock;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.RelayedGet;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The link to one node, on a socket or on a channel through a gateway, with the node's clock, its
 * window and the calls that wait for either.
 */
public final class NodeLink extends Link {
  /** Keeps a write's origin far above the partition's discard floor (R10). */
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The allowance for slew on a sample of this many timeouts takes half of the timeout. */
  private static final int MAX_SAMPLE_AGE_IN_TIMEOUTS = 4;

  /** A clock sample from a slower handshake may be too old for the attempts' deadlines. */
  private static final long MAX_HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long NEVER = Long.MAX_VALUE;

  private final int nodeId;
  private final boolean urgent;
  private final boolean forwarded;
  private final Backlog reads = new Backlog(this);
  private final Backlog writes = new Backlog(this);
  private Map<Integer, RouteWatch> watchesByPartition = Map.of();
  private @Nullable GatewayConnector connector;
  private @Nullable NodeClock clock;

  /**
   * The node's handshake, or what stands for it, while this is one of the {@link OnDemandLinks}.
   */
  private @Nullable Welcome onDemandPeer;

  /** The connection, if it had no handshake. */
  private @Nullable Channel startedChannel;

  private boolean handshakeRequired;
  private int sentCallCount;
  private boolean ready;
  private boolean awaitingSample;

  /** Whether a write waits for a probe that confirms the map. */
  private boolean awaitingMap;

  /** The map version in the last probe, or 0. */
  private long probeMapVersion;

  private boolean downSinceLastFrame;
  private long firstUnansweredNanos = NEVER;
  private int retainCount;

  /** The second link to the node, for renewals. Null until its first need. */
  @Nullable NodeLink urgentLink;

  /** The link through another node or gateway, while this one is suspected. */
  @Nullable NodeLink forwardedLink;

  NodeLink(NodeLinks pool, int nodeId, Address address, boolean urgent, boolean forwarded) {
    super(pool, address);
    this.nodeId = nodeId;
    this.urgent = urgent;
    this.forwarded = forwarded;
  }

  public int getNodeId() {
    return nodeId;
  }

  boolean isUrgent() {
    return urgent;
  }

  public boolean isForwarded() {
    return forwarded;
  }

  long getBytesInFlight() {
    return reads.getBytesInFlight() + writes.getBytesInFlight();
  }

  @Nullable GatewayConnector getConnector() {
    return connector;
  }

  @Override
  public int getFailureCount() {
    return isGatewayDown() ? getGateway().getFailureCount() : super.getFailureCount();
  }

  @Override
  public ErrorCode getFailureCode() {
    return isGatewayDown() ? getGateway().getFailureCode() : super.getFailureCode();
  }

  @Override
  public String describeFailure() {
    return isGatewayDown() ? "gateway " + getGateway().describeFailure() : super.describeFailure();
  }

  /**
   * Returns whether the link's gateway is silent or not connected, which hides the node's state.
   */
  public boolean isGatewayDown() {
    return connector != null && !connector.getCurrent().isHealthy();
  }

  /** Returns whether a frame arrives slowly on this link's socket, or on that of its gateway. */
  boolean isSocketReceivingSlowly() {
    return isOpen() && (connector == null ? this : getGateway()).isReceivingSlowly();
  }

  private Link getGateway() {
    return Objects.requireNonNull(connector).getCurrent();
  }

  /**
   * Returns the call to refuse if the node answers, but has not kept up with calls like {@code
   * newCall}. That is an old call, {@code newCall} itself, or null.
   *
   * @param shedCount how many calls have been refused for {@code newCall} already
   */
  public @Nullable Call selectShedCall(
      Call newCall, int shedCount, ClientLoad load, long nowNanos) {
    return hasBacklog() && isServing()
        ? getBacklog(newCall).selectShedCall(newCall, shedCount, load, nowNanos)
        : null;
  }

  /** Accounts for the response to the last attempt of {@code call}. */
  public void recordAnswer(Call call, long nowNanos) {
    getBacklog(call).recordResponse(call, nowNanos);
  }

  /** Returns whether the calls that wait for this link wait only for its windows. */
  public boolean isServing() {
    return canSendCalls() && !isSilent() && !isSuspected();
  }

  /** Sends an attempt of {@code call} now, or when the connection and the window can take it. */
  public void sendCall(Call call, long nowNanos) {
    call.link = this;
    call.receivedBytesAtSend = pool.getReceivedBytes();
    boolean open = openConnection(nowNanos, call.priority == Call.Priority.URGENT);
    awaitingMap |=
        call.write
            && !call.isRenewal()
            && pool.getListener().findUnconfirmedMapVersion(nowNanos) > 0;
    if (open && ready && (awaitingMap || needsFreshSample(call, nowNanos))) {
      awaitingSample = true;
      sendProbe(nowNanos);
    }
    Backlog backlog = getBacklog(call);
    if (call.dispatchNanos != call.startNanos) {
      backlog.startWarmUp(nowNanos);
    }
    backlog.inheritLimits(call);
    if (canSendCalls() && (call.canBypassBacklog() || (backlog.isEmpty() && hasRoom(call)))) {
      writeAttempt(call, nowNanos);
    } else {
      backlog.addCall(call);
      onWritable();
    }
  }

  /** Frees the window that an attempt used. The backlog follows at the next response or tick. */
  void releaseWindow(Call call) {
    sentCallCount--;
    getBacklog(call).addBytesInFlight(-call.windowBytes);
    pool.addBytesInFlight(-call.windowBytes);
  }

  /** Adds a sample from the response to an attempt that was sent at {@code requestNanos}. */
  public void addClockSample(long nodeNanos, long requestNanos, long nowNanos) {
    Objects.requireNonNull(clock).addSample(nodeNanos, requestNanos, nowNanos);
    if (connector != null) {
      connector.recordResponse(nowNanos);
    }
  }

  /** Sends {@code watch}, unless it is pending or the link cannot connect yet. */
  public void watchRoute(RouteWatch watch, long nowNanos) {
    if (openConnection(nowNanos, false) && !isWatching(watch)) {
      if (watchesByPartition.isEmpty()) {
        watchesByPartition = new HashMap<>();
      }
      watchesByPartition.put(watch.partition(), watch);
      sendFrame(watch);
    }
  }

  public boolean isWatching(RouteWatch watch) {
    return watch.equals(watchesByPartition.get(watch.partition()));
  }

  /**
   * Sends a frame of a stream, whose answers go to the {@link PushListener}. Returns false if the
   * link cannot connect yet.
   */
  public boolean sendStreamFrame(Message message) {
    boolean open = openConnection(loop.getNanos(), false);
    if (open) {
      sendFrame(message);
    }
    return open;
  }

  /** Keeps the link open and checked for a stream, until {@link #release}. */
  public void retain() {
    if (retainCount++ == 0) {
      pool.addRetainedLink(this);
    }
  }

  public void release() {
    if (--retainCount == 0) {
      pool.removeRetainedLink(this);
    }
  }

  /** Notes that the map shows the node as down, or that a call has gone to another node instead. */
  public void markDown() {
    // A started channel is ready at once, even while its predecessor's calls are sent again.
    downSinceLastFrame = ready && startedChannel == null;
  }

  /**
   * Closes a connection that has had unanswered frames while its node was down. TCP doubles the
   * delay of each retransmission, so it may stay silent for as long again after the node's return.
   */
  public void closeIfBackedOff(long nowNanos) {
    if (downSinceLastFrame
        && ready
        && firstUnansweredNanos <= nowNanos - DelayEstimator.MAX_TIMEOUT_NANOS) {
      replaceConnection();
    }
  }

  /** Opens the link if a call waits for it, because its gateway has become ready. */
  void openIfAwaited(long nowNanos) {
    if (hasBacklog()) {
      openConnection(nowNanos, true);
    }
  }

  @Override
  void countSilentTick(long tick, long nowNanos, ProbePriority priority) {
    if (hasBacklog()) {
      reads.removeDepartedCalls(nowNanos);
      writes.removeDepartedCalls(nowNanos);
      onWritable();
    }
    if (connector != null) {
      // A link in its own backoff has asked for no channel, and would miss the gateway's refusals.
      if (!isOpen() && isGatewayDown() && getFailureCode() != ErrorCode.UNAVAILABLE) {
        connector.addUser(this, nowNanos);
      }
      pool.checkGateway(connector, tick, nowNanos, priority);
    }
    // The node's answer may wait behind another channel's frame.
    if (!isGatewayDown() && (connector == null || !getGateway().isReceivingSlowly())) {
      super.countSilentTick(tick, nowNanos, priority);
    }
  }

  /** The calls of a backlog were not checked against the age of a sample. */
  @Override
  boolean tryResumeConnection(long nowNanos) {
    if (handshakeRequired || forwarded || hasBacklog() || super.getFailureCount() > 0) {
      return false;
    }
    connector = pool.selectConnector(this);
    StartedChannel started = pool.tryStartChannel(this, nowNanos);
    if (started == null) {
      return false;
    }
    startedChannel = started.channel();
    clock = started.clock();
    onDemandPeer =
        new Welcome(
            pool.getClusterId(),
            started.node(),
            clock.getLatestSampleNanos(),
            WireSupport.CURRENT.maxVersion(),
            started.features());
    setEstablished(startedChannel, onDemandPeer);
    pool.getOnDemandLinks().addLink(this);
    // A channel that follows an idle time is no sign of a cold node.
    reads.startWarmUp(pool.getLastHandshakeNanos());
    writes.startWarmUp(pool.getLastHandshakeNanos());
    ready = true;
    return true;
  }

  /** Returns whether no call or stream depends on the link. */
  boolean isUnused() {
    return sentCallCount == 0 && retainCount == 0 && !hasBacklog();
  }

  /** Ends an unused link. The next call to the node creates another. */
  void releaseChannel() {
    discardConnection();
    pool.removeLink(this);
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    if (startedChannel == null || !startedChannel.isAnswered()) {
      super.onClose(reason, detail);
    } else if (isUnused()) {
      releaseChannel();
    } else {
      closeConnection();
    }
  }

  /** The sample may be from an earlier boot of the node, so the next attempts get new origins. */
  private void handleRejection() {
    clock = null;
    pool.getOnDemandLinks().discardClock(nodeId);
    handshakeRequired = true;
    pool.getListener().onAttemptsRejected(this);
    closeConnection();
  }

  @Override
  @Nullable Connection createConnection(long nowNanos) {
    Hello hello = pool.createHello(Role.CLIENT, nodeId);
    connector = pool.selectConnector(this);
    if (connector == null) {
      return pool.openSocket(getAddress(), hello, this);
    }
    Connection channel = connector.openChannel(this, nowNanos);
    if (channel != null) {
      channel.send(hello);
    }
    return channel;
  }

  @Override
  boolean hasOwnSocket() {
    return connector == null;
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    pool.addReceivedBytes(body.getRemaining());
    firstUnansweredNanos = NEVER;
    downSinceLastFrame = false;
    super.onFrame(type, body);
  }

  @Override
  void handleFrame(int type, ByteReader body) {
    switch (type) {
      case FrameTypes.RESPONSE -> {
        recordResponse();
        pool.getListener().onResponse(this, Response.decode(body));
        onWritable();
      }
      case FrameTypes.CREDIT -> {
        Credit credit = Credit.decode(body);
        (credit.forWrites() ? writes : reads).setCreditBytes(credit.windowBytes());
        onWritable();
      }
      case FrameTypes.ROUTE_NOTICE -> {
        RouteNotice notice = RouteNotice.decode(body);
        if (watchesByPartition.containsKey(notice.config().partition())) {
          watchesByPartition.remove(notice.config().partition());
          pool.getListener().onRouteNotice(this, notice);
        }
      }
      case FrameTypes.CHANNEL_REJECTION -> handleRejection();
      case FrameTypes.RELAY_HINT -> pool.getListener().onRelayHint(RelayHint.decode(body));
      default -> {
        PushListener listener = pool.getPushListener();
        if (listener == null) {
          throw new MalformedDataException("unexpected frame type " + type);
        }
        recordResponse();
        listener.onPushFrame(this, type, body);
      }
    }
  }

  @Override
  void handleClock(long peerNanos, long requestNanos, long nowNanos, boolean handshake) {
    if (handshake) {
      int peerNodeId = Objects.requireNonNull(getWelcome()).sender().nodeId();
      if (peerNodeId != nodeId) { // The Hello to an endpoint has no target.
        failConnection(
            ErrorCode.UNAVAILABLE,
            "target node id is %d; this server is node %d".formatted(nodeId, peerNodeId),
            false);
        return;
      }
      clock =
          new NodeClock(
              peerNanos, requestNanos, nowNanos, connector == null ? pool.getUnslewedTime() : null);
      handshakeRequired = false;
      if (!forwarded && OnDemandLinks.isSupported(getWelcome()) && pool.canStartChannels(this)) {
        onDemandPeer = getWelcome();
        pool.getOnDemandLinks().addLink(this);
      }
      if (nowNanos - requestNanos > MAX_HANDSHAKE_NANOS) {
        sendProbe(loop.getNanos());
        if (!urgent) { // If the sample is too old, a refusal takes no longer than the probe.
          return;
        }
      }
    } else {
      Objects.requireNonNull(clock).addSample(peerNanos, requestNanos, nowNanos);
      if (probeMapVersion > 0) {
        pool.getListener().onMapConfirmed(nowNanos);
      }
    }
    awaitingMap = awaitingMap && pool.getListener().findUnconfirmedMapVersion(nowNanos) > 0;
    if (awaitingMap) {
      sendProbe(loop.getNanos());
    } else if (!canSendCalls()) {
      startSending();
    }
  }

  @Override
  ClockProbe createProbe(long nowNanos) {
    probeMapVersion = awaitingMap ? pool.getListener().findUnconfirmedMapVersion(nowNanos) : 0;
    return new ClockProbe(nowNanos, 0, probeMapVersion);
  }

  @Override
  void handleDisconnect() {
    if (onDemandPeer != null) {
      pool.getOnDemandLinks().removeLink(this);
      if (clock != null) {
        pool.getOnDemandLinks().saveClock(onDemandPeer, clock);
      }
    }
    onDemandPeer = null;
    startedChannel = null;
    downSinceLastFrame = false;
    clock = null;
    ready = false;
    awaitingSample = false;
    awaitingMap = false;
    watchesByPartition = Map.of();
    reads.handleDisconnect();
    writes.handleDisconnect();
    if (connector != null) {
      connector.removeUser(this);
    }
    PushListener listener = pool.getPushListener();
    if (retainCount > 0 && listener != null) {
      listener.onDisconnect(this);
    }
  }

  @Override
  public void onWritable() {
    boolean hasSent = true;
    while (hasSent && hasBacklog() && canSendCalls()) {
      hasSent = trySendNextCall(reads);
      hasSent |= trySendNextCall(writes);
    }
  }

  private boolean trySendNextCall(Backlog backlog) {
    Call call = backlog.peekCall();
    if (call == null || !hasRoom(call)) {
      return false;
    }
    long nowNanos = loop.getNanos();
    backlog.removeCall(call, nowNanos);
    writeAttempt(call, nowNanos);
    return true;
  }

  @Override
  void sendFrame(Message message) {
    if (firstUnansweredNanos == NEVER) {
      firstUnansweredNanos = lastUseNanos;
    }
    super.sendFrame(message);
  }

  private boolean canSendCalls() {
    return ready && !awaitingSample;
  }

  private boolean hasBacklog() {
    return !reads.isEmpty() || !writes.isEmpty();
  }

  private Backlog getBacklog(Call call) {
    return call.write ? writes : reads;
  }

  private boolean hasRoom(Call call) {
    return getBacklog(call).hasRoom(call) && getConnection().isWritable();
  }

  /** A get has no deadline or origin, and the primary confirms it if its sample is too old. */
  private boolean needsFreshSample(Call call, long nowNanos) {
    return !(call.operation instanceof Operation.Get)
        && Objects.requireNonNull(clock).getSampleAgeNanos(nowNanos)
            > Math.min(MAX_SAMPLE_AGE_NANOS, MAX_SAMPLE_AGE_IN_TIMEOUTS * call.timeoutNanos);
  }

  private void startSending() {
    if (!ready) {
      reads.startWarmUp(loop.getNanos());
      writes.startWarmUp(loop.getNanos());
    }
    ready = true;
    awaitingSample = false;
    onWritable();
    for (Backlog backlog : List.of(reads, writes)) {
      for (Call call : backlog.listBypassingCalls()) {
        if (call.canBypassBacklog() && backlog.isQueued(call)) {
          writeAttempt(call, loop.getNanos());
        }
      }
    }
  }

  private void writeAttempt(Call call, long nowNanos) {
    if (nowNanos >= call.deadlineNanos) {
      call.state = Call.State.PARKED; // The next tick reports the timeout.
      return;
    }
    if (!pool.getListener().tryAdmitAttempt(call, nowNanos)) {
      return;
    }
    lastUseNanos = nowNanos;
    call.sendNanos = nowNanos;
    sentCallCount++;
    if (startedChannel != null && call.windowBytes > Channel.MAX_SINGLE_CALL_BYTES) {
      startedChannel.keepOpen();
    }
    if (connector != null && onDemandPeer != null) {
      pool.getOnDemandLinks().refreshClocksIfDue(getGateway(), nowNanos);
    }
    getBacklog(call).addBytesInFlight(call.windowBytes);
    call.bytesInFlightAtSend = getBacklog(call).getBytesInFlight();
    pool.addBytesInFlight(call.windowBytes);
    Request request =
        pool.getListener().createAttempt(call, Objects.requireNonNull(clock), nowNanos);
    sendFrame(call.relayed ? new RelayedGet(request) : request);
  }
}
