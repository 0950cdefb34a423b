package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in commits and proposals (R1, R2). */
final class CommitVariants {
  private static final String PRIMARY = "core.replication.Primary";
  private static final String MEMBERSHIP = "core.replication.Membership";

  private static final String CONFIG_RULES = "core.manager.cluster.ConfigRules";

  private CommitVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Commit ignores proposed members",
                "CommitRulesTest.waitsForProposedMemberBeforeSeeingItsAdmission")
            .replaceSource(MEMBERSHIP, "members.addAll(proposal.inSync());", ""),
        new BrokenVariant(
                "Commit ignores a member's old incarnation",
                "CommitRulesTest.waitsForOldIncarnationWhileItsReplacementIsPending")
            .replaceSource(
                MEMBERSHIP,
                "< members.size()",
                "< members.stream().map(Member::nodeId).distinct().count()"),
        new BrokenVariant(
                "Inherited records commit before the epoch start",
                "CommitRulesTest.commitsInheritedRecordOnlyWithEpochStartRecord")
            .replaceSource(
                PRIMARY,
                "if (syncedIndex >= Math.max(epochStartIndex, getAgesIndex()))",
                "if (true)"),
        new BrokenVariant(
                "Primary replaces its pending proposal",
                "CommitRulesTest.makesNoSecondProposalInOneEpoch")
            .replaceSource(MEMBERSHIP, "return proposal != null;", "return isHandingOver();"),
        new BrokenVariant(
                "Refused proposal keeps the epoch",
                "CommitRulesTest.raisesEpochWhenProposedLearnerHasRestartedAgain")
            .replaceSource(CONFIG_RULES, "state.putConfig(builder.build());", ""),
        new BrokenVariant(
                "Manager accepts a superseded proposer",
                "CommitRulesTest.keepsOnlyCopyOfWriteDespiteProposalOfWipedPrimary")
            .replaceSource(CONFIG_RULES, "|| !state.isCurrent(proposer)", ""));
  }
}
