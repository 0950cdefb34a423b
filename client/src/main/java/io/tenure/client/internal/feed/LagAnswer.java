package io.tenure.client.internal.feed;

import io.tenure.client.FeedLag;
import io.tenure.protocol.feed.LagReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a partition's replicas have replied to one lag request. A reader uses whichever replica has
 * the history, so the most favorable reply counts.
 */
final class LagAnswer {
  private static final Comparator<LagReply> PREFERENCE =
      Comparator.<LagReply, Boolean>comparing(
              reply -> reply.status() == LagReply.Status.HISTORY_REPLACED)
          .thenComparing(reply -> reply.status() == LagReply.Status.RETAINED)
          .thenComparing(reply -> reply.status() == LagReply.Status.HISTORY_MISSING)
          .thenComparing(reply -> reply.recordCount() > 0)
          .thenComparingLong(LagReply::retentionMillis);

  private final List<Integer> historyMissingNodeIds = new ArrayList<>(0);
  private LagReply bestReply;

  LagAnswer(LagReply firstReply) {
    bestReply = firstReply;
  }

  static boolean isAtRisk(LagReply reply) {
    return new FeedLag(
            0,
            Duration.ofMillis(reply.ageMillis()),
            Duration.ofMillis(reply.retentionMillis()),
            0,
            0)
        .isAtRisk();
  }

  void addReply(int nodeId, LagReply reply) {
    if (reply.status() == LagReply.Status.HISTORY_MISSING) {
      historyMissingNodeIds.add(nodeId);
    }
    if (PREFERENCE.compare(reply, bestReply) > 0) {
      bestReply = reply;
    }
  }

  LagReply getBestReply() {
    return bestReply;
  }

  boolean isRetained() {
    return bestReply.status() == LagReply.Status.RETAINED;
  }

  boolean isExpired() {
    return bestReply.status() == LagReply.Status.HISTORY_REPLACED
        || (bestReply.status() == LagReply.Status.HISTORY_MISSING
            && historyMissingNodeIds.containsAll(bestReply.assignedNodeIds()));
  }

  /** Returns false if another replica may give a reply that needs no warning. */
  boolean isFinal() {
    return isExpired()
        || (isRetained() && !(bestReply.request().exactAge() && isAtRisk(bestReply)));
  }
}
