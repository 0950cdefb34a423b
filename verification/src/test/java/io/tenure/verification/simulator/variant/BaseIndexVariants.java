package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the nodes' part of a promotion from reports (R7). */
final class BaseIndexVariants {
  private static final String PRIMARY = "core.replication.Primary";

  private BaseIndexVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Primary continues below the base index",
                "BaseIndexRulesTest.keepsCursorsAndLocksAcrossEveryGap")
            .replaceSource(
                PRIMARY, "Math.max(log.getLastIndex(), getBaseIndex())", "log.getLastIndex()"),
        new BrokenVariant(
                "Base index follows the reports",
                "BaseIndexRulesTest.savesAcknowledgedRecordsBeforeSnapshotReplacesThem")
            .replaceSource(
                "protocol.map.IndexWindow",
                "lastIndex > limitIndex ? lastIndex + margin : limitIndex",
                "lastIndex"),
        new BrokenVariant(
                "A crash loop merges the oldest recoveries",
                "BaseIndexRulesTest.raisesNoAlarmOnMemberThatMissesManyPromotionsInARow")
            .replaceSource("protocol.map.IndexWindow", "points.size() - 3", "0"),
        new BrokenVariant(
                "Primary commits above its limit",
                "BaseIndexRulesTest.commitsNothingAboveLimitUntilManagerRaisesIt")
            .replaceSource(
                PRIMARY, "membership.getConfig().window().limitIndex()", "Long.MAX_VALUE"),
        new BrokenVariant(
                "Lost records are truncated unsaved",
                "BaseIndexRulesTest.savesUncommittedTailBeforeTruncatingIt")
            .replaceSource(
                "core.rebuild.LostRecords",
                "mayHaveLost(points, log.getLastPosition())",
                "mayHaveLost(points, log.getCommitPosition())"),
        new BrokenVariant(
                "Lost records are deleted unsaved",
                "BaseIndexRulesTest.savesRecordsBeforeDeletingUnassignedReplica")
            .replaceSource(
                "core.replication.Replica",
                "transfer.saveLostRecords(config.window().recoveries());",
                ""),
        new BrokenVariant(
                "Only the map reveals lost records",
                "BaseIndexRulesTest.savesRecordsThatOnlyAppendsTellItAreLost")
            .replaceSource(
                "core.replication.Secondary", "transfer.saveLostRecords(append.recoveries());", ""),
        new BrokenVariant(
                "Lost state survives the snapshot",
                "BaseIndexRulesTest.replacesLostStateByOlderSnapshot")
            .replaceSource("core.rebuild.ReplicaRebuild", "!hasLostState() &&", ""));
  }
}
