package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedHandOff;
import io.tenure.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Passes caught-up subscriptions to the gateways that have asked for them (R14). */
final class HandOffs {
  /** A tick starts no further stream after this many subscriptions. */
  private static final int MAX_SUBSCRIPTIONS_PER_TICK = 2048;

  private final Subscriptions subscriptions;
  private final Set<FeedStream> requestingStreams = new LinkedHashSet<>();

  HandOffs(Subscriptions subscriptions) {
    this.subscriptions = subscriptions;
  }

  void addRequest(FeedStream stream) {
    requestingStreams.add(stream);
  }

  /** A stream must be drained, because a queued frame could still be dropped. */
  void answerRequests() {
    int subscriptionCount = 0;
    for (Iterator<FeedStream> streams = requestingStreams.iterator();
        streams.hasNext() && subscriptionCount < MAX_SUBSCRIPTIONS_PER_TICK; ) {
      FeedStream stream = streams.next();
      if (stream.closing) {
        streams.remove();
      } else if (stream.isDrained()) {
        streams.remove();
        subscriptionCount += stream.subscriptionsByPartition.size();
        handOffStream(stream);
      }
    }
  }

  private void handOffStream(FeedStream stream) {
    List<FeedHandOff.Entry> entries = new ArrayList<>();
    boolean complete = true;
    for (Subscription subscription : List.copyOf(stream.subscriptionsByPartition.values())) {
      LiveGroup group = subscription.group;
      // A reader inside a record that this replica has yet to apply still needs its check (R7).
      if (group != null && group.sentIndex >= subscription.seenIndex) {
        entries.add(
            new FeedHandOff.Entry(
                subscription.feed.partition, new LogPosition(group.sentEpoch, group.sentIndex)));
        subscriptions.removeSubscription(subscription);
      } else {
        complete &= !subscription.isUnbounded();
      }
    }
    stream.addNotice(new FeedHandOff(entries, complete));
  }
}
