package io.tenure.gateway.forward;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.gateway.relay.FeedMember;
import io.tenure.gateway.relay.FeedRelay;
import io.tenure.gateway.relay.ReaderStream;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.RawFrame;
import io.tenure.protocol.feed.FeedHandOff;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A feed reader's connection, joined to a node connection of its own. Each side is read only while
 * the other is writable, so TCP's flow control reaches from the reader to the node. While it is
 * caught up, the {@link FeedRelay} may send it the changes instead.
 */
final class SplicedStream extends CallerConnection implements ReaderStream {
  /** A reader sends only short requests. */
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  private static final int MAX_FREE_FRAME_BYTES = 16 << 10;

  /** A little more than the interval of a node's batches. */
  private static final long MAX_REDUNDANT_HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  private final Hello hello;
  private final RawFrame frame = new RawFrame();
  private final MemoryAccount memory;
  private final MemoryAccount relayMemory;
  private @Nullable Address nodeAddress;
  private @Nullable Connection nodeConnection;
  private @Nullable FeedMember member;
  private long relayedFrameNanos = Long.MIN_VALUE / 2;

  SplicedStream(Forwarder forwarder, Connection connection, Hello hello) {
    super(forwarder, connection);
    this.hello = hello;
    this.memory = forwarder.createAccount(Principal.getPeer(connection));
    this.relayMemory = forwarder.createAccount(Principal.getPeer(connection));
    connection.setMaxInboundFrameBytes(MAX_REQUEST_BYTES);
  }

  @Override
  void handleStart() {
    NodeInfo node = forwarder.findNode(hello.targetNodeId());
    if (node == null) {
      refuse(ErrorCode.UNAVAILABLE, Forwarder.describeUnknownNode(hello.targetNodeId()));
      return;
    }
    nodeAddress = node.address();
    nodeConnection =
        forwarder.getNodes().openSplice(node.address(), getCredential(), new NodeHandler());
    nodeConnection.limitPartialFrames();
    nodeConnection.send(
        new Hello(
            hello.clusterId(),
            Role.FEED,
            hello.sender(),
            hello.support(),
            hello.targetNodeId(),
            hello.restoreId()));
  }

  @Override
  void handleFrame(int type, ByteReader body) {
    if (type == FrameTypes.FEED_HAND_OFF_REQUEST) {
      throw new MalformedDataException("frame type %d is only for gateways".formatted(type));
    }
    if (type == FrameTypes.FEED_OPEN && member == null) {
      member =
          forwarder
              .getRelay()
              .addReader(
                  this,
                  relayMemory,
                  hello.targetNodeId(),
                  Objects.requireNonNull(nodeAddress),
                  FeedOpen.decode(copyReader(body)));
    }
    copyFrame(connection, Objects.requireNonNull(nodeConnection), type, body);
  }

  private static ByteReader copyReader(ByteReader body) {
    return new ByteReader(body.getArray(), body.getOffset(), body.getRemaining());
  }

  @Override
  public boolean canTakeFrame(int frameBytes) {
    return connection.isOpen() && connection.isWritable() && hasMemory(frameBytes);
  }

  @Override
  public void sendToReader(Message message) {
    connection.send(message);
    relayedFrameNanos = forwarder.getLoop().getNanos();
    updateCharge();
  }

  @Override
  public void sendToNode(Message message) {
    Objects.requireNonNull(nodeConnection).send(message);
  }

  @Override
  public Connection openNodeConnection(ConnectionHandler handler) {
    NodeConnections nodes = forwarder.getNodes();
    Connection opened =
        nodes.openSplice(Objects.requireNonNull(nodeAddress), getCredential(), handler);
    opened.limitPartialFrames();
    opened.send(nodes.createHello(Role.FEED).withTargetNodeId(hello.targetNodeId()));
    return opened;
  }

  @Override
  public void onWritable() {
    updateCharge();
    if (nodeConnection != null) {
      nodeConnection.setReading(true);
    }
  }

  @Override
  void handleEnd() {
    if (member != null) {
      member.close();
    }
    memory.release(memory.getUsedBytes());
    if (nodeConnection != null) {
      nodeConnection.close();
    }
  }

  /** A node's heartbeats keep the charge current. */
  private void updateCharge() {
    memory.charge((connection.isOpen() ? connection.getQueuedBytes() : 0) - memory.getUsedBytes());
  }

  /** A reader that keeps up may exceed its share by one frame, until the reserve is spent. */
  private boolean hasMemory(int frameBytes) {
    return memory.getUsedBytes() > 0
        ? memory.canCharge(frameBytes)
        : frameBytes <= MAX_FREE_FRAME_BYTES || memory.canChargeReserve(frameBytes);
  }

  private void copyFrame(Connection source, Connection target, int type, ByteReader body) {
    frame.send(target, type, body);
    if (!target.isWritable()) {
      source.setReading(false);
    }
  }

  private final class NodeHandler implements ConnectionHandler {
    private boolean accepted;

    @Override
    public void onFrame(int type, ByteReader body) {
      if (!accepted && type == FrameTypes.REFUSAL) {
        handleRefusal(Refusal.decode(body), ErrorCode.NOT_AUTHORIZED, connection);
        return;
      }
      accepted = true;
      updateCharge();
      if (member != null
          && (passToMember(member, type, body) || isRedundantHeartbeat(type, body))) {
        return;
      }
      if (type == DISCARDED_FRAME || !hasMemory(body.getRemaining())) {
        forwarder.getCounters().increment(GatewayCounters.Event.OVERLOAD_REFUSALS);
        refuse(
            ErrorCode.OVERLOADED,
            "a frame and %d unread bytes exceed the reader's share of %s"
                .formatted(memory.getUsedBytes(), WorkerSession.MEMORY_LIMIT_NAME));
        return;
      }
      copyFrame(Objects.requireNonNull(nodeConnection), connection, type, body);
      updateCharge();
      if (member != null && !connection.isWritable()) {
        member.returnAllToNode(); // The node's revocation of the reader would not be read.
      }
    }

    /** The node takes the reader for idle, while it may be getting shared frames. */
    private boolean isRedundantHeartbeat(int type, ByteReader body) {
      return type == FrameTypes.FEED_CHANGES
          && copyReader(body).readVarInt() == 0
          && forwarder.getLoop().getNanos() - relayedFrameNanos < MAX_REDUNDANT_HEARTBEAT_NANOS;
    }

    /** Returns whether the frame is for the relay alone. */
    private static boolean passToMember(FeedMember recipient, int type, ByteReader body) {
      recipient.recordNodeFrame();
      if (type == FrameTypes.FEED_NOTICE) {
        recipient.recordNotice(FeedNotice.decode(copyReader(body)));
      } else if (type == FrameTypes.FEED_HAND_OFF) {
        recipient.acceptHandOff(FeedHandOff.decode(body));
      }
      return type == FrameTypes.FEED_HAND_OFF;
    }

    @Override
    public void onWritable() {
      connection.setReading(true);
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      refuse(ErrorCode.UNAVAILABLE, "the gateway's connection to the node failed: " + detail);
    }
  }
}
