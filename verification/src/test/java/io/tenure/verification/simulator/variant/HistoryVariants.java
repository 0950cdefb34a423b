package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the clauses of R23. */
final class HistoryVariants {
  private static final String FLOOR = "verification.simulator.HistoryFloorTest.";
  private static final String DELETION = "verification.simulator.HistoryDeletionTest.";
  private static final String IDLE = "verification.simulator.scenario.IdleCursorTest.";

  private HistoryVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Snapshot lacks the history floor",
                FLOOR + "answersByFloorOfSnapshotAfterRestartBesideDeadNode")
            .replaceSource(
                "core.state.format.PartitionHeader",
                "Extensions.writeVarLong(extensions, HISTORY_FLOOR_TAG, historyFloor);",
                ""),
        new BrokenVariant(
                "Records without changes expire a cursor", IDLE + "resumesAfterThreeRetentions")
            .replaceSource(
                "core.feed.HistoryChecks",
                "? logs.findChangelessEnd(partition, lastRecord)",
                "? null"),
        new BrokenVariant(
                "Snapshot lacks the runs without changes", IDLE + "resumesOnRebuiltReplicas")
            .replaceSource("core.state.format.PartitionHeader", "changelessRuns.isEmpty()", "true"),
        new BrokenVariant(
                "Uncommitted floor confirms a deletion",
                DELETION + "keepsUnassignedLogUntilRaisedFloorHasCommitted")
            .replaceSource(
                "core.history.FloorController",
                "rules.confirmsDeletion(report, floorIndex)",
                "rules.confirmsDeletion(report, rules.computeFloor())")
            .replaceSource(
                "core.history.FloorController",
                "!poll.declarations.isEmpty())) {",
                "!poll.declarations.isEmpty()) | true) {"),
        new BrokenVariant(
                "Missing record counts as expired",
                FLOOR + "reportsHistoryOfStoppedUnmountedNodeAsUnavailable")
            .replaceSource(
                "core.feed.HistoryChecks",
                "FeedNotice.GapState.UNCONFIRMED",
                "FeedNotice.GapState.NONE"),
        new BrokenVariant(
                "Snapshot deletes the history",
                DELETION + "keepsOlderRangeThroughSnapshotAndRestart")
            .replaceSource(
                "core.rebuild.ReplicaRebuild", "Math.min(findKeptIndex(),", "Math.min(0,"),
        new BrokenVariant(
                "Start-up deletes the history of a log that is behind its state",
                "verification.simulator.LostLastBatchTest.keepsLastCopyOfHistory")
            .replaceSource(
                "core.log.CommonPrefix", "state.includesPosition(record.getPosition())", "false"),
        new BrokenVariant(
                "Start-up deletes the history at feature level 2",
                "verification.simulator.Level2LostLastBatchTest.keepsLastCopyOfHistory")
            .replaceSource(
                "core.log.CommonPrefix",
                "store.keepLevel2History(stored.partition(), record.getIndex(), onDone);",
                "onDone.run();"),
        new BrokenVariant(
                "State at feature level 2 knows no earlier epoch",
                "verification.simulator.Level2LostLastBatchTest.keepsHistoryWhenLostRecordsStartAnEpoch")
            .replaceSource("core.state.format.EpochEnds", "positions.add(position);", ""),
        new BrokenVariant(
                "Retention trusts the timestamp of a primary that was frozen",
                "verification.simulator.RetentionAfterFreezeTest.keepsRecordForWholeRetention")
            .replaceSource("core.log.ReplicaLog", "!committed && !ages.isStarted()", "false"),
        new BrokenVariant(
                "Retention trusts that timestamp after a restart",
                "verification.simulator.RetentionAfterFreezeTest.keepsRecordForWholeRetentionThroughRestart")
            .replaceSource(
                "core.log.LogReplay",
                "logs.getStore().ignoreTimestamps(stored.partition(), 1);",
                ""),
        new BrokenVariant(
                "Start-up keeps records that the state does not include",
                "verification.simulator.scenario.BaseIndexRulesTest.keepsNoLostRecordWhenStartCompletesInstall")
            .replaceSource(
                "core.log.CommonPrefix", "state.includesPosition(record.getPosition())", "true"),
        new BrokenVariant(
                "Replica with lost records keeps none",
                DELETION + "keepsRecordsBeforeThoseThatRecoveriesMayHaveLost")
            .replaceSource(
                "core.rebuild.LostRecords", "Math.min(maxKeptIndex, kept.getIndex())", "0"),
        new BrokenVariant(
                "History is copied only from assigned nodes",
                DELETION + "copiesFromNodeThatWasUnassignedWhileUnmounted")
            .replaceSource("core.rebuild.FloorCopier", ".forEach(sources::add)", ".close()"),
        new BrokenVariant(
                "Unassigned replica is deleted without asking",
                DELETION + "copiesFromNodeThatWasUnassignedWhileUnmounted")
            .replaceSource(
                "core.replication.Replica", "map.getMode().hasLevel3() && !assigned", "false"),
        new BrokenVariant(
                "An earlier map cancels a snapshot",
                DELETION + "continuesSnapshotWhenEarlierMapArrives")
            .replaceSource("core.replication.Replica", "config.epoch() >= highestEpoch", "true"),
        new BrokenVariant(
                "One member confirms a deletion",
                DELETION + "keepsUnassignedLogUntilSecondMemberHasItsHistory")
            .replaceSource("core.history.FloorRules", "keeperCount >= 2", "keeperCount >= 1"),
        new BrokenVariant(
                "Trimmed members confirm a deletion",
                DELETION + "keepsUnassignedLogUntilRaisedFloorHasCommitted")
            .replaceSource(
                "core.history.FloorRules",
                "member -> member.keepsRecordsFrom(neededIndex)",
                "member -> true")
            .replaceSource(
                "core.history.FloorController",
                "!poll.declarations.isEmpty())) {",
                "!poll.declarations.isEmpty()) | true) {"),
        new BrokenVariant(
                "Confirmation survives a join", DELETION + "ignoresConfirmationThatPrecedesJoin")
            .replaceSource(
                "core.history.ReplicaHistory",
                "confirmation.get().epoch()",
                "replica.getHighestEpoch()"),
        new BrokenVariant(
                "Damaged replica is deleted without asking",
                DELETION + "keepsDamagedReplicaThatHasRecordsBeforeGap")
            .replaceSource(
                "core.rebuild.ReplicaRebuild",
                "history.confirmDiscard(learner, action);",
                "action.run();"),
        new BrokenVariant(
                "Blocked partition deletes an outvoted replica",
                DELETION + "keepsHistoryOfOutvotedReplicaThatBlockedPartitionNeeds")
            .replaceSource("core.replication.Replica", "!order.awaitsJoin()", "true"),
        new BrokenVariant(
                "Nearly full node deletes a replica without a confirmation",
                DELETION + "keepsLastCopyOfOutdatedReplicaOnNearlyFullNode")
            .replaceSource(
                "core.history.FloorRules", "neededIndex > requester.lastIndex()", "true"),
        new BrokenVariant(
                "Unreadable stores are replaced during any gap",
                "verification.simulator.RedundancyCheckTest.confirmsDuringGapUnlessNodeHasRecordsBeforeIt")
            .replaceSource(
                "core.manager.leader.RedundancyCheck", "firstIndex <= neededIndex", "true"),
        new BrokenVariant(
                "Trim mark is not stored",
                FLOOR + "raisesFloorBesideDeadNodeForMarksFromBeforeRestart")
            .replaceSource(
                "storage.log.LogTable",
                "log.trimIndex = Math.max(log.trimIndex, marks.trimIndex());",
                ""),
        new BrokenVariant(
                "Trim before a reset is not durable",
                "storage.log.KeptHistoryTest.storesTrimMarkBeforeSnapshotOnFullDisk")
            .replaceSource(
                "storage.log.JournalReplay",
                "raiseTrimIndex(reader.readVarLong())",
                "raiseTrimIndex(0 * reader.readVarLong())"),
        new BrokenVariant("One trim mark raises the floor", FLOOR + "keepsFloorAfterTrimOfOneNode")
            .replaceSource("core.history.FloorRules", ".skip(1)", ""),
        new BrokenVariant("Floor passes a member's log", FLOOR + "keepsFloorWhileMemberHasHistory")
            .replaceSource(
                "core.history.FloorRules",
                "Math.min(findLowestStart(),",
                "Math.min(Long.MAX_VALUE,"),
        new BrokenVariant("Gap never expires", FLOOR + "raisesFloorPastGapThatIsOlderThanRetention")
            .replaceSource(
                "core.history.FloorRules", "member.missingAgeMillis() >= retentionMillis", "false"),
        new BrokenVariant(
                "Declared loss passes history that is being copied",
                FLOOR + "refusesDeclarationWhileHistoryIsBeingCopied")
            .replaceSource(
                "core.history.FloorRules",
                "members.stream().anyMatch(HistoryReport::copying)",
                "false"));
  }
}
