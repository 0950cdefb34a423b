package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts and ends a node's subscriptions. */
final class Subscriptions {
  /** While nothing changes, a check visits all feeds only if one of the next this many is stale. */
  private static final int MAX_CHECKED_FEEDS = 512;

  private final CommittedLogs logs;
  private final HistoryChecks history;
  private final Set<PartitionFeed> feeds = new LinkedHashSet<>();
  private final ArrayDeque<PartitionFeed> staleFeeds = new ArrayDeque<>();
  private @Nullable PartitionFeed[] feedsByPartition = new PartitionFeed[0];
  private int subscriptionCount;
  private int checkedPartition;

  Subscriptions(CommittedLogs logs, HistoryChecks history) {
    this.logs = logs;
    this.history = history;
  }

  @Nullable PartitionFeed findFeed(int partition) {
    return partition < feedsByPartition.length ? feedsByPartition[partition] : null;
  }

  int getCount() {
    return subscriptionCount;
  }

  List<PartitionFeed> copyFeeds() {
    return List.copyOf(feeds);
  }

  /** Answers {@code request}, and returns the subscription unless it is refused. */
  @Nullable Subscription addSubscription(
      FeedStream stream, FeedSubscribe request, boolean earliestSearch, long nowNanos) {
    int partition = request.partition();
    FeedNotice answer =
        earliestSearch
            ? history.answerEarliestSearch(partition, request.afterIndex())
            : history.answerRequest(partition, request.afterIndex());
    stream.addNotice(answer);
    if (answer.kind() != FeedNotice.Kind.SUBSCRIBED) {
      return null;
    }
    Subscription subscription =
        new Subscription(stream, getOrCreateFeed(partition), request, nowNanos);
    if (history.mayBeLost(partition, request.lastRecord().index())) {
      subscription.unverifiedRecord = request.lastRecord();
    }
    subscription.feed.subscriptions.add(subscription);
    subscriptionCount++;
    stream.subscriptionsByPartition.put(partition, subscription);
    return subscription;
  }

  /** Ends {@code subscription} unless {@code stored} starts with its unverified record. */
  void verifyLastRecord(Subscription subscription, List<LogRecord> stored) {
    LogPosition expected = Objects.requireNonNull(subscription.unverifiedRecord);
    subscription.unverifiedRecord = null;
    if (stored.isEmpty()) {
      endForMissingHistory(subscription);
    } else if (HistoryChecks.isOtherRecord(stored.getFirst(), expected)) {
      endSubscription(subscription, FeedNotice.Kind.HISTORY_REPLACED, 0);
    }
  }

  void endForMissingHistory(Subscription subscription) {
    removeSubscription(subscription);
    subscription.stream.addNotice(history.createMissingNotice(subscription.feed.partition));
  }

  private PartitionFeed getOrCreateFeed(int partition) {
    if (feedsByPartition.length == 0) {
      feedsByPartition = new PartitionFeed[logs.getMap().getPartitionCount()];
    }
    PartitionFeed feed = feedsByPartition[partition];
    if (feed == null) {
      feed = new PartitionFeed(partition, logs.getAppliedEpoch(partition));
      feedsByPartition[partition] = feed;
      feeds.add(feed);
    }
    return feed;
  }

  void removeSubscription(Subscription subscription) {
    PartitionFeed feed = subscription.feed;
    subscription.ended = true;
    subscription.stream.subscriptionsByPartition.remove(feed.partition);
    subscription.stream.backlog.remove(subscription);
    feed.leaveGroup(subscription);
    subscriptionCount--;
    feed.subscriptions.remove(subscription);
    if (feed.subscriptions.isEmpty()) {
      feedsByPartition[feed.partition] = null;
      feeds.remove(feed);
    }
  }

  void endSubscription(Subscription subscription, FeedNotice.Kind reason, long value) {
    removeSubscription(subscription);
    subscription.stream.addNotice(
        HistoryChecks.createNotice(subscription.feed.partition, reason, value));
  }

  void redirectAll(PartitionFeed feed) {
    List.copyOf(feed.subscriptions)
        .forEach(subscription -> endSubscription(subscription, FeedNotice.Kind.NOT_CURRENT, 0));
  }

  /** Starts to end the subscriptions on replicas that are not current, unless that is under way. */
  void redirectFromStaleReplicas(StreamSteps steps) {
    if (staleFeeds.isEmpty()
        && (feeds.size() <= MAX_CHECKED_FEEDS || logs.hasRecentChange() || hasStaleFeedInSlice())) {
      feeds.stream().filter(feed -> !history.isCurrent(feed.partition)).forEach(staleFeeds::add);
      if (!staleFeeds.isEmpty()) {
        steps.addSource(this::redirectNext);
      }
    }
  }

  /** The remaining cause is a silent peer, which affects every slice. */
  private boolean hasStaleFeedInSlice() {
    for (int checkedCount = 0; checkedCount < MAX_CHECKED_FEEDS; ) {
      checkedPartition = (checkedPartition + 1) % feedsByPartition.length;
      if (feedsByPartition[checkedPartition] != null) {
        if (!history.isCurrent(checkedPartition)) {
          return true;
        }
        checkedCount++;
      }
    }
    return false;
  }

  private boolean redirectNext() {
    PartitionFeed feed = staleFeeds.element();
    if (feed.subscriptions.isEmpty() || history.isCurrent(feed.partition)) {
      staleFeeds.remove();
    } else {
      endSubscription(feed.subscriptions.iterator().next(), FeedNotice.Kind.NOT_CURRENT, 0);
    }
    return !staleFeeds.isEmpty();
  }
}
