package io.tenure.core.manager.leader;

import io.tenure.core.manager.classifier.NodeClassifier;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.placement.NodeHistory;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.LivenessChange;
import io.tenure.core.manager.proto.MemberId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are down. A node is down when two independent witnesses agree: up nodes on
 * distinct hosts that suspect it, or one such node and the leader's lost link.
 */
final class FailureDetector {
  private static final Logger logger = LoggerFactory.getLogger(FailureDetector.class);
  private static final int MIN_WITNESS_COUNT = 2;

  /** How long a down node must be linked and unsuspected before it is up. */
  private static final long READMISSION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** One reporter may itself be at fault, so it delays the readmission but cannot prevent it. */
  private static final long DISPUTED_READMISSION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3200);

  /** How long a node that is in no in-sync set, and so may have no peer, may be silent. */
  private static final long UNWITNESSED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClusterState state;
  private final NodeLinks links;
  private final NodeHistory history;
  private final ChangeQueue queue;

  /** For each down node, since when the evidence against it has been insufficient. */
  private final Map<Integer, Long> clearedSinceNanos = new HashMap<>();

  /** For each node with enough witnesses against it, since when it has had them. */
  private final Map<Integer, Long> failedSinceNanos = new HashMap<>();

  /** The nodes with an uncommitted change. They are not judged, and are not witnesses. */
  private final BitSet pendingNodeIds = new BitSet();

  /**
   * The nodes that linked nodes on two hosts suspect, even if those are down. Such a node probably
   * receives from no peer, so its reports delay no readmission.
   */
  private final BitSet outvotedNodeIds = new BitSet();

  /** The result of {@link NodeLinks#isInGracePeriod} for the present evaluation. */
  private boolean inGracePeriod;

  FailureDetector(ClusterState state, NodeLinks links, NodeHistory history, ChangeQueue queue) {
    this.state = state;
    this.links = links;
    this.history = history;
    this.queue = queue;
  }

  void evaluateNodes(long nowNanos) {
    Map<Integer, List<Integer>> reportersBySuspect = collectReports();
    inGracePeriod = links.isInGracePeriod();
    outvotedNodeIds.clear();
    reportersBySuspect.forEach(
        (nodeId, reporterIds) -> {
          outvotedNodeIds.set(nodeId, countHosts(reporterIds.stream()) >= MIN_WITNESS_COUNT);
          reporterIds.removeIf(reporterId -> !state.isUp(reporterId));
        });
    reportersBySuspect.values().removeIf(List::isEmpty);
    // The most suspected node goes first, so that its own reports no longer count.
    List<Map.Entry<Integer, List<Integer>>> suspects =
        new ArrayList<>(reportersBySuspect.entrySet());
    suspects.sort(Comparator.comparingInt(entry -> -entry.getValue().size()));
    for (Map.Entry<Integer, List<Integer>> suspect : suspects) {
      evaluateNode(suspect.getKey(), suspect.getValue(), nowNanos);
    }
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      if (!reportersBySuspect.containsKey(nodeId)) {
        evaluateNode(nodeId, List.of(), nowNanos);
      }
    }
  }

  /** Returns the reports of all linked nodes, whether or not they are up. */
  private Map<Integer, List<Integer>> collectReports() {
    Map<Integer, List<Integer>> reportersBySuspect = new TreeMap<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      NodeSession session = links.findLinkedSession(nodeId);
      if (session == null) {
        continue;
      }
      for (MemberId suspect : session.suspects) {
        if (suspect.getNodeId() != nodeId && state.isCurrent(ManagerMessages.toMember(suspect))) {
          reportersBySuspect
              .computeIfAbsent(suspect.getNodeId(), _ -> new ArrayList<>())
              .add(nodeId);
        }
      }
    }
    return reportersBySuspect;
  }

  private void evaluateNode(int nodeId, List<Integer> reporterIds, long nowNanos) {
    Liveness liveness = state.getNode(nodeId).getLiveness();
    if (pendingNodeIds.get(nodeId) || liveness == Liveness.STOPPED) {
      return;
    }
    NodeSession session = links.findSession(nodeId);
    long hostCount =
        reporterIds.isEmpty()
            ? 0
            : countHosts(
                reporterIds.stream().filter(reporterId -> !pendingNodeIds.get(reporterId)));
    boolean linkLost = links.isLinkLost(nodeId);
    boolean failed = hostCount + (linkLost ? 1 : 0) >= MIN_WITNESS_COUNT;
    boolean confirmed = confirmFailure(nodeId, failed, nowNanos);
    Liveness next;
    if (liveness == Liveness.STOPPING || (session != null && session.stopping)) {
      next = failed || linkLost || liveness == Liveness.DOWN ? Liveness.STOPPED : Liveness.STOPPING;
    } else if (liveness == Liveness.UP) {
      next =
          confirmed || (linkLost && isUnwitnessed(nodeId, nowNanos)) ? Liveness.DOWN : Liveness.UP;
    } else if (failed || linkLost) {
      clearedSinceNanos.remove(nodeId);
      next = Liveness.DOWN;
    } else if (inGracePeriod || !links.isLinked(nodeId)) {
      // The leader's own pause is no evidence, so it does not restart the readmission delay.
      next = Liveness.DOWN;
    } else {
      long clearedNanos = nowNanos - clearedSinceNanos.computeIfAbsent(nodeId, _ -> nowNanos);
      next = clearedNanos >= getReadmissionDelayNanos(reporterIds) ? Liveness.UP : Liveness.DOWN;
    }
    if (next != liveness) {
      logger.info(
          "Marking node {} {}: suspected by {}, manager link {}",
          state.getNodeName(nodeId),
          next,
          reporterIds.stream().map(state::getNodeName).toList(),
          links.isLinked(nodeId) ? "live" : "absent");
      clearedSinceNanos.remove(nodeId);
      pendingNodeIds.set(nodeId);
      queue.submitChange(
          Change.newBuilder()
              .setLiveness(
                  LivenessChange.newBuilder()
                      .setMember(ManagerMessages.toMemberId(state.getMember(nodeId)))
                      .setLiveness(next)),
          _ -> pendingNodeIds.clear(nodeId));
    }
  }

  private long countHosts(Stream<Integer> nodeIds) {
    return nodeIds.map(nodeId -> state.getNode(nodeId).getProcess().getHost()).distinct().count();
  }

  /** Tracks how long the evidence lasts, and returns whether it justifies a failover. */
  private boolean confirmFailure(int nodeId, boolean failed, long nowNanos) {
    if (!failed) {
      failedSinceNanos.remove(nodeId);
      return false;
    }
    long failedNanos = nowNanos - failedSinceNanos.computeIfAbsent(nodeId, _ -> nowNanos);
    return !links.isBusy(nodeId) || failedNanos >= NodeClassifier.BUSY_TOLERANCE_NANOS;
  }

  /**
   * Returns whether the node has long been silent, and marking it down would replace no primary.
   */
  private boolean isUnwitnessed(int nodeId, long nowNanos) {
    return Math.min(links.getSilenceNanos(nodeId), history.getUnchangedNanos(nodeId, nowNanos))
            >= UNWITNESSED_TIMEOUT_NANOS
        && !isInAnyInSyncSet(nodeId);
  }

  private long getReadmissionDelayNanos(List<Integer> reporterIds) {
    return reporterIds.stream()
            .anyMatch(
                reporterId -> !pendingNodeIds.get(reporterId) && !outvotedNodeIds.get(reporterId))
        ? DISPUTED_READMISSION_DELAY_NANOS
        : READMISSION_DELAY_NANOS;
  }

  private boolean isInAnyInSyncSet(int nodeId) {
    return state.getConfigsOfNode(nodeId).stream()
        .anyMatch(config -> config.findInSync(nodeId) != null);
  }
}
