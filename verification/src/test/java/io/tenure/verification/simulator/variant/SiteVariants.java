package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the nodes' part of a pair of sites (S1 to S10). */
final class SiteVariants {
  private static final String COPIER = "core.standby.PartitionCopier";
  private static final String PRIMARY = "core.replication.Primary";
  private static final String WRITER = "core.replication.SiteRecordWriter";
  private static final String LIFECYCLE = "core.state.serving.LeaseLifecycle";
  private static final String SEAL_TEST =
      "SiteSwitchoverTest.appendsNothingAfterSealAtFailoverOrExpiry";
  private static final String LEASE_TEST =
      "SitePromotionTest.endsCopiedLeasesWithoutGrantingToTheirWaiters";
  private static final String GRANT_TEST = "SitePromotionTest.withholdsGrantsWhileOldSiteMayGrant";

  private SiteVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "The reported holdoff ignores longer leases",
                "SitePromotionTest.reportsHoldoffOfLeaseThatIsLongerThanTheLimit")
            .replaceSource("core.standby.SiteService", "holdoff.maxPeriodMillis()", "0"),
        new BrokenVariant(
                "Writes wait behind a sent acquisition in the holdoff",
                "SitePromotionTest.writesBehindSentAcquisitionAtTheEndOfTheHoldoff")
            .replaceSource(
                "client.internal.call.ResponseHandler", "Call.isHoldoffRefusal(refusal)", "false"),
        new BrokenVariant(
                "Writes wait behind a refused acquisition in the holdoff",
                "SitePromotionTest.writesBehindRefusedAcquisitionAtTheEndOfTheHoldoff")
            .replaceSource(
                "client.internal.call.CallDispatcher",
                "loop.execute(() -> failIfInHoldoff(predecessor));",
                ""),
        new BrokenVariant(
                "A site enforces only its own revocations",
                "core.manager.SitePairTest.enforcesRevocationOfEitherSiteAtBothUntilItIsWithdrawn")
            .replaceSource(
                "core.manager.leader.RevocationRelay",
                "computeUnion(fileList, peerList)",
                "fileList"),
        new BrokenVariant(
                "A standby starts an epoch",
                "SiteCopyTest.copiesEachRecordWithinTheLinkDelayAndOneTick")
            .replaceSource(PRIMARY, "replica.getSite().isStandby() ||", ""),
        new BrokenVariant(
                "A standby ignores dependencies", "SiteCopyTest.promotesNoDecisionWithoutItsIntent")
            .replaceSource("core.standby.Dependencies", "satisfied = false;", ""),
        new BrokenVariant(
                "A standby's snapshot leaves it promotable",
                "SiteCopyTest.refusesPromotionUntilEveryLogHasPassedTheLastSnapshot")
            .replaceSource(
                COPIER,
                "ClosurePhase.getPhase(context.getSite()) == ClosurePhase.SNAPSHOTS_ALLOWED &&",
                "")
            .replaceSource(COPIER, "needsSnapshot || (primary == null", "(primary == null"),
        new BrokenVariant(
                "A standby reads no end position",
                "SiteCopyTest.readsEndPositionsAfterTheSnapshots")
            .replaceSource(
                COPIER,
                "endRound == site.closureRound() && getReplicatedIndex() >= endIndex",
                "true"),
        new BrokenVariant(
                "A standby copies no history", "SiteCopyTest.copiesTheHistoryBeforeItsSnapshot")
            .replaceSource("core.rebuild.FloorCopier", "map.getMode().site().isStandby()", "false"),
        new BrokenVariant(
                "A standby counts ages from arrival",
                "SiteSwitchoverTest.expiresKeyOnTimeAtTheOtherSite")
            .replaceSource(
                COPIER,
                "source.entry.timeMicros() +",
                "(records.isEmpty() ? 0 : records.getLast().getTimeMicros()) +"),
        new BrokenVariant(
                "A standby adds the link's delay to ages",
                "SiteSwitchoverTest.expiresKeyOnTimeAtTheOtherSite")
            .replaceSource(
                COPIER, "source.entry.timeMicros() +", "source.entry.timeMicros() + 60_000 +"),
        new BrokenVariant(
                "A source holds no records after a standby's snapshot",
                "SiteCopyTest.continuesFromSnapshotThatOutlastsTheRetention")
            .replaceSource(
                PRIMARY,
                "long lowestIndex = standbyHoldIndex;",
                "long lowestIndex = Long.MAX_VALUE;"),
        new BrokenVariant("A failover ends a seal", SEAL_TEST)
            .replaceSource(PRIMARY, "|| siteRecords.isSealInForce(replica.getSite())", ""),
        new BrokenVariant("A sealed primary keeps serving", SEAL_TEST)
            .replaceSource(WRITER, "primary.stopServing();", ""),
        new BrokenVariant("A cancelled seal stays", "SiteSwitchoverTest.resumesAfterCancelledSeal")
            .replaceSource(WRITER, "&& !site.isSealCancelled(sealId)", ""),
        new BrokenVariant("A forced promotion keeps leases", LEASE_TEST)
            .replaceSource(LIFECYCLE, "LeaseIds.getIndex(lease.id) <", "Long.MAX_VALUE <"),
        new BrokenVariant("A forced promotion grants to waiters", LEASE_TEST)
            .replaceSource(LIFECYCLE, "|| precedesPromotion(lease)", ""),
        new BrokenVariant("A forced promotion withholds no grant", GRANT_TEST)
            .replaceSource(WRITER, "if (site.grantsWithheld())", "if (false)"),
        new BrokenVariant("Grants resume without a holdoff", GRANT_TEST)
            .replaceSource(WRITER, "holdoffMillis == 0", "true"),
        new BrokenVariant(
                "The holdoff ignores longer leases",
                "SitePromotionTest.waitsForLeaseThatIsLongerThanTheLimit")
            .replaceSource(WRITER, "Math.max(holdoffMillis, maxPeriodMillis)", "holdoffMillis"),
        new BrokenVariant(
                "A standby's primary does not save its tail",
                "SitePromotionTest.savesTheLostTailAtFailback")
            .replaceSource(
                "core.replication.Replica", "!promoted || getSite().isStandby()", "!promoted"));
  }
}
