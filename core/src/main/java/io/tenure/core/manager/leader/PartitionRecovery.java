package io.tenure.core.manager.leader;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.cluster.PromotionRules;
import io.tenure.core.manager.cluster.ReportQuorum;
import io.tenure.core.manager.link.LinkTiming;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.PositionReports;
import io.tenure.core.manager.proto.PositionRequest;
import io.tenure.core.manager.proto.Promotion;
import io.tenure.core.manager.proto.RestartPromotion;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a primary for the partitions that marking nodes down cannot repair: those with no reachable
 * member (R7), and those whose primary has lost its manager link.
 */
final class PartitionRecovery {
  /** Exceeds the time in which a node that reaches no peer is marked down. */
  private static final long CONNECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClusterState state;
  private final long unlinkedTimeoutNanos;
  private final NodeLinks links;
  private final HealthController health;
  private final MapPublisher publisher;
  private final ChangeQueue queue;
  private final Map<Integer, Map<Integer, PositionReport>> reportsByPartitionAndNode =
      new HashMap<>();
  private final BitSet pendingPartitions = new BitSet();

  /** Since when the reports of a partition's present epoch have allowed a promotion. */
  private final Map<Integer, Long> quorumNanosByPartition = new HashMap<>();

  /**
   * The time of each partition's last change. An earlier leader's changes count from this one's
   * start.
   */
  private final long[] changeNanos;

  /** When the last new report of each partition arrived (S8). */
  private final long[] reportNanos;

  private final SiteController site;
  private final long startNanos;
  private long manyUnlinkedNanos;

  PartitionRecovery(
      ClusterState state,
      ManagerSettings settings,
      NodeLinks links,
      HealthController health,
      MapPublisher publisher,
      ChangeQueue queue,
      SiteController site,
      long nowNanos) {
    this.site = site;
    this.reportNanos = new long[state.getPartitionCount()];
    this.state = state;
    this.links = links;
    this.health = health;
    this.unlinkedTimeoutNanos = settings.unlinkedPrimaryTimeout.toNanos();
    this.publisher = publisher;
    this.queue = queue;
    this.changeNanos = new long[state.getPartitionCount()];
    this.startNanos = nowNanos;
    Arrays.fill(changeNanos, nowNanos);
  }

  void onMapChanged(MapChange change, long nowNanos) {
    for (PartitionConfig previous : change.previousConfigs()) {
      PartitionConfig config = state.getConfig(previous.partition());
      reportsByPartitionAndNode.remove(config.partition());
      quorumNanosByPartition.remove(config.partition());
      if (config.primaryEpoch() != previous.primaryEpoch()
          || !config.inSync().containsAll(previous.inSync())) {
        changeNanos[config.partition()] = nowNanos;
      }
    }
  }

  void evaluatePartitions(long nowNanos) {
    if (!state.isPlaced()) {
      return;
    }
    long[] reachableIncarnations = new long[state.getNodeCount()];
    Arrays.setAll(
        reachableIncarnations,
        nodeId ->
            isReachable(state.getMember(nodeId)) ? state.getNode(nodeId).getIncarnation() : -1);
    if (links.getUnlinkedNodeIds().stream().filter(state::isUp).count()
        > ClusterSettings.getOutlierLimit(state.getNodeCount())) {
      manyUnlinkedNanos = nowNanos;
    }
    Map<Integer, List<Integer>> requestsByNodeId = new TreeMap<>();
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      PartitionConfig config = state.getConfig(partition);
      if (pendingPartitions.get(partition)
          || config.primary().incarnation() == reachableIncarnations[config.primary().nodeId()]) {
        continue;
      }
      if (hasReachableMember(config)) {
        replaceUnlinkedPrimary(config, nowNanos);
      } else {
        promoteFromReports(config, requestsByNodeId, nowNanos);
      }
    }
    requestsByNodeId.forEach(
        (nodeId, partitions) -> requestPositions(nodeId, partitions, /* checkState= */ false));
  }

  /**
   * Asks a linked node for its last positions. The map goes first, so that the reports are for the
   * current epochs.
   */
  void requestPositions(int nodeId, List<Integer> partitions, boolean checkState) {
    NodeSession session = links.findLinkedSession(nodeId);
    if (session != null) {
      publisher.sendMap(session);
      if (session.sentMapVersion == state.getVersion()) {
        session.unansweredPositionRequests++;
        session.sendMessage(
            LinkMessage.newBuilder()
                .setPositionRequest(
                    PositionRequest.newBuilder()
                        .addAllPartitions(partitions)
                        .setCheckState(checkState)));
      }
    }
  }

  void handleReports(NodeSession session, PositionReports reports, long nowNanos) {
    session.unansweredPositionRequests--;
    for (PositionReport report : reports.getReportsList()) {
      Member sender = ManagerMessages.toMember(report.getSender());
      PartitionConfig config = state.findConfig(report.getPartition());
      if (config != null
          && sender.equals(session.member)
          && config.assigned().contains(sender.nodeId())
          && PromotionRules.isCurrentReport(state, config, report)) {
        PositionReport previous =
            reportsByPartitionAndNode
                .computeIfAbsent(report.getPartition(), _ -> new HashMap<>())
                .put(sender.nodeId(), report);
        if (previous == null || !previous.getSender().equals(report.getSender())) {
          reportNanos[report.getPartition()] = nowNanos;
        }
      }
    }
  }

  /** Returns the node's report unless it has lapsed. */
  @Nullable PositionReport findReport(PartitionConfig config, int nodeId) {
    PositionReport report =
        reportsByPartitionAndNode.getOrDefault(config.partition(), Map.of()).get(nodeId);
    return report != null && PromotionRules.isCurrentReport(state, config, report) ? report : null;
  }

  /**
   * Returns whether S8 allows a promotion from the partition's reports, and asks the standby if
   * not.
   */
  boolean isAllowedByStandby(int partition) {
    return site.checkNotPromoted(reportNanos[partition]);
  }

  boolean hasReachableMember(PartitionConfig config) {
    return config.inSync().stream().anyMatch(this::isReachable);
  }

  /** Returns whether the primary is the only reachable member, and has reported damaged state. */
  boolean isLastMemberDamaged(PartitionConfig config) {
    NodeSession session = links.findSession(config.primary().nodeId());
    return session != null
        && session.damagedPartitions.contains(config.partition())
        && config.inSync().stream()
            .filter(this::isReachable)
            .toList()
            .equals(List.of(config.primary()));
  }

  /** Returns whether R7 promotes one of the running members without an operator. */
  boolean canRecoverFromReports(PartitionConfig config) {
    return ReportQuorum.allowsPromotion(state, config, getReporterIds(config));
  }

  /** Returns whether R7 has every node's report, and waits only for absent stores. */
  boolean awaitsOnlyStores(PartitionConfig config) {
    return !hasReachableMember(config)
        && ReportQuorum.countReports(state, config, getReporterIds(config)).isComplete()
        && !canRecoverFromReports(config);
  }

  /** Returns the running nodes whose reports R7 counts. */
  private List<Integer> getReporterIds(PartitionConfig config) {
    return config.assigned().stream()
        .filter(
            nodeId ->
                state.isUp(nodeId)
                    && links.isLinked(nodeId)
                    && ReportQuorum.canReport(state, config, nodeId))
        .toList();
  }

  private void promoteFromReports(
      PartitionConfig config, Map<Integer, List<Integer>> requestsByNodeId, long nowNanos) {
    int partition = config.partition();
    Map<Integer, PositionReport> reportsByNodeId = new TreeMap<>();
    for (int nodeId : config.assigned()) {
      // A node that is down, because only the managers reach it, still reports its log.
      if (!links.isLinked(nodeId)
          || state.isLostForGood(nodeId)
          || !ReportQuorum.canReport(state, config, nodeId)) {
        continue;
      }
      PositionReport report = findReport(config, nodeId);
      if (report != null) {
        reportsByNodeId.put(nodeId, report);
      } else if (Objects.requireNonNull(links.findSession(nodeId)).unansweredPositionRequests
          <= 0) {
        requestsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partition);
      }
    }
    if (!ReportQuorum.allowsPromotion(state, config, reportsByNodeId.keySet())) {
      quorumNanosByPartition.remove(partition);
    } else if (canCandidatesServe(partition, reportsByNodeId, nowNanos)
        && isAllowedByStandby(partition)) {
      submitChange(
          partition,
          Change.newBuilder()
              .setRestartPromotion(
                  RestartPromotion.newBuilder()
                      .setPartition(partition)
                      .setBaseEpoch(config.epoch())
                      .addAllReports(reportsByNodeId.values())
                      .setWindowSize(IndexWindow.getRestartSize(config.generationIndex()))
                      .setTimeout(RestartPromotion.Timeout.RUNNING)));
    }
  }

  /**
   * Returns whether an up reporter has the newest record, and each such candidate reaches another
   * reporter. A promoted one that reaches none could neither serve nor be replaced, so the
   * promotion waits until that one is marked down.
   */
  private boolean canCandidatesServe(
      int partition, Map<Integer, PositionReport> reportsByNodeId, long nowNanos) {
    LogPosition highest =
        reportsByNodeId.values().stream()
            .map(ManagerMessages::toPosition)
            .max(Comparator.naturalOrder())
            .orElseThrow();
    List<Integer> candidateIds =
        reportsByNodeId.values().stream()
            .filter(report -> highest.equals(ManagerMessages.toPosition(report)))
            .map(report -> report.getSender().getNodeId())
            .filter(state::isUp)
            .toList();
    long waitNanos = nowNanos - quorumNanosByPartition.computeIfAbsent(partition, _ -> nowNanos);
    return !candidateIds.isEmpty()
        && (reportsByNodeId.size() == 1
            || waitNanos >= CONNECTION_TIMEOUT_NANOS
            || candidateIds.stream()
                .allMatch(id -> links.mayReachAny(id, reportsByNodeId.keySet())));
  }

  /**
   * A primary without a manager link can neither evict nor hand over, so it is replaced. If many
   * nodes have no link, the leader is more likely at fault. It then replaces only a primary that
   * has a failed member, or may have missed its promotion or an eviction.
   */
  private void replaceUnlinkedPrimary(PartitionConfig config, long nowNanos) {
    int primaryId = config.primary().nodeId();
    long silenceNanos = links.getSilenceNanos(primaryId);

    if (!links.isLinkLost(primaryId)
        || silenceNanos
            < Math.max(
                health.getToleranceNanos(primaryId),
                2 * LinkTiming.getSilenceTimeoutNanos(state.getNodeCount()))) {
      return;
    }
    long lastChangeNanos = changeNanos[config.partition()];
    // A node that receives nothing stops sending within one silence timeout.
    boolean mayHaveMissedChange =
        nowNanos - lastChangeNanos < silenceNanos + LinkTiming.getSilenceTimeoutNanos(0);
    // An earlier leader has changed few partitions that recently, and all nodes are reconnecting.
    mayHaveMissedChange &= lastChangeNanos > startNanos || silenceNanos / 2 >= unlinkedTimeoutNanos;
    // After a cut of the leader, the last node to reconnect gets twice the timeout.
    boolean expired =
        Math.min(silenceNanos, (nowNanos - manyUnlinkedNanos) / 2) >= unlinkedTimeoutNanos;
    if (expired || mayHaveMissedChange || config.inSync().stream().anyMatch(state::isFailed)) {
      List<Member> candidates = config.inSync().stream().filter(this::isReachable).toList();
      Member successor = candidates.get(config.partition() % candidates.size());
      submitChange(
          config.partition(),
          Change.newBuilder()
              .setPromotion(
                  Promotion.newBuilder()
                      .setPartition(config.partition())
                      .setBaseEpoch(config.epoch())
                      .setMember(ManagerMessages.toMemberId(successor))));
    }
  }

  private void submitChange(int partition, Change.Builder change) {
    pendingPartitions.set(partition);
    queue.submitChange(change, _ -> pendingPartitions.clear(partition));
  }

  private boolean isReachable(Member member) {
    return state.isHealthy(member) && !links.isLinkLost(member.nodeId());
  }
}
