package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the managers' handling of old disks (R17). */
final class ManagerVariants {
  private static final String RECOVERY = "server.raft.StartupRecovery";
  private static final String PARTICIPANT = "server.raft.GroupParticipant";
  private static final String REPLICA = "server.raft.RaftReplica";
  private static final String GROUP_TEST = "server.raft.StartupRecoveryTest.";
  private static final String REPORTS_TEST = "server.raft.ColdStartReportsTest.";
  private static final String ROLLBACK_AFTER_RECOVERY_TEST =
      "ManagerRecoveryTest.waitsForItsPeersAfterRollbackToTheRecoveredStore";
  private static final String FORK_TEST = "server.raft.ForkedLeaderTest.";
  private static final String APPEND_CONDITION = "rpc.getTerm() >= state.term() && rpc.hasAppend()";
  private static final String BARRIER_CHECK =
      "store.checkLeaderPosition(GroupMember.decode(envelope.getSender()), result.getPosition());";

  private ManagerVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Starting manager votes at once",
                GROUP_TEST + "waitsForTheOnlyIntactCopyBesideAnOldOne")
            .replaceSource(
                RECOVERY,
                "private RaftProto.@Nullable Position voteFloor;",
                "private RaftProto.Position voteFloor = RaftProto.Position.getDefaultInstance();"),
        new BrokenVariant(
                "Barrier records no vote",
                GROUP_TEST + "recordsAVoteForTheLeaderThatCommittedTheBarrier")
            .replaceSource(
                PARTICIPANT,
                "store.recordElection(result.getPosition().getTerm(), envelope.getSender());",
                ""),
        new BrokenVariant(
                "Cold start does not wait for every voter",
                GROUP_TEST + "waitsForTheFifthReportAfterTwoRollbacks")
            .replaceSource(
                RECOVERY,
                "!listAwaitedMembers(reports).isEmpty()",
                "listAwaitedMembers(reports).size() > 1"),
        new BrokenVariant(
                "Empty manager stands in for a store",
                GROUP_TEST + "countsNoReportFromAnEmptyManagerAtAReplacedAddress")
            .replaceSource(
                RECOVERY, "!isEmpty(entry) && isFrom(entry, member)", "isFrom(entry, member)"),
        new BrokenVariant(
                "Reports of a majority suffice",
                GROUP_TEST + "waitsForTheOnlyIntactCopyBesideAnOldOne")
            .replaceSource(RECOVERY, "|| !listAwaitedMembers(reports).isEmpty()", ""),
        new BrokenVariant(
                "Barrier of a longer history is obeyed",
                GROUP_TEST + "haltsAtTheBarrierOfALongerHistoryThatReplacesIt")
            .replaceSource(PARTICIPANT, "result.hasComparedPosition()", "false"),
        new BrokenVariant(
                "Only the last membership reports",
                REPORTS_TEST + "waitsForThePreviousMembershipWhileTheLastMayBeUncommitted")
            .replaceSource(RECOVERY, "lastCommitted ? lastOnly : memberships", "lastOnly"),
        new BrokenVariant(
                "Two voters start without their learner",
                REPORTS_TEST + "waitsForTheLearnerOfTwoVoters")
            .replaceSource(RECOVERY, "membership.getVotersCount() > 2", "true"),
        new BrokenVariant(
                "Minority of stores starts", REPORTS_TEST + "waitsForAMajorityOfVotersWithAStore")
            .replaceSource(RECOVERY, "newestVoters.size() == majority &&", ""),
        new BrokenVariant(
                "Cold start raises no term",
                GROUP_TEST + "fencesAPausedLeaderThatHoldsAForgottenAcknowledgement")
            .replaceSource(RECOVERY, "return fenceTerm;", "return 0;")
            .replaceSource(RECOVERY, ">= fenceTerm", ">= 0"),
        new BrokenVariant(
                "Cold starter votes below the floor",
                GROUP_TEST + "refusesToElectARunningManagerBelowTheVoteFloor")
            .replaceSource(RECOVERY, "isCaughtUp(candidatePosition)", "true"),
        new BrokenVariant(
                "Barrier permits no vote before the append",
                GROUP_TEST + "electsALeaderAfterAWipeBetweenABarrierAndItsAppend")
            .replaceSource(
                RECOVERY,
                "isCaughtUp(candidatePosition)",
                "isAtLeast(candidatePosition, voteFloor)"),
        new BrokenVariant(
                "Vote request survives a restart",
                GROUP_TEST + "refusesAVoteRequestFromBeforeTheRestartOfAnotherVoter")
            .replaceSource(PARTICIPANT, "&& !staleCandidacy", ""),
        new BrokenVariant(
                "Half of the voters commit", GROUP_TEST + "commitsNothingOnHalfOfFourVoters")
            .replaceSource(REPLICA, "voterCount % 2 == 1 || voterCount == 2", "true"),
        new BrokenVariant(
                "Replaced manager reports as empty",
                GROUP_TEST + "countsNoReportFromAReplacedManager")
            .replaceSource(PARTICIPANT, "result.getReplaced() && store != null", "false"),
        new BrokenVariant(
                "Replaced voter leaves before its successor votes",
                GROUP_TEST + "keepsAReplacedVoterUntilItsSuccessorVotes")
            .replaceSource(
                "server.raft.GroupSupervisor", "voters.size() > addresses.size()", "true"),
        new BrokenVariant(
                "Follower overwrites committed entries",
                GROUP_TEST + "keepsTheLastCopyOfEntriesThatTheOtherManagersLost")
            .replaceSource(REPLICA, APPEND_CONDITION, "false")
            .replaceSource(PARTICIPANT, "result.hasComparedPosition()", "false"),
        new BrokenVariant("Append is not compared", FORK_TEST + "haltsAtAnAppend")
            .replaceSource(REPLICA, APPEND_CONDITION, "false"),
        new BrokenVariant(
                "Barrier's position is not compared", FORK_TEST + "haltsAtABarrierThatRemovesIt")
            .replaceSource(PARTICIPANT, BARRIER_CHECK, ""),
        new BrokenVariant("Recovered store starts alone", ROLLBACK_AFTER_RECOVERY_TEST)
            .replaceSource("server.raft.StoreRecovery", "RaftGroupMembers.MAX_LEARNER_COUNT", "0"),
        new BrokenVariant("Sole voter runs on an old store", ROLLBACK_AFTER_RECOVERY_TEST)
            .replaceSource(PARTICIPANT, "isSoleVoter(store) &&", "false &&"),
        new BrokenVariant(
                "Barrier of another history deletes a store",
                "ManagerRecoveryTest.keepsStoreWithCommittedEntriesThatTheRecoveredGroupLacks")
            .replaceSource(PARTICIPANT, BARRIER_CHECK, "")
            .replaceSource(PARTICIPANT, "result.hasComparedPosition()", "false"),
        new BrokenVariant(
                "Node's map is checked by version only",
                "core.manager.MapHistoryTest.haltsWhenANewHistoryHasReachedTheVersionOfARestartedNode")
            .replaceSource(
                "core.manager.cluster.LeaderHistory", "record.getLeaderId() == leaderId", "true"));
  }
}
