package io.tenure.verification.simulator.invariant;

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
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R7 and R19: a restarted member is promoted only with every committed record. The one exception is
 * R19's assumption: every reporter has lost data, and two of them are recent copies while the third
 * member stays away for {@code recovery_timeout}, or one is and no other disk is left to wait for.
 */
public final class RestartsKeepCommittedRecords extends Invariant {
  private final Map<Integer, RestartPromotion> promotionsByPartition = new HashMap<>();
  private final Set<Integer> forcedPartitions = new HashSet<>();
  private boolean lossAccepted;

  /** Ends a run without failing it. The other checks have no reference for the lost history. */
  public static final class ExemptLossError extends AssertionError {
    private static final long serialVersionUID = 1;

    ExemptLossError(String message) {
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
      // Its new incarnation is listed all the same, so an exempt loss is final.
      if (promotion != null
          && !isFromEarlierGeneration(partition, record)
          && isExempt(previous, promotion)) {
        cluster.reportFailure(new ExemptLossError(description));
      }
    } else if (forcedPartitions.contains(partition)) {
      checkCondition(
          previous.inSync().stream().noneMatch(this::runsWithItsData), "%s", description);
      lossAccepted = true;
    } else if (promotion != null && !isFromEarlierGeneration(partition, record)) {
      checkCondition(isExempt(previous, promotion), "%s", description);
      cluster.reportFailure(new ExemptLossError(description));
    }
  }

  /** Returns whether the operator has given up committed records that no in-sync disk had. */
  public boolean isLossAccepted() {
    return lossAccepted;
  }

  private static boolean holdsRecord(LogMirror log, LogRecord record) {
    LogRecord own = log.findRecord(record.getIndex());
    return record.getIndex() <= log.getLastIndex() && (own == null || own.equals(record));
  }

  private boolean runsWithItsData(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return node.isAlive() && !node.hasLostData(member);
  }

  private boolean isExempt(PartitionConfig previous, RestartPromotion promotion) {
    List<Integer> reporterIds =
        promotion.getReportsList().stream().map(report -> report.getSender().getNodeId()).toList();
    int recentCount = 0;
    boolean memberMissing = false;
    for (Member member : previous.inSync()) {
      SimulatedNode node = cluster.getNode(member.nodeId());
      if (!reporterIds.contains(member.nodeId())) {
        memberMissing |= !member.isPlaceholder() && !cluster.getOperator().hasDeclaredLost(node);
      } else if (!node.hasLostData(member)) {
        return false;
      } else if (node.isRecentCopy(member)) {
        recentCount++;
      }
    }
    return memberMissing
        ? recentCount >= 2 && promotion.getTimeout() == RestartPromotion.Timeout.EXPIRED
        : recentCount >= 1;
  }
}
