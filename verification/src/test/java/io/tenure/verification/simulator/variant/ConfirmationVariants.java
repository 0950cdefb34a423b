package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in the confirmation of reads (R8), commit notices and the slices of periodic work. */
final class ConfirmationVariants {
  private static final String LINK = "core.peer.PeerLink";
  private static final String REPLIES = "core.replication.ReplyQueue";
  private static final String SECONDARY = "core.replication.Secondary";

  private ConfirmationVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "A ping in flight confirms a later read",
                "ConfirmationRulesTest.acceptsNoPongForPingFromBeforeRead")
            .replaceSource(
                LINK,
                "answeredPingSequence = pong.ping().sequence();",
                "answeredPingSequence = lastPingSequence;"),
        new BrokenVariant(
                "A secondary revokes nothing", "ConfirmationRulesTest.revokesAheadOfLaterPong")
            .replaceSource("core.replication.Replica", "revokeLease(secondary.getLink());", ""),
        new BrokenVariant(
                "An acknowledgement outlasts its connection",
                "ConfirmationRulesTest.needsAcknowledgementOnNewConnection")
            .replaceSource(
                LINK,
                "established = false; streams.forEach(FollowerStream::restart);",
                "established = false;")
            .replaceSource(
                LINK,
                "deferPing(); streams.forEach(FollowerStream::restart);",
                "deferPing(); streams.stream().filter(stream -> stream.getLastAcknowledgement() =="
                    + " null).forEach(FollowerStream::restart);"),
        new BrokenVariant("One member confirms a read", "ConfirmationRulesTest.needsEveryMember")
            .replaceSource(
                REPLIES,
                "silentStream = stream; }",
                "silentStream = stream; } else { return true; }"),
        new BrokenVariant(
                "An idle link compares only its first slice of clocks",
                "verification.simulator.ManyReplicasTest.raisesEveryTimeOfSecondaryAfterShortFreeze")
            .replaceSource(
                LINK,
                "uncomparedStreams.addAll(streams);",
                "streams.stream().limit(STREAMS_PER_PONG).forEach(uncomparedStreams::add);"),
        new BrokenVariant(
                "The check of many feeds repeats one slice",
                "verification.feed.ManyFeedsTest.redirectsReaderOfOneStaleReplica")
            .replaceSource(
                "core.feed.Subscriptions",
                "for (int checkedCount = 0;",
                "checkedPartition = 0; for (int checkedCount = 0;"),
        new BrokenVariant(
                "A commit notice covers records that may not match",
                "core.replication.SecondaryTest.commitsOnlyMatchedRecordsOnNotice")
            .replaceSource(
                SECONDARY, "Math.min(notice.commitIndex(), matchedIndex)", "notice.commitIndex()"));
  }
}
