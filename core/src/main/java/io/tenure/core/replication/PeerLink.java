package io.tenure.core.replication;

import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.core.replication.message.Ping;
import io.tenure.core.replication.message.Pong;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connection on which this node's primaries reach one incarnation of a peer, with its
 * heartbeats and read lease.
 *
 * <p>A lease (R8) belongs to a connection. The peer sends a revocation before any later grant, so
 * the order of frames does the work of a list of revoked partitions.
 */
final class PeerLink implements ConnectionHandler {
  private static final long MAX_PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int RECONNECT_FAILURE_TIMEOUTS = 4;
  private static final long NO_LEASE = Long.MIN_VALUE;

  private final ReplicationContext context;
  private final Peers peers;
  private final Member member;
  private final PeerHealth health;
  private final CatchUpQueue catchUpQueue;

  private final Set<FollowerStream> streams = new LinkedHashSet<>();

  /** The streams that have unsent records, in the order in which they continue. */
  private final SequencedSet<FollowerStream> blockedStreams = new LinkedHashSet<>();

  private boolean resumingStreams;
  private final GrowingTimeout silenceTimeout = new GrowingTimeout();
  private @Nullable Connection connection;
  private boolean established;
  private boolean pingDeferred;
  private long lastActivityRunningNanos;
  private long lastPingSequence;
  private long lastPingNanos;
  private long answeredPingSequence;
  private long leaseNanos;

  /** When the last answered ping was sent. */
  private long leaseStartNanos = NO_LEASE;

  private long syncLatencyNanos;
  private long roundTripNanos;
  private long lastClockComparisonNanos;

  PeerLink(ReplicationContext context, Peers peers, NodeInfo peer) {
    this.context = context;
    this.peers = peers;
    this.member = peer.toMember();
    this.health = new PeerHealth(peer.name(), context.health, context.settings.adaptiveTimeouts);
    this.catchUpQueue = new CatchUpQueue(context);
  }

  Member getMember() {
    return member;
  }

  PeerHealth getHealth() {
    return health;
  }

  CatchUpQueue getCatchUpQueue() {
    return catchUpQueue;
  }

  long getSyncLatencyNanos() {
    return syncLatencyNanos;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  void recordActivity() {
    if (established) {
      context.timeouts.recordPause(member.nodeId(), health.getSilenceNanos());
    }
    health.recordActivity();
  }

  boolean isEstablished() {
    return established;
  }

  boolean isSuspected() {
    return health.isSuspected(context.timeouts.getFailureTimeoutNanos());
  }

  boolean isHealthy() {
    return !isSuspected() && !health.isLagging();
  }

  /** Returns whether the manager considers the peer running, and not about to stop. */
  boolean isUp() {
    return context.map.getNode(member.nodeId()).up();
  }

  /** Returns whether a stream may send records without overtaking a blocked one. */
  boolean isWritable() {
    return connection != null
        && connection.isWritable()
        && (resumingStreams || blockedStreams.isEmpty());
  }

  void awaitWritable(FollowerStream stream) {
    blockedStreams.add(stream);
  }

  void addStream(FollowerStream stream) {
    streams.add(stream);
  }

  void removeStream(FollowerStream stream) {
    streams.remove(stream);
    blockedStreams.remove(stream);
  }

  void send(Message message) {
    if (connection != null) {
      connection.send(message);
    }
  }

  /** Returns whether the lease is valid, and renews it at half-life. */
  boolean useLease(long nowNanos, ClockRange clockRange) {
    if (nowNanos - lastPingNanos > leaseNanos / 2) {
      deferPing();
    }
    return isCovered(leaseStartNanos, nowNanos, clockRange);
  }

  /**
   * Returns whether the peer has confirmed an observation, and asks it to otherwise.
   *
   * @param pingSequence the sequence of this node's last ping at the time of the observation
   */
  boolean confirmObservation(long observedNanos, ClockRange clockRange, long pingSequence) {
    if (isCovered(leaseStartNanos, observedNanos, clockRange)
        || answeredPingSequence > pingSequence) {
      return true;
    }
    if (lastPingSequence <= pingSequence && !isCovered(lastPingNanos, observedNanos, clockRange)) {
      deferPing();
    }
    return false;
  }

  /**
   * Returns whether a lease from {@code startNanos} covers an observation. This machine's clock
   * omits a freeze, but the caller's estimate includes any freeze after its sample (R21).
   */
  private boolean isCovered(long startNanos, long observedNanos, ClockRange clockRange) {
    return clockRange.sampleNanos() < startNanos
        && Math.max(observedNanos, clockRange.upperEstimateNanos()) < startNanos + leaseNanos;
  }

  void connect() {
    connection = context.connectToPeer(member.nodeId(), Role.REPLICATION, this);
    connection.prioritizeInput();
    lastActivityRunningNanos = context.health.getRunningNanos();
  }

  void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    blockedStreams.clear();
    leaseStartNanos = NO_LEASE;
    answeredPingSequence = 0;
    syncLatencyNanos = 0;
    roundTripNanos = 0;
    if (established) {
      established = false;
      streams.forEach(FollowerStream::restart);
    }
  }

  void handleTick(long nowNanos) {
    long heartbeatNanos = context.settings.heartbeatInterval.toNanos();
    long inactiveNanos = context.health.getRunningNanos() - lastActivityRunningNanos;
    long silenceTimeoutNanos =
        MAX_PING_INTERVAL_NANOS
            + RECONNECT_FAILURE_TIMEOUTS * context.timeouts.getFailureTimeoutNanos();
    if (connection == null
        ? inactiveNanos >= heartbeatNanos
        : silenceTimeout.checkExpiry(inactiveNanos, silenceTimeoutNanos)) {
      disconnect();
      connect();
    } else if (nowNanos - lastPingNanos
        >= (health.getSilenceNanos() >= heartbeatNanos
            ? heartbeatNanos
            : MAX_PING_INTERVAL_NANOS)) {
      deferPing();
    }
    catchUpQueue.startReads();
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    lastActivityRunningNanos = context.health.getRunningNanos();
    if (!established) {
      completeHandshake(type == FrameTypes.WELCOME && Welcome.decode(body).sender().equals(member));
      return;
    }
    recordActivity();
    switch (type) {
      case FrameTypes.ACKNOWLEDGEMENT -> {
        Acknowledgement acknowledgement = Acknowledgement.decode(body);
        peers
            .getReplica(acknowledgement.partition())
            .handleAcknowledgement(member, acknowledgement);
      }
      case FrameTypes.PONG -> handlePong(Pong.decode(body));
      case FrameTypes.DIGEST -> {
        DigestReport report = DigestReport.decode(body);
        peers.getReplica(report.partition()).handleDigest(member, report);
      }
      default ->
          throw new MalformedDataException(
              "frame type %d is not valid from a follower".formatted(type));
    }
  }

  @Override
  public void onWritable() {
    resumingStreams = true;
    while (!blockedStreams.isEmpty() && isWritable()) {
      blockedStreams.removeFirst().sendRecords();
    }
    resumingStreams = false;
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    boolean wasEstablished = established;
    disconnect();
    if (wasEstablished) {
      // A refusal of the new connection proves that the process has ended, without any timeout.
      connect();
    } else if (reason == CloseReason.REFUSED || reason == CloseReason.RESET) {
      reportRefusal();
    }
  }

  private void completeHandshake(boolean accepted) {
    if (!accepted) {
      disconnect();
      return;
    }
    established = true;
    silenceTimeout.reset();
    health.recordActivity();
    health.setRefused(false);
    deferPing();
    streams.forEach(FollowerStream::restart);
  }

  private void reportRefusal() {
    health.setRefused(true);
    peers.reportSuspects();
  }

  private void handlePong(Pong pong) {
    answeredPingSequence = pong.ping().sequence();
    leaseNanos =
        Limits.discountDrift(Math.min(pong.leaseNanos(), context.settings.readLease.toNanos()));
    leaseStartNanos = pong.ping().sentNanos();
    syncLatencyNanos = pong.syncLatencyNanos();
    health.setSyncAllowanceNanos(pong.syncAllowanceNanos());
    roundTripNanos = context.loop.getNanos() - pong.ping().sentNanos();
    if (pong.ping().sentNanos() - lastClockComparisonNanos >= MAX_PING_INTERVAL_NANOS) {
      lastClockComparisonNanos = pong.ping().sentNanos();
      streams.forEach(stream -> stream.compareClocks(pong.clockNanos(), roundTripNanos));
    }
    peers.releaseConfirmedReplies();
  }

  private void deferPing() {
    if (established && !pingDeferred) {
      pingDeferred = true;
      context.loop.defer(this::sendPing);
    }
  }

  private void sendPing() {
    pingDeferred = false;
    if (established) {
      lastPingSequence = ++context.lastPingSequence;
      lastPingNanos = context.loop.getNanos();
      send(new Ping(lastPingSequence, lastPingNanos));
    }
  }
}
