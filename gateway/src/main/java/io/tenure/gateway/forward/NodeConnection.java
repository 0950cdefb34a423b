package io.tenure.gateway.forward;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.BindCredential;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.channel.NodeClocks;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Handshakes;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.NodeClock;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.MalformedDataException;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A lazily opened connection to one node, which the channels of all callers share. It samples the
 * node's clock with the probes that also detect its silence, and probes only beside other frames.
 */
final class NodeConnection implements ConnectionHandler {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  // Timeouts count ticks, so that a pause of this process does not time out the node.
  private static final int SILENCE_TIMEOUT_TICKS = 20;
  private static final int MAX_START_SILENCE_TICKS = 5;
  private static final int IDLE_TIMEOUT_TICKS = 600;

  private final NodeConnections pool;
  private final EventLoop loop;
  private final int nodeId;
  private final Address address;
  private final BitSet boundCredentials = new BitSet();
  private final GrowingTimeout silenceTimeout = new GrowingTimeout();
  private final ChannelWindow channelWindow = new ChannelWindow();
  private @Nullable Connection connection;
  private @Nullable Multiplexer multiplexer;
  private @Nullable NodeClock clock;

  /** Null until the node has accepted the connection, and unless it accepts a channel start. */
  private @Nullable Welcome startWelcome;

  private boolean probePending;
  private long probeNanos;
  private int silentTicks;
  private int idleTicks;
  private long reconnectNanos;
  private int rejectionCount;
  private CloseReason failureReason = CloseReason.UNREACHABLE;
  private String failureDetail = "";

  NodeConnection(NodeConnections pool, EventLoop loop, int nodeId, Address address) {
    this.pool = pool;
    this.loop = loop;
    this.nodeId = nodeId;
    this.address = address;
  }

  Address getAddress() {
    return address;
  }

  int getNodeId() {
    return nodeId;
  }

  boolean isProbePending() {
    return probePending && connection != null;
  }

  boolean isOpen() {
    return connection != null;
  }

  /** Returns whether the node has accepted the connection, and answers. */
  boolean isHealthy() {
    return clock != null && silentTicks < 2;
  }

  /** Returns null until the node has accepted the connection. */
  @Nullable NodeClock findClock() {
    return clock;
  }

  ChannelWindow getChannelWindow() {
    return channelWindow;
  }

  int getChannelCount() {
    return multiplexer == null ? 0 : multiplexer.getChannelCount();
  }

  /**
   * Opens a channel that runs with {@code credential}. Any failure arrives as its close.
   *
   * @param callerAddress empty unless the channel serves one caller
   */
  Connection openChannel(
      CallerCredential credential, String callerAddress, ConnectionHandler handler) {
    if (connection == null) {
      if (loop.getNanos() < reconnectNanos) {
        return new FailedConnection(loop, handler, failureReason, failureDetail);
      }
      openConnection();
    }
    prepareChannel(credential);
    return Objects.requireNonNull(multiplexer)
        .openChannel(nodeId, credential.getIndex(), /* urgent= */ false, callerAddress, handler);
  }

  /**
   * Returns the node's handshake if {@link #startChannel} is possible now, or else null. A write
   * waits for the handshake of a silent node, so that its failure is definite.
   */
  @Nullable Welcome findStartWelcome() {
    return silentTicks < MAX_START_SILENCE_TICKS ? startWelcome : null;
  }

  /** Passes a caller's {@code start} on. The node rejects it if it has another target. */
  Channel startChannel(
      ChannelStart start,
      CallerCredential credential,
      long callerId,
      String callerAddress,
      ConnectionHandler handler) {
    prepareChannel(credential);
    // Renewals have a share of their own, as they have on a connection of their own.
    long shareId = 2 * callerId + (start.urgent() ? 1 : 0);
    return Objects.requireNonNull(multiplexer)
        .startChannel(start.withCaller(credential.getIndex(), shareId, callerAddress), handler);
  }

  private void prepareChannel(CallerCredential credential) {
    if (credential.getIndex() != ChannelOpen.OWN_CREDENTIAL
        && !boundCredentials.get(credential.getIndex())) {
      boundCredentials.set(credential.getIndex());
      updateBinding(credential.getIndex(), credential.getFrame());
    }
    idleTicks = 0;
    probeIfDue();
  }

  /**
   * Returns null unless the node has accepted the connection, and supports {@link #startChannel}.
   */
  NodeClocks.@Nullable Sample findSample(long nowNanos) {
    if (startWelcome == null || clock == null) {
      return null;
    }
    return new NodeClocks.Sample(
        startWelcome.sender(),
        startWelcome.features(),
        TimeUnit.NANOSECONDS.toMillis(clock.getLatestSampleNanos()),
        Math.clamp(
            TimeUnit.NANOSECONDS.toMillis(nowNanos - clock.getLatestReceiveNanos()),
            0,
            Integer.MAX_VALUE));
  }

  /** Requests a sample, on a new connection if necessary. */
  void refreshClock() {
    idleTicks = 0;
    if (connection != null) {
      probeIfDue();
    } else if (loop.getNanos() >= reconnectNanos) {
      openConnection();
    }
  }

  /** Replaces the credential with that index if the node has it. An empty one frees the index. */
  void updateBinding(int credentialIndex, Authenticate credential) {
    if (connection != null && boundCredentials.get(credentialIndex)) {
      connection.send(new BindCredential(credentialIndex, credential));
      boundCredentials.set(credentialIndex, !credential.isEmpty());
    }
  }

  /** Call this with every frame that is sent on a channel. */
  void probeIfDue() {
    if (!probePending && connection != null) {
      long nowNanos = loop.getNanos();
      if (nowNanos - probeNanos >= PROBE_INTERVAL_NANOS) {
        probePending = true;
        probeNanos = nowNanos;
        channelWindow.startRound(nowNanos);
        connection.send(new ClockProbe(nowNanos, 0));
      }
    }
  }

  void handleTick() {
    if (connection == null) {
      return;
    }
    if (probePending && clock != null) {
      channelWindow.checkDelay(loop.getNanos());
    }
    idleTicks = getChannelCount() == 0 ? idleTicks + 1 : 0;
    if (probePending
        && connection.getPhase() == Connection.Phase.ESTABLISHED
        && silenceTimeout.checkExpiry(++silentTicks, SILENCE_TIMEOUT_TICKS)) {
      failConnection(CloseReason.UNREACHABLE, "no response");
    } else if (idleTicks >= IDLE_TIMEOUT_TICKS) {
      closeConnection(CloseReason.RESET, "the connection was idle");
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    silentTicks = 0;
    pool.recordFrame();
    if (clock != null && Objects.requireNonNull(multiplexer).handleFrame(type, body)) {
      return;
    }
    if (type == FrameTypes.REFUSAL) {
      rejectionCount++;
      failConnection(CloseReason.UNREACHABLE, Refusal.decode(body).message());
    } else if (type == FrameTypes.WELCOME && clock == null) {
      probePending = false;
      rejectionCount = 0;
      Welcome welcome = Welcome.decode(body);
      clock = new NodeClock(welcome.clockNanos(), probeNanos, loop.getNanos());
      startWelcome = (welcome.features() & WireSupport.CHANNEL_START) != 0 ? welcome : null;
    } else if (type == FrameTypes.CLOCK_PROBE && clock != null) {
      probePending = false;
      silenceTimeout.reset();
      channelWindow.recordProbeAnswer(loop.getNanos());
      clock.addSample(ClockProbe.decode(body).nodeNanos(), probeNanos, loop.getNanos());
    } else {
      throw new MalformedDataException("frame type %d is not valid from a node".formatted(type));
    }
  }

  @Override
  public void onWritable() {
    Objects.requireNonNull(multiplexer).handleWritable();
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    failConnection(toCallerReason(reason), detail);
  }

  /** A caller takes a TLS or protocol failure for its own, and would stop retrying. */
  static CloseReason toCallerReason(CloseReason reason) {
    return switch (reason) {
      case REFUSED, UNREACHABLE, RESET -> reason;
      case MALFORMED, TLS_FAILURE -> CloseReason.UNREACHABLE;
    };
  }

  void closeConnection(CloseReason reason, String detail) {
    Multiplexer closedMultiplexer = multiplexer;
    if (connection != null) {
      connection.close();
    }
    connection = null;
    multiplexer = null;
    clock = null;
    startWelcome = null;
    boundCredentials.clear();
    if (closedMultiplexer != null) {
      closedMultiplexer.handleClose(reason, detail);
    }
  }

  private void openConnection() {
    Connection opened = pool.getNetwork().connect(address, this);
    opened.prioritizeInput();
    opened.send(pool.createHello(Role.GATEWAY).withTargetNodeId(nodeId));
    connection = opened;
    multiplexer = new Multiplexer(loop, opened);
    probePending = true;
    probeNanos = loop.getNanos();
    silentTicks = 0;
    idleTicks = 0;
    pool.scheduleTick();
  }

  private void failConnection(CloseReason reason, String detail) {
    pool.getCounters().increment(GatewayCounters.Event.NODE_CONNECTION_FAILURES);
    // The callers open channels again at once, and must not each start a connection attempt.
    reconnectNanos =
        clock == null
            ? loop.getNanos()
                + Handshakes.computeRetryDelayNanos(RECONNECT_DELAY_NANOS, rejectionCount)
            : 0;
    failureReason = reason;
    failureDetail = "the gateway's connection to %s failed: %s".formatted(address, detail);
    closeConnection(failureReason, failureDetail);
  }
}
