package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects of a gateway. */
final class GatewayVariants {
  private GatewayVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A gateway's clock range ignores the time since its sample",
                "GatewayRulesTest.readsNoStaleValueFromAPrimaryThatWasFrozen")
            .replaceSource(
                "gateway.forward.ForwardedChannel",
                "clock.createRange(forwarder.getLoop().getNanos())",
                "new ClockRange(0, 0)"),
        new BrokenVariant(
                "A gateway queues any backlog",
                "GatewayRulesTest.refusesOnlyTheWorkerThatDoesNotRead")
            .replaceSource(
                "gateway.forward.WorkerSession", "if (memory.canCharge(byteCount))", "if (true)"),
        new BrokenVariant(
                "A shared watch serves an earlier position",
                "GatewayWatchTest.missesNoChangeAfterAnOldCursor")
            .replaceSource(
                "gateway.forward.SharedWatch", "subscription.afterIndex() >= replayIndex", "true"),
        new BrokenVariant(
                "A shared watch trusts a member's history",
                "GatewayWatchTest.refusesACursorIntoAnotherHistory")
            .replaceSource(
                "gateway.forward.WatchMember",
                "found.startsAt(subscription.lastRecord())",
                "true"));
  }
}
