package io.tenure.gateway.forward;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.RawFrame;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A feed reader's connection, joined to a node connection of its own. Each side is read only while
 * the other is writable, so TCP's flow control reaches from the reader to the node.
 */
final class SplicedStream extends CallerConnection {
  /** A reader sends only short requests. */
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  private static final int MAX_FREE_FRAME_BYTES = 16 << 10;

  private final Hello hello;
  private final RawFrame frame = new RawFrame();
  private final MemoryAccount memory;
  private @Nullable Connection nodeConnection;

  SplicedStream(Forwarder forwarder, Connection connection, Hello hello) {
    super(forwarder, connection);
    this.hello = hello;
    this.memory = forwarder.createAccount(Principal.getPeer(connection));
    connection.setMaxInboundFrameBytes(MAX_REQUEST_BYTES);
  }

  @Override
  void handleStart() {
    NodeInfo node = forwarder.findNode(hello.targetNodeId());
    if (node == null) {
      refuse(ErrorCode.UNAVAILABLE, Forwarder.describeUnknownNode(hello.targetNodeId()));
      return;
    }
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
    copyFrame(connection, Objects.requireNonNull(nodeConnection), type, body);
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
