package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the joining of learners (R3, R6). */
final class JoinVariants {
  private static final String REPLICA = "core.replication.Replica";
  private static final String MEMBERSHIP = "core.replication.Membership";
  private static final String POLICY = "core.health.MembershipPolicy";

  private JoinVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Learner joins without the epoch-start record",
                "JoinRulesTest.proposesLearnerOnlyAfterItSyncsEpochStartRecord")
            .replaceSource(
                MEMBERSHIP, "|| learner.getSyncedIndex() < primary.getEpochStartIndex()", "")
            .replaceSource(
                "core.replication.FollowerClock",
                "&& acknowledgement.index() >= primary.getEpochStartIndex()",
                ""),
        new BrokenVariant(
                "Restarted member rejoins on its old acknowledgements",
                "JoinRulesTest.creditsNoAcknowledgementToLaterIncarnation")
            .replaceSource(
                POLICY,
                "&& prepareJoin(",
                "&& membership.getConfig().findInSync(stream.getMember().nodeId()) != null ||"
                    + " !membership.isInSync(stream) && prepareJoin(")
            .replaceSource(
                MEMBERSHIP,
                "!isInSync(stream) && findJoinObstacle(stream)",
                "!isListed(stream.getMember().nodeId()) && findJoinObstacle(stream)"),
        new BrokenVariant(
                "Learner receives only committed records",
                "JoinRulesTest.replacesFailedMemberByLearnerWhileCommitsAreStalled")
            .replaceSource(
                "core.replication.FollowerStream",
                "&& link.isWritable()",
                "&& link.isWritable() && (primary.getMembership().isInSync(this) ||"
                    + " sentPosition.index() < log.getCommitIndex())"),
        new BrokenVariant(
                "Replica obeys a stale delete order",
                "Level2JoinRulesTest.ignoresDeleteOrderOlderThanEpochOfAppend")
            .replaceSource(REPLICA, "orderEpoch < highestEpoch ||", ""),
        new BrokenVariant(
                "Learner progress survives an epoch change",
                "Level2JoinRulesTest.discardsLearnerProgressFromEarlierEpoch")
            .replaceSource(MEMBERSHIP, "stream.restart();", "")
            .replaceSource(MEMBERSHIP, "|| acknowledgement.epoch() != config.epoch()", "")
            .replaceSource(
                "core.replication.FollowerClock", "|| !followsCommitOrders(acknowledgement)", ""),
        new BrokenVariant(
                "Snapshot discards a longer log",
                "JoinRulesTest.keepsAcknowledgedRecordsWhenOlderSnapshotArrives")
            .replaceSource(
                "core.rebuild.ReplicaRebuild", "log.containsPosition(position)", "false"));
  }
}
