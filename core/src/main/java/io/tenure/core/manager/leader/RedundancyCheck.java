package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.manager.proto.RedundancyRequest;
import io.tenure.core.replication.HistoryState;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decides whether other nodes have all the records and feed history that a node has (R16). */
final class RedundancyCheck {
  private static final long NO_RECORD = Long.MAX_VALUE;

  private final ClusterState state;
  private final NodeLinks links;

  RedundancyCheck(ClusterState state, NodeLinks links) {
    this.state = state;
    this.links = links;
  }

  /** It covers every partition, because a forced recovery can use an unassigned replica. */
  RedundancyReply checkNode(RedundancyRequest request) {
    int nodeId = state.findNodeId(request.getNodeName());
    RedundancyReply.Builder reply = RedundancyReply.newBuilder().setReplicated(true);
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.findConfig(partition);
      List<Member> copies = config == null ? List.of() : listIntactCopies(config, nodeId);
      if (config == null || state.getMap().countHosts(copies) < PartitionConfig.MIN_IN_SYNC) {
        return reply
            .setReplicated(false)
            .setRefusal(
                "partition %d lacks two intact replicas on other nodes".formatted(partition))
            .build();
      }
      if (config.findInSync(nodeId) != null) {
        reply.setRefusal("the node is still in sync for partition " + partition);
      } else if (!isHistoryKept(copies, config, request)) {
        reply.setRefusal(
            "the other replicas of partition %d may retain less feed history".formatted(partition));
      }
    }
    return reply.build();
  }

  private List<Member> listIntactCopies(PartitionConfig config, int excludedNodeId) {
    return config.inSync().stream()
        .filter(member -> member.nodeId() != excludedNodeId && state.getMap().isRunning(member))
        .filter(
            member -> {
              NodeSession session = links.findLinkedSession(member.nodeId());
              return session != null && !session.damagedPartitions.contains(config.partition());
            })
        .toList();
  }

  /**
   * Applies R23's rule for a deletion to the members' reports. Two members that have trimmed their
   * logs raise the floor, after which one is complete.
   */
  private boolean isHistoryKept(
      List<Member> copies, PartitionConfig config, RedundancyRequest request) {
    if (!state.getMap().getMode().hasLevel3()) {
      return !config.assigned().contains(state.findNodeId(request.getNodeName()))
          || copies.stream().anyMatch(copy -> hasWholeHistory(copy, config, request));
    }
    long neededIndex =
        request.hasStoredLogs()
            ? request
                .getStoredLogs()
                .getIntactIndexesByPartitionOrDefault(config.partition(), NO_RECORD)
            : 0;
    return neededIndex == NO_RECORD
        || copies.stream().filter(copy -> hasRecords(copy, config.partition(), neededIndex)).count()
            >= PartitionConfig.MIN_IN_SYNC;
  }

  /** Returns whether {@code member} has the promised records from {@code neededIndex} on. */
  private boolean hasRecords(Member member, int partition, long neededIndex) {
    long firstIndex =
        Objects.requireNonNull(links.findSession(member.nodeId()))
            .replicas
            .getFirstIndexesByGapPartitionOrDefault(partition, NO_RECORD);
    return firstIndex <= neededIndex
        || links.getHistoryState(member.nodeId(), partition) != HistoryState.MISSING;
  }

  /**
   * At feature level 2, a replica also reports its history as complete after deletions for {@code
   * retention_bytes} or an earlier {@code retention}. Even under equal limits, another node can
   * then have more.
   */
  private boolean hasWholeHistory(
      Member member, PartitionConfig config, RedundancyRequest request) {
    NodeSession session = Objects.requireNonNull(links.findSession(member.nodeId()));
    HistoryState history = links.getHistoryState(member.nodeId(), config.partition());
    if ((history != HistoryState.COMPLETE && history != HistoryState.SOURCES_EXHAUSTED)
        || session.replicas.getShortenedHistoryPartitionsList().contains(config.partition())) {
      return false;
    }
    if (session.replicas.getRetentionMillis() > 0 && request.getRetentionMillis() > 0) {
      return session.replicas.getRetentionMillis() >= request.getRetentionMillis();
    }
    Map<String, String> settings = session.report.getSettingsMap();
    return settings.getOrDefault("retention_bytes", "0").equals("0")
        && Objects.equals(settings.get("retention"), request.getSettingsMap().get("retention"));
  }
}
