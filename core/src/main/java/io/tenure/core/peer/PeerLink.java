package io.tenure.core.peer;

import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.admission.MemoryPool;
import io.tenure.core.heartbeat.Heartbeats;
import io.tenure.core.replication.FollowerLink;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.ReplyQueue;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.DigestConfirmation;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.core.replication.message.Ping;
import io.tenure.core.replication.message.Pong;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.handshake.Handshakes;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Queue;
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
public final class PeerLink implements FollowerLink {
  private static final long MAX_PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The partitions' times are compared at once when the peer's clock has gained this much. */
  private static final long MAX_CLOCK_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A peer is busy for this long after each heartbeat of its heartbeat thread. */
  private static final long BUSY_NANOS = 4 * Heartbeats.INTERVAL_NANOS;

  /** Without such a gain, each pong continues the comparison for this many partitions. */
  private static final int STREAMS_PER_PONG = 128;

  private static final int RECONNECT_FAILURE_TIMEOUTS = 4;
  private static final long NO_LEASE = Long.MIN_VALUE;
  private static final long NOT_AWAITING = Long.MAX_VALUE;

  private final NodeContext node;
  private final RunningClock runningClock;
  private final SilenceTimeout timeouts;
  private final Peers peers;
  private final Member member;
  private final PeerDelay delay = new PeerDelay();
  private final PongWaiters pongWaiters = new PongWaiters();
  private final CatchUpQueue catchUpQueue;
  private final CommitNoticeQueue commitNotices;
  private final ConnectionSharing sharing;
  private final Heartbeats.Target heartbeatTarget;

  private final Set<FollowerStream> streams = new LinkedHashSet<>();

  /** The streams that have unsent records, in the order in which they continue. */
  private final SequencedSet<FollowerStream> blockedStreams = new LinkedHashSet<>();

  private final Queue<FollowerStream> uncomparedStreams = new ArrayDeque<>(0);
  private boolean resumingStreams;
  private final GrowingTimeout silenceTimeout = new GrowingTimeout();
  private @Nullable PeerConnection connection;
  private boolean established;
  private boolean pingDeferred;
  private long lastActivityRunningNanos;
  private long lastHeardRunningNanos;
  private long lastAnswerRunningNanos;
  private long lastInboundRunningNanos;
  private long lastUnsuspectedRunningNanos;
  private long lastProgressRunningNanos;
  private long busyUntilRunningNanos;
  private boolean refused;

  /** The consecutive handshakes that a starting or later process of the peer has rejected. */
  private int rejectionCount;

  private long lastPingSequence;
  private long lastPingNanos;
  private long answeredPingSequence;

  /** Since when a ping has been unanswered without any pong. */
  private long awaitingSinceNanos = NOT_AWAITING;

  private long leaseNanos;

  /** When the last answered ping was sent. */
  private long leaseStartNanos = NO_LEASE;

  private boolean diskNearlyFull;
  private boolean reserveLow;
  private long retainedShareBytes = MemoryPool.UNLIMITED_SHARE;
  private long retainedReserveBytes;

  /** The next sample of {@link #delay} is the first ping above this sequence. */
  private long sampledPingSequence;

  /** The first ping from this time on is the next sample. */
  private long sampleWindowStartNanos;

  /** A ping is sent only for that sample if no read has caused one by this time. */
  private long sampleWindowEndNanos;

  private long lastClockComparisonNanos;

  /** The peer's clock minus this node's, at the last comparison. */
  private long comparedOffsetNanos;

  PeerLink(
      NodeContext node,
      Peers peers,
      Member member,
      RunningClock runningClock,
      DiskBucket rebuildLimiter) {
    this.node = node;
    this.peers = peers;
    this.member = member;
    this.runningClock = runningClock;
    this.timeouts = peers.getTimeouts();
    this.catchUpQueue = new CatchUpQueue(node.loop(), rebuildLimiter);
    this.commitNotices = new CommitNoticeQueue(node.loop(), this::send);
    this.sharing = new ConnectionSharing(node.settings().connectionSharingWritesPerSecond);
    this.heartbeatTarget = peers.addHeartbeatTarget(member.nodeId());
    this.lastHeardRunningNanos = runningClock.getNanos();
    this.lastInboundRunningNanos = runningClock.getNanos();
    this.lastAnswerRunningNanos = runningClock.getNanos();
    this.lastUnsuspectedRunningNanos = runningClock.getNanos();
  }

  @Override
  public Member getMember() {
    return member;
  }

  public long getSilenceNanos() {
    return runningClock.getNanos() - lastHeardRunningNanos;
  }

  /** Returns how long ago a frame last arrived on this connection, rather than on the peer's. */
  public long getAnswerAgeNanos() {
    return runningClock.getNanos() - lastAnswerRunningNanos;
  }

  /**
   * Returns by how much the last ping's round trip, or the wait for the next pong, exceeds the
   * link's shortest round trip.
   */
  public long getExcessRoundTripNanos(long nowNanos) {
    long roundTripNanos = Math.max(delay.getLastRoundTripNanos(), nowNanos - awaitingSinceNanos);
    return Math.max(0, roundTripNanos - delay.getMinRoundTripNanos());
  }

  public long getSuspectedNanos() {
    return isSuspected() ? runningClock.getNanos() - lastUnsuspectedRunningNanos : 0;
  }

  /** Returns how long ago the peer last synced further records of any partition. */
  public long getProgressAgeNanos() {
    return runningClock.getNanos() - lastProgressRunningNanos;
  }

  @Override
  public void recordProgress() {
    lastProgressRunningNanos = runningClock.getNanos();
  }

  @Override
  public long getFailureTimeoutNanos() {
    return timeouts.getFailureTimeoutNanos();
  }

  @Override
  public void requestReadWindow(FollowerStream stream) {
    catchUpQueue.addStream(stream);
  }

  @Override
  public void releaseReadWindow(FollowerStream stream) {
    catchUpQueue.removeStream(stream);
  }

  @Override
  public void prioritizeRead(FollowerStream stream) {
    catchUpQueue.prioritizeStream(stream);
  }

  @Override
  public void startWaitingReads() {
    catchUpQueue.startReads();
  }

  public PeerDelay getDelay() {
    return delay;
  }

  @Override
  public boolean isDiskNearlyFull() {
    return diskNearlyFull;
  }

  @Override
  public long getRetainedShareBytes(long otherCallersBytes) {
    return established
        ? Math.max(0, retainedShareBytes - Math.min(retainedReserveBytes, otherCallersBytes))
        : MemoryPool.UNLIMITED_SHARE;
  }

  /** Returns whether the peer has spent half of its disk's reserve. */
  public boolean isReserveLow() {
    return reserveLow;
  }

  /** Returns whether the peer's own connection, which its primaries need, reaches this node. */
  public boolean hasInboundConnection() {
    return runningClock.getNanos() - lastInboundRunningNanos
        < MAX_PING_INTERVAL_NANOS + getFailureTimeoutNanos();
  }

  void recordInboundActivity() {
    lastInboundRunningNanos = runningClock.getNanos();
    recordActivity();
  }

  void recordBusyHeartbeat() {
    busyUntilRunningNanos = runningClock.getNanos() + BUSY_NANOS;
    recordInboundActivity();
  }

  /** Returns whether the peer's event loop is late, and is known to make progress. */
  public boolean isBusy() {
    return runningClock.getNanos() < busyUntilRunningNanos;
  }

  private void recordActivity() {

    lastHeardRunningNanos = runningClock.getNanos();
  }

  @Override
  public boolean isEstablished() {
    return established;
  }

  @Override
  public boolean isSuspected() {
    return refused || getSilenceNanos() >= getFailureTimeoutNanos();
  }

  /** Returns whether the manager considers the peer running, and not about to stop. */
  public boolean isUp() {
    return getNodeInfo().up();
  }

  public NodeInfo getNodeInfo() {
    return peers.getNodeInfo(member.nodeId());
  }

  @Override
  public boolean isWritable() {
    return connection != null
        && connection.isWritable()
        && (resumingStreams || blockedStreams.isEmpty());
  }

  @Override
  public void awaitWritable(FollowerStream stream) {
    blockedStreams.add(stream);
  }

  @Override
  public void addStream(FollowerStream stream) {
    streams.add(stream);
  }

  @Override
  public void removeStream(FollowerStream stream) {
    streams.remove(stream);
    blockedStreams.remove(stream);
  }

  @Override
  public void sendAppend(Append append) {
    send(append);
  }

  @Override
  public boolean tryQueueCommitNotice(FollowerStream stream) {
    return hasFeature(WireSupport.COMMIT_NOTICES) && commitNotices.tryAddStream(stream);
  }

  @Override
  public void confirmDigest(DigestReport report) {
    send(hasFeature(WireSupport.SHARED_CONNECTION) ? new DigestConfirmation(report) : report);
  }

  boolean trySendGrantQuery(Message query) {
    boolean accepted = established && hasFeature(WireSupport.GRANT_QUERIES) && isWritable();
    if (accepted) {
      send(query);
    }
    return accepted;
  }

  private boolean hasFeature(long feature) {
    return connection != null && connection.hasFeature(feature);
  }

  void recordWrite() {
    commitNotices.recordWrite();
  }

  /** Sends {@code message}, or drops it if there is no connection. */
  private void send(Message message) {
    if (connection != null) {
      sharing.countSavedWrite(connection);
      connection.send(message);
    }
  }

  @Override
  public boolean useLease(long nowNanos, ClockRange clockRange) {
    if (nowNanos - lastPingNanos > leaseNanos / 2) {
      deferPing();
    }
    return isCovered(leaseStartNanos, nowNanos, clockRange);
  }

  @Override
  public boolean confirmObservation(long observedNanos, ClockRange clockRange, long pingSequence) {
    if (isCovered(leaseStartNanos, observedNanos, clockRange)
        || answeredPingSequence > pingSequence) {
      return true;
    }
    if (lastPingSequence <= pingSequence && !isCovered(lastPingNanos, observedNanos, clockRange)) {
      deferPing();
    }
    return false;
  }

  @Override
  public void awaitPong(ReplyQueue queue, long pingSequence) {
    pongWaiters.addQueue(queue, pingSequence);
  }

  /**
   * Returns whether a lease from {@code startNanos} covers an observation. This machine's clock
   * omits a freeze, but the caller's estimate includes any freeze after its sample (R21).
   */
  private boolean isCovered(long startNanos, long observedNanos, ClockRange clockRange) {
    return leaseNanos > 0
        && clockRange.sampleNanos() < startNanos
        && Math.max(observedNanos, clockRange.upperEstimateNanos()) < startNanos + leaseNanos;
  }

  void connect() {
    connection = peers.connectToPeer(member.nodeId(), this);
    lastActivityRunningNanos = runningClock.getNanos();
  }

  void offerConnection(PeerConnection accepted) {
    sharing.offerConnection(accepted);
  }

  private void reconnectOn(PeerConnection accepted) {
    disconnect();
    connection = accepted;
    accepted.setLink(this);
    lastActivityRunningNanos = runningClock.getNanos();
    completeHandshake();
  }

  void close() {
    disconnect();
    pongWaiters.requestTicks(this);
    heartbeatTarget.remove();
  }

  private void disconnect() {
    if (connection != null) {
      connection.closeForLink();
      connection = null;
    }
    blockedStreams.clear();
    leaseStartNanos = NO_LEASE;
    answeredPingSequence = 0;

    if (established) {
      established = false;
      streams.forEach(FollowerStream::restart);
    }
  }

  void handleTick(long nowNanos) {
    PeerConnection shared = sharing.takeConnection(connection, nowNanos);
    if (shared != null) {
      reconnectOn(shared);
    }
    if (!isSuspected()) {
      lastUnsuspectedRunningNanos = runningClock.getNanos();
    }
    long heartbeatNanos = node.settings().heartbeatInterval.toNanos();
    long inactiveNanos = runningClock.getNanos() - lastActivityRunningNanos;
    long silenceTimeoutNanos =
        MAX_PING_INTERVAL_NANOS + RECONNECT_FAILURE_TIMEOUTS * timeouts.getFailureTimeoutNanos();
    if (connection == null
        ? inactiveNanos >= Handshakes.computeRetryDelayNanos(heartbeatNanos, rejectionCount)
        : silenceTimeout.checkExpiry(inactiveNanos, silenceTimeoutNanos)) {
      disconnect();
      connect();
    } else if (nowNanos - lastPingNanos
            >= (getSilenceNanos() >= heartbeatNanos ? heartbeatNanos : MAX_PING_INTERVAL_NANOS)
        || isSampleDue(nowNanos)
        || (!uncomparedStreams.isEmpty() && awaitingSinceNanos == NOT_AWAITING)) {
      deferPing();
    }
    catchUpQueue.startReads();
    commitNotices.handleTick();
    pongWaiters.requestTicks(this);
  }

  /** The delay is sampled at the heartbeat rate while records flow, or while it is long. */
  private boolean isSampleDue(long nowNanos) {
    return nowNanos >= sampleWindowEndNanos
        && lastPingSequence == sampledPingSequence
        && (getProgressAgeNanos() < MAX_PING_INTERVAL_NANOS
            || delay.getAverageNanos() > node.settings().slowPeerDelay.toNanos());
  }

  void handleFrame(int type, ByteReader body) {
    lastActivityRunningNanos = runningClock.getNanos();
    if (!established) {
      Welcome welcome = type == FrameTypes.WELCOME ? Welcome.decode(body) : null;
      if (welcome != null && welcome.sender().equals(member)) {
        Objects.requireNonNull(connection).setFeatures(welcome.features());
        recordActivity();
        completeHandshake();
      } else {
        disconnect();
        rejectionCount++;
      }
      return;
    }
    lastAnswerRunningNanos = runningClock.getNanos();
    recordActivity();
    switch (type) {
      case FrameTypes.ACKNOWLEDGEMENT -> {
        Acknowledgement acknowledgement = Acknowledgement.decode(body);
        peers
            .getReplica(acknowledgement.partition())
            .handleAcknowledgement(member, acknowledgement);
      }
      case FrameTypes.GRANT_ANSWER -> peers.getGrantHandler().onAnswer(body);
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

  void handleWritable() {
    resumingStreams = true;
    while (!blockedStreams.isEmpty() && isWritable()) {
      blockedStreams.removeFirst().sendRecords();
    }
    resumingStreams = false;
  }

  void handleClose(CloseReason reason) {
    boolean wasEstablished = established;
    disconnect();
    if (wasEstablished) {
      // A refusal of the new connection proves that the process has ended, without any timeout.
      connect();
    } else if (reason == CloseReason.REFUSED || reason == CloseReason.RESET) {
      reportRefusal();
    }
  }

  private void completeHandshake() {
    established = true;
    silenceTimeout.reset();
    refused = false;
    rejectionCount = 0;
    deferPing();
    streams.forEach(FollowerStream::restart);
  }

  private void reportRefusal() {
    refused = true;
    peers.reportSuspects();
  }

  private void handlePong(Pong pong) {
    answeredPingSequence = pong.ping().sequence();
    leaseNanos =
        Limits.discountDrift(Math.min(pong.leaseNanos(), node.settings().readLease.toNanos()));
    leaseStartNanos = pong.ping().sentNanos();
    diskNearlyFull = pong.diskNearlyFull();
    reserveLow = pong.reserveLow();
    retainedShareBytes = pong.retainedShareBytes();
    retainedReserveBytes = pong.retainedReserveBytes();
    long nowNanos = node.loop().getNanos();
    long roundTripNanos = nowNanos - pong.ping().sentNanos();
    delay.addRoundTrip(roundTripNanos, nowNanos);
    awaitingSinceNanos = answeredPingSequence < lastPingSequence ? nowNanos : NOT_AWAITING;
    sampleDelay(pong, nowNanos);
    long offsetNanos = pong.clockNanos() - nowNanos;
    boolean gained = offsetNanos - comparedOffsetNanos > MAX_CLOCK_GAIN_NANOS;
    if (gained
        || (uncomparedStreams.isEmpty()
            && pong.ping().sentNanos() - lastClockComparisonNanos >= MAX_PING_INTERVAL_NANOS)) {
      comparedOffsetNanos = offsetNanos;
      lastClockComparisonNanos = pong.ping().sentNanos();
      uncomparedStreams.clear();
      uncomparedStreams.addAll(streams);
    }
    for (int count = 0;
        !uncomparedStreams.isEmpty() && (gained || count < STREAMS_PER_PONG);
        count++) {
      FollowerStream stream = uncomparedStreams.remove();
      stream.compareClocks(pong.clockNanos(), roundTripNanos);
    }
    // The lease of any pong may cover an observation.
    pongWaiters.wakeQueues(this, leaseNanos > 0 ? Long.MAX_VALUE : answeredPingSequence);
  }

  /**
   * One stall delays every ping in flight, and counts once. Each window has one sample. Its length
   * is random, so that the samples do not always fall into the same phase of a periodic delay.
   */
  private void sampleDelay(Pong pong, long nowNanos) {
    if (pong.ping().sequence() <= sampledPingSequence) {
      return;
    }
    sampledPingSequence = lastPingSequence;
    if (pong.ping().sentNanos() >= sampleWindowStartNanos) {
      delay.addSample(pong.syncLatencyNanos(), nowNanos);
      long heartbeatNanos = node.settings().heartbeatInterval.toNanos();
      sampleWindowStartNanos = Math.max(sampleWindowEndNanos, pong.ping().sentNanos());
      sampleWindowEndNanos =
          sampleWindowStartNanos
              + node.loop().getRandom().nextLong(heartbeatNanos / 2, heartbeatNanos);
    }
  }

  private void deferPing() {
    if (established && !pingDeferred) {
      pingDeferred = true;
      node.loop().defer(this::sendPing);
    }
  }

  private void sendPing() {
    pingDeferred = false;
    if (established && connection != null) {
      lastPingSequence = peers.takePingSequence();
      lastPingNanos = node.loop().getNanos();
      awaitingSinceNanos = Math.min(awaitingSinceNanos, lastPingNanos);
      send(new Ping(lastPingSequence, lastPingNanos));
    }
  }
}
