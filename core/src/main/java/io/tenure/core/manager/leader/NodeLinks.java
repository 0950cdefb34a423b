package io.tenure.core.manager.leader;

import io.tenure.core.heartbeat.ThreadHeartbeat;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.link.LinkTiming;
import io.tenure.core.manager.proto.ReplicaReport;
import io.tenure.core.replication.HistoryState;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The attached session of each node.
 *
 * <p>A node is <em>linked</em> while its current incarnation has an open session that is not
 * silent. Its link is <em>lost</em> if it is not linked although the leader has been running long
 * enough to have heard it.
 */
final class NodeLinks {
  /** A longer interval between the leader's ticks means that the leader was paused. */
  private static final long PAUSE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long RECONNECT_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long BUSY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClusterState state;
  private final @Nullable NodeSession[] sessionsByNodeId =
      new NodeSession[ClusterSettings.MAX_NODES];

  /** For each node, for how long the running leader had not heard it when its last pause began. */
  private final long[] earlierSilenceNanos = new long[ClusterSettings.MAX_NODES];

  /** For each node, until when its heartbeat thread's last heartbeat shows that it is busy. */
  private final long[] busyUntilNanos = new long[ClusterSettings.MAX_NODES];

  /** For each node, the session on which that heartbeat arrived. */
  private final @Nullable NodeSession[] threadSessionsByNodeId =
      new NodeSession[ClusterSettings.MAX_NODES];

  private final long startNanos;
  private long nowNanos;
  private long runningSinceNanos;

  NodeLinks(ClusterState state, long nowNanos) {
    this.state = state;
    this.startNanos = nowNanos;
    this.nowNanos = nowNanos;
    this.runningSinceNanos = nowNanos;
  }

  /** Sets the time at which links are judged. */
  void advanceClock(long newNanos) {
    if (newNanos - nowNanos > PAUSE_THRESHOLD_NANOS) {
      for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
        earlierSilenceNanos[nodeId] = Math.max(0, getSilenceNanos(nodeId));
      }
      runningSinceNanos = newNanos;
    }
    nowNanos = newNanos;
  }

  /**
   * Returns whether the leader started or resumed so recently that a healthy node may not have
   * reached it. After a pause that ends as soon as no node is awaited, because slow syncs can pause
   * the leader more often than the period lasts.
   */
  boolean isInGracePeriod() {
    return nowNanos - startNanos < getGraceNanos()
        || (nowNanos - runningSinceNanos < getGraceNanos()
            && IntStream.range(0, state.getNodeCount()).anyMatch(this::isAwaited));
  }

  /** Returns whether the leader's start or last pause may explain that it lacks a heartbeat. */
  private boolean isAwaited(int nodeId) {
    NodeSession session = findLinkedSession(nodeId);
    return nowNanos - runningSinceNanos < getGraceNanos()
        && (session == null || !session.hasHeartbeat)
        && (getLastFrameNanos(nodeId) >= runningSinceNanos
            || earlierSilenceNanos[nodeId] < getGraceNanos());
  }

  private long getGraceNanos() {
    return LinkTiming.getSilenceTimeoutNanos(state.getNodeCount()) + RECONNECT_ALLOWANCE_NANOS;
  }

  void attachSession(NodeSession session, Member member) {
    NodeSession previous = sessionsByNodeId[member.nodeId()];
    session.member = member;
    sessionsByNodeId[member.nodeId()] = session;
    if (previous != null) {
      session.counter = previous.counter;
      previous.close();
    }
  }

  /** A busy node's heartbeat thread keeps the session of its event loop from falling silent. */
  void handleThreadHeartbeat(NodeSession threadSession, ThreadHeartbeat heartbeat) {
    if (!heartbeat.busy()) {
      threadSession.getConnection().send(heartbeat);
    } else if (threadSession.clusterVerified && state.isCurrent(heartbeat.sender())) {
      int nodeId = heartbeat.sender().nodeId();
      busyUntilNanos[nodeId] =
          nowNanos + 2 * LinkTiming.getBusyIntervalNanos(state.getNodeCount()) + BUSY_MARGIN_NANOS;
      threadSessionsByNodeId[nodeId] = threadSession;
      NodeSession session = findSession(nodeId);
      if (session != null) {
        session.lastFrameNanos = nowNanos;
      }
    }
  }

  /**
   * Returns whether the node's event loop is late and known to make progress, or the node is
   * starting. A process that has ended is neither, because its sessions close.
   */
  boolean isBusy(int nodeId) {
    NodeSession threadSession = threadSessionsByNodeId[nodeId];
    return (nowNanos < busyUntilNanos[nodeId] && threadSession != null && !threadSession.isClosed())
        || isStarting(nodeId);
  }

  /** Returns the last session of the node's current incarnation, even if it is closed. */
  @Nullable NodeSession findSession(int nodeId) {
    NodeSession session = sessionsByNodeId[nodeId];
    return session != null && session.member != null && state.isCurrent(session.member)
        ? session
        : null;
  }

  @Nullable NodeSession findLinkedSession(int nodeId) {
    NodeSession session = findSession(nodeId);
    return session != null
            && !session.isClosed()
            && nowNanos - session.lastFrameNanos
                < LinkTiming.getSilenceTimeoutNanos(state.getNodeCount())
        ? session
        : null;
  }

  boolean isLinked(int nodeId) {
    return findLinkedSession(nodeId) != null;
  }

  /** Returns false if the node reports no working connection to any of {@code peerIds}. */
  boolean mayReachAny(int nodeId, Set<Integer> peerIds) {
    NodeSession session = findSession(nodeId);
    return session == null
        || session.measurements == null
        || session.measurements.getLinksList().stream()
            .filter(link -> link.getConnected() && peerIds.contains(link.getPeer().getNodeId()))
            .anyMatch(link -> state.isCurrent(ManagerMessages.toMember(link.getPeer())));
  }

  /** Returns whether a heartbeat of the node has reported free disk space. */
  boolean hasDiskSpace(int nodeId) {
    NodeSession session = findSession(nodeId);
    return session != null && session.hasHeartbeat && !session.diskNearlyFull;
  }

  /** Implements {@link io.tenure.core.manager.placement.ReplicaReports.HistoryLookup}. */
  HistoryState getHistoryStateForPlacement(int nodeId, int partition) {
    NodeSession session = findSession(nodeId);
    return session != null && session.replicas.getFloorGapPartitionsList().contains(partition)
        ? HistoryState.COMPLETE
        : getHistoryState(nodeId, partition);
  }

  /**
   * Returns {@code MISSING} until the node's current session has sent a report that it created as
   * an in-sync member of {@code partition}. An earlier report may describe an empty replica.
   */
  HistoryState getHistoryState(int nodeId, int partition) {
    NodeSession session = findSession(nodeId);
    if (session == null
        || !session.hasHeartbeat
        || precedesJoin(session.replicas, partition)
        || session.replicas.getMissingHistoryPartitionsList().contains(partition)) {
      return HistoryState.MISSING;
    }
    if (session.replicas.getExhaustedHistoryPartitionsList().contains(partition)) {
      return HistoryState.SOURCES_EXHAUSTED;
    }
    return session.replicas.getLimitedHistoryPartitionsList().contains(partition)
        ? HistoryState.LIMITED_BY_SPACE
        : HistoryState.COMPLETE;
  }

  private static boolean precedesJoin(ReplicaReport report, int partition) {
    return report.hasInSyncPartitions()
        && !BitSet.valueOf(report.getInSyncPartitions().asReadOnlyByteBuffer()).get(partition);
  }

  /** Returns the partitions of which the node is the primary, and that it reports as stalled. */
  List<PartitionConfig> listStalledConfigs(int nodeId) {
    NodeSession session = findLinkedSession(nodeId);
    if (session == null || session.replicas.getStalledPartitionsCount() == 0) {
      return List.of();
    }
    return session.replicas.getStalledPartitionsList().stream()
        .map(state::findConfig)
        .filter(Objects::nonNull)
        .filter(config -> config.primary().equals(session.member))
        .toList();
  }

  /** Returns whether the node reports that no primary could serve on it. */
  boolean isImpaired(int nodeId) {
    NodeSession session = findLinkedSession(nodeId);
    return session != null && session.replicas.getImpaired();
  }

  /**
   * Returns whether the node is opening its replicas of the first placement. Until this leader has
   * a heartbeat from the node, the others' reports stand for it.
   */
  private boolean isStarting(int nodeId) {
    NodeSession session = findSession(nodeId);
    if (!state.isPlaced() || (session != null && session.isClosed())) {
      return false;
    }
    return (session != null && session.hasHeartbeat)
        ? session.replicas.getStarting()
        : state.isUp(nodeId)
            && IntStream.range(0, state.getNodeCount())
                .mapToObj(this::findLinkedSession)
                .anyMatch(other -> other != null && other.replicas.getStarting());
  }

  boolean isLinkLost(int nodeId) {
    return !isLinked(nodeId) && !isAwaited(nodeId);
  }

  /** Returns for how long the running leader has received nothing from the node. */
  long getSilenceNanos(int nodeId) {
    long lastFrameNanos = getLastFrameNanos(nodeId);
    return lastFrameNanos >= runningSinceNanos
        ? nowNanos - lastFrameNanos
        : earlierSilenceNanos[nodeId] + nowNanos - runningSinceNanos;
  }

  private long getLastFrameNanos(int nodeId) {
    NodeSession session = sessionsByNodeId[nodeId];
    return session == null ? Long.MIN_VALUE : session.lastFrameNanos;
  }

  List<Integer> getUnlinkedNodeIds() {
    return IntStream.range(0, state.getNodeCount())
        .filter(nodeId -> !isLinked(nodeId))
        .boxed()
        .toList();
  }

  /** Returns the node's last session, whose incarnation may have been superseded or removed. */
  @Nullable NodeSession findLastSession(int nodeId) {
    return sessionsByNodeId[nodeId];
  }
}
