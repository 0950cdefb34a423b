package io.tenure.core.manager.leader;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.placement.NodeHistory;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Promotion;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Promotes another member of a partition whose primary reports a stall (R4). The cause is unknown,
 * so the members take turns, at growing intervals.
 */
final class StallRecovery {
  /** Lets a pending eviction or handover take effect first. */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The number of promotions that gives every member one turn. */
  private static final int IMMEDIATE_PROMOTION_COUNT = ClusterSettings.REPLICA_COUNT - 1;

  /** The first delay of a further promotion. Each one restarts the snapshots for learners. */
  private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_BACKOFF_EXPONENT = 9;

  /** A stall that is reported again within this time is the same one. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** How long a stall lasts before its partition gets a spare. */
  private static final long REPAIR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Stall {
    final long startNanos;
    final List<Member> deposedMembers = new ArrayList<>();
    long primaryEpoch;

    /** Since when the current primary has reported it without interruption. */
    long reportedSinceNanos;

    /** The last evaluation at which no other member could be promoted. */
    long withoutSuccessorNanos;

    long lastReportNanos;
    boolean promotionPending;

    Stall(long startNanos) {
      this.startNanos = startNanos;
      this.withoutSuccessorNanos = startNanos;
    }
  }

  private final ClusterState state;
  private final NodeLinks links;
  private final NodeHistory history;
  private final HealthController health;
  private final ChangeQueue queue;
  private final Map<Integer, Stall> stallsByPartition = new TreeMap<>();
  private long evaluationNanos;

  StallRecovery(
      ClusterState state,
      NodeLinks links,
      NodeHistory history,
      HealthController health,
      ChangeQueue queue) {
    this.state = state;
    this.links = links;
    this.history = history;
    this.health = health;
    this.queue = queue;
  }

  void evaluatePartitions(long nowNanos) {
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      for (PartitionConfig config : links.listStalledConfigs(nodeId)) {
        recordReport(config, nowNanos);
      }
    }
    evaluationNanos = nowNanos;
    stallsByPartition.values().removeIf(stall -> nowNanos - stall.lastReportNanos > EXPIRY_NANOS);
    stallsByPartition.forEach(
        (partition, stall) -> {
          PartitionConfig config = state.getConfig(partition);
          Optional<Member> successor = findSuccessor(config, stall);
          if (successor.isEmpty()) {
            stall.withoutSuccessorNanos = nowNanos;
          } else if (isPromotionDue(config, stall)) {
            submitPromotion(config, stall, successor.get());
          }
        });
  }

  /** Returns whether the partition is stalled, and has been for longer than a promotion takes. */
  boolean needsSpare(int partition) {
    Stall stall = stallsByPartition.get(partition);
    return stall != null
        && stall.lastReportNanos == evaluationNanos
        && evaluationNanos - stall.startNanos >= REPAIR_DELAY_NANOS;
  }

  private void recordReport(PartitionConfig config, long nowNanos) {
    Stall stall = stallsByPartition.computeIfAbsent(config.partition(), _ -> new Stall(nowNanos));
    if (stall.primaryEpoch != config.primaryEpoch() || stall.lastReportNanos < evaluationNanos) {
      stall.primaryEpoch = config.primaryEpoch();
      stall.reportedSinceNanos = nowNanos;
    }
    stall.lastReportNanos = nowNanos;
  }

  private boolean isPromotionDue(PartitionConfig config, Stall stall) {
    if (stall.lastReportNanos < evaluationNanos
        || stall.promotionPending
        // The members that have just returned may have been the cause.
        || evaluationNanos - stall.withoutSuccessorNanos < CONFIRMATION_NANOS
        || links.isInGracePeriod()) {
      return false;
    }
    int primaryId = config.primary().nodeId();
    int exponent = stall.deposedMembers.size() - IMMEDIATE_PROMOTION_COUNT;
    // Another member would probably stall too, unless the primary's node knows its own fault.
    if (health.getCondition().stallIsCommon() && !links.isImpaired(primaryId)) {
      exponent = Math.max(exponent, 0);
    }
    long delayNanos =
        exponent < 0
            ? Math.max(CONFIRMATION_NANOS, health.getToleranceNanos(primaryId))
            : BACKOFF_NANOS << Math.min(exponent, MAX_BACKOFF_EXPONENT);
    return evaluationNanos - stall.reportedSinceNanos >= delayNanos;
  }

  private Optional<Member> findSuccessor(PartitionConfig config, Stall stall) {
    List<Member> candidates = new ArrayList<>(config.inSync());
    candidates.remove(config.primary());
    Collections.rotate(candidates, config.partition());
    return candidates.stream()
        .filter(member -> state.isHealthy(member) && links.isLinked(member.nodeId()))
        .filter(member -> !links.isImpaired(member.nodeId()))
        .min(
            Comparator.<Member>comparingInt(stall.deposedMembers::lastIndexOf)
                .thenComparing(member -> state.isSuppressed(member.nodeId()))
                .thenComparing(member -> !links.hasDiskSpace(member.nodeId())));
  }

  private void submitPromotion(PartitionConfig config, Stall stall, Member successor) {
    stall.promotionPending = true;
    history.delayPrimaries(config.primary().nodeId(), evaluationNanos);
    queue.submitChange(
        Change.newBuilder()
            .setPromotion(
                Promotion.newBuilder()
                    .setPartition(config.partition())
                    .setBaseEpoch(config.epoch())
                    .setPrimaryStalled(true)
                    .setMember(ManagerMessages.toMemberId(successor))),
        _ -> {
          stall.promotionPending = false;
          if (state.getConfig(config.partition()).primaryEpoch() != config.primaryEpoch()) {
            stall.deposedMembers.add(config.primary());
          }
        });
  }
}
