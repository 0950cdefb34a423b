package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects of the rules T1 to T12, for transactions across partitions. */
final class TransactionVariants {
  private static final String COORDINATOR = "core.state.serving.TransactionCoordinator";
  private static final String PARTICIPANT = "core.state.serving.TransactionParticipant";
  private static final String DECISIONS = "core.state.serving.Decisions";
  private static final String GATE = "core.state.serving.IntentGate";
  private static final String LOCKS = "core.state.serving.IntentLocks";
  private static final String READ = "core.state.serving.OptimisticRead";
  private static final String CUT = "cli.backup.TransactionCut";
  private static final String HISTORY = "SerializableHistoryTest.findsSerialOrderOfContendingCalls";
  private static final String RESTORE =
      "cli.backup.TransactionCutTest.restoresWholeTransactionsFromAnyEnds";

  private TransactionVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant("T1: attempts share an id", HISTORY)
            .replaceSource(DECISIONS, "++resources.lastAttemptNumber", "1"),
        new BrokenVariant(
                "T2: a participant votes before its commit",
                "CrossPartitionCommitTest.votesOnlyAfterCommitOfIntent")
            .replaceSource(
                PARTICIPANT,
                "state.runAfterCommit(() -> call.sendResult(vote));",
                "call.sendResult(vote);"),
        new BrokenVariant(
                "T2: a tested key is not locked", "IntentWaitTest.delaysPutOfTestedKeyButNoRead")
            .replaceSource(
                LOCKS, "sharedKeys.forEach(key -> modesByKey.put(new Key(key), false));", ""),
        new BrokenVariant(
                "T2: a new primary ignores the intents",
                "CrossPartitionCommitTest.keepsIntentThroughFailoverOfParticipant")
            .replaceSource(
                "core.state.serving.Transactions",
                "participant.restoreIntent(row.getKey(), intent);",
                ""),
        new BrokenVariant(
                "T2: intents and decisions are not stored",
                "CrossPartitionCommitTest.keepsIntentAndDecisionThroughCheckpointAndRestartOfAllNodes")
            .replaceSource(
                "core.state.committed.CommittedState",
                "transactions.drainChanges(keyspace, batch);",
                ""),
        new BrokenVariant(
                "T3: a second attempt of a request decides too",
                "CrossPartitionCommitTest.decidesOnceIfRetryOvertakesOpenAttempt")
            .replaceSource(
                COORDINATOR, "if (!home.admission.admitCall(call)) {", "if (call.isExpired()) {"),
        new BrokenVariant(
                "T3: a refusal has no record",
                "CrossPartitionCommitTest.repeatsRefusalAlthoughConditionHoldsByNow")
            .replaceSource(
                COORDINATOR, "state.appendCallRecord(call, refusal);", "call.sendResult(refusal);"),
        new BrokenVariant(
                "T4: an open attempt counts as aborted",
                "CrossPartitionCommitTest.keepsIntentWhileAttemptIsOpen")
            .replaceSource(DECISIONS, "openAttempts.add(attempt);", ""),
        new BrokenVariant(
                "T4: a participant never asks",
                "CrossPartitionCommitTest.dropsIntentAfterFailoverOfUndecidedHome")
            .replaceSource(PARTICIPANT, "queryHome(part);", ""),
        new BrokenVariant(
                "T4: a decision commits any intent of its attempt",
                "CrossPartitionCommitTest.dropsIntentOfDuplicatePrepare")
            .replaceSource(DECISIONS, "&& outcome.decision.intents().contains(query.intent())", ""),
        new BrokenVariant(
                "T4: an unconfirmed home answers",
                "CrossPartitionCommitTest.answersQueryAndCommitOnlyAsConfirmedPrimary")
            .replaceSource(
                DECISIONS,
                "responder.sendObservedResult(call, state.committed.header.appliedIndex,",
                "call.sendResult("),
        new BrokenVariant(
                "T5: an unconfirmed participant acknowledges",
                "CrossPartitionCommitTest.answersQueryAndCommitOnlyAsConfirmedPrimary")
            .replaceSource(
                PARTICIPANT,
                "responder.sendObservedResult(call, index, new Result.Written(index, 0));",
                "call.sendResult(new Result.Written(index, 0));"),
        new BrokenVariant(
                "T5: a timeout counts as an acknowledgement",
                "CrossPartitionCommitTest.keepsDecisionThroughFailoverUntilParticipantAnswers")
            .replaceSource(
                DECISIONS,
                "outcome.unsentIntents.add(intent);",
                "outcome.acknowledgements.add(intent);"),
        new BrokenVariant("T6: a get ignores intents", HISTORY)
            .replaceSource(GATE, "locks.findChangingIntents(new Key(get.key()))", "List.of()"),
        new BrokenVariant(
                "T6: a get resumes before the resolution commits",
                "IntentWaitTest.delaysGetUntilResolutionHasCommitted")
            .replaceSource(
                PARTICIPANT,
                "state.intents.releaseLock(part.lock);",
                "evaluator.endIntent(part.lock);"),
        new BrokenVariant("T6: a scan ignores intents", "IntentWaitTest.delaysScan")
            .replaceSource(GATE, "new byte[0] : scan.prefix()", "new byte[0] : new byte[] {-1}"),
        new BrokenVariant(
                "T6: a reader starts before an acknowledged transaction",
                "IntentWaitTest.delaysStartOfReaderFromLatest")
            .replaceSource(
                "core.state.serving.Transactions",
                "if (intents.isEmpty()) {",
                "if (intents.size() < 9) {"),
        new BrokenVariant(
                "T6: a claim ignores the intents that it finds",
                "IntentWaitTest.delaysClaimUntilJobExists")
            .replaceSource(GATE, "locks.findChangingIntentsUnder(claim.prefix())", "List.of()"),
        new BrokenVariant(
                "T6: a waiting claim ignores later intents",
                "IntentWaitTest.givesWaitingClaimNoJobThatIntentDeletes")
            .replaceSource(
                "core.state.serving.ClaimEvaluator",
                "state.intents.findChangingIntents(key)",
                "List.of()"),
        new BrokenVariant(
                "T6: a tested key expires", "IntentWaitTest.delaysExpiryOfTestedKeyUntilResolution")
            .replaceSource(
                "core.state.serving.KeySweeper", "&& !state.intents.delaysExpiry(key)", ""),
        new BrokenVariant(
                "T6: a key expires before its decided put",
                "IntentWaitTest.expiresNoKeyThatAcknowledgedPutHasReplaced")
            .replaceSource(PARTICIPANT, "replacePutsByDeletes(prepare.part())", "prepare.part()"),
        new BrokenVariant(
                "T6: a delayed expiry is forgotten",
                "IntentWaitTest.delaysExpiryOfTestedKeyUntilResolution")
            .replaceSource(
                "core.state.serving.PartEvaluator", "sweeper.addDeadline(deadlineMicros);", ""),
        new BrokenVariant(
                "T6: an overtaken put ignores the intent",
                "OvertakenWriteTest.delaysPutWithTtlThatPrepareHasOvertaken")
            .replaceSource(GATE, "if (locks.isEmpty()) {", "if (readKeys.size() < 9) {"),
        new BrokenVariant(
                "T6: a prepare bypasses waiters",
                "IntentWaitTest.letsNoSharedIntentBypassWaitingPut")
            .replaceSource(
                LOCKS,
                "if (!queue.waiters.isEmpty() || queue.conflictsWithHolders(mode.getValue())) {",
                "if (queue.conflictsWithHolders(mode.getValue())) {"),
        new BrokenVariant(
                "T7: parallel prepares wait",
                "IntentWaitTest.runsConflictingTransactionsOfTwoHomesWithoutDeadlock")
            .replaceSource(COORDINATOR, "!attempt.parallel,", "true,"),
        new BrokenVariant(
                "T8: the fences of other partitions are not checked",
                "IntentWaitTest.checksFenceOnlyAfterAllVotes")
            .replaceSource(COORDINATOR, ".noneMatch(this::isRemoteFence)", ".count() < 9"),
        new BrokenVariant(
                "T8: gets pass the home's part during the checks",
                "IntentWaitTest.delaysNextHoldersGetOfHomeKeyFromCheckOn")
            .replaceSource(
                COORDINATOR,
                "state.intents.startIntent(lock, attempt.id.homePartition(), intent.ttlKeys(),"
                    + " intent.firstDeadlineMicros());",
                ""),
        new BrokenVariant("T9: a read ignores its second round", HISTORY)
            .replaceSource(READ, "hasChanged(firstResults[partIndex], written)", "valueBytes < 0"),
        new BrokenVariant(
                "T9: a read ignores removals",
                "IntentWaitTest.noticesKeyThatExistedOnlyBetweenRounds")
            .replaceSource(
                PARTICIPANT,
                "void onKeyRemoved(byte[] key) { lastRemovalIndex = state.getLastIndex();",
                "void onKeyRemoved(byte[] key) {"),
        new BrokenVariant(
                "T9: a read with a lease keeps no lock",
                "ReadLockTest.completesWhileEveryKeyChangesAndOthersAreDeleted")
            .replaceSource(COORDINATOR, "/* keepsLocks= */ true", "false"),
        new BrokenVariant(
                "T9: a locked read compares all removals",
                "ReadLockTest.ignoresRemovalOfAnotherKeyBesideAbsentOne")
            .replaceSource(PARTICIPANT, "() -> kept.lastRemovalIndex", "() -> lastRemovalIndex"),
        new BrokenVariant(
                "T9: read locks replace the comparison",
                "ReadLockTest.delaysNoEndOfLeaseAndNoticesIt")
            .replaceSource(
                READ,
                "hasChanged(firstResults[partIndex], written)",
                "lockOwner == null && hasChanged(firstResults[partIndex], written)"),
        new BrokenVariant(
                "T10: a commit names another transaction",
                "CrossPartitionCommitTest.namesTransactionInChangesOfAllPartitions")
            .replaceSource(
                "protocol.feed.EncodedChange",
                "commit.decision().encode(writer);",
                "new RecordId(0, index).encode(writer);"),
        new BrokenVariant("T11: a decision is restored without its intents", RESTORE)
            .replaceSource(CUT, "if (!contains(intent) ||", "if (false ||"),
        new BrokenVariant("T11: a decision is restored without its commits", RESTORE)
            .replaceSource(CUT, "&& !committedIntents.contains(intent)", "&& false"),
        new BrokenVariant("T11: a commit is restored without its decision", RESTORE)
            .replaceSource(CUT, "? commit.decision() : null;", "? null : null;"),
        new BrokenVariant("T11: a commit beyond the cut is omitted", RESTORE)
            .replaceSource(CUT, "remainingCounts.put(partition, marker.changeCount());", ""),
        new BrokenVariant(
                "T12: a lost commit is not listed",
                "cli.admin.LostTransactionsTest.listsTransactionsThatDependOnLostRecords")
            .replaceSource(
                "cli.admin.LostTransactions", "delivery.acknowledgements(),", "List.of(),"));
  }
}
