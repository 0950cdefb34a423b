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
                "A shared feed serves a position before its recent frames",
                "verification.feed.FeedRelayRulesTest.returnsReaderThatPrecedesTheRecentFrames")
            .replaceSource(
                "gateway.relay.SharedFeed",
                "lastRecord.index() >= source.firstRecord.index()",
                "true"),
        new BrokenVariant(
                "A shared feed trusts a reader's history",
                "verification.feed.FeedRelayRulesTest.returnsReaderWhoseLastRecordIsOfAnotherEpoch")
            .replaceSource("gateway.relay.FeedMember", "if (!position.verified)", "if (false)"),
        new BrokenVariant(
                "A shared feed replays an ended subscription",
                "verification.feed.FeedRelayRulesTest.replaysNoFrameOfAnEndedSubscription")
            .replaceSource("gateway.relay.FeedMember", "!position.source.equals(source)", "false"),
        new BrokenVariant(
                "A silent shared feed looks current",
                "FeedRelayTest.servesReadersWhileOnlyTheSharedStreamIsSilent")
            .replaceSource(
                "gateway.relay.SharedFeed",
                "ready ? MAX_SILENT_TICKS : MAX_HANDSHAKE_TICKS",
                "MAX_HANDSHAKE_TICKS"),
        new BrokenVariant(
                "A shared feed serves a reader that the node cannot revoke",
                "verification.feed.FeedRelayRulesTest.servesNoReaderWhoseRevocationCouldNotArrive")
            .replaceSource("gateway.relay.FeedMember", "++silentTicks > MAX_SILENT_TICKS", "false"),
        new BrokenVariant(
                "A node hands off a reader inside a record that it lacks",
                "verification.feed.FeedHandOffTest.keepsReaderInsideARecordThatTheReplicaLacks")
            .replaceSource(
                "core.feed.HandOffs", "group.sentIndex >= subscription.seenIndex", "true"),
        new BrokenVariant(
                "A node hands off a stream with queued frames",
                "verification.feed.FeedHandOffTest.answersOnlyOnceTheStreamIsDrained")
            .replaceSource("core.feed.HandOffs", "stream.isDrained()", "true"),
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
