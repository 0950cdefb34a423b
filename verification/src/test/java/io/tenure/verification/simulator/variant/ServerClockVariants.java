package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the partition clock (R11) and in the use of read leases (R21). */
final class ServerClockVariants {
  private static final String SECONDARY = "core.replication.Secondary";
  private static final String SECONDARY_CLOCK = "core.replication.SecondaryClock";
  private static final String STREAM = "core.replication.FollowerStream";
  private static final String CLOCK = "core.replication.FollowerClock";
  private static final String LINK = "core.peer.PeerLink";

  private ServerClockVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A delayed sample lowers a member's time",
                "PartitionClockRulesTest.keepsDeadlineWhenSecondariesGetDelayedAppendBeforeFailover")
            .replaceSource(SECONDARY_CLOCK, "if (ordered ||", "if (true ||"),
        new BrokenVariant(
                "Primary ignores its members' times",
                "PartitionClockRulesTest.adoptsMembersTimeBeforeCommittingLeaseAfterFreeze")
            .replaceSource(CLOCK, "primary.raiseTime(acknowledgement.timeMicros());", ""),
        new BrokenVariant(
                "A jump of partition time discards recent idempotency keys",
                "SharedClockIdempotentWriteTest.repeatsResultOfWriteThatFollowedFreezeOfFormerPrimary")
            .replaceSource(
                "core.state.serving.WriteAdmission",
                "requests.findRetainedSession(",
                "requests.findSession("),
        new BrokenVariant(
                "An old disk copy keeps its time",
                "OldDiskClockTest.keepsLeaseWhenCopyFromBeforeFreezeReturns")
            .replaceSource(
                "core.node.Node", "log.lowerTimeToAppliedRecord(context.loop().getNanos());", ""),
        new BrokenVariant(
                "A join commits no counter",
                "OldDiskClockTest.keepsLeaseWhenCopyFromJustBeforeJoinReturns")
            .replaceSource("core.manager.leader.Leader", "counters.addJoinCounter(report);", ""),
        new BrokenVariant(
                "An idle learner joins before its lowered time is synced",
                "OldDiskClockTest.admitsNoIdleLearnerUntilItsLoweredTimeIsSynced")
            .replaceSource("core.log.ReplicaLog", "(nowNanos + offsetNanos) / 1000", "0"),
        new BrokenVariant(
                "A learner joins on an answer that is older than a TTL",
                "TtlJoinTest.keepsKeyWhenLearnersAnswerFromBeforeFreezeArrives")
            .replaceSource(
                CLOCK, "? Membership.JoinObstacle.OLD_ANSWER", "? Membership.JoinObstacle.NONE"),
        new BrokenVariant(
                "A TTL does not wait for a joining learner",
                "TtlJoinTest.admitsDistantLearnerBesideContinuousPutsWithTtl")
            .replaceSource(
                "core.replication.TtlConfirmations",
                "if (primary.isAwaitingLearner()) {",
                "if (false) {"),
        new BrokenVariant(
                "Missed time raises the clock",
                "MissedTimeTest.endsOlderLeaseOnTimeAndNewerOneNotEarly")
            .replaceSource(
                "core.replication.Primary",
                "missedTimeListener.onTimeMissed(earlier.appendTimeMicros(), sampleIndex,"
                    + " provenMicros);",
                "raiseTime(provenMicros);"),
        new BrokenVariant(
                "Missed time ends a key that was written since",
                "MissedTimeTest.endsOlderKeyOnTimeAndNewerOneNotEarly")
            .replaceSource(
                "core.state.serving.ProvenTime",
                "row.getDeadlineIndex() <= provenTimes.get(i).lastIndex",
                "true"),
        new BrokenVariant(
                "Missed time ends a key at the index of a truncated record",
                "MissedTimeTest.appliesNoProofToKeyThatReplacedUncommittedRecord")
            .replaceSource(
                "core.replication.Primary",
                "Math.min(proof.index(), inheritedPosition.index())",
                "proof.index()"),
        new BrokenVariant(
                "Missed time ends a lease that was renewed since",
                "MissedTimeTest.keepsLeaseThatIsRenewedAfterTheProof")
            .replaceSource(
                "core.state.serving.MissedTimeSweeper", "renewalMicros < sampleMicros", "true"),
        new BrokenVariant(
                "A learner joins while an append can lower its time",
                "JoinClockTest.endsLeaseOnTimeAfterLearnerIsPausedBeforeCommitOrder")
            .replaceSource(CLOCK, ">= lastCommitOrderMicros", "> Long.MIN_VALUE"),
        new BrokenVariant(
                "An awaited learner keeps getting commit indexes",
                "verification.simulator.RejoinTest.admitsDistantReplicaUnderSteadyWritesOnTheSharedClock")
            .replaceSource(STREAM, "? statedCommitIndex :", "? log.getCommitIndex() :"),
        new BrokenVariant(
                "A learner joins before its raised time is synced",
                "JoinClockTest.keepsTimeOfLearnerThatRestartsJustAfterItsJoin")
            .replaceSource(
                SECONDARY, "log.getClock().checkSynced(this::acknowledgeRecords)", "true"),
        new BrokenVariant(
                "The time left includes a member's stored lead",
                "JoinClockTest.statesTimeLeftWithoutToleratedLead")
            .replaceSource(
                "core.state.serving.HoldAnnouncer", "+ PrimaryLog.MAX_STORED_LEAD_MICROS", ""),
        new BrokenVariant(
                "A TTL counts from a frozen primary's time",
                "PartitionClockRulesTest.keepsKeyForWholeTtlAfterPrimaryWasFrozen")
            .replaceSource("core.state.serving.FenceQueue", "put.ttlMillis() > 0", "false"),
        new BrokenVariant(
                "A confirmation does not raise the time",
                "PartitionClockRulesTest.keepsKeyForWholeTtlAfterPrimaryWasFrozen")
            .replaceSource(LINK, "> MAX_CLOCK_GAIN_NANOS", "> Long.MAX_VALUE"),
        new BrokenVariant(
                "Raising adds the message's delay",
                "PartitionClockRulesTest.advancesNoFasterThanFastestClock")
            .replaceSource(
                CLOCK,
                "primary.raiseTime(acknowledgement.timeMicros());",
                "primary.raiseTime(acknowledgement.timeMicros() + 1_000);"),
        new BrokenVariant(
                "Timers ignore a jump of the time",
                "PartitionClockRulesTest.reschedulesExpiryAfterPrimaryWasFrozen")
            .replaceSource(
                "core.replication.Primary",
                "unreportedJumpMicros >= MIN_REPORTED_JUMP_MICROS",
                "false"),
        new BrokenVariant(
                "An idle primary falls behind",
                "PartitionClockRulesTest.grantsWholePeriodAfterIdleTimeDespiteDrift")
            .replaceSource(LINK, "stream.compareClocks(pong.clockNanos(), roundTripNanos)", "{}"),
        new BrokenVariant(
                "An idle secondary stays behind",
                "PartitionClockRulesTest.raisesTimeOfFrozenSecondaryInIdlePartition")
            .replaceSource(CLOCK, "> MAX_IDLE_LAG_MICROS", "> Long.MAX_VALUE"),
        new BrokenVariant(
                "A joining replica keeps its time",
                "PartitionClockRulesTest.replacesTimeOfJoiningReplicaThatIsAhead")
            .replaceSource(
                SECONDARY_CLOCK, "if (ordered || commitsWithoutThisTime(append))", "if (false)")
            .replaceSource(CLOCK, "lagMicros >= 0 &&", ""),
        new BrokenVariant(
                "A learner keeps its time when it commits a lease",
                "PartitionClockRulesTest.ignoresTimeOfLearnerThatWasAheadWhenItCommittedLease")
            .replaceSource(SECONDARY_CLOCK, "? log.getCommitIndex()", "? log.getLastIndex()"),
        new BrokenVariant(
                "An evicted replica keeps its time despite an uncommitted lease",
                "PartitionClockRulesTest.ignoresTimeOfReplicaThatWasEvictedBeforeItAcknowledgedLease")
            .replaceSource(
                SECONDARY_CLOCK, "limitTimeByUncommittedDeadline(append, matchedIndex);", ""),
        new BrokenVariant(
                "A learner keeps its time when it installs a lease",
                "PartitionClockRulesTest.ignoresTimeOfLearnerThatWasAheadWhenItInstalledLease")
            .replaceSource(
                "core.rebuild.ReplicaRebuild", "log.replaceTime(0, node.loop().getNanos());", ""),
        new BrokenVariant(
                "A snapshot is durable before its clock sample",
                "PartitionClockRulesTest.ignoresSavedTimeOfLearnerThatRestartedWhileInstallingLease")
            .replaceSource(
                "core.rebuild.ReplicaRebuild",
                "store.keepHistory(log.getPartition(), keptIndex, () -> commitSnapshot(sink));",
                "commitSnapshot(sink);"),
        new BrokenVariant(
                "A lease is flushed before the lowered time is synced",
                "PartitionClockRulesTest.ignoresSavedTimeOfLearnerThatRestartedAfterFlushingLease")
            .replaceSource(
                "core.log.ReplicaLog",
                "applyLimits.addLast(commitIndex);",
                "applyLimits.addLast(Long.MAX_VALUE);"),
        new BrokenVariant(
                "A replica that installs a lease trusts its own map",
                "PartitionClockRulesTest.ignoresTimeOfEvictedReplicaWithStaleMapThatInstalledLease")
            .replaceSource(
                "core.rebuild.ReplicaRebuild",
                "!secondary.isTimeCountedThrough(position.index())",
                "!replica.isInSync()"),
        new BrokenVariant(
                "A replica joins before its lowered time is synced",
                "PartitionClockRulesTest.admitsNoLearnerUntilItsLoweredTimeIsDurable")
            .replaceSource(
                SECONDARY, "log.getClock().checkSynced(this::acknowledgeRecords)", "true")
            .replaceSource(SECONDARY, "log.getAcknowledgeableIndex()", "log.getSyncedIndex()")
            .replaceSource("core.log.ReplicaLog", "(nowNanos + offsetNanos) / 1000", "0"),
        new BrokenVariant(
                "A replica joins before the time that a commit lowered is synced",
                "PartitionClockRulesTest.ignoresSavedTimeOfLearnerWhoseTimeDroppedAfterOrderedReplacement")
            .replaceSource(SECONDARY, "log.getAcknowledgeableIndex()", "log.getSyncedIndex()")
            .replaceSource("core.log.ReplicaLog", "(nowNanos + offsetNanos) / 1000", "0"),
        new BrokenVariant(
                "A start at a time trusts the retention setting",
                "FeedTimeTest.refusesTimeOfDeletedHistoryAfterRetentionIsRaised")
            .replaceSource(
                "core.feed.TimeSearch",
                "store.getMissingHistoryAge(partition)",
                "store.estimateRetention()"),
        new BrokenVariant(
                "A replica joins on a delayed sample",
                "PartitionClockRulesTest.proposesNoLearnerWhoseTimeCameFromDelayedAppend")
            .replaceSource(CLOCK, "Math.max(lagMicros, roundTripMicros)", "0"),
        new BrokenVariant(
                "A replica that is ahead joins on a delayed acknowledgement",
                "PromotionClockRulesTest.startsNoEpochOnDelayedAcknowledgement")
            .replaceSource(CLOCK, "Math.max(lagMicros, roundTripMicros)", "lagMicros"),
        new BrokenVariant(
                "An eviction before the epoch starts discards the member's time",
                "PromotionClockRulesTest.countsTimeOfMemberThatIsEvictedBeforeEpochStarts")
            .replaceSource("core.replication.Membership", "promotionNodeIds.get(nodeId)", "false"),
        new BrokenVariant(
                "An inherited record replaces a member's time",
                "PromotionClockRulesTest.regainsFrozenTimeFromListedMemberThatLacksRecord")
            .replaceSource(CLOCK, "primary.raiseTime(acknowledgement.timeMicros());", "")
            .replaceSource(
                CLOCK,
                "return Append.TimeOrder.RAISE;",
                "return Append.TimeOrder.REPLACE_BEFORE_EFFECTS;"),
        new BrokenVariant(
                "A silent learner is ordered to replace its time",
                "PromotionClockRulesTest.regainsFrozenTimeFromEvictedReplicaThatGotLateAppendWithoutRecords")
            .replaceSource(CLOCK, "return stream.getLastAcknowledgement() == null", "return false"),
        new BrokenVariant(
                "A lease that never committed limits the time",
                "PromotionClockRulesTest.regainsFrozenTimeFromEvictedReplicaWhoseLateLeaseIsTruncated")
            .replaceSource(
                SECONDARY_CLOCK,
                "Math.min(matchedIndex, log.getLastIndex())",
                "log.getLastIndex()"),
        new BrokenVariant(
                "A power loss forgets the idle time before it",
                "PartitionClockRulesTest.countsTimeUpToPowerLossOfIdlePartition")
            .replaceSource("storage.log.LogTable", "+ elapsedNanos / 1000", ""),
        new BrokenVariant(
                "A local read ignores the caller's estimate",
                "ReadLeaseRulesTest.confirmsReadWhoseEstimateIncludesFreeze")
            .replaceSource(
                LINK, "Math.max(observedNanos, clockRange.upperEstimateNanos())", "observedNanos"),
        new BrokenVariant(
                "A local read ignores the caller's sample",
                "ReadLeaseRulesTest.confirmsReadWhoseSampleFollowsFreeze")
            .replaceSource(LINK, "clockRange.sampleNanos() < startNanos &&", ""));
  }
}
