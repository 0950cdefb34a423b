package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A partition that has subscriptions, with the records committed since the last batch. */
final class PartitionFeed {
  final int partition;
  final Set<Subscription> subscriptions = new LinkedHashSet<>();

  /** The groups without a prefix, which get every record. */
  final Map<FeedFilter, LiveGroup> broadGroups = new LinkedHashMap<>();

  final FilterIndex<LiveGroup> prefixGroups = new FilterIndex<>();

  /**
   * The groups with a prefix that a stream has joined since the last batch. It may wait for an
   * index in the next.
   */
  final Set<LiveGroup> joinedGroups = new LinkedHashSet<>(0);

  /** The primary epoch at the published index. */
  long publishedEpoch;

  final List<LogRecord> unpublishedRecords = new ArrayList<>();

  long unpublishedBytes;

  /** The bytes committed since the {@link ReaderBalancer} last ran. */
  long recentBytes;

  int liveCount;
  int pendingReadCount;

  /** The start of a pending read that is expected to reach the {@link RecordCache}, if any. */
  long cacheFillAfterIndex = Long.MAX_VALUE;

  /**
   * The event loop's clock minus the partition's. It is fixed, so that times follow the indexes.
   */
  private OptionalLong clockOffsetMicros = OptionalLong.empty();

  PartitionFeed(int partition, long appliedEpoch) {
    publishedEpoch = appliedEpoch;
    this.partition = partition;
  }

  /** Returns the index after which the next shared frame starts. */
  long getPublishedIndex(CommittedLogs logs) {
    return unpublishedRecords.isEmpty()
        ? logs.getAppliedIndex(partition)
        : unpublishedRecords.getFirst().getPreviousIndex();
  }

  /** Returns about when {@code record} was written, on the clock of {@code loop}. */
  long toLoopMicros(LogRecord record, CommittedLogs logs, EventLoop loop) {
    if (clockOffsetMicros.isEmpty()) {
      clockOffsetMicros =
          OptionalLong.of(
              TimeUnit.NANOSECONDS.toMicros(loop.getNanos()) - logs.getTimeMicros(partition));
    }
    return record.getTimeMicros() + clockOffsetMicros.getAsLong();
  }

  boolean hasSeveralFilters() {
    return subscriptions.stream()
            .map(subscription -> subscription.stream.getFilter())
            .distinct()
            .limit(2)
            .count()
        > 1;
  }

  @Nullable LiveGroup findGroup(FeedFilter filter) {
    return filter.prefix().isEmpty() ? broadGroups.get(filter) : prefixGroups.findValue(filter);
  }

  /** An existing group of that filter must have sent the records up to {@code publishedIndex}. */
  void joinGroup(Subscription subscription, long publishedIndex) {
    FeedFilter filter = subscription.stream.getFilter();
    LiveGroup group;
    if (filter.prefix().isEmpty()) {
      group = broadGroups.computeIfAbsent(filter, LiveGroup::new);
    } else {
      group = prefixGroups.getOrCreateValue(filter, LiveGroup::new);
      joinedGroups.add(group);
    }
    group.sentIndex = publishedIndex;
    group.sentEpoch = publishedEpoch;
    group.streamIds.set(subscription.stream.id);
    subscription.group = group;
    liveCount++;
  }

  void leaveGroup(Subscription subscription) {
    LiveGroup group = subscription.group;
    if (group != null) {
      subscription.group = null;
      liveCount--;
      group.streamIds.clear(subscription.stream.id);
      if (group.streamIds.isEmpty()) {
        broadGroups.remove(group.filter);
        prefixGroups.removeValue(group.filter);
        joinedGroups.remove(group);
      }
    }
  }
}
