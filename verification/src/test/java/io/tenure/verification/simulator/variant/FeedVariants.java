package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the clauses of R14 and R15, and in R7's rule for cursors. */
final class FeedVariants {
  private static final String SUBSCRIPTIONS = "core.feed.Subscriptions";
  private static final String CONSUMER = "client.consumer.FeedConsumer";

  private FeedVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Snapshot hides removals beyond its last page",
                "FeedRulesTest.deliversRemovalsOfRowsThatWereAppliedButNotSaved")
            .replaceSource(
                "client.internal.feed.SnapshotBound",
                "writesRow(change) && of(change)",
                "of(change)")
            .replaceSource(
                "client.internal.feed.SnapshotBound",
                "new SnapshotBound(change.getEffectKind() == EffectKind.PUT,",
                "new SnapshotBound(change.getEffectKind().ordinal() <="
                    + " EffectKind.KEY_EXPIRE.ordinal(),"),
        new BrokenVariant(
                "Start is resolved again at each resume",
                "FeedRulesTest.expiresStartThatWasSavedBeforeAnyChange")
            .replaceSource(
                "client.internal.feed.FeedEngine",
                "reader.setStart(start.withPositions(positions));",
                "if (options.getStart() == FeedOptions.Start.LATEST)"
                    + " reader.setStart(start.withPositions(positions));"),
        new BrokenVariant(
                "Snapshot row has an id of its own",
                "FeedRulesTest.givesSnapshotRowTheIdOfTheChangeThatWroteIt")
            .replaceSource(
                "client.internal.feed.DecodedChange", "SnapshotBound.writesRow(this)", "snapshot"),
        new BrokenVariant(
                "Cursor resumes with any filter",
                "FeedRulesTest.resumesOnlyWithTheSameOrNarrowerFilter")
            .replaceSource(
                "client.internal.feed.FeedEngine",
                "!saved.getFilter().includesFilter(filter)",
                "false"),
        new BrokenVariant(
                "One replica's missing history counts as expiry",
                "FeedRulesTest.reportsExpiryOnlyWhenNoReplicaHasTheHistory")
            .replaceSource(
                "client.internal.feed.LagAnswer",
                "historyMissingNodeIds.containsAll(bestReply.assignedNodeIds())",
                "true")
            .replaceSource("core.feed.HistoryChecks", "afterIndex >= floorIndex - 1", "false"),
        new BrokenVariant(
                "Slow reader is rewound to its last dropped frame",
                "verification.feed.FeedFanOutTest.sendsNoRangeTwiceToReadersThatLeaveTheWindowInTurn")
            .replaceSource(
                "core.feed.LivePublisher", "afterIndexes.putIfAbsent(", "afterIndexes.put("),
        new BrokenVariant(
                "Cursor is not checked against the history",
                "verification.feed.FeedGapTest.refusesCursorWhoseIndexLiesInGap")
            .replaceSource(
                SUBSCRIPTIONS, "if (history.mayBeLost(", "if (false && history.mayBeLost("),
        new BrokenVariant(
                "Cursor is checked by index alone",
                "verification.feed.FeedGapTest.refusesCursorWhoseIndexHasRecordOfAnotherEpoch")
            .replaceSource("core.feed.HistoryChecks", "expected.primaryEpoch() != 0", "false"),
        new BrokenVariant(
                "Waiting cursor is not checked when a gap commits",
                "verification.feed.FeedGapTest.refusesReaderThatWaitsAheadOfReplicaWhenGapCommits")
            .replaceSource(
                "core.feed.FeedService",
                "record.getPreviousIndex() != record.getIndex() - 1",
                "false"),
        new BrokenVariant(
                "Resumed watch starts at the latest index",
                "WatchRulesTest.sharesLogReadsAndMissesNothingAfterFailover")
            .replaceSource(
                "core.feed.WatchedPartition",
                "watch.queuedIndex == service.logs.getAppliedIndex(partition)",
                "watch.lastIndex == Long.MAX_VALUE"),
        new BrokenVariant(
                "Full watch drops changes instead of resuming from the log",
                "WatchRulesTest.deliversEveryChangeToWatcherThatStalled")
            .replaceSource(
                "client.internal.feed.WatchEngine", "paused = true;", "if (started) return;"),
        new BrokenVariant(
                "Interrupted poll counts as delivered",
                "ConsumerRulesTest.acknowledgesNothingAfterInterruptedPoll")
            .replaceSource(CONSUMER, "|| lastPoll.result.getNow(List.of()).isEmpty()", "")
            .replaceSource(
                CONSUMER, "if (result.isDone()) {", "if (result.isDone() && batch.isEmpty()) {"),
        new BrokenVariant(
                "Consumer's batch ignores the processing timeout",
                "ConsumerRulesTest.commitsEveryBatchOfSlowInstance")
            .replaceSource(CONSUMER, "batchLimit.getChangeCount()", "500"),
        new BrokenVariant(
                "Consumer keeps its partitions after its reader ends",
                "ConsumerRulesTest.releasesPartitionsWhenItsReaderEnds")
            .replaceSource(
                "client.consumer.ConsumerInstance",
                "runThenLeave(CompletableFuture.failedFuture(cause))",
                "CompletableFuture.failedFuture(cause)"),
        new BrokenVariant(
                "Lost consumer starts anew",
                "ConsumerRulesTest.refusesConsumerThatForcedRecoveryHasLost")
            .replaceSource(
                "client.consumer.ConsumerStore", "deletionIndex < loss.recoveryIndex()", "false"),
        new BrokenVariant(
                "Every unknown consumer counts as lost after a forced recovery",
                "ConsumerRulesTest.refusesConsumerThatForcedRecoveryHasLost")
            .replaceSource(
                "core.manager.cluster.ConsumerRegistry",
                "entry.getValue() < generationIndex",
                "0 < generationIndex"),
        new BrokenVariant(
                "Snapshot for expired history repeats the rows before the cursor",
                "FeedRulesTest.replacesExpiredHistoryByRowsAfterTheCursor")
            .replaceSource(
                "client.internal.feed.Position", "row.index() > getCoveredIndex()", "true"),
        new BrokenVariant(
                "Consumer delivers before its start is saved",
                "ConsumerRulesTest.savesUnresolvedStartOfFormatVersion1BeforeDelivering")
            .replaceSource(
                "client.consumer.ConsumerSession",
                "saveCursor(opened.cursor())",
                "completedFuture(true)"));
  }
}
