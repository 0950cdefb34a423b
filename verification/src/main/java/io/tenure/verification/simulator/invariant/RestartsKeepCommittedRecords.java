package io.tenure.verification.simulator.invariant;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.RestartPromotion;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.LogMirror;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R7 and R19: a restarted member is promoted only with every committed record, as long as the disk
 * of one in-sync member has kept its data.
 */
public final class RestartsKeepCommittedRecords extends Invariant {
  private final Map<Integer, RestartPromotion> promotionsByPartition = new HashMap<>();
  private final Set<Integer> forcedPartitions = new HashSet<>();
  private final Set<Integer> partitionsWithAcceptedLoss = new HashSet<>();

  /**
   * Ends a run in which the faults have destroyed every in-sync copy of a committed record. The
   * other checks have no reference for the lost history.
   */
  public static final class AllCopiesLostError extends AssertionError {
    private static final long serialVersionUID = 1;

    AllCopiesLostError(String message) {
      super(message);
    }
  }

  public RestartsKeepCommittedRecords(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onManagerCommand(Command command) {
    promotionsByPartition.clear();
    forcedPartitions.clear();
    for (Change change : command.getChangesList()) {
      if (change.hasForcedRecovery()) {
        forcedPartitions.add(change.getForcedRecovery().getPartition());
      } else if (change.hasRestartPromotion()) {
        promotionsByPartition.put(
            change.getRestartPromotion().getPartition(), change.getRestartPromotion());
      }
    }
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    int partition = config.partition();
    LogRecord record = cluster.getCommittedLog(partition).findLastRecord();
    SimulatedNode primary = cluster.getNode(config.primary().nodeId());
    if (previous == null
        || previous.primaryEpoch() == config.primaryEpoch()
        || record == null
        || holdsRecord(primary.getLog(partition), record)) {
      return;
    }
    String description =
        "partition %d: %s is promoted at epoch %d, but its %s lacks the committed %s"
            .formatted(partition, primary, config.epoch(), primary.getLog(partition), record);
    RestartPromotion promotion = promotionsByPartition.get(partition);
    if (primary.findReplicas() == null) {
      // A node that has ended since its report may have a new disk, and never acts on the
      // promotion.
      // Its new incarnation is listed all the same, so the loss of all copies is final.
      if (promotion != null
          && !isFromEarlierGeneration(partition, record)
          && isLossUndetectable(previous, promotion)) {
        cluster.reportFailure(new AllCopiesLostError(description));
      }
    } else if (forcedPartitions.contains(partition)) {
      checkCondition(
          previous.inSync().stream().noneMatch(this::runsWithItsData), "%s", description);
      partitionsWithAcceptedLoss.add(partition);
    } else if (promotion != null && !isFromEarlierGeneration(partition, record)) {
      checkCondition(isLossUndetectable(previous, promotion), "%s", description);
      cluster.reportFailure(new AllCopiesLostError(description));
    }
  }

  /** Returns where the operator has given up committed records that no in-sync disk had. */
  public Set<Integer> getPartitionsWithAcceptedLoss() {
    return Set.copyOf(partitionsWithAcceptedLoss);
  }

  private static boolean holdsRecord(LogMirror log, LogRecord record) {
    LogRecord own = log.findRecord(record.getIndex());
    return record.getIndex() <= log.getLastIndex() && (own == null || own.equals(record));
  }

  private boolean runsWithItsData(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return node.isAlive() && !node.hasLostData(member);
  }

  /** Without a recent copy among the reporters, none is intact, and R7 must not promote at all. */
  private boolean isLossUndetectable(PartitionConfig previous, RestartPromotion promotion) {
    return previous.inSync().stream()
            .allMatch(
                member -> isCopyDestroyed(member) || isReportedFromUnmountedCopy(member, promotion))
        && previous.inSync().stream().allMatch(member -> isAccountedFor(member, promotion))
        && promotion.getReportsList().stream()
            .map(report -> previous.findInSync(report.getSender().getNodeId()))
            .anyMatch(
                member ->
                    member != null
                        && (cluster.getNode(member.nodeId()).isRecentCopy(member)
                            || isReportedFromUnmountedCopy(member, promotion)));
  }

  /** A recent copy that is unmounted after its report has no more data than it reported. */
  private boolean isReportedFromUnmountedCopy(Member member, RestartPromotion promotion) {
    return promotion.getReportsList().stream()
        .map(report -> ManagerMessages.toMember(report.getSender()))
        .filter(sender -> sender.nodeId() == member.nodeId())
        .anyMatch(
            sender -> cluster.getNode(member.nodeId()).ranOnUnmountedRecentCopy(sender, member));
  }

  /** The managers cannot know that an absent member has lost its data, so they must wait for it. */
  private boolean isAccountedFor(Member member, RestartPromotion promotion) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return member.isPlaceholder()
        || cluster.getOperator().hasDeclaredLost(node)
        || cluster.getOperator().hasDeclaredStoresLost(node)
        || promotion.getReportsList().stream()
            .anyMatch(report -> report.getSender().getNodeId() == member.nodeId());
  }

  /** Returns whether neither the disk of {@code member} nor an unmounted volume has its data. */
  private boolean isCopyDestroyed(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return member.isPlaceholder()
        || (!node.isAlive() && cluster.getOperator().hasDeclaredLost(node))
        || (node.hasLostData(member) && !node.hasUnmountedVolume());
  }
}
