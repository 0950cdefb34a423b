package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects that keep a partition, a learner or a reader from recovering. */
final class LivenessVariants {
  private LivenessVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A replay that advances counts as stalled",
                "LongCatchUpTest.addsNoLearnerBesideOneThatReplaysTheLog")
            .replaceSource(
                "core.rebuild.ReplicaRebuild", "progress.recordMissingCount(missingCount);", ""),
        new BrokenVariant(
                "A snapshot that advances counts as stalled",
                "LongCatchUpTest.addsNoLearnerBesideOneThatCopiesSnapshotAndHistory")
            .replaceSource(
                "core.rebuild.ReplicaRebuild", "progress.recordSnapshotBytes(storedBytes);", ""),
        new BrokenVariant(
                "A copy of the history that advances counts as stalled",
                "LongCatchUpTest.addsNoLearnerBesideOneThatCopiesSnapshotAndHistory")
            .replaceSource("core.rebuild.LearnerProgress", "firstIndex < minFirstIndex", "false"),
        new BrokenVariant(
                "A catch-up falls behind the writes",
                "LongCatchUpTest.gainsOnWritesThatExceedTheRebuildRateBesideScans")
            .replaceSource(
                "core.replication.FollowerStream", "deficitBytes >= MAX_APPEND_BYTES", "false"),
        new BrokenVariant(
                "A partition whose nodes are all lost gets no new node",
                "LostPartitionTest.recoversOnNewNodesAfterEveryAssignedNodeIsRemoved")
            .replaceSource(
                "core.manager.placement.RepairPlanner",
                "if (hasLostAllReplicas(config))",
                "if (false)"),
        new BrokenVariant(
                "Retention deletes the records after a snapshot in transfer",
                "SlowRebuildTest.joinsAfterOneSnapshotAndReleasesRecords")
            .replaceSource(
                "core.replication.FollowerStream", "holdRecords(log.getAppliedIndex());", ""),
        new BrokenVariant(
                "A disconnected learner keeps its hold on records",
                "SlowRebuildTest.releasesRecordsOfLearnerThatLosesPower")
            .replaceSource(
                "core.replication.FollowerStream", "else { holdRecords(LogStore.NO_HOLD); }", ""),
        new BrokenVariant(
                "A reader that cannot open refreshes no routes",
                "FeedStaleRouteTest.opensReaderWithShortTimeoutAfterPrimaryLostPower")
            .replaceSource(
                "client.internal.feed.FeedEngine",
                "tickCount > toTicks(timeoutMillis / 2)",
                "false"));
  }
}
