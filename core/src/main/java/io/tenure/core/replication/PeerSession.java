package io.tenure.core.replication;

import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.Ping;
import io.tenure.core.replication.message.Pong;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.concurrent.TimeUnit;

/** The connection on which a peer's primaries reach this node. It grants their read leases. */
final class PeerSession implements ConnectionHandler {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ReplicationContext context;
  private final Peers peers;
  private final Connection connection;
  private final Member member;
  private long leaseEndNanos;
  private long lastFrameRunningNanos = -1;
  private boolean open = true;

  PeerSession(ReplicationContext context, Peers peers, Connection connection, Member member) {
    this.context = context;
    this.peers = peers;
    this.connection = connection;
    this.member = member;
    connection.prioritizeInput();
    context.loop.schedule(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
  }

  Member getMember() {
    return member;
  }

  /**
   * Returns when the last lease granted on this connection ends. The holder allows for the drift.
   */
  long getLeaseEndNanos() {
    return leaseEndNanos;
  }

  boolean isAlive() {
    PeerLink link = peers.findLink(member);
    return open && link != null && !link.isSuspected();
  }

  void send(Message message) {
    connection.send(message);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    recordActivity();
    switch (type) {
      case FrameTypes.APPEND -> {
        Append append = Append.decode(body);
        peers.getReplica(append.partition()).handleAppend(this, append);
      }
      case FrameTypes.PING -> grantLease(Ping.decode(body));
      default ->
          throw new MalformedDataException(
              "frame type %d is not valid from a primary".formatted(type));
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    open = false;
  }

  /** Ends the connection, and with it all further grants. */
  void close() {
    open = false;
    connection.close();
  }

  private void grantLease(Ping ping) {
    long nowNanos = context.loop.getNanos();
    long leaseNanos = context.settings.readLease.toNanos();
    leaseEndNanos = nowNanos + leaseNanos;
    connection.send(
        new Pong(
            ping,
            leaseNanos,
            context.health.getSyncLatencyNanos(nowNanos),
            context.health.getSyncAllowanceNanos(),
            nowNanos));
  }

  private void recordActivity() {
    if (lastFrameRunningNanos != context.health.getRunningNanos()) {
      lastFrameRunningNanos = context.health.getRunningNanos();
      PeerLink link = peers.findLink(member);
      if (link != null) {
        link.recordActivity();
      }
    }
  }

  private void closeIfIdle() {
    if (context.health.getRunningNanos() - lastFrameRunningNanos > IDLE_TIMEOUT_NANOS) {
      close();
    } else if (open) {
      context.loop.schedule(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
    }
  }
}
