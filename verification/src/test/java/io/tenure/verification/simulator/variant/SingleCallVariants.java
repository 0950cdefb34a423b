package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects of the channels that have no handshake and end with their call. */
final class SingleCallVariants {
  private SingleCallVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A gateway passes each client's route watch on",
                "SingleCallTest.watchesAStalledPartitionOnceForAllClients")
            .replaceSource("gateway.forward.SharedRouteWatches", "pending == null ||", "true ||"),
        new BrokenVariant(
                "A node keeps the session of an answered call",
                "SingleCallTest.keepsNoChannelOrSessionAfterACall")
            .replaceSource("protocol.channel.Channel", "multiplexer.deferRelease(this);", ""),
        new BrokenVariant(
                "A client keeps its idle channels",
                "SingleCallTest.closesTheChannelsOfPipelinesOnceTheyAreIdle")
            .replaceSource("client.internal.link.OnDemandLinks", "link.releaseChannel();", ""),
        new BrokenVariant(
                "A new client gets no clocks with its map",
                "SingleCallTest.sendsANewClientsFirstCallAndRenewalsWithoutARoundTrip")
            .replaceSource("gateway.forward.WorkerSession", "request.knownVersion() == 0", "false"),
        new BrokenVariant(
                "A second call does not keep its channel",
                "SingleCallTest.appliesWritesInOrderThatFollowASingleCallAtAnyDelay")
            .replaceSource(
                "protocol.channel.Channel",
                "multiplexer.getConnection().send(Objects.requireNonNull(start).withChannel(id,"
                    + " true));",
                ""),
        new BrokenVariant(
                "Each single call gets a share of its own",
                "SingleCallTest.chargesTheLocksOfAllSingleCallsToOneShare")
            .replaceSource(
                "core.node.ForwardedCallers", " && caller.retained().getUsedBytes() == 0", ""),
        new BrokenVariant(
                "A node is not told that the caller of a single call has left",
                "SingleCallTest.endsTheWaitOfAClientThatExits")
            .replaceSource(
                "gateway.forward.ForwardedChannel",
                "upstream.close();",
                "if (downstream.isKept()) upstream.close();"),
        new BrokenVariant(
                "A renewal's single call shares the connection of other calls",
                "SingleCallTest.renewsALockWhileTheConnectionForOtherCallsIsBlocked")
            .replaceSource(
                "gateway.forward.WorkerSession",
                "getConnection(node, start.urgent())",
                "getConnection(node, false)"),
        new BrokenVariant(
                "A rejected attempt may have taken effect",
                "SingleCallTest.reportsNoEffectOfWritesToANodeThatIsDown")
            .replaceSource(
                "client.internal.link.NodeLink",
                "pool.getListener().onAttemptsRejected(this);",
                ""),
        new BrokenVariant(
                "A closed single call counts as rejected",
                "SingleCallTest.reportsAnUnknownOutcomeIfTheNodeFailsDuringASingleCall")
            .replaceSource(
                "client.internal.link.NodeLink",
                "super.onClose(reason, detail);",
                "pool.getListener().onAttemptsRejected(this); super.onClose(reason, detail);"),
        new BrokenVariant(
                "A gateway overstates the age of a clock sample",
                "SingleCallTest.dropsAFirstWriteThatArrivesAfterItsTimeout")
            .replaceSource(
                "gateway.forward.NodeConnection",
                "nowNanos - clock.getLatestReceiveNanos()",
                "nowNanos - clock.getLatestReceiveNanos() + 4_000_000_000L"),
        new BrokenVariant(
                "A gateway extrapolates a node's clock for its clients",
                "SingleCallTest.sendsNoOriginAheadOfTheClockOfAFrozenNode")
            .replaceSource(
                "gateway.forward.NodeConnection",
                "toMillis(clock.getLatestSampleNanos())",
                "toMillis(clock.getLowerBound(nowNanos))"),
        new BrokenVariant(
                "A second start opens a channel that the node has closed",
                "ChannelStartTest.dropsASecondCallThatCrossesAClose")
            .replaceSource("protocol.channel.Channel", "multiplexer.recordAbortedStart(this);", ""),
        new BrokenVariant(
                "A session ends although it has lowered its window",
                "ChannelStartTest.keepsASessionThatLowersItsWindow")
            .replaceSource(
                "protocol.channel.Channel",
                "markKept(); } else { lifetime = Lifetime.ANSWERED;",
                "} else { lifetime = Lifetime.ANSWERED;"),
        new BrokenVariant(
                "A large answer ends the session and its debt",
                "ChannelStartTest.keepsASessionWithALargeAnswer")
            .replaceSource(
                "protocol.channel.Channel", "bodyBytes <= MAX_SINGLE_CALL_BYTES", "true"),
        new BrokenVariant(
                "A node accepts the clock of its earlier incarnation",
                "ChannelStartTest.rejectsACallWithTheClockOfAnEarlierIncarnation")
            .replaceSource(
                "protocol.handshake.Acceptor",
                "!target.equals(channelIdentity)",
                "target.nodeId() != identity.nodeId()"),
        new BrokenVariant(
                "A start keeps the principal of a revoked credential",
                "ChannelStartTest.endsAndRejectsTheCallsOfARevokedCredential")
            .replaceSource(
                "protocol.channel.ChannelService",
                "principal = binding.principal; } boolean",
                "principal = Objects.requireNonNullElse(binding.principal, principal); } boolean"));
  }
}
