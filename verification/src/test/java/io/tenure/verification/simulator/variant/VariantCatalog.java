package io.tenure.verification.simulator.variant;

import java.util.List;
import java.util.stream.Stream;

/** The deliberate defects, each with the scenario that must catch it. */
final class VariantCatalog {
  private static final String PRIMARY = "core.replication.Primary";
  private static final String SECONDARY = "core.replication.Secondary";
  private static final String REPLICA = "core.replication.Replica";
  private static final String MEMBERSHIP = "core.replication.Membership";
  private static final String POLICY = "core.replication.MembershipPolicy";
  private static final String CONFIG_RULES = "core.manager.cluster.ConfigRules";
  private static final String PROMOTION_RULES = "core.manager.cluster.PromotionRules";

  private VariantCatalog() {}

  static List<BrokenVariant> listVariants() {
    return Stream.of(
            listPromiseVariants(),
            listCommitVariants(),
            listJoinVariants(),
            listFencingVariants(),
            listRestartVariants())
        .flatMap(List::stream)
        .toList();
  }

  private static List<BrokenVariant> listPromiseVariants() {
    return List.of(
        new BrokenVariant(
                "Secondary acknowledges before its sync",
                "EvictionTest.evictsSecondaryThatAnswersHeartbeatsButCannotSync")
            .replaceSource(
                SECONDARY, "Math.min(matchedIndex, log.getSyncedIndex())", "matchedIndex")
            .replaceSource(SECONDARY, "&& endIndex <= lastIndexBefore", ""),
        new BrokenVariant(
                "Primary commits before its own sync",
                "EvictionTest.evictsNobodyAndExpiresNoLeaseWhenPrimaryCannotSync")
            .replaceSource(
                PRIMARY, "Math.min(log.getSyncedIndex(),", "Math.min(log.getLastIndex(),"),
        new BrokenVariant(
                "Feed delivers uncommitted records",
                "FeedResumptionTest.resumes60ReadersAfterDivergentTailsAndOnRebuiltReplica")
            .replaceSource(REPLICA, "private final Replicas.Listener", "final Replicas.Listener")
            .replaceSource(
                PRIMARY,
                "log.appendRecord(record);",
                "log.appendRecord(record); if (serving)"
                    + " replica.listener.onCommitted(log.getPartition(), record);")
            .replaceSource(
                REPLICA,
                "listener.onCommitted(",
                "if (primary == null || !primary.isServing()) listener.onCommitted("),
        new BrokenVariant(
                "New primary skips the read lease wait",
                "FencingRulesTest.startsEpochOnlyAfterReadLeaseOfOldPrimary")
            .replaceSource(REPLICA, "config.handedOver() ? 0 : grantedLeaseEndNanos", "0"),
        new BrokenVariant(
                "Primary reads without a lease",
                "FailoverTest.givesNoStaleAnswerWhenDeposedPrimaryResumes")
            .replaceSource("core.replication.ReplyQueue", "return leased;", "return true;"),
        new BrokenVariant(
                "Relay answers later gets with an earlier response",
                "GetRelayTest.answersNoGetWithResponseThatWasReadBeforeIt")
            .replaceSource(
                "core.node.GetRelay",
                "answerCalls(group, group.forwardedCount,",
                "answerCalls(group, group.calls.size(),"),
        new BrokenVariant(
                "Retries are not deduplicated",
                "LockContentionTest.returnsOriginalGrantWhenReplyIsLostWithPrimary")
            .replaceSource(
                "core.state.WriteAdmission", "if (committedResult != null)", "if (false)"),
        new BrokenVariant(
                "Failover restarts lease periods",
                "FailoverTest.expiresLockOfDeadHolderOnTimeThroughThreeFailovers")
            .replaceSource(
                PRIMARY,
                "log.getTimeBoundMicros(startNanos)",
                "log.getLastIndex() > log.getTailBaseIndex() ?"
                    + " log.getRecord(log.getLastIndex()).getTimeMicros() :"
                    + " log.getState().getAppliedTimeMicros()")
            .replaceSource(PRIMARY, "acknowledgement.timeMicros()", "0"),
        new BrokenVariant(
                "Failover advances the partition clock",
                "FailoverTest.expiresLockOfDeadHolderOnTimeThroughThreeFailovers")
            .replaceSource(
                PRIMARY,
                "log.getTimeBoundMicros(startNanos)",
                "log.getTimeBoundMicros(startNanos) + 50_000"),
        new BrokenVariant(
                "Client deadline ignores clock drift",
                "LockContentionTest.notifiesIsolatedHolderBeforeContenderIsGranted")
            .replaceSource(
                "client.internal.LeaseRenewer",
                "Limits.discountDrift(periodNanos)",
                "periodNanos"));
  }

  private static List<BrokenVariant> listCommitVariants() {
    return List.of(
        new BrokenVariant(
                "Commit ignores proposed members",
                "CommitRulesTest.waitsForProposedMemberBeforeSeeingItsAdmission")
            .replaceSource(MEMBERSHIP, "members.addAll(proposal.inSync());", ""),
        new BrokenVariant(
                "Commit ignores a member's old incarnation",
                "CommitRulesTest.waitsForOldIncarnationWhileItsReplacementIsPending")
            .replaceSource(
                MEMBERSHIP,
                "< members.size()",
                "< members.stream().map(Member::nodeId).distinct().count()"),
        new BrokenVariant(
                "Inherited records commit before the epoch start",
                "CommitRulesTest.commitsInheritedRecordOnlyWithEpochStartRecord")
            .replaceSource(PRIMARY, "if (syncedIndex >= epochStartIndex)", "if (true)"),
        new BrokenVariant(
                "Primary replaces its pending proposal",
                "CommitRulesTest.makesNoSecondProposalInOneEpoch")
            .replaceSource(POLICY, "membership.hasPendingProposal()", "membership.isHandingOver()"),
        new BrokenVariant(
                "Refused proposal keeps the epoch",
                "CommitRulesTest.raisesEpochWhenProposedLearnerHasRestartedAgain")
            .replaceSource(CONFIG_RULES, "state.putConfig(builder.build());", ""),
        new BrokenVariant(
                "Manager accepts a superseded proposer",
                "CommitRulesTest.keepsOnlyCopyOfWriteDespiteProposalOfWipedPrimary")
            .replaceSource(CONFIG_RULES, "|| !state.isCurrent(proposer)", ""));
  }

  private static List<BrokenVariant> listJoinVariants() {
    return List.of(
        new BrokenVariant(
                "Learner joins without the epoch-start record",
                "JoinRulesTest.proposesLearnerOnlyAfterItSyncsEpochStartRecord")
            .replaceSource(
                POLICY, "|| learner.getSyncedIndex() < primary.getEpochStartIndex()", ""),
        new BrokenVariant(
                "Restarted member rejoins on its old acknowledgements",
                "JoinRulesTest.creditsNoAcknowledgementToLaterIncarnation")
            .replaceSource(
                POLICY,
                "prepareJoin(stream, blocked)",
                "(membership.getConfig().findInSync(stream.getMember().nodeId()) != null ||"
                    + " prepareJoin(stream, blocked))"),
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
                "JoinRulesTest.ignoresDeleteOrderOlderThanEpochOfAppend")
            .replaceSource(REPLICA, "orderEpoch < highestEpoch ||", ""),
        new BrokenVariant(
                "Learner progress survives an epoch change",
                "JoinRulesTest.discardsLearnerProgressFromEarlierEpoch")
            .replaceSource(MEMBERSHIP, "stream.restart();", "")
            .replaceSource(
                POLICY, "|| acknowledgement.epoch() != membership.getConfig().epoch()", ""),
        new BrokenVariant(
                "Snapshot discards a longer log",
                "JoinRulesTest.keepsAcknowledgedRecordsWhenOlderSnapshotArrives")
            .replaceSource(
                "core.replication.ReplicaRebuild", "log.containsPosition(position)", "false"));
  }

  private static List<BrokenVariant> listFencingVariants() {
    return List.of(
        new BrokenVariant(
                "Promotion ignores the incarnation",
                "FencingRulesTest.promotesNeitherIncarnationOfRolledBackMember")
            .replaceSource(
                PROMOTION_RULES,
                "bestCost && state.isHealthy(member)",
                "bestCost && state.isUp(member.nodeId())"),
        new BrokenVariant(
                "Replica fences by its map only",
                "FencingRulesTest.rejectsOldPrimaryBeforeMapNamesNewOne")
            .replaceSource(
                REPLICA,
                "append.primaryEpoch() < highestPrimaryEpoch",
                "context.map.findConfig(partition) instanceof PartitionConfig known &&"
                    + " append.primaryEpoch() < known.primaryEpoch()"),
        new BrokenVariant(
                "Replica truncates to the primary's length",
                "FencingRulesTest.truncatesOnlyAtConflictingRecord")
            .replaceSource(
                SECONDARY,
                "matchedIndex = endIndex;",
                """
                matchedIndex = endIndex;
                var writer = new io.tenure.runtime.ByteWriter();
                LogRecord.writeHeader(writer, LogRecord.Kind.SCRUB, endIndex + 1, 1 << 30, 0);
                if (endIndex >= log.getCommitIndex()) {
                  log.truncateOnConflict(new LogRecord(writer.toByteArray()));
                }
                """),
        new BrokenVariant(
                "Replica accepts a stale promotion",
                "FencingRulesTest.ignoresPromotionBelowPrimaryEpochOfAppend")
            .replaceSource(REPLICA, "&& config.primaryEpoch() == highestPrimaryEpoch", ""));
  }

  private static List<BrokenVariant> listRestartVariants() {
    return List.of(
        new BrokenVariant("One report suffices", "RestartRulesTest.promotesNobodyFromOneReport")
            .replaceSource(
                PROMOTION_RULES, "positions.size() < MIN_REPORT_COUNT", "positions.isEmpty()")
            .replaceSource(
                "core.manager.leader.PartitionRecovery", "< PromotionRules.MIN_REPORT_COUNT", "< 1")
            .replaceSource(
                "core.manager.leader.PartitionRecovery",
                ">= PromotionRules.MIN_REPORT_COUNT",
                ">= 1"),
        new BrokenVariant(
                "Reports from outside the in-sync set count",
                "RestartRulesTest.countsNoReportFromOutsideInSyncSet")
            .replaceSource(
                PROMOTION_RULES,
                "state.isIntact(config, nodeId)",
                "(config.findInSync(nodeId) == null || state.isIntact(config, nodeId))")
            .replaceSource(
                PROMOTION_RULES,
                "highest.equals(positions.get(member))",
                "highest.equals(positions.get(member)) && config.findInSync(member.nodeId()) !="
                    + " null"),
        new BrokenVariant(
                "Report survives its sender's restart",
                "RestartRulesTest.discardsReportWhenItsSenderRestarts")
            .replaceSource(
                PROMOTION_RULES,
                "&& state.isCurrent(ManagerMessages.toMember(report.getSender()))",
                ""),
        new BrokenVariant(
                "Report survives an epoch change",
                "RestartRulesTest.discardsReportWhenEpochChanges")
            .replaceSource(PROMOTION_RULES, "&& report.getEpoch() == config.epoch()", ""),
        new BrokenVariant(
                "Report names the highest known epoch",
                "RestartRulesTest.reportsEpochOfLastRecordAndNotHighestKnownEpoch")
            .replaceSource(
                "core.manager.link.NetworkManagerLink",
                "position.primaryEpoch()",
                "config.primaryEpoch()"),
        new BrokenVariant(
                "Wiped member counts as intact",
                "RestartRulesTest.countsNoReportFromWipedMemberThatHasRecordsAgain")
            .replaceSource(
                PROMOTION_RULES,
                "state.isIntact(config, nodeId)",
                "config.findInSync(nodeId) != null"));
  }
}
