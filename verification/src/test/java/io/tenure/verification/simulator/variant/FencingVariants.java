package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the fencing of deposed primaries (R4, R5). */
final class FencingVariants {
  private static final String SECONDARY = "core.replication.Secondary";
  private static final String REPLICA = "core.replication.Replica";
  private static final String PROMOTION_RULES = "core.manager.cluster.PromotionRules";

  private FencingVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Promotion ignores the incarnation",
                "FencingRulesTest.promotesNeitherIncarnationOfRolledBackMember")
            .replaceSource(
                PROMOTION_RULES,
                "bestCost && state.isHealthy(member)",
                "bestCost && state.isUp(member.nodeId())"),
        new BrokenVariant(
                "Replica fences by its map only",
                "FencingRulesTest.rejectsOldPrimaryBeforeMapNamesNewOne")
            .replaceSource(
                REPLICA,
                "append.primaryEpoch() < highestPrimaryEpoch",
                "map.findConfig(partition) instanceof PartitionConfig known &&"
                    + " append.primaryEpoch() < known.primaryEpoch()"),
        new BrokenVariant(
                "Replica truncates to the primary's length",
                "FencingRulesTest.truncatesOnlyAtConflictingRecord")
            .replaceSource(
                SECONDARY,
                "matchedIndex = endIndex;",
                """
                matchedIndex = endIndex;
                var writer = new io.tenure.runtime.ByteWriter();
                LogRecord.writeHeader(writer, LogRecord.Kind.SCRUB, endIndex + 1, 1 << 30, 0);
                if (endIndex >= log.getCommitIndex()) {
                  log.truncateOnConflict(new LogRecord(writer.toByteArray()));
                }
                """),
        new BrokenVariant(
                "Replica accepts a stale promotion",
                "FencingRulesTest.ignoresPromotionBelowPrimaryEpochOfAppend")
            .replaceSource(REPLICA, "&& config.primaryEpoch() == highestPrimaryEpoch", ""));
  }
}
