package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A partition that has subscriptions, with the records committed since the last batch. */
final class PartitionFeed {
  final int partition;
  final Set<Subscription> subscriptions = new LinkedHashSet<>();

  /** The ids of the streams that receive this partition's shared frames. No set is empty. */
  final Map<FeedFilter, BitSet> liveStreamIds = new LinkedHashMap<>();

  final List<LogRecord> unpublishedRecords = new ArrayList<>();

  /** The bytes committed since the {@link ReaderBalancer} last ran. */
  long recentBytes;

  int pendingReadCount;

  /** The start of a pending read that is expected to reach the {@link RecordCache}, if any. */
  long cacheFillAfterIndex = Long.MAX_VALUE;

  PartitionFeed(int partition) {
    this.partition = partition;
  }

  /** Returns the index after which the next shared frame starts. */
  long getPublishedIndex(CommittedLogs logs) {
    return unpublishedRecords.isEmpty()
        ? logs.getAppliedIndex(partition)
        : unpublishedRecords.getFirst().getPreviousIndex();
  }

  boolean isLive(FeedStream stream) {
    BitSet streamIds = liveStreamIds.get(stream.getFilter());
    return streamIds != null && streamIds.get(stream.id);
  }

  void setLive(FeedStream stream, boolean live) {
    BitSet streamIds = liveStreamIds.computeIfAbsent(stream.getFilter(), _ -> new BitSet());
    streamIds.set(stream.id, live);
    if (streamIds.isEmpty()) {
      liveStreamIds.remove(stream.getFilter());
    }
  }
}
