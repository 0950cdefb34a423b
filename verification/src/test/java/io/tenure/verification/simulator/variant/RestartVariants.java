package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in restarts and in the handling of old disks (R7, R19). */
final class RestartVariants {
  private static final String PROMOTION_RULES = "core.manager.cluster.PromotionRules";

  private RestartVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant("One report suffices", "RestartRulesTest.promotesNobodyFromOneReport")
            .replaceSource(
                PROMOTION_RULES, "positions.size() < MIN_REPORT_COUNT", "positions.isEmpty()")
            .replaceSource(
                "core.manager.leader.PartitionRecovery", "< PromotionRules.MIN_REPORT_COUNT", "< 1")
            .replaceSource(
                "core.manager.leader.PartitionRecovery",
                ">= PromotionRules.MIN_REPORT_COUNT",
                ">= 1"),
        new BrokenVariant(
                "Reports from outside the in-sync set count",
                "RestartRulesTest.countsNoReportFromOutsideInSyncSet")
            .replaceSource(
                PROMOTION_RULES,
                "state.isIntact(config, nodeId)",
                "(config.findInSync(nodeId) == null || state.isIntact(config, nodeId))")
            .replaceSource(
                PROMOTION_RULES,
                "highest.equals(positions.get(member))",
                "highest.equals(positions.get(member)) && config.findInSync(member.nodeId()) !="
                    + " null"),
        new BrokenVariant(
                "Report survives its sender's restart",
                "RestartRulesTest.discardsReportWhenItsSenderRestarts")
            .replaceSource(
                PROMOTION_RULES,
                "&& state.isCurrent(ManagerMessages.toMember(report.getSender()))",
                ""),
        new BrokenVariant(
                "Report survives an epoch change",
                "RestartRulesTest.discardsReportWhenEpochChanges")
            .replaceSource(PROMOTION_RULES, "&& report.getEpoch() == config.epoch()", ""),
        new BrokenVariant(
                "Report names the highest known epoch",
                "RestartRulesTest.reportsEpochOfLastRecordAndNotHighestKnownEpoch")
            .replaceSource(
                "core.manager.link.NetworkManagerLink",
                "position.primaryEpoch()",
                "config.primaryEpoch()"),
        new BrokenVariant(
                "Wiped member counts as intact",
                "RestartRulesTest.countsNoReportFromWipedMemberThatHasRecordsAgain")
            .replaceSource(
                PROMOTION_RULES,
                "state.isIntact(config, nodeId)",
                "config.findInSync(nodeId) != null"));
  }
}
