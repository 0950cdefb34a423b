package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects that take roles from healthy nodes, or leave them with failed ones. */
final class HealthVariants {
  private static final String LOOP_WATCH = "core.heartbeat.LoopWatch";
  private static final String SENDER = "core.heartbeat.HeartbeatSender";

  private HealthVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A slow node keeps its share against a far slower one",
                "TwoSlowNodesTest.evictsSlowerOfFiveNodes")
            .replaceSource(
                "core.manager.classifier.NodeClassifier", "reason != Reason.SLOW_NODE", "true"),
        new BrokenVariant(
                "A slow median node excuses a far slower one",
                "TwoSlowNodesTest.evictsSlowerOfThreeNodes")
            .replaceSource(
                "core.manager.classifier.NodeDelays",
                "getQuantile(sortedNanos, 4)",
                "getQuantile(sortedNanos, 2)"),
        new BrokenVariant(
                "A busy node sends no heartbeats",
                "CpuShortageTest.keepsRolesWhileNodesShareSaturatedCpu")
            .replaceSource(SENDER, "watch.checkBusy(nowNanos)", "false"),
        new BrokenVariant(
                "A lack of CPU time excuses no delay",
                "CpuShortageTest.keepsRolesOnMachinesThatLoseMuchOfTheirCpu")
            .replaceSource(
                "core.manager.classifier.NodeDelays",
                "LOOP_DELAY_FACTOR = 16",
                "LOOP_DELAY_FACTOR = 0"),
        new BrokenVariant(
                "A blocked loop counts as busy", "BusyLoopTest.replacesPrimaryWhoseLoopIsBlocked")
            .replaceSource(LOOP_WATCH, "newCpuNanos != cpuNanos", "true"),
        new BrokenVariant(
                "Commits wait for a learner for only one round trip",
                "verification.simulator.RejoinTest.admitsDistantReplicaUnderSteadyWritesOnTheSharedClock")
            .replaceSource("core.health.MembershipPolicy", "2 * (delay.", "(delay."),
        new BrokenVariant(
                "A restart promotes a node that reaches no peer",
                "RestartOfAllNodesTest.servesBesideNodeThatReachesOnlyTheManagers")
            .replaceSource(
                "core.manager.leader.PartitionRecovery",
                "waitNanos >= CONNECTION_TIMEOUT_NANOS",
                "true"));
  }
}
