package io.tenure.core.manager.leader;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.placement.NodeHistory;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.SuppressionChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suppresses the nodes that two hosts report as slow, that report themselves as impaired, or that
 * have failed repeatedly. A suppressed node hands its primaries over, and is evicted if it stays
 * suppressed, except where R3 needs it.
 */
final class Suppressor {
  private static final Logger logger = LoggerFactory.getLogger(Suppressor.class);

  private final ClusterState state;
  private final NodeLinks links;
  private final NodeHistory history;
  private final ChangeQueue queue;
  private boolean changePending;

  Suppressor(ClusterState state, NodeLinks links, NodeHistory history, ChangeQueue queue) {
    this.state = state;
    this.links = links;
    this.history = history;
    this.queue = queue;
  }

  void evaluateNodes(long nowNanos) {
    Set<Integer> slowNodeIds = new HashSet<>(processReports(nowNanos));
    if (changePending || links.isInGracePeriod()) {
      return;
    }
    List<Integer> impairedNodeIds =
        IntStream.range(0, state.getNodeCount()).filter(links::isImpaired).boxed().toList();
    if (impairedNodeIds.size() <= state.getNodeCount() / 2) {
      slowNodeIds.addAll(impairedNodeIds);
    }
    List<Integer> selectedIds = selectNodes(slowNodeIds, nowNanos);
    List<Change> changes = new ArrayList<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      boolean suppressed = selectedIds.contains(nodeId);
      if (suppressed != state.isSuppressed(nodeId) && state.isCurrent(state.getMember(nodeId))) {
        logger.info(
            "Node {} {}",
            state.getNodeName(nodeId),
            !suppressed
                ? "is no longer suppressed"
                : slowNodeIds.contains(nodeId)
                    ? "is suppressed: it is slow or stalled"
                    : "is suppressed: it has failed repeatedly");
        changes.add(
            Change.newBuilder()
                .setSuppression(
                    SuppressionChange.newBuilder()
                        .setMember(ManagerMessages.toMemberId(state.getMember(nodeId)))
                        .setSuppressed(suppressed))
                .build());
      }
    }
    if (!changes.isEmpty()) {
      changePending = true;
      queue.submitChanges(changes, _ -> changePending = false);
    }
  }

  /** Records the symptoms of the down and the lagging nodes, and returns the slow ones. */
  private Set<Integer> processReports(long nowNanos) {
    Map<Integer, Set<String>> hostsBySlowNodeId = new HashMap<>();
    for (int reporterId = 0; reporterId < state.getNodeCount(); reporterId++) {
      NodeSession session = links.findLinkedSession(reporterId);
      if (!state.isUp(reporterId)) {
        history.recordSymptom(reporterId, nowNanos);
      } else if (session != null && !state.isSuppressed(reporterId)) {
        for (MemberId peer : session.laggingPeers) {
          if (state.isCurrent(ManagerMessages.toMember(peer))) {
            history.recordSymptom(peer.getNodeId(), nowNanos);
          }
        }
        for (MemberId peer : session.slowPeers) {
          if (state.isCurrent(ManagerMessages.toMember(peer))) {
            hostsBySlowNodeId
                .computeIfAbsent(peer.getNodeId(), _ -> new HashSet<>())
                .add(state.getNode(reporterId).getProcess().getHost());
          }
        }
      }
    }
    hostsBySlowNodeId.values().removeIf(hosts -> hosts.size() < FailureDetector.MIN_WITNESS_COUNT);
    hostsBySlowNodeId.keySet().forEach(nodeId -> history.recordSlowness(nodeId, nowNanos));
    return hostsBySlowNodeId.keySet();
  }

  /** If most nodes qualify, the cause is a common one, and an eviction would only add load. */
  private List<Integer> selectNodes(Set<Integer> slowNodeIds, long nowNanos) {
    List<Integer> nodeIds = new ArrayList<>();
    int nodeCount = 0;
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      if (state.isCurrent(state.getMember(nodeId))) {
        nodeCount++;
        if (slowNodeIds.contains(nodeId) || history.getFlapPenalty(nodeId, nowNanos) > 0) {
          nodeIds.add(nodeId);
        }
      }
    }
    if (nodeIds.size() > nodeCount / 2) {
      nodeIds.retainAll(slowNodeIds);
    }
    // A node that is suppressed already keeps its slot, so that two do not take turns.
    return nodeIds.stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(slowNodeIds::contains)
                .thenComparing(state::isSuppressed)
                .thenComparingDouble(nodeId -> history.getFlapPenalty(nodeId, nowNanos))
                .reversed())
        .limit(ClusterSettings.getOutlierLimit(nodeCount))
        .toList();
  }
}
