package io.tenure.core.manager.cluster;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.FailoverRecord;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.Promotion;
import io.tenure.core.manager.proto.RestartPromotion;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which the manager replaces a primary (R4, R7, R15), for the duration of one command.
 */
public final class PromotionRules {
  /** Covers the lost records if the clock has stepped back. It equals 17 s of the clock index. */
  private static final long MIN_SKIPPED_INDEXES = 1L << 24;

  private final ClusterState state;
  private final BitSet unlinkedNodeIds;
  private final boolean floorCountsHosts;

  PromotionRules(ClusterState state, BitSet unlinkedNodeIds, boolean floorCountsHosts) {
    this.floorCountsHosts = floorCountsHosts;
    this.state = state;
    this.unlinkedNodeIds = unlinkedNodeIds;
  }

  /**
   * Returns whether neither the epoch nor the sender's incarnation has changed since {@code
   * report}.
   */
  public static boolean isCurrentReport(
      ClusterState state, PartitionConfig config, PositionReport report) {
    return report.getPartition() == config.partition()
        && report.getEpoch() == config.epoch()
        && state.isCurrent(ManagerMessages.toMember(report.getSender()));
  }

  /** Promotes and evicts in the partitions of every node that this command changed. */
  void failOverChangedNodes() {
    for (PartitionConfig config : state.getConfigsOfChangedNodes()) {
      failOverPartition(config);
    }
  }

  void applyPromotion(Promotion promotion) {
    PartitionConfig config =
        state.findConfigAtEpoch(promotion.getPartition(), promotion.getBaseEpoch());
    Member member = ManagerMessages.toMember(promotion.getMember());
    if (config != null && config.inSync().contains(member) && state.isHealthy(member)) {
      state.putConfig(new ConfigBuilder(config).promoteMember(member).build());
      state.recordFailover(
          config.primary().nodeId(),
          promotion.getPrimaryStalled()
              ? FailoverRecord.Cause.PRIMARY_STALLED
              : FailoverRecord.Cause.MANAGER_LINK_LOST);
    }
  }

  void applyRestartPromotion(RestartPromotion promotion) {
    PartitionConfig config =
        state.findConfigAtEpoch(promotion.getPartition(), promotion.getBaseEpoch());
    if (config == null || config.inSync().stream().anyMatch(this::isReachable)) {
      return;
    }
    Map<Member, LogPosition> positions = new LinkedHashMap<>();
    for (PositionReport report : promotion.getReportsList()) {
      if (isCurrentReport(state, config, report)
          && ReportQuorum.canReport(state, config, report.getSender().getNodeId())) {
        positions.put(
            ManagerMessages.toMember(report.getSender()), ManagerMessages.toPosition(report));
      }
    }
    ReportQuorum quorum =
        ReportQuorum.countReports(
            state, config, positions.keySet().stream().map(Member::nodeId).toList());
    boolean waiting = promotion.getTimeout() == RestartPromotion.Timeout.RUNNING;
    if (!(waiting ? quorum.isComplete() : quorum.sufficesAfterTimeout())) {
      return;
    }
    LogPosition highest = Collections.max(positions.values());
    Member primary =
        selectPrimary(
            positions.keySet().stream()
                .filter(member -> highest.equals(positions.get(member)))
                .toList());
    if (primary != null) {
      List<Member> inSync =
          config.inSync().stream()
              .map(member -> member.nodeId() == primary.nodeId() ? primary : member)
              .toList();
      ConfigBuilder builder = new ConfigBuilder(config).setInSync(inSync).promoteMember(primary);
      // A standby issues no index, and copies again what it has lost.
      if (promotion.getWindowSize() > 0 && !SiteRecords.isStandby(state.getSite())) {
        RecoveryPoint recovery =
            new RecoveryPoint(config.epoch() + 1, highest.primaryEpoch(), highest.index());
        IndexWindow window =
            new SiteRules(state)
                .boundWindow(config.window().advancePast(recovery, promotion.getWindowSize()));
        if (window.baseIndex() >= window.limitIndex()) {
          return;
        }
        builder.setWindow(window);
      }
      state.putConfig(builder.build());
      state.recordFailover(config.primary().nodeId(), FailoverRecord.Cause.REPLICAS_RESTARTED);
    }
  }

  void applyForcedRecovery(ForcedRecovery recovery) {
    PartitionConfig config =
        state.findConfigAtEpoch(recovery.getPartition(), recovery.getBaseEpoch());
    Member primary = ManagerMessages.toMember(recovery.getMember());
    if (config == null
        || config.inSync().stream()
            .filter(member -> !(recovery.getPrimaryDamaged() && member.equals(config.primary())))
            .anyMatch(this::isReachable)
        || !state.isHealthy(primary)
        || !config.assigned().contains(primary.nodeId())
        || Math.max(config.generationIndex(), recovery.getHighestIndex())
            > ClusterSettings.MAX_BASE_INDEX) {
      return;
    }
    // No process has incarnation 0, so nothing commits until a learner has replaced the placeholder
    // (R3).
    List<Member> inSync =
        config.assigned().stream()
            .filter(nodeId -> nodeId != primary.nodeId())
            .max(Comparator.comparing(state::isUp))
            .map(placeholderNodeId -> List.of(primary, new Member(placeholderNodeId, 0)))
            .orElse(List.of(primary));
    ConfigBuilder builder = new ConfigBuilder(config).setInSync(inSync).promoteMember(primary);
    if (SiteRecords.isStandby(state.getSite())) {
      new SiteRules(state).reopenClosure();
    } else {
      IndexWindow window = createGenerationWindow(config, recovery);
      if (window.baseIndex() >= window.limitIndex()) {
        return;
      }
      builder.startGeneration(window.baseIndex(), recovery.getHoldersStopped()).setWindow(window);
    }
    state.putConfig(builder.build());
    state.recordFailover(config.primary().nodeId(), FailoverRecord.Cause.FORCED_RECOVERY);
  }

  private IndexWindow createGenerationWindow(PartitionConfig config, ForcedRecovery recovery) {
    // The usual step would pass the ceiling (S3). With a standby, every primary has obeyed the
    // limit.
    long baseIndex =
        state.getSite().getCeilingIndex() > 0
            ? Math.max(config.window().limitIndex(), recovery.getHighestIndex())
            : Math.max(selectBaseIndex(config, recovery), recovery.getLimitIndex());
    IndexWindow window =
        state.getSettings().getFollowsClockIndex()
            ? IndexWindow.createSmall(baseIndex)
            : IndexWindow.create(baseIndex);
    PositionReport report = recovery.getReport();
    if (report.getSender().equals(recovery.getMember()) && isCurrentReport(state, config, report)) {
      window =
          window.withEarlierRecoveries(
              config,
              new RecoveryPoint(config.epoch() + 1, report.getPrimaryEpoch(), report.getIndex()));
    }
    return new SiteRules(state).boundWindow(window);
  }

  /**
   * Returns an index at least half a step above the highest reported one, which the lost history
   * may exceed.
   *
   * <p>A restored cluster's indexes start at the clock index and rise more slowly, so the current
   * clock index exceeds the lost history too. Stopping there lets a later restore start higher
   * still. A clock that is behind a reported index is ignored.
   */
  private long selectBaseIndex(PartitionConfig config, ForcedRecovery recovery) {
    long step = PartitionConfig.GENERATION_INDEX_COUNT;
    long highestIndex = Math.max(config.generationIndex(), recovery.getHighestIndex());
    long baseIndex =
        config.generationIndex()
            + Math.ceilDiv(highestIndex - config.generationIndex() + step / 2, step) * step;
    boolean restored = state.getSettings().getBaseIndex() > 0;
    // Every primary of a cluster that follows the clock index has obeyed the limit index.
    long marginIndexCount = state.getSettings().getFollowsClockIndex() ? 0 : MIN_SKIPPED_INDEXES;
    return restored && recovery.getClockIndex() > highestIndex
        ? Math.clamp(recovery.getClockIndex(), highestIndex + marginIndexCount, baseIndex)
        : baseIndex;
  }

  // This runs for thousands of partitions before it is compiled, so it avoids stream pipelines.
  private void failOverPartition(PartitionConfig config) {
    List<Member> survivors = new ArrayList<>();
    int reachableCount = 0;
    Set<String> reachableHosts = new HashSet<>();
    for (Member member : config.inSync()) {
      if (!state.isFailed(member)) {
        survivors.add(member);
        if (isReachable(member)) {
          reachableCount++;
          reachableHosts.add(state.getHost(member.nodeId()));
        }
      }
    }
    if (survivors.size() == config.inSync().size()) {
      return;
    }
    // Unless reachable members remain on two hosts, an eviction restores no service and leaves R7
    // fewer
    // reports.
    boolean evict =
        (floorCountsHosts ? reachableHosts.size() : reachableCount) >= PartitionConfig.MIN_IN_SYNC;
    List<Member> inSync = evict ? survivors : config.inSync();
    Member successor = state.isFailed(config.primary()) ? selectPrimary(inSync) : null;
    if (successor != null) {
      state.putConfig(new ConfigBuilder(config).setInSync(inSync).promoteMember(successor).build());
      state.recordFailover(
          config.primary().nodeId(),
          state.isCurrent(config.primary())
              ? FailoverRecord.Cause.NODE_DOWN
              : FailoverRecord.Cause.NODE_RESTARTED);
    } else if (evict) {
      state.putConfig(new ConfigBuilder(config).setInSync(inSync).build());
    }
  }

  /**
   * Returns the healthy candidate with the fewest primaries, preferring linked nodes, and then
   * those that are not suppressed.
   */
  private @Nullable Member selectPrimary(List<Member> candidates) {
    Member best = null;
    int bestCost = Integer.MAX_VALUE;
    for (Member member : candidates) {
      int cost =
          state.getPrimaryCount(member.nodeId())
              + (state.isSuppressed(member.nodeId()) ? state.getPartitionCount() + 1 : 0)
              + (unlinkedNodeIds.get(member.nodeId()) ? 2 * (state.getPartitionCount() + 1) : 0);
      if (cost < bestCost && state.isHealthy(member)) {
        best = member;
        bestCost = cost;
      }
    }
    return best;
  }

  private boolean isReachable(Member member) {
    return state.isHealthy(member) && !unlinkedNodeIds.get(member.nodeId());
  }
}
