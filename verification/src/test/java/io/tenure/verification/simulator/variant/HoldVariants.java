package io.tenure.verification.simulator.variant;

import java.util.List;
import java.util.stream.Stream;

/** Defects of holds, waits and the ShedLock provider. */
final class HoldVariants {
  private static final String RENEWER = "client.internal.hold.LeaseRenewer";
  private static final String POLLS = "core.state.serving.GrantPolls";
  private static final String ANNOUNCER = "core.state.serving.HoldAnnouncer";

  private static final String GROUP = "client.internal.hold.LockGroupHold";
  private static final String GROUP_LOSS =
      "LockGroupTest.losesEveryMemberWithOneAndReleasesNoneDuringTheCallback";

  private HoldVariants() {}

  static List<BrokenVariant> listVariants() {
    return Stream.concat(listHoldVariants().stream(), listShedLockVariants().stream()).toList();
  }

  private static List<BrokenVariant> listHoldVariants() {
    return List.of(
        new BrokenVariant(
                "A duplicate with an idempotency key replaces the token",
                "AcquireDuringRestartTest.keepsTheGrantOfADuplicatedRequest")
            .replaceSource(ANNOUNCER, "(call.getRequest().hasIdempotencyKey()", "(false"),
        new BrokenVariant(
                "A grant that ended across a restart is a transient failure",
                "AcquireDuringRestartTest.failsWithoutDelayIfTheGrantHasEnded")
            .replaceSource(ANNOUNCER, "ErrorCode.STALE_TOKEN", "ErrorCode.OUTCOME_UNKNOWN"),
        new BrokenVariant(
                "A reply counts from the send of the latest renewal",
                "SlowRenewalTest.reportsTheLossBeforeTheNextGrantIfTheLaterRenewalsNeverArrive")
            .replaceSource(
                RENEWER,
                "setTimeLeft(firstSendNanos, renewal.remainingMillis())",
                "setTimeLeft(pendingRenewals.stream().mapToLong(Renewal::getFirstSendNanos).max()"
                    + ".orElse(firstSendNanos), renewal.remainingMillis())"),
        new BrokenVariant(
                "A batch of renewals states the period of a revoked lease",
                "BatchedRenewalTest.reportsTheLossOfOnlyTheRevokedLease")
            .replaceSource(ANNOUNCER, "&& !lease.committedRevoked", ""),
        new BrokenVariant("A group's locks are released during its loss callback", GROUP_LOSS)
            .replaceSource(GROUP, "hold.renewer.shareLossCallbacks(runningCallbacks);", ""),
        new BrokenVariant(
                "A group's other locks outlast a loss",
                "LockGroupTest.freesTheOtherLocksAfterALossWithoutARelease")
            .replaceSource(GROUP, "member -> member.renewer.endLease()", "member -> {}"),
        new BrokenVariant(
                "A batch renews a lease twice",
                "BatchedRenewalTest.writesOneChangeForTwoRenewalsOfALeaseInOneBatch")
            .replaceSource(
                "core.state.serving.WriteEvaluator",
                "&& lease.deadlineIndex != state.getNextIndex()",
                ""),
        new BrokenVariant(
                "A token releases any hold", "HoldRulesTest.onlyRevokesWhenAnotherClientReleases")
            .replaceSource(
                "core.state.serving.WriteEvaluator",
                "claim.granted && !isHolder(claim.lease, secret)",
                "false"),
        new BrokenVariant(
                "A renewed lease has no secret",
                "HoldRulesTest.onlyRevokesTheSharedLeaseWhenAnotherClientsTransactionReleases")
            .replaceSource(
                "client.internal.hold.LeaseHold",
                "LeaseRenewer.createSecret(engine, options)",
                "ReleaseSecret.NONE"),
        new BrokenVariant(
                "A revocation ends the lease", "HoldRulesTest.onlyRevokesWhenAnotherClientReleases")
            .replaceSource(
                "core.state.serving.LeaseLifecycle",
                "state.addEffect(lease.createEffect(EffectKind.LEASE_REVOKE,"
                    + " deadlineMicros));",
                "endLease(lease, false);"),
        new BrokenVariant(
                "Closing reports no loss",
                "HoldRulesTest.releasesOnCloseWhenTheLossCallbackHasReturned")
            .replaceSource(
                RENEWER,
                "LocalHold owner = holds.get(0); endLease();",
                "LocalHold owner = holds.get(0);"),
        new BrokenVariant(
                "Closing reports no loss of a suspended hold",
                "HoldRulesTest.reportsTheLossOnCloseWhileATransactionSuspendsTheHold")
            .replaceSource("client.internal.hold.LocalHold", "|| engine.isClosing()", ""),
        new BrokenVariant(
                "A release does not wait for loss callbacks",
                "HoldRulesTest.releasesOnCloseWhenTheLossCallbackHasReturned")
            .replaceSource(RENEWER, "if (callbacks == null)", "if (true)"),
        new BrokenVariant(
                "A release by token has the secret during a loss callback",
                "HoldRulesTest.releasesALostLockByItsTokenOnlyAfterTheLossCallback")
            .replaceSource(
                "client.internal.hold.ReleasingCalls", "&& !hold.isLostWithRunningCallback()", ""),
        new BrokenVariant(
                "A transaction does not suspend the hold",
                "HoldRulesTest.suspendsTheHoldUntilAnUnansweredTransactionIsDecided")
            .replaceSource(
                "client.internal.hold.ReleasingCalls", "holds.forEach(LockHold::suspendHold);", ""),
        new BrokenVariant(
                "A hold resumes after an unknown outcome",
                "HoldRulesTest.suspendsTheHoldUntilAnUnansweredTransactionIsDecided")
            .replaceSource(
                "client.internal.hold.ReleasingCalls", "hold.endAfterUnknownOutcome();", ""),
        new BrokenVariant(
                "Client deadline ignores clock slew",
                "HoldRulesTest.stopsASlewedHolderBeforeTheNextGrant")
            .replaceSource(
                RENEWER,
                "Limits.discountSlew(remainingNanos)",
                "Limits.discountDrift(remainingNanos)"),
        new BrokenVariant(
                "Client counts the period, not the time left",
                "HoldRulesTest.countsTheTimeLeftThatAFrozenPrimaryStates")
            .replaceSource(
                RENEWER, "Limits.discountSlew(remainingNanos)", "Limits.discountSlew(periodNanos)"),
        new BrokenVariant(
                "A reply states the time left at its evaluation",
                "HoldRulesTest.countsTheTimeLeftThatAFrozenPrimaryStates")
            .replaceSource(
                ANNOUNCER, "latestMicros = timeMicros +", "latestMicros = state.getTimeMicros() +"),
        new BrokenVariant(
                "A cancellation is not repeated",
                "HoldRulesTest.leavesTheQueueAfterAnOutageThatOutlastsTheCallTimeout")
            .replaceSource(RENEWER, "&& !expired", "&& !ended"),
        new BrokenVariant(
                "An absent waiter keeps its grant",
                "HoldRulesTest.passesTheLockOverAWaiterThatHasExited")
            .replaceSource(POLLS, "poll.call().isConnected()", "true")
            .replaceSource(ANNOUNCER, "if (call.isConnected())", "if (true)"),
        new BrokenVariant(
                "No grant is provisional",
                "HoldRulesTest.passesTheLockOverAnExitedWaiterAfterTwoFailovers")
            .replaceSource(
                "core.state.serving.LeaseLifecycle", "!waiterPresence.test(next)", "false"),
        new BrokenVariant(
                "A provisional grant is announced",
                "HoldRulesTest.keepsTheGrantOfAReturningWaiterThroughAFailover")
            .replaceSource(ANNOUNCER, "claim.provisional && call.isConnected()", "false")
            .replaceSource(ANNOUNCER, "if (unclaimedGrants.mayBeAnnounced(claim))", "if (true)"),
        new BrokenVariant(
                "An announced grant is withdrawn", "HoldRulesTest.keepsAGrantThatWasPolledLate")
            .replaceSource(
                ANNOUNCER,
                "claim.unannouncedPeriod = 0;",
                "return addTimeLeft(grant, statesPeriod);"),
        new BrokenVariant(
                "A grant below the base index is announced",
                "HoldRulesTest.announcesNoGrantFromBeforeARestartOfEveryReplica")
            .replaceSource(ANNOUNCER, "grant.token() <= log.getBaseIndex()", "false"));
  }

  private static List<BrokenVariant> listShedLockVariants() {
    // The primary's own guard covers a longer freeze.
    String shortFreeze = "ShedLockTest.keepsTheLockThroughFreezesOnTheSharedClock";
    String seededRuns = "ShedLockTest.tellsNoTwoCallersThatTheyHoldTheLock";
    return List.of(
        new BrokenVariant(
                "ShedLock returns a lock after a slow write",
                "ShedLockTest.returnsAWholePeriodAfterALateReplyToTheSecondWrite")
            .replaceSource(
                "shedlock.Acquisition",
                "endNanos - previousStartNanos <= Limits.discountSlew(allowanceNanos)",
                "true"),
        new BrokenVariant("ShedLock trusts a single write", shortFreeze)
            .replaceSource(
                "shedlock.Acquisition",
                "(writeCount > 0 && timely)",
                "endNanos - startNanos <= Limits.discountSlew(allowanceNanos)"),
        new BrokenVariant(
                "ShedLock's failed extension shortens the lock",
                "ShedLockTest.keepsTheEarlierPeriodAfterAFailedShorterExtension")
            .replaceSource(
                "shedlock.TenureLockProvider",
                "Math.max(periodNanos, earlierNanos)",
                "periodNanos"),
        new BrokenVariant(
                "ShedLock ends a period by a fast clock",
                "ShedLockTest.keepsTheLockOfAnExtensionThatIsLateOnlyOnAFastClock")
            .replaceSource(
                "shedlock.TenureLockProvider",
                "Limits.discountSlew(runtime.getNanos() - startNanos)",
                "(runtime.getNanos() - startNanos)"),
        new BrokenVariant("ShedLock's first write moves the deadline back", shortFreeze)
            .replaceSource("shedlock.Acquisition", "writeCount == 0 ? currentTtlNanos : 0", "0"),
        new BrokenVariant("ShedLock keeps the key of a failed call", seededRuns)
            .replaceSource(
                "shedlock.TenureLockProvider",
                "acquisition.releaseLock(runtime.getNanos())",
                "step"),
        new BrokenVariant(
                "ShedLock trusts its version after an unknown outcome",
                "ShedLockTest.unlocksAfterAnExtensionWithAnUnknownOutcome")
            .replaceSource("shedlock.LockKey", "written || !outcomeUnknown", "true"));
  }
}
