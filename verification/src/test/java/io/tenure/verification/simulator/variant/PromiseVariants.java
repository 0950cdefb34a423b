package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects that each break one promise directly. */
final class PromiseVariants {
  private static final String PRIMARY = "core.replication.Primary";
  private static final String SECONDARY = "core.replication.Secondary";
  private static final String REPLICA = "core.replication.Replica";

  private PromiseVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Secondary acknowledges before its sync",
                "EvictionTest.evictsSecondaryThatAnswersHeartbeatsButCannotSync")
            .replaceSource(
                SECONDARY, "Math.min(matchedIndex, log.getAcknowledgeableIndex())", "matchedIndex")
            .replaceSource(SECONDARY, "&& endIndex <= lastIndexBefore", ""),
        new BrokenVariant(
                "Primary commits before its own sync",
                "EvictionTest.evictsNobodyAndExpiresNoLeaseWhenPrimaryCannotSync")
            .replaceSource(
                PRIMARY, "Math.min(log.getSyncedIndex(),", "Math.min(log.getLastIndex(),"),
        new BrokenVariant(
                "Feed delivers uncommitted records",
                "FeedResumptionTest.resumes60ReadersAfterDivergentTailsAndOnRebuiltReplica")
            .replaceSource(
                PRIMARY,
                "windowShare.addRecord(record.getSize());",
                "windowShare.addRecord(record.getSize()); if (serving)"
                    + " replica.getListener().onCommitted(log.getPartition(), record);")
            .replaceSource(
                REPLICA,
                "listener.onCommitted(",
                "if (primary == null || !primary.isServing()) listener.onCommitted("),
        new BrokenVariant(
                "New primary skips the read lease wait",
                "FencingRulesTest.startsEpochOnlyAfterReadLeaseOfOldPrimary")
            .replaceSource(REPLICA, "config.handedOver() ? 0 : grantedLeaseEndNanos", "0"),
        new BrokenVariant(
                "Primary reads under a lease while its handover is pending",
                "HandoverRulesTest.usesNoReadLeaseWhileHandoverIsPending")
            .replaceSource("core.replication.ReplyQueue", "|| membership.isHandingOver()", ""),
        new BrokenVariant(
                "A queued reply is covered by a lease while a handover is pending",
                "HandoverRulesTest.usesNoReadLeaseWhileHandoverIsPending")
            .replaceSource(
                "core.replication.ReplyQueue",
                "membership.isHandingOver() ? ClockRange.NONE : clockRange",
                "clockRange"),
        new BrokenVariant(
                "Primary reads without a lease",
                "FailoverTest.givesNoStaleAnswerWhenDeposedPrimaryResumes")
            .replaceSource(
                "core.replication.ReplyQueue",
                "return usesLeases ?",
                "return true ? true : usesLeases ?"),
        new BrokenVariant(
                "Relay answers later gets with an earlier response",
                "GetRelayTest.answersNoGetWithResponseThatWasReadBeforeIt")
            .replaceSource(
                "core.node.GetRelay",
                "calls.size() : forwardedCount",
                "calls.size() : calls.size()"),
        new BrokenVariant(
                "Retries are not deduplicated",
                "LockContentionTest.returnsOriginalGrantWhenReplyIsLostWithPrimary")
            .replaceSource(
                "core.state.serving.WriteAdmission", "if (committedResult != null)", "if (false)"),
        new BrokenVariant(
                "Failover restarts lease periods",
                "FailoverTest.expiresLockOnTimeThroughThreeFailoversOnTheSharedClock")
            .replaceSource(
                REPLICA,
                "log.raiseTimeToLastRecord(node.loop().getNanos());",
                "log.replaceTime(0, node.loop().getNanos());"
                    + " log.raiseTimeToLastRecord(node.loop().getNanos());")
            .replaceSource(PRIMARY, "raiseTime(timeMicros,", "raiseTime(0,"),
        new BrokenVariant(
                "Failover advances the partition clock",
                "FailoverTest.expiresLockOfDeadHolderOnTimeThroughThreeFailovers")
            .replaceSource(
                PRIMARY,
                "membership.updateConfig(membership.getConfig());",
                "raiseTime(getTimeMicros() + 50_000);"
                    + " membership.updateConfig(membership.getConfig());"),
        new BrokenVariant(
                "Client deadline ignores clock drift",
                "LockContentionTest.notifiesIsolatedHolderBeforeContenderIsGranted")
            .replaceSource(
                "client.internal.hold.LeaseRenewer",
                "Limits.discountSlew(remainingNanos)",
                "remainingNanos"));
  }
}
