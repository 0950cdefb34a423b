package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends a node's subscriptions, and decides which ones its replicas may serve (R14, R15).
 */
final class Subscriptions {
  private final CommittedLogs logs;
  private final LogStore store;
  private final Set<PartitionFeed> feeds = new LinkedHashSet<>();
  private @Nullable PartitionFeed[] feedsByPartition = new PartitionFeed[0];

  Subscriptions(CommittedLogs logs, LogStore store) {
    this.logs = logs;
    this.store = store;
  }

  @Nullable PartitionFeed findFeed(int partition) {
    return partition < feedsByPartition.length ? feedsByPartition[partition] : null;
  }

  List<PartitionFeed> copyFeeds() {
    return List.copyOf(feeds);
  }

  /** Answers {@code request}, and returns the subscription unless it is refused. */
  @Nullable Subscription addSubscription(FeedStream stream, FeedSubscribe request, long nowNanos) {
    int partition = request.partition();
    PartitionConfig config = logs.getMap().findConfig(partition);
    long retainedAfterIndex = store.getFirstIndex(partition) - 1;
    if (config != null && request.afterIndex() < config.generationIndex()) {
      sendNotice(stream, partition, FeedNotice.Kind.HISTORY_REPLACED, config.generationIndex());
    } else if (request.afterIndex() < retainedAfterIndex) {
      sendNotice(stream, partition, FeedNotice.Kind.HISTORY_MISSING, retainedAfterIndex);
    } else if (!isCurrent(partition)) {
      sendNotice(stream, partition, FeedNotice.Kind.NOT_CURRENT, 0);
    } else {
      sendNotice(stream, partition, FeedNotice.Kind.SUBSCRIBED, logs.getAppliedIndex(partition));
      Subscription subscription =
          new Subscription(stream, getOrCreateFeed(partition), request, nowNanos);
      if (mayBeLost(partition, request.lastRecord().index())) {
        subscription.unverifiedRecord = request.lastRecord();
      }
      subscription.feed.subscriptions.add(subscription);
      stream.subscriptionsByPartition.put(partition, subscription);
      return subscription;
    }
    return null;
  }

  /**
   * Only a recovery loses committed records, and it leaves a gap after those that it keeps (R7). So
   * a record needs no check unless the retained log skips an index from that record on.
   */
  boolean mayBeLost(int partition, long index) {
    long appliedIndex = logs.getAppliedIndex(partition);
    return index >= store.getFirstIndex(partition)
        && index <= appliedIndex
        && store.countRecords(partition, index - 1, appliedIndex) <= appliedIndex - index;
  }

  /** Ends {@code subscription} unless {@code stored} starts with its unverified record. */
  void verifyLastRecord(Subscription subscription, List<LogRecord> stored) {
    LogPosition expected = Objects.requireNonNull(subscription.unverifiedRecord);
    subscription.unverifiedRecord = null;
    if (stored.isEmpty()) {
      endForMissingHistory(subscription);
    } else if (isOtherRecord(stored.getFirst(), expected)) {
      endSubscription(subscription, FeedNotice.Kind.HISTORY_REPLACED, 0);
    }
  }

  static boolean isOtherRecord(LogRecord stored, LogPosition expected) {
    return stored.getIndex() != expected.index()
        || (expected.primaryEpoch() != 0 && stored.getPrimaryEpoch() != expected.primaryEpoch());
  }

  void endForMissingHistory(Subscription subscription) {
    endSubscription(
        subscription,
        FeedNotice.Kind.HISTORY_MISSING,
        store.getFirstIndex(subscription.feed.partition) - 1);
  }

  private PartitionFeed getOrCreateFeed(int partition) {
    if (feedsByPartition.length == 0) {
      feedsByPartition = new PartitionFeed[logs.getMap().getPartitionCount()];
    }
    PartitionFeed feed = feedsByPartition[partition];
    if (feed == null) {
      feed = new PartitionFeed(partition);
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
    feed.setLive(subscription.stream, false);
    feed.subscriptions.remove(subscription);
    if (feed.subscriptions.isEmpty()) {
      feedsByPartition[feed.partition] = null;
      feeds.remove(feed);
    }
  }

  void endSubscription(Subscription subscription, FeedNotice.Kind reason, long value) {
    removeSubscription(subscription);
    sendNotice(subscription.stream, subscription.feed.partition, reason, value);
  }

  void redirectAll(PartitionFeed feed) {
    List.copyOf(feed.subscriptions)
        .forEach(subscription -> endSubscription(subscription, FeedNotice.Kind.NOT_CURRENT, 0));
  }

  void redirectFromStaleReplicas() {
    feeds.stream().filter(feed -> !isCurrent(feed.partition)).toList().forEach(this::redirectAll);
  }

  private void sendNotice(FeedStream stream, int partition, FeedNotice.Kind kind, long value) {
    PartitionConfig config = logs.getMap().findConfig(partition);
    stream.addNotice(
        new FeedNotice(
            partition, kind, value, 0, kind == FeedNotice.Kind.HISTORY_MISSING ? config : null));
  }

  private boolean isCurrent(int partition) {
    PartitionConfig config = logs.getMap().findConfig(partition);
    return config != null
        && logs.isCurrent(partition)
        && logs.getAppliedIndex(partition) >= config.generationIndex();
  }
}
