package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the managers' and the clients' part of a pair of sites (S3 to S10). */
final class SiteManagerVariants {
  private static final String TRANSITIONS = "core.manager.leader.SiteTransitions";
  private static final String CONTROLLER = "core.manager.leader.SiteController";
  private static final String RULES = "core.manager.cluster.SiteRules";
  private static final String PAIR_TEST = "core.manager.SitePairTest.";

  private SiteManagerVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A limit passes the ceiling", PAIR_TEST + "boundsLimitByAcknowledgedCeiling")
            .replaceSource(RULES, "window.withLimit(site.getCeilingIndex())", "window"),
        new BrokenVariant(
                "A longer lease needs no consent",
                PAIR_TEST + "allowsLongerLeasesOnlyOnceStandbyHasAgreed")
            .replaceSource(
                TRANSITIONS, "Math.min(requestedMillis, agreedMillis)", "requestedMillis"),
        new BrokenVariant(
                "A site retires before its seals are copied",
                PAIR_TEST + "cancelsSealThatStandbyDoesNotReportEvenAfterLeaderChange")
            .replaceSource(
                TRANSITIONS, "&& facts.peer().getPartitions().getSealId() == site.getSealId()", ""),
        new BrokenVariant(
                "Grants resume before the old site has sealed",
                PAIR_TEST + "withholdsGrantsUntilCutOffSiteHasSealed")
            .replaceSource(TRANSITIONS, "record.getSwitchover() || summary", "true || summary"),
        new BrokenVariant(
                "The standby's answer outlives a restart",
                PAIR_TEST + "restartsPartitionsOnlyAfterStandbyHasAnswered")
            .replaceSource(
                CONTROLLER, "confirmedNanos > sinceNanos", "confirmedNanos > Long.MIN_VALUE"),
        new BrokenVariant(
                "A detached standby stays promotable", PAIR_TEST + "restartsPartitionsAfterDetach")
            .replaceSource(
                TRANSITIONS, "peer.getAttachmentNumber() > site.getAttachmentNumber() ||", ""),
        new BrokenVariant(
                "A forced promotion loses no consumer",
                PAIR_TEST + "reportsCopiedConsumerAsLostOnlyAfterForcedPromotion")
            .replaceSource(
                "core.manager.cluster.ConsumerRegistry",
                "state.getSite().getForcedPromotionIndex()",
                "0"),
        new BrokenVariant(
                "A client does not poll the standby",
                "SiteClientTest.findsStandbyThatOnlyTheMapLists")
            .replaceSource("client.internal.route.MapWatcher", "watchStandby(nowNanos);", ""),
        new BrokenVariant(
                "A client takes a passive endpoint for the active node",
                "SiteClientTest.callsActiveSiteAfterConnectingToStandby")
            .replaceSource("client.internal.link.NodeLinks", "peer.siteTerm() == term", "true"),
        new BrokenVariant(
                "A withheld grant is retried",
                "SiteClientTest.refusesWithheldGrantWithoutDelayingLaterWrites")
            .replaceSource(
                "core.state.serving.TransactionChecker",
                "? Limits.MAX_LEASE_MILLIS : 1000",
                "? 1000 : 1000"));
  }
}
