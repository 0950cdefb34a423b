package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends new commits to the readers that are caught up, and cached records to those that almost are.
 *
 * <p>Partitions with the same filter and the same set of live streams share frames. So a record is
 * encoded once per filter, whichever partitions each reader follows on this node.
 */
final class LivePublisher {
  /** Bounds how long cached records delay new commits in the encoder. */
  private static final long MAX_UNENCODED_CACHED_BYTES = 4L << 20;

  /** A filter with a prefix mostly skips records, which counts as this part of their size. */
  private static final int SCAN_DIVISOR = 4;

  private record Recipients(FeedFilter filter, BitSet streamIds) {}

  private record JoinPoint(int partition, long afterIndex, FeedFilter filter) {}

  private record JoinGroup(FrameEncoder.RecordRun run, Recipients recipients) {}

  /**
   * Bounds the recent frames that all slow readers together keep queued, and the records that wait
   * for the encoder.
   */
  private final long windowBytes;

  private final CommittedLogs logs;
  private final List<LiveGroup> matches = new ArrayList<>();
  private final Counters counters;
  private final FrameEncoder encoder;
  private final BacklogReader backlog;
  private final RecordCache cache;
  private final Map<Integer, FeedStream> streamsById;
  private final List<PartitionFeed> changedFeeds = new ArrayList<>();
  private final Set<FeedStream> progressStreams = new LinkedHashSet<>();
  private final Map<Recipients, List<FrameEncoder.RecordRun>> runsByRecipients =
      new LinkedHashMap<>();
  private long unpublishedBytes;
  private long unencodedBytes;
  private long unencodedCachedBytes;

  LivePublisher(
      NodeContext context,
      CommittedLogs logs,
      long windowBytes,
      BacklogReader backlog,
      RecordCache cache,
      Map<Integer, FeedStream> streamsById) {
    this.counters = context.counters();
    this.encoder = new FrameEncoder(context, "feed-live", /* shared= */ true);
    this.logs = logs;
    this.windowBytes = windowBytes;
    this.backlog = backlog;
    this.cache = cache;
    this.streamsById = streamsById;
  }

  boolean hasUnpublishedOutput() {
    return !changedFeeds.isEmpty() || !progressStreams.isEmpty();
  }

  long getUnpublishedBytes() {
    return unpublishedBytes;
  }

  void addRecord(PartitionFeed feed, LogRecord record) {
    if (feed.unpublishedRecords.isEmpty()) {
      changedFeeds.add(feed);
    }
    feed.unpublishedRecords.add(record);
    feed.unpublishedBytes += record.getSize();
    feed.recentBytes += record.getSize();
    unpublishedBytes += record.getSize();
  }

  /**
   * Queues the records added since the last call, and runs {@code onEncoded} once they can be sent.
   * If the encoder is overloaded, their readers continue from the log instead.
   */
  void publishRecords(Runnable onEncoded) {
    boolean overloaded = unencodedBytes > windowBytes;
    if (overloaded) {
      // A frame that stayed queued could be dropped after later records were read from the log.
      streamsById.values().forEach(this::dropSharedFrames);
    }
    for (PartitionFeed feed : changedFeeds) {
      List<LogRecord> records = List.copyOf(feed.unpublishedRecords);
      feed.unpublishedRecords.clear();
      feed.publishedEpoch = records.getLast().getPrimaryEpoch();
      cache.appendRecords(feed, records);
      backlog.noteGrowth(feed, feed.unpublishedBytes);
      feed.unpublishedBytes = 0;
      if (overloaded) {
        Map<Subscription, Long> afterIndexes = new LinkedHashMap<>();
        for (Subscription subscription : feed.subscriptions) {
          if (subscription.group != null) {
            afterIndexes.put(subscription, subscription.group.sentIndex);
          }
        }
        rewindSubscriptions(afterIndexes);
      } else {
        addRuns(feed, records);
      }
    }
    changedFeeds.clear();
    progressStreams.forEach(this::addProgress);
    progressStreams.clear();
    long batchBytes = unpublishedBytes;
    unpublishedBytes = 0;
    unencodedBytes += batchBytes;
    sendRuns(
        () -> {
          unencodedBytes -= batchBytes;
          onEncoded.run();
        });
  }

  private void addRuns(PartitionFeed feed, List<LogRecord> records) {
    for (LiveGroup group : feed.broadGroups.values()) {
      addRun(group, new FrameEncoder.RecordRun(feed.partition, records));
    }
    if (feed.prefixGroups.isEmpty()) {
      return;
    }
    List<LiveGroup> matchedGroups = new ArrayList<>();
    for (LogRecord record : records) {
      feed.prefixGroups.collectMatches(record, matches, (_, _, _) -> {});
      for (LiveGroup group : matches) {
        if (group.matchedRecords.isEmpty()) {
          matchedGroups.add(group);
        }
        group.matchedRecords.add(record);
      }
      matches.clear();
    }
    for (LiveGroup group : matchedGroups) {
      addRun(
          group,
          new FrameEncoder.RecordRun(
              feed.partition, group.sentIndex, List.copyOf(group.matchedRecords)));
      group.matchedRecords.clear();
    }
    feed.joinedGroups.forEach(group -> addProgress(feed, group));
    feed.joinedGroups.clear();
  }

  /**
   * Moves the cursor of {@code stream} past the published records that its prefix did not match,
   * with the next batch.
   */
  void requestProgress(FeedStream stream) {
    progressStreams.add(stream);
  }

  private void addProgress(FeedStream stream) {
    for (Subscription subscription : stream.subscriptionsByPartition.values()) {
      if (subscription.group != null) {
        addProgress(subscription.feed, subscription.group);
      }
    }
  }

  private void addProgress(PartitionFeed feed, LiveGroup group) {
    long publishedIndex = feed.getPublishedIndex(logs);
    if (group.sentIndex < publishedIndex) {
      addRun(
          group,
          FrameEncoder.RecordRun.createEmpty(
              feed.partition, group.sentIndex, publishedIndex, feed.publishedEpoch));
    }
  }

  /** Adds a subscription whose frames will reach the published index to the group of its filter. */
  void makeLive(Subscription subscription) {
    PartitionFeed feed = subscription.feed;
    LiveGroup group = feed.findGroup(subscription.stream.getFilter());
    long publishedIndex = feed.getPublishedIndex(logs);
    if (group != null && group.sentIndex < publishedIndex) {
      encoder.sendRecords(
          List.of(
              FrameEncoder.RecordRun.createEmpty(
                  feed.partition, group.sentIndex, publishedIndex, feed.publishedEpoch)),
          findStreams(group.streamIds));
    }
    feed.joinGroup(subscription, publishedIndex);
  }

  /**
   * Makes subscriptions live by sending them cached records. Those at one index, as after a
   * failover, share frames.
   */
  void joinFromCache(Runnable onEncoded) {
    Map<JoinPoint, JoinGroup> groups = new LinkedHashMap<>();
    long earlierBytes = unencodedCachedBytes;
    backlog.resumeWaiting(subscription -> tryJoinGroup(subscription, groups));
    groups.values().forEach(group -> addRun(group.run, group.recipients));
    long batchBytes = unencodedCachedBytes - earlierBytes;
    sendRuns(
        () -> {
          unencodedCachedBytes -= batchBytes;
          onEncoded.run();
        });
  }

  private boolean tryJoinGroup(Subscription subscription, Map<JoinPoint, JoinGroup> groups) {
    JoinPoint point =
        new JoinPoint(
            subscription.feed.partition, subscription.queuedIndex, subscription.stream.getFilter());
    JoinGroup group = groups.get(point);
    if (group == null) {
      if (unencodedCachedBytes >= MAX_UNENCODED_CACHED_BYTES || !subscription.stream.isWritable()) {
        return false;
      }
      List<LogRecord> records = cache.copyRecordsAfter(subscription.feed, point.afterIndex);
      unencodedCachedBytes +=
          records.stream().mapToLong(LogRecord::getSize).sum()
              / (point.filter.selectsNames() ? SCAN_DIVISOR : 1);
      group =
          new JoinGroup(
              new FrameEncoder.RecordRun(point.partition, records),
              new Recipients(point.filter, new BitSet()));
      groups.put(point, group);
    }
    group.recipients.streamIds.set(subscription.stream.id);
    makeLive(subscription);
    return true;
  }

  private void addRun(LiveGroup group, FrameEncoder.RecordRun run) {
    group.sentIndex = run.records().getLast().getIndex();
    group.sentEpoch = run.records().getLast().getPrimaryEpoch();
    addRun(run, new Recipients(group.filter, group.streamIds));
  }

  private void addRun(FrameEncoder.RecordRun run, Recipients recipients) {
    runsByRecipients.computeIfAbsent(recipients, _ -> new ArrayList<>()).add(run);
  }

  private void sendRuns(Runnable onEncoded) {
    if (runsByRecipients.isEmpty()) {
      onEncoded.run();
      return;
    }
    sendRuns();
    encoder.awaitEncoded(onEncoded);
  }

  private void sendRuns() {
    runsByRecipients.forEach(
        (recipients, runs) -> encoder.sendRecords(runs, findStreams(recipients.streamIds)));
    runsByRecipients.clear();
  }

  private List<FeedStream> findStreams(BitSet streamIds) {
    return streamIds.stream().mapToObj(streamsById::get).toList();
  }

  /**
   * If {@code stream} has fallen out of the window, drops its shared frames so that it reads their
   * records from the log.
   */
  void enforceWindow(FeedStream stream) {
    if (stream.hasSharedFrameBefore(encoder.getEncodedBytes() - windowBytes)) {
      counters.increment(Counters.Event.FEED_WINDOW_OVERRUNS);
      dropSharedFrames(stream);
    }
  }

  /**
   * Rewinds each subscription once. A rewound one may be live again at once, through frames that
   * another reader's log read left, and must not then be rewound to a later dropped range.
   */
  private void dropSharedFrames(FeedStream stream) {
    Map<Subscription, Long> afterIndexes = new LinkedHashMap<>();
    for (OutputFrame frame : stream.dropSharedFrames()) {
      for (IndexRange range : frame.ranges) {
        // If the subscription has ended, its notice makes the reader resume from what it received.
        Subscription subscription = stream.subscriptionsByPartition.get(range.partition());
        if (subscription != null) {
          afterIndexes.putIfAbsent(subscription, range.afterIndex());
        }
      }
    }
    rewindSubscriptions(afterIndexes);
  }

  /**
   * All leave their groups first, because one that catches up at once makes its group send a frame.
   */
  private void rewindSubscriptions(Map<Subscription, Long> afterIndexes) {
    afterIndexes.keySet().removeIf(subscription -> subscription.group == null);
    afterIndexes.forEach(
        (subscription, afterIndex) -> {
          subscription.feed.leaveGroup(subscription);
          subscription.queuedIndex = afterIndex;
        });
    afterIndexes.keySet().forEach(backlog::catchUp);
  }
}
