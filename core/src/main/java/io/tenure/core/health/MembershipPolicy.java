package io.tenure.core.health;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.Membership;
import io.tenure.core.replication.MembershipAdvisor;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a primary should evict, admit or hand over. */
final class MembershipPolicy implements MembershipAdvisor {
  /**
   * How long commits wait for a learner that is nearly caught up, so that it can reach the commit
   * index of a busy partition.
   */
  private static final long JOIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long JOIN_HOLD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext node;
  private final HealthMonitor health;
  private final RunningClock clock;
  private final Primary primary;

  private final Membership membership;
  private final LagDetector lagDetector;
  private @Nullable FollowerStream awaitedLearner;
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
    if (awaitedLearner != null && clock.getNanos() - holdStartRunningNanos >= JOIN_HOLD_NANOS) {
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
    if (joinCount + evictionCount > 0 && membership.proposeSecondaries(secondaries)) {
      node.counters().add(Counters.Event.JOINS_PROPOSED, joinCount);
      node.counters().add(Counters.Event.EVICTIONS_PROPOSED, evictionCount);
      awaitedLearner = null;
    }
  }

  private boolean shouldHandOver() {
    return health.getLocalHealth().shouldHandOver() || primary.isDivergent();
  }

  private boolean isSettled() {
    for (FollowerStream stream : membership.getStreams()) {
      if (!membership.isInSync(stream) || !isFit(stream)) {
        return false;
      }
    }
    return membership.getConfig().handoverTarget() == PartitionConfig.NO_NODE;
  }

  private boolean isFit(FollowerStream stream) {
    return health.getPeerHealth(stream).isHealthy() && !stream.isDivergent();
  }

  private boolean proposeHandover(List<FollowerStream> secondaries) {
    PartitionConfig config = membership.getConfig();

    List<FollowerStream> candidates =
        secondaries.stream()
            .filter(stream -> health.getPeerHealth(stream).getLink().isUp())
            .filter(membership::canTakeOver)
            .filter(
                stream ->
                    shouldHandOver() || stream.getMember().nodeId() == config.handoverTarget())
            .toList();
    if (candidates.isEmpty()) {
      return false;
    }
    // A stopping node stays listed, so that stopping a whole cluster leaves three copies for R7.
    boolean leaves =
        shouldHandOver()
            && !health.getLocalHealth().isStopping()
            && secondaries.size() >= PartitionConfig.MIN_IN_SYNC;
    FollowerStream successor = candidates.get(node.loop().getRandom().nextInt(candidates.size()));
    if (!membership.proposeHandover(successor, leaves)) {
      return false;
    }
    node.counters().increment(Counters.Event.HANDOVERS_PROPOSED);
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
    PeerHealth peer = health.getPeerHealth(learner);
    boolean complete =
        peer.isHealthy()
            && peer.getLink().isUp()
            && acknowledgement.status() == Acknowledgement.Status.SYNCED;
    if (peer.getLink().isSuspected() || !(complete || blocked)) {
      return false;
    }
    Membership.JoinObstacle obstacle = membership.findJoinObstacle(learner);
    if (obstacle == Membership.JoinObstacle.TIME) {
      learner.requestClockSample();
    } else if (obstacle == Membership.JoinObstacle.COMMIT_INDEX
        && clock.getNanos() - holdStartRunningNanos >= JOIN_HOLD_INTERVAL_NANOS) {
      holdStartRunningNanos = clock.getNanos();
      awaitedLearner = learner;
    }
    return obstacle == Membership.JoinObstacle.NONE;
  }
}
