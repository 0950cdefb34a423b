package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the record ages (R11), in the order of their rules. */
final class RecordAgesVariants {
  private static final String AGES = "core.log.RecordAges";
  private static final String CLOCK = "core.log.PartitionClock";
  private static final String EXCHANGE = "core.replication.AgeExchange";
  private static final String PRIMARY = "core.replication.Primary";
  private static final String ANNOUNCER = "core.state.serving.HoldAnnouncer";

  private RecordAgesVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A timestamp counts from the highest sample",
                "RecordAgesTest.endsOlderAndNewerPeriodsOnTimeAfterFreezeAndFailover")
            .replaceSource(
                PRIMARY,
                "return log.getClock().getTimeMicros(node.loop().getNanos());",
                "return log.getClock().getTimeMicros(node.loop().getNanos()) +"
                    + " AgeSample.findLeadMicros(listAgeSamples(), 0);"),
        new BrokenVariant(
                "A sample covers later records",
                "RecordAgesTest.endsOlderAndNewerPeriodsOnTimeAfterFreezeAndFailover")
            .replaceSource(AGES, "index >= log.getLastIndex()", "true"),
        new BrokenVariant(
                "A lead lowers the deadline of a later lease",
                "RecordAgesTest.endsOlderAndNewerPeriodsOnTimeAfterFreezeAndFailover")
            .replaceSource(
                "core.state.leases.DeadlineQueue",
                "findLeadMicros(ageSamples, lease.deadlineIndex)",
                "findLeadMicros(ageSamples, 0)"),
        new BrokenVariant(
                "A lead ends no key",
                "RecordAgesTest.endsOlderAndNewerPeriodsOnTimeAfterFreezeAndFailover")
            .replaceSource(
                "core.state.serving.AgeSweeper",
                "state.runAfterCommit(this::startKeySweepers);",
                ""),
        new BrokenVariant(
                "A replica keeps one sample",
                "RecordAgesTest.keepsAgesWhenSecondariesGetDelayedAppendBeforeFailover")
            .replaceSource(AGES, "peakOffsetNanos - offsetNanos > MIN_GAIN_NANOS", "false"),
        new BrokenVariant(
                "Small delays add up", "RecordAgesTest.keepsAgesWhileDelayOfAppendsCreepsUp")
            .replaceSource(
                AGES,
                "peakOffsetNanos - offsetNanos > MIN",
                "previousOffsetNanos - offsetNanos > MIN"),
        new BrokenVariant(
                "Drift adds samples", "RecordAgesTest.needsNoSampleForDriftOnBusyPartition")
            .replaceSource(AGES, "Limits.discountDrift(intervalNanos)", "intervalNanos"),
        new BrokenVariant(
                "An increment takes a deadline over",
                "RecordAgesTest.keepsIndexOfDeadlineThroughIncrementRevocationAndRestart")
            .replaceSource(
                "core.state.serving.SpeculativeState", "? row.getDeadlineIndex() :", "? 0 :"),
        new BrokenVariant(
                "A revocation takes a deadline over",
                "RecordAgesTest.keepsIndexOfDeadlineThroughIncrementRevocationAndRestart")
            .replaceSource(
                "core.state.leases.LeaseTable", "revoked ? lease.deadlineIndex : index", "index"),
        new BrokenVariant(
                "A stored lease has no index",
                "RecordAgesTest.keepsIndexOfDeadlineThroughIncrementRevocationAndRestart")
            .replaceSource("core.state.leases.Lease", "? committedDeadlineIndex :", "? 0 :"),
        new BrokenVariant(
                "A primary ignores a learner's ages",
                "RecordAgesTest.takesAgesFromLearnerThatCannotJoin")
            .replaceSource(
                EXCHANGE,
                "if (isLogMatched(acknowledgement)",
                "if (stream.isListed() && isLogMatched(acknowledgement)"),
        new BrokenVariant(
                "A sample matches by index alone", "RecordAgesTest.movesSampleBackAtTruncation")
            .replaceSource(AGES, "Math.min(sample.index(), matchedIndex)", "sample.index()"),
        new BrokenVariant(
                "An idle primary gets no ages", "RecordAgesTest.makesUpForFreezeOfIdlePrimary")
            .replaceSource(EXCHANGE, "acceptAges(acknowledgement, timeMicros);", ""),
        new BrokenVariant(
                "An idle secondary gets no ages",
                "RecordAgesTest.passesAgesToFrozenSecondaryOfIdlePartition")
            .replaceSource(EXCHANGE, "> MAX_IDLE_LAG_MICROS", "> Long.MAX_VALUE"),
        new BrokenVariant(
                "A truncation leaves a sample at its index",
                "RecordAgesTest.movesSampleBackAtTruncation")
            .replaceSource(AGES, "setClockOffset(getOffsetNanos(lastIndex), nowNanos);", ""),
        new BrokenVariant(
                "A snapshot discards the samples", "RecordAgesTest.movesSampleBackAtSnapshot")
            .replaceSource(
                "core.rebuild.ReplicaRebuild",
                "limitAgesForSnapshot(findCommonIndex(position))",
                "limitAgesForSnapshot(0)"),
        new BrokenVariant(
                "A snapshot keeps the time of the old log",
                "RecordAgesTest.movesSampleBackAtSnapshot")
            .replaceSource(AGES, "resetClock(0, nowNanos);", "")
            .replaceSource(
                "core.log.ReplicaLog", "ages.isStarted() || state.getAgesIndex() != 0", "false"),
        new BrokenVariant(
                "A restart discards the samples",
                "RecordAgesTest.keepsSamplesThroughRestartOfAllProcesses")
            .replaceSource(
                "core.log.LogReplay", "log.getAges().restoreSamples(stored.clockSample());", ""),
        new BrokenVariant(
                "A reboot discards the samples", "RecordAgesTest.keepsOnlyStoredAgeAfterPowerLoss")
            .replaceSource("storage.log.LogTable", "log.clockSample.ageSamples()", "List.of()"),
        new BrokenVariant(
                "A lowered time is not stored with its records",
                "RecordAgesTest.storesLoweredTimeWithItsRecords")
            .replaceSource(
                CLOCK,
                "saveOffset(offsetNanos - SAVE_MARGIN_NANOS,",
                "saveOffset(Math.max(offsetNanos, savedOffsetNanos),"),
        new BrokenVariant(
                "A learner joins before its ages are synced",
                "RecordAgesTest.admitsNoLearnerUntilItsSamplesAreSynced")
            .replaceSource(CLOCK, "return !hasUnsyncedGain();", "return true;"),
        new BrokenVariant(
                "A reply states the time left", "RecordAgesTest.statesWholePeriodAfterSlowCommit")
            .replaceSource(ANNOUNCER, "onAges && leftMillis > 0", "false"),
        new BrokenVariant(
                "A learner joins on a delayed append",
                "RecordAgesTest.proposesNoLearnerOnDelayedAppend")
            .replaceSource(EXCHANGE, "> MAX_JOIN_ROUND_TRIP_MICROS", "> Long.MAX_VALUE"),
        new BrokenVariant(
                "Ages start at feature level 2",
                "AgesMigrationTest.startsAgesOnlyAtLevel3AndKeepsDeadlines")
            .replaceSource("core.replication.Replica", "&& map.getMode().hasLevel3()", ""),
        new BrokenVariant(
                "A record from before the ages gets the whole period",
                "AgesMigrationTest.statesOnlyTimeLeftForRecordFromBeforeAges")
            .replaceSource(ANNOUNCER, "lease.committedDeadlineIndex > log.getAgesIndex()", "true"),
        new BrokenVariant(
                "The shared time counts as an age",
                "AgesMigrationTest.ignoresSharedTimeOfMembersThatAreAheadOfStart")
            .replaceSource(
                "core.log.ReplicaLog",
                "ages.startAges(record.getIndex(), record.getTimeMicros(), logs.getNanos());",
                "ages.restoreStartIndex(record.getIndex());"),
        new BrokenVariant(
                "A record commits without the start of the ages",
                "AgesMigrationTest.commitsNoEarlierRecordWithoutStartOfAges")
            .replaceSource(PRIMARY, "Math.max(epochStartIndex, getAgesIndex())", "epochStartIndex"),
        new BrokenVariant(
                "A learner joins without the start of the ages",
                "AgesMigrationTest.admitsNoLearnerWithoutStartOfAges")
            .replaceSource(EXCHANGE, "< primary.getAgesIndex()", "< 0"),
        new BrokenVariant(
                "A truncated start of the ages remains",
                "AgesMigrationTest.returnsToSharedClockWhenStartIsTruncated")
            .replaceSource(AGES, "if (lastIndex < startIndex)", "if (false)"));
  }
}
