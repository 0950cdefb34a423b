package io.tenure.verification.simulator.variant;

import java.util.List;
import java.util.stream.Stream;

/** Defects in restarts and in the handling of old disks (R7, R19). */
final class RestartVariants {
  private static final String PROMOTION_RULES = "core.manager.cluster.PromotionRules";

  private static final String REPORT_QUORUM = "core.manager.cluster.ReportQuorum";
  private static final String STORE_RULES = "core.manager.cluster.StoreRules";
  private static final String MANAGER_LINK = "core.manager.link.NetworkManagerLink";
  private static final String LOG_STORE = "storage.log.DiskLogStore";

  private RestartVariants() {}

  static List<BrokenVariant> listVariants() {
    return Stream.of(listReportVariants(), listWaitVariants(), listCounterVariants())
        .flatMap(List::stream)
        .toList();
  }

  private static List<BrokenVariant> listWaitVariants() {
    return List.of(
        new BrokenVariant("One report suffices", "RestartRulesTest.promotesNobodyFromOneReport")
            .replaceSource(
                REPORT_QUORUM, "missingCount == 0 && intactCount > 0", "intactCount > 0"),
        new BrokenVariant(
                "Two reports suffice", "OldDiskRulesTest.waitsForThirdReportAfterTwoRecentCopies")
            .replaceSource(
                REPORT_QUORUM,
                "missingCount == 0 && intactCount > 0",
                "(missingCount == 0 && intactCount > 0) || intactCount > 1"),
        new BrokenVariant(
                "A report from another store counts",
                "OldDiskRulesTest.waitsForUnmountedVolumeBesideRecentCopies")
            .replaceSource(
                REPORT_QUORUM, "noneMatch(state::isStoreAbsent)", "noneMatch(_ -> false)"),
        new BrokenVariant(
                "A declaration of loss outlives the store's return",
                "OldDiskRulesTest.waitsAgainForDeclaredStoreThatReturned")
            .replaceSource(STORE_RULES, "&& !node.getProcess().getStoreId().equals(storeId)", ""),
        new BrokenVariant(
                "A node is removed while its volume is unmounted",
                "OldDiskRulesTest.refusesRemovalOfNodeWhoseVolumeIsUnmounted")
            .replaceSource("core.manager.cluster.NodeRules", "awaitedCount == 0", "true"),
        new BrokenVariant(
                "All reports suffice without an intact one",
                "RestartRulesTest.staysDownWhenEveryMemberHasLostData")
            .replaceSource(
                REPORT_QUORUM, "missingCount == 0 && intactCount > 0", "missingCount == 0"),
        new BrokenVariant(
                "A sole survivor is never promoted",
                "OldDiskRulesTest.promotesSoleSurvivorOnceStoresOfWipedMembersAreDeclaredLost")
            .replaceSource(REPORT_QUORUM, "intactCount > 0", "intactCount > 1"),
        new BrokenVariant(
                "A member that is not intact is not awaited",
                "OldDiskRulesTest.promotesOldCopyThatHasNewerLogThanRecentCopy")
            .replaceSource(REPORT_QUORUM, "!member.isPlaceholder()", "state.isIntact(member)"),
        new BrokenVariant(
                "A declaration of loss is ignored",
                "OldDiskRulesTest.promotesSoleSurvivorOnlyAfterBothOthersAreDeclaredLost")
            .replaceSource(REPORT_QUORUM, "&& !state.isLostForGood(member.nodeId())", ""),
        new BrokenVariant(
                "A declaration of loss outlives the node's return",
                "OldDiskRulesTest.waitsAgainForDeclaredNodeThatReturned")
            .replaceSource("core.manager.cluster.NodeRules", ".setDeclaredLost(false)", ""));
  }

  private static List<BrokenVariant> listCounterVariants() {
    return List.of(
        new BrokenVariant(
                "Registration ignores the counter",
                "OldDiskRulesTest.waitsForPausedPrimaryAfterBothSecondariesReturnOnOldCopies")
            .replaceSource(
                STORE_RULES,
                "counter.compareTo(ManagerMessages.toCounter(store.getCounter())) >= 0",
                "true"),
        new BrokenVariant(
                "Counters stay in the leader's memory",
                "OldDiskRulesTest.detectsOldCopiesAfterManagersLostPowerToo")
            .replaceSource(
                "core.manager.leader.Leader", "counters.needsEntry(loop.getNanos())", "false"),
        new BrokenVariant(
                "The counter of an idle node stands still",
                "OldDiskRulesTest.detectsCopiesThatWereTakenWhileNodesWereIdle")
            .replaceSource(
                LOG_STORE,
                "if (incarnation > 0)",
                "if (incarnation > table.counter.incarnation() || changedSinceTick)"),
        new BrokenVariant(
                "Heartbeats report a counter that is not synced",
                "OldDiskRulesTest.keepsDiskIntactThatLostPowerDuringSlowSync")
            .replaceSource(LOG_STORE, "return syncedCounter;", "return table.counter;"),
        new BrokenVariant(
                "A node acknowledges before its incarnation is synced",
                "OldDiskRulesTest.joinsOnlyAfterSyncOfNewIncarnation")
            .replaceSource(
                MANAGER_LINK,
                "logStore.requestSync(() -> completeRegistration(member));",
                "completeRegistration(member);"),
        new BrokenVariant(
                "A member reports records that it has not synced",
                "OldDiskRulesTest.reportsOnlySyncedRecords")
            .replaceSource(
                MANAGER_LINK,
                "connectionNumber; logStore.requestSync(",
                "connectionNumber; loop.execute("),
        new BrokenVariant(
                "A later registration clears the loss",
                "OldDiskRulesTest.keepsOldCopyNotIntactAfterFurtherRestart")
            .replaceSource(
                STORE_RULES,
                "present.addAllIncarnations(incarnations);",
                "present.addAllIncarnations(listedIncarnations);"),
        new BrokenVariant(
                "An empty directory invalidates the absent store",
                "OldDiskRulesTest.recognizesAllVolumesAfterStartOnEmptyDirectories")
            .replaceSource(STORE_RULES, "&& registration.hasCounter()", "&& false"),
        new BrokenVariant(
                "A returning store stands in for every incarnation",
                "OldDiskRulesTest.countsReturningVolumeAsNotIntactAfterEmptyDirectoryHasJoined")
            .replaceSource(
                STORE_RULES,
                "present.addAllIncarnations(incarnations);",
                "present.addAllIncarnations(store.equals(previousStores.getLast()) ? incarnations :"
                    + " listedIncarnations);"),
        new BrokenVariant(
                "A returning store's counter is not checked",
                "OldDiskRulesTest.detectsOldCopiesOfVolumesThatReturn")
            .replaceSource(
                STORE_RULES,
                "if (isLatestCopy(",
                "if (!store.equals(previousStores.getLast()) || isLatestCopy("));
  }

  private static List<BrokenVariant> listReportVariants() {
    return List.of(
        new BrokenVariant(
                "Reports from outside the in-sync set count",
                "RestartRulesTest.countsNoReportFromOutsideInSyncSet")
            .replaceSource(
                REPORT_QUORUM,
                "listed != null && !listed.isPlaceholder() && !state.isCurrent(listed)",
                "listed == null || !state.isCurrent(listed)")
            .replaceSource(
                REPORT_QUORUM,
                "new ReportQuorum(intactCount, missingCount)",
                "new ReportQuorum(reporterIds.size(), config.inSync().size() - reporterIds.size())")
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
            .replaceSource(MANAGER_LINK, "position.primaryEpoch()", "config.primaryEpoch()"),
        new BrokenVariant(
                "Wiped member counts as intact",
                "RestartRulesTest.countsWipedMemberThatHasRecordsAgainAsNotIntact")
            .replaceSource(REPORT_QUORUM, "state.isIntact(member) ? 1 : 0", "1"));
  }
}
