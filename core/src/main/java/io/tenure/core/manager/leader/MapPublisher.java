package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.StoreRules;
import io.tenure.core.manager.proto.AttachReply;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.NodeRecord;
import io.tenure.protocol.map.MapUpdateCache;
import io.tenure.runtime.EventLoop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Brings sessions to the current map version, each with one delta. A small delta is sent at once.
 * Large ones take turns, so that a change that affects every node neither exhausts the leader's
 * memory nor blocks its event loop.
 */
final class MapPublisher {
  private static final int MAX_SMALL_DELTA_BYTES = 16 << 10;

  /**
   * The limit of large deltas per turn, and of those that the operating system has not accepted.
   */
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  private static final long TURN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A session that takes longer to accept a large delta is closed if others are waiting. */
  private static final long SEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final ClusterState state;
  private final Set<NodeSession> waitingSessions = new LinkedHashSet<>();
  private final Map<NodeSession, Long> sendNanosBySession = new LinkedHashMap<>();
  private final MapUpdateCache deltas;
  private boolean turnScheduled;

  MapPublisher(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
    this.deltas = new MapUpdateCache(state.getMap());
  }

  /**
   * Sends the changes that the session lacks, now or at its turn, and then its attach reply if one
   * is pending.
   */
  void sendMap(NodeSession session) {
    if (session.isClosed() || waitingSessions.contains(session)) {
      return;
    }
    if (hasSmallDelta(session)) {
      sendDelta(session);
      return;
    }
    waitingSessions.add(session);
    if (!turnScheduled) {
      turnScheduled = true;
      loop.defer(this::runTurn);
    }
  }

  /**
   * Like {@link #sendMap}, for a session that has not asked. A failed node gets a large delta only
   * with its next heartbeat, because a dead one would occupy the queue until the send timeout.
   */
  void pushMap(NodeSession session) {
    if (session.member == null || !state.isFailed(session.member) || hasSmallDelta(session)) {
      sendMap(session);
    }
  }

  /** Withdraws the large deltas of a node that has just failed, if they delay other sessions. */
  void cancelLargeDeltas(NodeSession session) {
    if (!session.attachPending) {
      waitingSessions.remove(session);
    }
    sendNanosBySession.computeIfPresent(session, (_, sendNanos) -> sendNanos - SEND_TIMEOUT_NANOS);
  }

  private boolean hasSmallDelta(NodeSession session) {
    return session.sentMapVersion == state.getVersion()
        || getDelta(session).getSize() + session.getConnection().getQueuedBytes()
            <= MAX_SMALL_DELTA_BYTES;
  }

  private void runTurn() {
    long nowNanos = loop.getNanos();
    sendNanosBySession
        .keySet()
        .removeIf(
            session ->
                session.isClosed()
                    || session.getConnection().getQueuedBytes() <= MAX_SMALL_DELTA_BYTES);
    long queuedBytes =
        sendNanosBySession.keySet().stream()
            .mapToLong(session -> session.getConnection().getQueuedBytes())
            .sum();
    for (Iterator<NodeSession> iterator = waitingSessions.iterator();
        iterator.hasNext() && queuedBytes < MAX_QUEUED_BYTES; ) {
      NodeSession session = iterator.next();
      if (session.isClosed()) {
        iterator.remove();
      } else if (sendNanosBySession.putIfAbsent(session, nowNanos) == null) {
        iterator.remove();
        queuedBytes += sendDelta(session);
      }
    }
    turnScheduled = !waitingSessions.isEmpty();
    if (turnScheduled) {
      sendNanosBySession.entrySet().stream()
          .filter(entry -> nowNanos - entry.getValue() > SEND_TIMEOUT_NANOS)
          .forEach(entry -> entry.getKey().close());
      loop.schedule(TURN_INTERVAL_NANOS, this::runTurn);
    }
  }

  /** Returns the size of the delta. */
  private int sendDelta(NodeSession session) {
    int byteCount = 0;
    if (session.sentMapVersion < state.getVersion()) {
      MapUpdateCache.EncodedUpdate delta = getDelta(session);
      long leaderId = state.getLeaderHistory().getLastLeaderId();
      if (leaderId != session.sentMapLeaderId) {
        session.sentMapLeaderId = leaderId;
        session.sendMessage(LinkMessage.newBuilder().setMapLeaderId(leaderId));
      }
      session.getConnection().send(delta);
      session.sentMapVersion = state.getVersion();
      byteCount = delta.getSize();
    }
    if (session.attachPending && session.member != null) {
      session.attachPending = false;
      NodeRecord node = state.getNode(session.member.nodeId());
      AttachReply.Builder reply =
          AttachReply.newBuilder()
              .setMember(ManagerMessages.toMemberId(session.member))
              .setMinJournalIncarnation(StoreRules.getMinJournalIncarnation(node))
              .addAllIntactIncarnations(node.getStoresList().getLast().getIncarnationsList())
              .setAcceptsRevocationsHash(true)
              .setClassifiesNodes(true);
      session.offerRevocations(state.getRevocations(), reply::setRevocations);
      session.sendMessage(LinkMessage.newBuilder().setAttachReply(reply));
    }
    return byteCount;
  }

  private MapUpdateCache.EncodedUpdate getDelta(NodeSession session) {
    return deltas.getUpdate(session.sentMapVersion);
  }
}
