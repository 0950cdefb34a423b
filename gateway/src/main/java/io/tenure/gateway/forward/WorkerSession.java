package io.tenure.gateway.forward;

import io.tenure.core.admission.Admission;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.channel.Envelope;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.channel.RawFrame;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A client's request connection to a gateway. Its backlog in both directions is charged to its own
 * memory account, so a slow or greedy client is the one that is refused.
 */
final class WorkerSession extends CallerConnection {
  /** A client needs four: for calls and for renewals, each also while it tries another path. */
  private static final int MAX_CHANNELS_PER_NODE = 8;

  private static final int MAX_CHANNELS = MAX_CHANNELS_PER_NODE * ClusterSettings.MAX_NODES;

  /** Leaves room for the longer channel id of the next hop. */
  private static final int MAX_FRAME_BYTES = Connection.MAX_FRAME_BYTES - Envelope.MAX_HEADER_BYTES;

  /** A backlog up to this is never refused, so renewals and small calls need no share. */
  private static final int FREE_BYTES = 4 << 10;

  /** Further watches pass through, so that the node charges them to this client. */
  private static final int MAX_SHARED_WATCHES = 64;

  static final String MEMORY_LIMIT_NAME = "gateway_memory";

  final long callerId;
  final String peerAddress;
  private final boolean startsChannels;
  private final Multiplexer multiplexer;
  private final MemoryAccount memory;
  private final Set<ForwardedChannel> backloggedChannels = new LinkedHashSet<>();
  private byte[] channelCountsByNodeId = new byte[0];
  private @Nullable Connection adminChannel;
  private int sharedWatchCount;

  WorkerSession(Forwarder forwarder, Connection connection, Hello hello) {
    super(forwarder, connection);
    this.callerId = forwarder.getNodes().createCallerId();
    this.peerAddress = connection.getPeerAddress();
    this.startsChannels = (hello.support().features() & WireSupport.CHANNEL_START) != 0;
    this.multiplexer = new Multiplexer(forwarder.getLoop(), connection);
    this.memory = forwarder.createAccount(Principal.getPeer(connection));
    connection.setMaxInboundFrameBytes(MAX_FRAME_BYTES);
  }

  @Override
  void handleStart() {}

  @Override
  void handleFrame(int type, ByteReader body) {
    if (!multiplexer.handleFrame(type, body)) {
      switch (type) {
        case FrameTypes.CHANNEL_OPEN -> openChannel(ChannelOpen.decode(body));
        case FrameTypes.CHANNEL_START -> startChannel(ChannelStart.decode(body));
        case FrameTypes.NODE_CLOCKS_REQUEST -> sendClocks();
        case FrameTypes.ROUTE_WATCH ->
            forwarder.getRouteWatches().addWatch(connection, RouteWatch.decode(body));
        case FrameTypes.MAP_REQUEST -> handleMapRequest(MapRequest.decode(body));
        case FrameTypes.CLOCK_PROBE ->
            connection.send(
                new ClockProbe(
                    ClockProbe.decode(body).clientNanos(), forwarder.getLoop().getNanos()));
        case FrameTypes.ADMIN -> forwardAdminRequest(AdminMessage.decode(body));
        default ->
            throw new MalformedDataException(
                "frame type %d is not valid from a gateway's client".formatted(type));
      }
    }
    if (!connection.isWritable()) {
      connection.setReading(false);
    }
  }

  @Override
  public void onWritable() {
    connection.setReading(true);
    multiplexer.handleWritable();
    updateCharge();
  }

  @Override
  void handleEnd() {
    multiplexer.handleClose(CloseReason.RESET, "the client has disconnected");
    forwarder.getMaps().removeRequest(connection);
    if (adminChannel != null) {
      adminChannel.close();
    }
    memory.release(memory.getUsedBytes());
    forwarder.setCharged(this, false);
  }

  /** Returns whether the backlog may grow by {@code byteCount}. */
  boolean canQueue(int byteCount) {
    if (memory.canCharge(byteCount)) {
      return true;
    }
    long queuedBytes = updateCharge();
    return queuedBytes + byteCount <= FREE_BYTES || memory.canCharge(byteCount);
  }

  Result.Failure createRefusal(String subject) {
    forwarder.getCounters().increment(GatewayCounters.Event.OVERLOAD_REFUSALS);
    return new Result.Failure(
        ErrorCode.OVERLOADED,
        "no memory in the gateway for %s: %d queued bytes exceed the client's share of %s, which grows with the gateway's heap"
            .formatted(subject, memory.getUsedBytes(), MEMORY_LIMIT_NAME),
        MEMORY_LIMIT_NAME,
        Admission.RETRY_DELAY_MILLIS);
  }

  /** Notes that frames of {@code channel} wait for its node connection. */
  void addBackloggedChannel(ForwardedChannel channel) {
    backloggedChannels.add(channel);
    updateCharge();
  }

  /** Charges the present backlog, and returns it. */
  long updateCharge() {
    long queuedBytes = multiplexer.getQueuedBytes();
    if (!backloggedChannels.isEmpty()) {
      backloggedChannels.removeIf(channel -> channel.getUpstreamBytes() == 0);
      for (ForwardedChannel channel : backloggedChannels) {
        queuedBytes += channel.getUpstreamBytes();
      }
    }
    long oldBytes = memory.getUsedBytes();
    long newBytes = connection.isOpen() ? Math.max(0, queuedBytes - FREE_BYTES) : 0;
    if (newBytes != oldBytes) {
      memory.charge(newBytes - oldBytes);
      if (oldBytes == 0 || newBytes == 0) {
        forwarder.setCharged(this, newBytes > 0);
      }
    }
    return queuedBytes;
  }

  boolean tryAddSharedWatch() {
    boolean allowed = sharedWatchCount < MAX_SHARED_WATCHES;
    sharedWatchCount += allowed ? 1 : 0;
    return allowed;
  }

  void removeSharedWatch() {
    sharedWatchCount--;
  }

  void removeChannel(ForwardedChannel channel, int nodeId) {
    channelCountsByNodeId[nodeId]--;
    if (!backloggedChannels.isEmpty()) {
      backloggedChannels.remove(channel);
    }
  }

  private void openChannel(ChannelOpen open) {
    Channel channel = multiplexer.acceptChannel(open, Principal.getPeer(connection), MAX_CHANNELS);
    NodeInfo node = forwarder.findNode(open.targetNodeId());
    if (node == null) {
      channel.close(CloseReason.UNREACHABLE, Forwarder.describeUnknownNode(open.targetNodeId()));
    } else if (!tryForwardChannel(
        channel, forwarder.getNodes().getConnection(node, open.urgent()))) {
      channel.close(
          CloseReason.UNREACHABLE,
          "the client has reached its limit of %d channels to %s"
              .formatted(MAX_CHANNELS_PER_NODE, node.name()));
    }
  }

  private void startChannel(ChannelStart start) {
    multiplexer.handleStart(
        start,
        Principal.getPeer(connection),
        MAX_CHANNELS,
        channel -> {
          NodeInfo node = forwarder.findNode(start.target().nodeId());
          NodeConnection target =
              node == null ? null : forwarder.getNodes().getConnection(node, start.urgent());
          if (target == null
              || target.findStartWelcome() == null
              || !tryForwardChannel(channel, target)) {
            channel.rejectStart();
          }
        });
  }

  private boolean tryForwardChannel(Channel channel, NodeConnection target) {
    int nodeId = target.getNodeId();
    if (nodeId >= channelCountsByNodeId.length) {
      channelCountsByNodeId = Arrays.copyOf(channelCountsByNodeId, nodeId + 1);
    }
    if (channelCountsByNodeId[nodeId] == MAX_CHANNELS_PER_NODE) {
      return false;
    }
    channelCountsByNodeId[nodeId]++;
    channel.setHandler(new ForwardedChannel(this, channel, target));
    return true;
  }

  /** A Java client's first map comes with the clocks, so that its first calls need no handshake. */
  private void handleMapRequest(MapRequest request) {
    if (startsChannels && request.routesOnly() && request.knownVersion() == 0) {
      sendClocks();
    }
    forwarder.getMaps().addRequest(this, connection, request);
  }

  /** One read can hold thousands of requests. A client without the clocks uses handshakes. */
  private void sendClocks() {
    if (connection.isWritable() && canQueue(0)) {
      connection.send(forwarder.getClocks().getFrame());
      updateCharge();
    }
  }

  /** Any node takes an operator's request. The connection ends if that node's does. */
  private void forwardAdminRequest(AdminMessage request) {
    if (adminChannel == null) {
      NodeConnection node =
          forwarder.getNodes().selectAdminConnection(forwarder.getMaps().getMap());
      if (node == null) {
        refuse(ErrorCode.UNAVAILABLE, "the gateway reaches no node");
        return;
      }
      adminChannel = node.openChannel(getCredential(), peerAddress, new AdminHandler());
      adminChannel.send(forwarder.getNodes().createHello(Role.CLIENT));
    }
    if (!adminChannel.isWritable()) {
      refuse(ErrorCode.OVERLOADED, "the connection's earlier admin requests are still queued");
    }
    adminChannel.send(request);
  }

  private final class AdminHandler implements ConnectionHandler {
    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.ADMIN) {
        new RawFrame().send(connection, type, body);
      } else if (type == FrameTypes.REFUSAL) {
        handleRefusal(Refusal.decode(body), ErrorCode.NOT_AUTHENTICATED, connection);
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      refuse(ErrorCode.UNAVAILABLE, detail);
    }
  }
}
