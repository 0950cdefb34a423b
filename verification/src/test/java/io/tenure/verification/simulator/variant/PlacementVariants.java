package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the choice of the replicas that hold a partition's copies (R3, R15, R16). */
final class PlacementVariants {
  private static final String UNEVEN = "verification.simulator.UnevenDisksTest.";

  private PlacementVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "The managers place replicas by their count alone",
                UNEVEN + "movesToSmallNodeOnlyWhatFits")
            .replaceSource(
                "core.manager.placement.SpacePlan",
                "volume.limited = true;",
                "volume.limited = false;"),
        new BrokenVariant("A snapshot states no size", UNEVEN + "reversesMoveThatReceiverRefuses")
            .replaceSource(
                "core.rebuild.UploadSession",
                "size = replica.getLog().getState().estimateSize();",
                ""),
        new BrokenVariant(
                "A learner copies the history before it relieves a full disk",
                "verification.simulator.DiskReserveTest.rebuiltReplicaRelievesFullDiskBeforeItHasTheHistory")
            .replaceSource("core.health.MembershipPolicy", "need == Need.SPACE", "false"),
        new BrokenVariant(
                "The managers evict the last member of another host",
                "HostFloorTest.commitsNothingAfterLastOtherHostHasFailed")
            .replaceSource(
                "core.manager.leader.ChangeQueue",
                "setFloorCountsHosts(true)",
                "setFloorCountsHosts(false)"),
        new BrokenVariant(
                "A primary evicts the last member of another host",
                "HostFloorTest.keepsStuckSecondaryOfLastOtherHost")
            .replaceSource(
                "core.peer.Peers", "map.getNode(nodeId).host()", "map.getNode(nodeId).name()"),
        new BrokenVariant(
                "Two nodes of one host postpone a replacement",
                "HostFloorTest.replacesLastOtherHostWithoutRebuildDelay")
            .replaceSource(
                "core.manager.placement.RepairPlanner",
                "state.getHost(nodeId)",
                "state.getNodeName(nodeId)"),
        new BrokenVariant(
                "A forced recovery ignores damaged rows",
                "DamagedCandidateTest.recoversFromIntactReplicaAmongEquallyNewOnes")
            .replaceSource(
                "core.manager.link.NetworkManagerLink", "request.getCheckState()", "false"));
  }
}
