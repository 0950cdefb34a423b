package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the clauses of R18. */
final class FencedWriteVariants {
  private static final String QUEUE = "core.state.serving.FenceQueue";
  private static final String CONFLICTS = "core.state.serving.FenceConflicts";
  private static final String READER = "core.state.serving.KeyReader";
  private static final String CHECKS = "core.node.GrantChecks";
  private static final String QUERIES = "core.fence.GrantQueries";
  private static final String WITNESS = "core.fence.GrantWitness";

  private FencedWriteVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A get bypasses a queued fenced write", "FenceQueueTest.losesNoUpdateOfNextHolder")
            .replaceSource(CONFLICTS, "isUsed(get.key())", "false"),
        new BrokenVariant(
                "An atomic read bypasses a queued fenced write", "FenceQueueTest.delaysAtomicRead")
            .replaceSource(
                CONFLICTS, "transaction.readKeys().stream().anyMatch(this::isUsed)", "false"),
        new BrokenVariant("A scan bypasses a queued fenced write", "FenceQueueTest.delaysScan")
            .replaceSource(CONFLICTS, "isPrefixUsed(scan.prefix())", "false"),
        new BrokenVariant(
                "A plain put bypasses a queued fenced write", "FenceQueueTest.delaysPlainPut")
            .replaceSource(CONFLICTS, "isUsed(put.key())", "false"),
        new BrokenVariant(
                "A plain delete bypasses a queued fenced write", "FenceQueueTest.delaysPlainDelete")
            .replaceSource(CONFLICTS, "isUsed(delete.key())", "false"),
        new BrokenVariant(
                "A condition bypasses a queued fenced write", "FenceQueueTest.delaysCondition")
            .replaceSource(CONFLICTS, "isUsed(condition.key())", "false"),
        new BrokenVariant(
                "A write bypasses the condition of a queued fenced write",
                "FenceQueueTest.delaysWriteThatWouldSatisfyConditionOfQueuedWrite")
            .replaceSource(
                CONFLICTS,
                "access.readKeys().forEach(key -> addCount(useCountsByName, key, delta));",
                ""),
        new BrokenVariant(
                "A release removes a key ahead of a queued fenced write",
                "FenceQueueTest.delaysReleaseThatRemovesKey")
            .replaceSource(CONFLICTS, "|| canRemoveKeys(release)", ""),
        new BrokenVariant(
                "A lease ends ahead of a queued fenced write",
                "FenceQueueTest.delaysEndOfLeaseThatRemovesKey")
            .replaceSource(
                CONFLICTS, "Operation.CancelWait _ -> true;", "Operation.CancelWait _ -> false;"),
        new BrokenVariant(
                "A get bypasses a queued fenced release",
                "FenceQueueTest.delaysGetOfKeyThatQueuedReleaseRemoves")
            .replaceSource(CONFLICTS, "lockChangeCount += delta;", ""),
        new BrokenVariant(
                "A client's write bypasses its queued fenced write",
                "FenceQueueTest.keepsOrderOfPipelinedWritesWithoutRetries")
            .replaceSource(CONFLICTS, "hasQueuedWrite(request.clientId())", "false"),
        new BrokenVariant(
                "Fenced writes are evaluated in the order of their answers",
                "FenceQueueTest.evaluatesFencedWritesInArrivalOrder")
            .replaceSource(
                QUEUE,
                "queued.openCheckCount--;",
                "if (--queued.openCheckCount == 0 && queued.fenced && !queued.removed)"
                    + " calls.addFirst(queued);"),
        new BrokenVariant(
                "A get misses an uncommitted fenced write", "FenceQueueTest.delaysGetUntilCommit")
            .replaceSource(READER, "&& committed.rows.findUncommittedRow(key) != null", "&& false"),
        new BrokenVariant(
                "A scan misses an uncommitted fenced write", "FenceQueueTest.delaysScanUntilCommit")
            .replaceSource(
                "core.state.serving.KeyScanner",
                "if (state.hasUncommittedFencedWrite())",
                "if (false)"),
        new BrokenVariant(
                "A get misses an uncommitted write that precedes a queued fenced write",
                "FenceQueueTest.delaysGetOfUncommittedTransactionThatPrecedesFencedWrite")
            .replaceSource(
                "core.state.serving.SpeculativeState", "queuedFencedWriteCount > 0 ||", ""),
        new BrokenVariant(
                "A get bypasses a write that is queued ahead of a fenced write",
                "FenceQueueTest.delaysGetOfQueuedTransactionThatPrecedesFencedWrite")
            .replaceSource(
                QUEUE,
                "if (queued.blocking) { return;",
                "if (queued.blocking || !queued.fenced) { return;"),
        new BrokenVariant(
                "A check answers for a write that was queued after it was sent",
                "GrantCheckTest.usesNoAnswerForWriteThatWasQueuedAfterItsCheck")
            .replaceSource(
                QUEUE,
                "private boolean advancing;",
                "private boolean advancing; private final Set<Fence> sentFences = new HashSet<>();")
            .replaceSource(
                QUEUE,
                "checkedFences = new HashSet<>();",
                "checkedFences = sentFences; if (calls.size() == 1) sentFences.clear();"),
        new BrokenVariant(
                "A check is answered under a read lease",
                "GrantCheckTest.takesNoAnswerFromFrozenLockPrimaryThatWasDeposed")
            .replaceSource(
                "core.node.PrimaryReader",
                "NO_DEADLINE_MILLIS, read.operation",
                "NO_DEADLINE_MILLIS, read.operation,"
                    + " io.tenure.protocol.request.WriteOrder.UNORDERED, 0,"
                    + " io.tenure.protocol.request.CallOrigin.NONE, new"
                    + " io.tenure.protocol.request.ClockRange(Long.MIN_VALUE, Long.MIN_VALUE)"),
        new BrokenVariant(
                "A check asks only the lock's primary",
                "GrantQueryTest.takesNoAnswerFromDeposedPrimaryAlone")
            .replaceSource(
                QUERIES, "members.remove(self);", "members.retainAll(List.of(config.primary()));"),
        new BrokenVariant(
                "A check needs only a majority of the lock's members",
                "GrantQueryTest.takesNoAnswerFromMajorityThatWasEvicted")
            .replaceSource(
                QUERIES, "round.unansweredMembers.isEmpty()", "round.unansweredMembers.size() < 2"),
        new BrokenVariant(
                "A member confirms a query of an earlier primary epoch",
                "GrantQueryTest.takesNoAnswerFromDeposedPrimaryAlone")
            .replaceSource(
                WITNESS, "|| replica.getHighestPrimaryEpoch() > query.primaryEpoch()", ""),
        new BrokenVariant(
                "A primary confirms a query that lacks an in-sync member",
                "GrantQueryTest.takesNoAnswersThatLackJoinedMember")
            .replaceSource(
                "core.replication.Membership", "members.containsAll(config.inSync())", "true"),
        new BrokenVariant(
                "A primary confirms a query that lacks a proposed member",
                "GrantQueryTest.takesNoAnswersThatLackProposedMember")
            .replaceSource(
                "core.replication.Membership", "members.containsAll(proposal.inSync())", "true"),
        new BrokenVariant(
                "A primary confirms a query before it serves",
                "GrantQueryTest.takesNoAnswerFromPrimaryBeforeItServes")
            .replaceSource(
                WITNESS,
                "if (!query.isForPrimary())",
                "if (!query.isForPrimary() || !replica.getPrimary().isServing())"),
        new BrokenVariant(
                "A primary confirms an uncommitted grant",
                "GrantQueryTest.takesNoAnswerForGrantThatMayNeverCommit")
            .replaceSource(
                "core.state.serving.LeaseReader",
                "state.readClock() && isCommittedAndLive(grant)",
                "state.readClock()"),
        new BrokenVariant(
                "Every check waits for a silent member",
                "GrantQueryTest.waitsForSilentSecondaryOnlyOnce")
            .replaceSource(CHECKS, "check.round.markOverdue();", ""),
        new BrokenVariant(
                "A check waits behind queued writes",
                "Level2GrantCheckTest.answersCheckWhileLockPartitionHasQueuedWrites")
            .replaceSource(CONFLICTS, "operation instanceof Operation.CheckToken ||", ""),
        new BrokenVariant(
                "A stale fence is refused before deduplication",
                "GrantCheckTest.returnsOriginalResultAfterGrantHasEnded")
            .replaceSource(
                QUEUE,
                "evaluator.evaluateCall(first.call,",
                "if (first.refusal != null) admission.sendResultWithoutRecord(first.call,"
                    + " first.refusal); else evaluator.evaluateCall(first.call,"),
        new BrokenVariant(
                "A failed check skips deduplication",
                "GrantCheckTest.returnsOriginalResultWhileLockPartitionIsSilent")
            .replaceSource(QUEUE, "if (!admission.answerDuplicate(queued.call))", "if (true)"),
        new BrokenVariant(
                "The refusal of a stale fence spares earlier attempts",
                "GrantCheckTest.refusesEarlierAttemptBehindRefusedOne")
            .replaceSource(
                QUEUE,
                "evaluator.evaluateCall(first.call,",
                "if (first.refusal != null) first.call.sendResult(first.refusal); else"
                    + " evaluator.evaluateCall(first.call,"),
        new BrokenVariant(
                "A write is evaluated when its check times out",
                "GrantCheckTest.voidsAnswerThatArrivesAfterTimeout")
            .replaceSource(QUEUE, "!(answer instanceof Result.LockGranted)", "false"),
        new BrokenVariant(
                "A write stays queued after its primary is deposed",
                "GrantCheckTest.voidsAnswerThatArrivesAfterHandover")
            .replaceSource(QUEUE, "calls.forEach(queued -> queued.removed = true);", ""),
        new BrokenVariant(
                "A check has no timeout", "GrantCheckTest.voidsAnswerThatArrivesAfterTimeout")
            .replaceSource(CHECKS, "if (awaitedChecks.isEmpty())", "if (true)"),
        new BrokenVariant(
                "Writes queue for a silent lock partition",
                "GrantCheckTest.queuesNoWriteUntilLockPartitionAnswersAgain")
            .replaceSource(CHECKS, "silentPartitions.set(check.partition);", ""),
        new BrokenVariant(
                "The timeout of a check ignores the round trip",
                "GrantCheckTest.extendsTimeoutForDistantLockPrimary")
            .replaceSource(CHECKS, "TIMEOUT_FACTOR = 3;", "TIMEOUT_FACTOR = 0;"));
  }
}
