package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a primary proposes an eviction, a join (R6) or a handover. */
final class MembershipPolicy {
  /**
   * How long commits wait for a learner that is nearly caught up, so that it can reach the commit
   * index of a busy partition.
   */
  private static final long JOIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long JOIN_HOLD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReplicationContext context;
  private final Primary primary;
  private final ReplicaLog log;
  private final Membership membership;
  private final LagTimer ownLagTimer = new LagTimer();
  private final LagTimer ownSyncTimer = new LagTimer();
  private @Nullable FollowerStream awaitedLearner;
  private long holdStartRunningNanos = -JOIN_HOLD_INTERVAL_NANOS;

  MembershipPolicy(
      ReplicationContext context, Primary primary, ReplicaLog log, Membership membership) {
    this.context = context;
    this.primary = primary;
    this.log = log;
    this.membership = membership;
  }

  /** Returns the index beyond which commits wait for a joining learner. */
  long getCommitLimit() {
    if (awaitedLearner != null
        && context.health.getRunningNanos() - holdStartRunningNanos >= JOIN_HOLD_NANOS) {
      awaitedLearner = null;
    }
    return awaitedLearner == null ? Long.MAX_VALUE : awaitedLearner.getSyncedIndex();
  }

  /** Marks the replica, this one included, that alone has delayed a commit for too long. */
  void detectLag() {
    long runningNanos = context.health.getRunningNanos();
    recordSyncDelays(runningNanos);
    long timeoutNanos = context.timeouts.getReplicaTimeoutNanos();
    long fastestIndex = 0;
    for (FollowerStream stream : membership.getRequiredStreams()) {
      fastestIndex = Math.max(fastestIndex, stream.getSyncedIndex());
    }
    for (FollowerStream stream : membership.getRequiredStreams()) {
      long ownIndex = Math.max(stream.getSyncedIndex(), log.getCommitIndex());
      if (stream
              .getLagTimer()
              .measureLagNanos(ownIndex, Math.min(log.getSyncedIndex(), fastestIndex), runningNanos)
          >= timeoutNanos) {
        stream
            .getLink()
            .getHealth()
            .reportOverdue(timeoutNanos, "a record is unacknowledged after replica_timeout");
      }
    }
    if (ownLagTimer.measureLagNanos(log.getSyncedIndex(), fastestIndex, runningNanos)
        >= 2 * Math.max(timeoutNanos, context.health.getSyncAllowanceNanos())) {
      context.health.markSlow();
    }
  }

  private void recordSyncDelays(long runningNanos) {
    long lastIndex = log.getLastIndex();
    context.timeouts.recordSyncDelay(
        context.self.nodeId(),
        ownSyncTimer.measureLagNanos(log.getSyncedIndex(), lastIndex, runningNanos));
    for (FollowerStream stream : membership.getRequiredStreams()) {
      long syncedIndex = Math.max(stream.getSyncedIndex(), log.getCommitIndex());
      long delayNanos = stream.getSyncTimer().measureLagNanos(syncedIndex, lastIndex, runningNanos);
      // Silence is a failure, which says nothing about the load.
      context.timeouts.recordSyncDelay(
          stream.getMember().nodeId(), delayNanos - stream.getLink().getHealth().getSilenceNanos());
    }
  }

  /** Makes this epoch's proposal if one is called for. */
  void reviewMembership() {
    boolean extensionDue = membership.needsWindowExtension(log.getLastIndex());
    if (membership.hasPendingProposal()
        || (isSettled() && !primary.shouldHandOver() && !extensionDue)) {
      return;
    }
    List<FollowerStream> secondaries = new ArrayList<>();
    for (FollowerStream stream : membership.getStreams()) {
      if (membership.isInSync(stream) && isFit(stream)) {
        secondaries.add(stream);
      }
    }
    if (proposeHandover(secondaries)) {
      return;
    }
    boolean blocked =
        secondaries.isEmpty() && (membership.needsReplacement() || primary.isStalled());
    int keptCount = secondaries.size();
    for (FollowerStream stream : membership.getStreams()) {
      if (!membership.isInSync(stream) && prepareJoin(stream, blocked)) {
        secondaries.add(stream);
      }
    }
    int joinCount = secondaries.size() - keptCount;
    int evictionCount = membership.getConfig().inSync().size() - 1 - keptCount;
    if (joinCount + evictionCount > 0 && !secondaries.isEmpty()) {
      context.counters.add(Counters.Event.JOINS_PROPOSED, joinCount);
      context.counters.add(Counters.Event.EVICTIONS_PROPOSED, evictionCount);
      List<Member> inSync = new ArrayList<>(List.of(context.self));
      secondaries.forEach(stream -> inSync.add(stream.getMember()));
      awaitedLearner = null;
      membership.submitProposal(context.self, inSync, log.getLastIndex());
    } else if (extensionDue && !membership.needsReplacement()) {
      membership.submitProposal(context.self, membership.getConfig().inSync(), log.getLastIndex());
    }
  }

  private boolean isSettled() {
    for (FollowerStream stream : membership.getStreams()) {
      if (!membership.isInSync(stream) || !isFit(stream)) {
        return false;
      }
    }
    return membership.getConfig().handoverTarget() == PartitionConfig.NO_NODE;
  }

  private static boolean isFit(FollowerStream stream) {
    return stream.getLink().isHealthy() && !stream.isDivergent();
  }

  private boolean proposeHandover(List<FollowerStream> secondaries) {
    PartitionConfig config = membership.getConfig();
    // The successor skips the wait of R4, so this primary's own wait must be over.
    List<FollowerStream> candidates =
        secondaries.stream()
            .filter(stream -> stream.getLink().isUp())
            .filter(stream -> stream.getSyncedIndex() >= primary.getEpochStartIndex())
            .filter(
                stream ->
                    primary.shouldHandOver()
                        || stream.getMember().nodeId() == config.handoverTarget())
            .toList();
    if (candidates.isEmpty()) {
      return false;
    }
    List<Member> inSync = new ArrayList<>(config.inSync());
    // A stopping node stays listed, so that stopping a whole cluster leaves three copies for R7.
    if (primary.shouldHandOver()
        && !context.health.isStopping()
        && secondaries.size() >= PartitionConfig.MIN_IN_SYNC) {
      inSync.remove(context.self);
    }
    context.counters.increment(Counters.Event.HANDOVERS_PROPOSED);
    membership.submitProposal(
        candidates.get(context.loop.getRandom().nextInt(candidates.size())).getMember(),
        inSync,
        log.getLastIndex());
    primary.stopServing();
    return true;
  }

  /**
   * Returns whether the learner may be proposed now. Otherwise it takes the next step towards that.
   */
  private boolean prepareJoin(FollowerStream learner, boolean blocked) {
    Acknowledgement acknowledgement = learner.getLastAcknowledgement();
    if (acknowledgement == null || !learner.isStreaming()) {
      return false;
    }
    if (learner.isDivergent()) {
      learner.orderDiscard();
      return false;
    }
    boolean complete =
        learner.getLink().isHealthy()
            && learner.getLink().isUp()
            && acknowledgement.status() == Acknowledgement.Status.SYNCED;
    if (learner.getLink().isSuspected()
        || !(complete || blocked)
        || acknowledgement.epoch() != membership.getConfig().epoch()
        || learner.getSyncedIndex() < primary.getEpochStartIndex()) {
      return false;
    }
    if (!learner.hasJoinableTime()) {
      learner.requestClockSample();
      return false;
    }
    if (learner.getSyncedIndex() >= log.getCommitIndex()) {
      return true;
    }
    if (context.health.getRunningNanos() - holdStartRunningNanos >= JOIN_HOLD_INTERVAL_NANOS) {
      holdStartRunningNanos = context.health.getRunningNanos();
      awaitedLearner = learner;
    }
    return false;
  }
}
