package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends new commits to the readers that are caught up, and cached records to those that almost are.
 *
 * <p>Partitions with the same filter and the same set of live streams share frames. So a record is
 * encoded once per filter, whichever partitions each reader follows on this node.
 */
final class LivePublisher {
  /**
   * The most recent shared frames, which slow readers may keep queued. It bounds their memory for
   * the whole node.
   */
  private static final long WINDOW_BYTES = 32L << 20;

  private static final long MAX_UNENCODED_BYTES = 32L << 20;

  /** Bounds how long cached records delay new commits in the encoder. */
  private static final long MAX_UNENCODED_CACHED_BYTES = 4L << 20;

  /** The size from which a larger batch would save no packet. */
  private static final long FULL_BATCH_BYTES = 96 << 10;

  private record Recipients(FeedFilter filter, BitSet streamIds) {}

  private record JoinPoint(int partition, long afterIndex, FeedFilter filter) {}

  private record JoinGroup(FrameEncoder.RecordRun run, Recipients recipients) {}

  private final Counters counters;
  private final FrameEncoder encoder;
  private final BacklogReader backlog;
  private final RecordCache cache;
  private final Map<Integer, FeedStream> streamsById;
  private final List<PartitionFeed> changedFeeds = new ArrayList<>();
  private final Map<Recipients, List<FrameEncoder.RecordRun>> runsByRecipients =
      new LinkedHashMap<>();
  private long unpublishedBytes;
  private long unencodedBytes;
  private long unencodedCachedBytes;

  LivePublisher(
      NodeContext context,
      BacklogReader backlog,
      RecordCache cache,
      Map<Integer, FeedStream> streamsById) {
    this.counters = context.counters();
    this.encoder = new FrameEncoder(context, "feed-live", /* shared= */ true);
    this.backlog = backlog;
    this.cache = cache;
    this.streamsById = streamsById;
  }

  void addRecord(PartitionFeed feed, LogRecord record) {
    if (feed.unpublishedRecords.isEmpty()) {
      changedFeeds.add(feed);
    }
    feed.unpublishedRecords.add(record);
    feed.recentBytes += record.getSize();
    unpublishedBytes += record.getSize();
  }

  boolean hasFullBatch() {
    return unpublishedBytes >= FULL_BATCH_BYTES;
  }

  /**
   * Sends the records added since the last call. If the encoder is overloaded, their readers
   * continue from the log instead.
   */
  void publishRecords() {
    boolean overloaded = unencodedBytes > MAX_UNENCODED_BYTES;
    if (overloaded) {
      // A frame that stayed queued could be dropped after later records were read from the log.
      streamsById.values().forEach(this::dropSharedFrames);
    }
    for (PartitionFeed feed : changedFeeds) {
      FrameEncoder.RecordRun run =
          new FrameEncoder.RecordRun(feed.partition, new ArrayList<>(feed.unpublishedRecords));
      feed.unpublishedRecords.clear();
      cache.appendRecords(feed, run.records());
      if (overloaded) {
        List.copyOf(feed.subscriptions)
            .forEach(subscription -> rewindSubscription(subscription, run.getAfterIndex()));
      }
      feed.liveStreamIds.forEach(
          (filter, streamIds) -> addRun(run, new Recipients(filter, streamIds)));
    }
    changedFeeds.clear();
    long batchBytes = unpublishedBytes;
    unpublishedBytes = 0;
    unencodedBytes += batchBytes;
    sendRuns(() -> unencodedBytes -= batchBytes);
  }

  /**
   * Makes subscriptions live by sending them cached records. Those at one index, as after a
   * failover, share frames.
   */
  void joinFromCache() {
    Map<JoinPoint, JoinGroup> groups = new LinkedHashMap<>();
    long earlierBytes = unencodedCachedBytes;
    backlog.resumeWaiting(subscription -> tryJoinGroup(subscription, groups));
    groups.values().forEach(group -> addRun(group.run, group.recipients));
    long batchBytes = unencodedCachedBytes - earlierBytes;
    sendRuns(() -> unencodedCachedBytes -= batchBytes);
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
      records.forEach(record -> unencodedCachedBytes += record.getSize());
      group =
          new JoinGroup(
              new FrameEncoder.RecordRun(point.partition, records),
              new Recipients(point.filter, new BitSet()));
      groups.put(point, group);
    }
    group.recipients.streamIds.set(subscription.stream.id);
    subscription.feed.setLive(subscription.stream, true);
    return true;
  }

  private void addRun(FrameEncoder.RecordRun run, Recipients recipients) {
    runsByRecipients.computeIfAbsent(recipients, _ -> new ArrayList<>()).add(run);
  }

  private void sendRuns(Runnable onEncoded) {
    if (runsByRecipients.isEmpty()) {
      onEncoded.run();
      return;
    }
    runsByRecipients.forEach(
        (recipients, runs) ->
            encoder.sendRecords(
                runs, recipients.streamIds.stream().mapToObj(streamsById::get).toList()));
    runsByRecipients.clear();
    encoder.awaitEncoded(onEncoded);
  }

  /**
   * If {@code stream} has fallen out of the window, drops its shared frames so that it reads their
   * records from the log.
   */
  void enforceWindow(FeedStream stream) {
    if (stream.hasSharedFrameBefore(encoder.getEncodedBytes() - WINDOW_BYTES)) {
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
    afterIndexes.forEach(this::rewindSubscription);
  }

  private void rewindSubscription(Subscription subscription, long queuedIndex) {
    if (subscription.feed.isLive(subscription.stream)) {
      subscription.feed.setLive(subscription.stream, false);
      subscription.queuedIndex = queuedIndex;
      backlog.catchUp(subscription);
    }
  }
}
