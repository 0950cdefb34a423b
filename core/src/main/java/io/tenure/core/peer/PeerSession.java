package io.tenure.core.peer;

import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.heartbeat.ThreadHeartbeat;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.replication.PrimaryLink;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.core.replication.message.Ping;
import io.tenure.core.replication.message.Pong;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.concurrent.TimeUnit;

/** The connection on which a peer's primaries reach this node. It grants their read leases. */
final class PeerSession implements PrimaryLink {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final NodeContext node;
  private final RunningClock runningClock;
  private final DiskLoad diskLoad;
  private final Peers peers;
  private final PeerConnection connection;
  private final Member member;
  private long leaseEndNanos;
  private long lastFrameRunningNanos = -1;
  private boolean open = true;

  PeerSession(
      NodeContext node,
      Peers peers,
      RunningClock runningClock,
      DiskLoad diskLoad,
      PeerConnection connection,
      Member member) {
    this.node = node;
    this.runningClock = runningClock;
    this.diskLoad = diskLoad;
    this.peers = peers;
    this.connection = connection;
    this.member = member;
    node.loop().schedule(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
  }

  @Override
  public Member getMember() {
    return member;
  }

  @Override
  public long getLeaseEndNanos() {
    return leaseEndNanos;
  }

  @Override
  public boolean isAlive() {
    PeerLink link = peers.findLink(member);
    return open && link != null && !link.isSuspected() && link.hasInboundConnection();
  }

  @Override
  public void send(Message message) {
    connection.send(message);
  }

  @Override
  public boolean isDiskBehind() {
    return diskLoad.isDiskBehind();
  }

  @Override
  public boolean isDiskNearlyFull() {
    return diskLoad.isNearlyFull();
  }

  @Override
  public boolean isReserveLow() {
    return diskLoad.isReserveLow();
  }

  @Override
  public void awaitDisk(Runnable task) {
    peers.awaitDisk(task);
  }

  void handleFrame(int type, ByteReader body) {
    if (type == FrameTypes.THREAD_HEARTBEAT) {
      handleThreadHeartbeat(ThreadHeartbeat.decode(body));
      return;
    }
    recordActivity();
    switch (type) {
      case FrameTypes.APPEND -> {
        Append append = Append.decode(body);
        peers.getReplica(append.partition()).handleAppend(this, append);
      }
      case FrameTypes.COMMIT_NOTICE -> {
        for (CommitNotice.Entry entry : CommitNotice.decode(body).entries()) {
          peers.getReplica(entry.partition()).handleCommitNotice(this, entry);
        }
      }
      case FrameTypes.DIGEST, FrameTypes.DIGEST_CONFIRMATION -> {
        DigestReport report = DigestReport.decode(body);
        peers.getReplica(report.partition()).confirmDigest(report);
      }
      case FrameTypes.GRANT_QUERY -> peers.getGrantHandler().onQuery(member, body, this::send);
      case FrameTypes.PING -> {
        grantLease(Ping.decode(body));
        offerConnection();
      }
      default ->
          throw new MalformedDataException(
              "frame type %d is not valid from a primary".formatted(type));
    }
  }

  void handleClose() {
    open = false;
  }

  @Override
  public void close() {
    connection.close();
  }

  private void handleThreadHeartbeat(ThreadHeartbeat heartbeat) {
    lastFrameRunningNanos = runningClock.getNanos();
    PeerLink link = peers.findLink(member);
    if (!heartbeat.busy()) {
      connection.send(heartbeat);
    } else if (link != null) {
      link.recordBusyHeartbeat();
    }
  }

  private void grantLease(Ping ping) {
    long nowNanos = node.loop().getNanos();
    long leaseNanos = node.settings().readLease.toNanos();
    leaseEndNanos = nowNanos + leaseNanos;
    connection.send(
        new Pong(
            ping,
            leaseNanos,
            diskLoad.getSyncLatencyNanos(nowNanos),
            diskLoad.isNearlyFull(),
            nowNanos,
            diskLoad.isReserveLow(),
            node.admission().memory().getRetained().computePeerShareBytes(),
            node.admission().memory().getRetained().computePeerReserveBytes()));
  }

  /** A ping shows that the peer has completed the handshake, and still uses this connection. */
  private void offerConnection() {
    PeerLink link =
        peers.sharesConnectionOf(member) && !connection.hasLink() ? peers.findLink(member) : null;
    if (link != null) {
      link.offerConnection(connection);
    }
  }

  private void recordActivity() {
    if (lastFrameRunningNanos != runningClock.getNanos()) {
      lastFrameRunningNanos = runningClock.getNanos();
      PeerLink link = peers.findLink(member);
      if (link != null) {
        link.recordInboundActivity();
      }
    }
  }

  private void closeIfIdle() {
    if (runningClock.getNanos() - lastFrameRunningNanos > IDLE_TIMEOUT_NANOS) {
      close();
    } else if (open) {
      node.loop().schedule(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
    }
  }
}
