package io.tenure.core.health;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.peer.PeerDelay;
import io.tenure.core.peer.PeerLink;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.Membership;
import io.tenure.core.replication.MembershipAdvisor;
import io.tenure.core.replication.Primary;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a primary should evict, admit or hand over. */
final class MembershipPolicy implements MembershipAdvisor {
  /**
   * How long commits wait for a learner that is nearly caught up, so that it can reach the commit
   * index of a busy partition. Two of the learner's round trips are added, up to the maximum: one
   * to reach that index, and one for a replacement of its time that may start meanwhile (R11).
   */
  private static final long JOIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long MAX_JOIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long JOIN_HOLD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How urgently the partition needs a learner. */
  private enum Need {
    NONE,
    /** Its secondaries are overdue, so a suppressed or new learner will do. */
    URGENT,
    /** It refuses puts because a member is full, so such a learner joins without the history. */
    SPACE,
    /** R3 blocks it, so a learner joins before it has copied the history. */
    BLOCKED
  }

  private final NodeContext node;
  private final HealthMonitor health;
  private final RunningClock clock;
  private final Primary primary;

  private final Membership membership;
  private final LagDetector lagDetector;
  private @Nullable FollowerStream awaitedLearner;
  private long holdNanos;
  private long holdStartRunningNanos = -JOIN_HOLD_INTERVAL_NANOS;

  MembershipPolicy(
      NodeContext node,
      HealthMonitor health,
      RunningClock clock,
      Primary primary,
      LagDetector lagDetector) {
    this.node = node;
    this.health = health;
    this.clock = clock;
    this.primary = primary;
    this.membership = primary.getMembership();
    this.lagDetector = lagDetector;
  }

  @Override
  public long getCommitLimit() {
    if (awaitedLearner != null && clock.getNanos() - holdStartRunningNanos >= holdNanos) {
      awaitedLearner = null;
    }
    return awaitedLearner == null ? Long.MAX_VALUE : awaitedLearner.getSyncedIndex();
  }

  @Override
  public void detectLag() {
    lagDetector.detectLag();
  }

  @Override
  public void reviewMembership() {
    if (membership.hasPendingProposal() || (isSettled() && !shouldHandOver())) {
      return;
    }
    List<FollowerStream> responsive = new ArrayList<>();
    List<FollowerStream> secondaries = new ArrayList<>();
    for (FollowerStream stream : membership.getStreams()) {
      PeerHealth peer = health.getPeerHealth(stream);
      if (membership.isInSync(stream) && peer.isResponsive() && !stream.isDivergent()) {
        responsive.add(stream);
        if ((peer.canStayInSync() && !mustLeaveForSpace(stream)) || isNeededForSpace(stream)) {
          secondaries.add(stream);
        }
      }
    }
    if (!awaitsJoinForSpace() && proposeHandover(secondaries, responsive)) {
      return;
    }
    List<FollowerStream> remote = responsive.stream().filter(membership::isOnOtherHost).toList();
    Need need =
        !remote.isEmpty()
            ? Need.NONE
            : membership.needsReplacement() || primary.isStalled() ? Need.BLOCKED : Need.URGENT;
    int joinCount = 0;
    for (FollowerStream stream : membership.getStreams()) {
      Need learnerNeed = membership.isOnOtherHost(stream) ? need : Need.NONE;
      if (!membership.isInSync(stream)
          && (secondaries.size() + 1 < ClusterSettings.REPLICA_COUNT || mayJoinAsSurplus(stream))
          && prepareJoin(
              stream,
              learnerNeed != Need.BLOCKED && isNeededForSpace(stream) ? Need.SPACE : learnerNeed)) {
        secondaries.add(stream);
        joinCount++;
      }
    }
    if (!remote.isEmpty() && secondaries.stream().noneMatch(membership::isOnOtherHost)) {
      // R3 needs one secondary on another host, and a slow one is better than a stuck one.
      secondaries.add(remote.getFirst());
    }
    if (secondaries.isEmpty() && !primary.isDivergent()) {
      // A damaged secondary's log is sound, so it keeps the floor while another one is rebuilt.
      Arrays.stream(membership.getRequiredStreams())
          .filter(stream -> health.getPeerHealth(stream).isResponsive() && !stream.isOutvoted())
          .findFirst()
          .ifPresent(secondaries::add);
    }
    int evictionCount = membership.getConfig().inSync().size() - 1 + joinCount - secondaries.size();
    if (joinCount + evictionCount > 0 && membership.proposeSecondaries(secondaries)) {
      node.counters().add(Counters.Event.JOINS_PROPOSED, joinCount);
      node.counters().add(Counters.Event.EVICTIONS_PROPOSED, evictionCount);
      awaitedLearner = null;
    }
  }

  /** Returns whether {@code learner} may be a fourth member, which completes a move. */
  private boolean mayJoinAsSurplus(FollowerStream learner) {
    return learner.isDivergent()
        || isNeededForSpace(learner)
        || membership.needsReplacement()
        || (learner.getLastAcknowledgement() != null && membership.confirmMembersAgree(learner));
  }

  /** A successor would refuse puts until it had heard from the learner. */
  private boolean awaitsJoinForSpace() {
    for (FollowerStream stream : membership.getStreams()) {
      if (!membership.isInSync(stream)
          && membership.isCaughtUp(stream)
          && isNeededForSpace(stream)) {
        return !cannotServe();
      }
    }
    return false;
  }

  /** Returns whether puts would be refused without {@code follower} (R16), even if it is slow. */
  private boolean isNeededForSpace(FollowerStream follower) {
    int memberCount = health.getLocalHealth().isDiskNearlyFull() ? 0 : 1;
    boolean hasFullMember = memberCount == 0;
    for (FollowerStream stream : membership.getRequiredStreams()) {
      if (health.getPeerHealth(stream).getLink().isDiskNearlyFull()) {
        hasFullMember = true;
      } else if (!stream.equals(follower)) {
        memberCount++;
      }
    }
    return hasFullMember
        && memberCount < PartitionConfig.MIN_IN_SYNC
        && !health.getPeerHealth(follower).getLink().isDiskNearlyFull();
  }

  /**
   * Returns whether puts would spend the rest of the reserve of {@code follower}, which its other
   * partitions need for deletes and renewals (R16). As a learner it stops storing them.
   */
  private boolean mustLeaveForSpace(FollowerStream follower) {
    if (!health.getPeerHealth(follower).getLink().isReserveLow()
        || health.getLocalHealth().isDiskNearlyFull()) {
      return false;
    }
    for (FollowerStream stream : membership.getStreams()) {
      PeerHealth peer = health.getPeerHealth(stream);
      if (membership.isInSync(stream)
          && peer.isResponsive()
          && !stream.isDivergent()
          && !peer.getLink().isDiskNearlyFull()) {
        return true;
      }
    }
    return false;
  }

  private boolean shouldHandOver() {
    LocalHealth local = health.getLocalHealth();
    return cannotServe() || local.isSuppressed() || local.isDiskNearlyFull();
  }

  /** Returns whether even a slow or full successor would serve better. */
  private boolean cannotServe() {
    LocalHealth local = health.getLocalHealth();
    return local.isStopping() || local.isOverdue() || primary.isDivergent();
  }

  private boolean isSettled() {
    for (FollowerStream stream : membership.getStreams()) {
      if (!membership.isInSync(stream)
          || !health.getPeerHealth(stream).canStayInSync()
          || mustLeaveForSpace(stream)
          || stream.isDivergent()) {
        return false;
      }
    }
    return membership.getConfig().handoverTarget() == PartitionConfig.NO_NODE;
  }

  /** A successor that cannot reach this node would stall if it had no other secondary. */
  private boolean acceptsPrimaries(FollowerStream stream) {
    PeerLink link = health.getPeerHealth(stream).getLink();
    return !link.isDiskNearlyFull()
        && !link.getNodeInfo().suppressed()
        && (link.hasInboundConnection()
            || membership.getConfig().inSync().size() > PartitionConfig.MIN_IN_SYNC);
  }

  private boolean proposeHandover(List<FollowerStream> fit, List<FollowerStream> responsive) {
    int targetId = membership.getConfig().handoverTarget();
    List<FollowerStream> candidates =
        fit.stream()
            .filter(stream -> shouldHandOver() || stream.getMember().nodeId() == targetId)
            .filter(stream -> canTakeOver(stream) && acceptsPrimaries(stream))
            .toList();
    if (candidates.isEmpty() && cannotServe()) {
      candidates = responsive.stream().filter(this::canTakeOver).toList();
    }
    if (candidates.isEmpty()) {
      return false;
    }
    LocalHealth local = health.getLocalHealth();
    // A stopping node stays listed, so that stopping a whole cluster leaves three copies for R7.
    boolean leaves =
        cannotServe()
            && !local.isStopping()
            && membership.reachesFloor(fit.stream().map(FollowerStream::getMember).toList());
    FollowerStream successor = candidates.get(node.loop().getRandom().nextInt(candidates.size()));
    if (!membership.proposeHandover(successor, leaves)) {
      return false;
    }
    node.counters().increment(Counters.Event.HANDOVERS_PROPOSED);
    return true;
  }

  private boolean canTakeOver(FollowerStream stream) {
    PeerHealth peer = health.getPeerHealth(stream);
    return peer.isAnswering() && peer.getLink().isUp() && membership.canTakeOver(stream);
  }

  /**
   * Returns whether the learner may be proposed now. Otherwise it takes the next step towards that.
   */
  private boolean prepareJoin(FollowerStream learner, Need need) {
    if (learner.getLastAcknowledgement() == null) {
      return false;
    }
    if (learner.isDivergent()) {
      if (membership.canDiscard(learner)) {
        learner.orderDiscard();
        return false;
      }
      if (learner.isOutvoted() || need != Need.BLOCKED) {
        return false;
      }
    }
    if (!learner.isStreaming() || mustLeaveForSpace(learner)) {
      return false;
    }
    PeerHealth peer = health.getPeerHealth(learner);
    boolean complete =
        (need == Need.NONE ? peer.hasPassedProbation() : peer.isAnswering())
            && peer.getLink().isUp()
            && (need == Need.SPACE
                ? membership.isCaughtUp(learner)
                : membership.isComplete(learner));
    if (peer.getLink().isSuspected() || !(complete || need == Need.BLOCKED)) {
      return false;
    }
    Membership.JoinObstacle obstacle = membership.findJoinObstacle(learner);
    if ((obstacle == Membership.JoinObstacle.COMMIT_INDEX
            || obstacle == Membership.JoinObstacle.OLD_ANSWER)
        && clock.getNanos() - holdStartRunningNanos >= JOIN_HOLD_INTERVAL_NANOS) {
      PeerDelay delay = peer.getLink().getDelay();
      holdStartRunningNanos = clock.getNanos();
      holdNanos =
          Math.min(
              MAX_JOIN_HOLD_NANOS,
              JOIN_HOLD_NANOS + 2 * (delay.getMinRoundTripNanos() + delay.getAverageNanos()));
      awaitedLearner = learner;
      learner.requestAcknowledgement(); // A write that sets a TTL may have left no record.
    } else if (obstacle == Membership.JoinObstacle.TIME
        || obstacle == Membership.JoinObstacle.OLD_ANSWER) {
      learner.requestClockSample();
    }
    return obstacle == Membership.JoinObstacle.NONE;
  }
}
