package io.tenure.verification.simulator.variant;

import java.util.List;
import java.util.stream.Stream;

/** Defects of shared locks, permits and lock sets. */
final class SharedLockVariants {
  private static final String INDEX = "core.state.leases.LeaseIndex";
  private static final String PRIMARY = "core.state.serving.PrimaryState";
  private static final String ACQUISITION = "client.internal.hold.LockSetAcquisition";

  private SharedLockVariants() {}

  static List<BrokenVariant> listVariants() {
    return Stream.concat(listShareVariants().stream(), listSetVariants().stream()).toList();
  }

  private static List<BrokenVariant> listShareVariants() {
    return List.of(
        new BrokenVariant(
                "A grant counts as one permit, whatever its weight",
                "SharedLockTest.grantsNoMoreWeightThanThePermits")
            .replaceSource(
                INDEX,
                "getHeldWeight(name) + share.weight()",
                "getHeldWeight(name) + Math.min(1, share.weight())")
            .replaceSource("core.state.leases.SharedLock", "|| heldWeight + weight > capacity", ""),
        new BrokenVariant(
                "A request states its own capacity",
                "SharedLockTest.refusesAnotherCapacityWhileAHolderOrWaiterHasOne")
            .replaceSource(
                "core.state.serving.TransactionChecker", "share.capacity() != capacity", "false"),
        new BrokenVariant(
                "A shared request overtakes the queue",
                "SharedLockTest.letsNoSharedRequestOvertakeAnExclusiveWaiter")
            .replaceSource(INDEX, "findWaiters(name) == null && hasRoom", "hasRoom"),
        new BrokenVariant(
                "Only the end of a grant advances the queue",
                "SharedLockTest.grantsTheWaitersBehindOneThatLeavesTheQueue")
            .replaceSource(PRIMARY, "queueAdvancer.checkQueue(change.key());", ""),
        new BrokenVariant(
                "A new primary leaves fitting waiters queued",
                "SharedLockTest.continuesTheGrantsAfterAFailoverBetweenTheirRecords")
            .replaceSource(PRIMARY, "queueAdvancer.startAdvancing();", ""),
        new BrokenVariant(
                "A fence accepts any token up to a live one",
                "SharedLockTest.fencesByTheGrantAndNotByTheHighestToken")
            .replaceSource(
                "core.state.leases.SharedLock",
                "checksByToken.get(token)",
                "checksByToken.tailMap(token).values().stream().findFirst().orElse(null)"),
        new BrokenVariant(
                "A cursor passes all grants of a lock at once",
                "SharedLockTest.resumesASnapshotBetweenTheGrantsOfOneLock")
            .replaceSource("client.internal.feed.SnapshotBound", "change.isShared() ?", "false ?"));
  }

  private static List<BrokenVariant> listSetVariants() {
    return List.of(
        new BrokenVariant(
                "A failed set keeps its earlier locks",
                "LockSetTest.holdsNothingWhenItReportsAHeldLock")
            .replaceSource(
                ACQUISITION, "leases.stream().map(LeaseHold::releaseOnLoop)", "Stream.empty()"),
        new BrokenVariant(
                "A set takes its locks in the caller's order",
                "LockSetTest.waitsForTheLocksOfOnePartitionInOrderOfName")
            .replaceSource(ACQUISITION, ".stream().sorted()", ".stream()"),
        new BrokenVariant(
                "A set takes its partitions in an order of its own",
                "LockSetTest.completesSetsThatNameTheirLocksInOppositeOrders")
            .replaceSource(ACQUISITION, ".stream().sorted()", ".stream()")
            .replaceSource(ACQUISITION, "new TreeMap<>()", "new LinkedHashMap<>()"),
        new BrokenVariant(
                "A set keeps the locks of a reply that never arrives",
                "LockSetTest.releasesAPartitionWhoseReplyNeverArrives")
            .replaceSource(ACQUISITION, "result.hasCode(ErrorCode.OUTCOME_UNKNOWN)", "false"),
        new BrokenVariant(
                "A set ignores a loss during its wait",
                "LockSetTest.startsAgainWhenItLosesALockDuringTheWait")
            .replaceSource(
                ACQUISITION,
                "lease.setLossListener(() -> restartOrFail(createLossFailure(group)));",
                ""),
        new BrokenVariant(
                "Only the first lease of a set waits for the loss callback",
                "LockSetTest.releasesNoLockWhileTheLossCallbackRuns")
            .replaceSource(
                "client.internal.hold.LockSetHold",
                "lease.renewer.shareLossCallbacks(firstLease.renewer.getLossCallbacks());",
                ""),
        new BrokenVariant(
                "A set outlives the loss of one lease", "LockSetTest.losesTheWholeSetWithOneLock")
            .replaceSource(
                "client.internal.hold.LockSetHold",
                "lease.setLossListener(this::endLeases);",
                "lease.setLossListener(null);"));
  }
}
