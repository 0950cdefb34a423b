package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings subscriptions to the live path by reading the log, oldest records first, in the background
 * share of the event loop.
 */
final class BacklogReader {
  // Reads are limited by their expected size, so that many short gaps are read concurrently.
  private static final int MIN_READ_BYTES = 32 << 10;
  static final int MAX_READ_BYTES = 512 << 10;
  private static final int MAX_PENDING_BYTES_PER_NODE = 4 << 20;
  private static final int MAX_PENDING_BYTES_PER_STREAM = 2 << 20;

  /** Bounds how far ahead of a pending read another reader waits for it. */
  private static final int MAX_CHUNK_RECORDS = 8192;

  /** A stream that lacks less than this, as after a failover, does not wait for turns. */
  private static final long MAX_SHORT_BACKLOG_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Counters counters;
  private final CommittedLogs logs;
  private final LogStore store;
  private final Subscriptions subscriptions;
  private final RecordCache cache;
  private final BacklogFrames frames;
  private final SharedReads reads;
  private final FrameEncoder encoder;
  private final LoopScheduler.Job job;
  private final BacklogTurns turns;
  private final Consumer<Subscription> onCaughtUp;
  private final SequencedSet<FeedStream> readyStreams = new LinkedHashSet<>();

  /**
   * The subscriptions that wait for this replica, for another one's read, or to be served from the
   * cache.
   */
  private final Queue<Subscription> waiting = new ArrayDeque<>();

  private int pendingReadBytes;

  /** A decaying maximum of the mean record size of each read. */
  private int expectedRecordBytes = MIN_READ_BYTES;

  // Decaying sums over the reads.
  private double recentReadBytes;
  private double recentReadRecordCount;

  BacklogReader(
      NodeContext context,
      CommittedLogs logs,
      LogStore store,
      Subscriptions subscriptions,
      RecordCache cache,
      BacklogFrames frames,
      long sharedReadBytes,
      Consumer<Subscription> onCaughtUp) {
    this.onCaughtUp = onCaughtUp;
    this.job =
        context.admission().scheduler().createJob(WorkClass.BACKGROUND, this::serveNextStream);
    this.turns = new BacklogTurns(context, job::wake);
    this.loop = context.loop();
    this.counters = context.counters();
    this.logs = logs;
    this.store = store;
    this.subscriptions = subscriptions;
    this.cache = cache;
    this.frames = frames;
    this.reads = new SharedReads(loop, store, sharedReadBytes, this::countStoreRead);
    this.encoder = new FrameEncoder(context, "feed-backlog", /* shared= */ false);
  }

  /** Takes the next step for a subscription that is not live. */
  void catchUp(Subscription subscription) {
    if (!tryAdvanceWithoutRead(subscription)) {
      subscription.stream.backlog.add(subscription);
      scheduleReads(subscription.stream);
    }
  }

  /** Tells the reader that no change follows {@code afterIndex}, up to {@code end}. */
  void sendProgress(Subscription subscription, long afterIndex, LogPosition end) {
    encoder.sendRecords(
        List.of(
            FrameEncoder.RecordRun.createEmpty(
                subscription.feed.partition, afterIndex, end.index(), end.primaryEpoch())),
        List.of(subscription.stream));
  }

  private boolean tryAdvanceWithoutRead(Subscription subscription) {
    PartitionFeed feed = subscription.feed;
    if (subscription.unverifiedRecord != null) {
      return false;
    }
    if (subscription.queuedIndex == subscription.lastIndex) {
      subscriptions.removeSubscription(subscription);
    } else if (subscription.isUnbounded()
        && subscription.queuedIndex == feed.getPublishedIndex(logs)) {
      onCaughtUp.accept(subscription);
    } else if (subscription.queuedIndex >= getReadLimit(subscription)
        || (subscription.isUnbounded() && subscription.queuedIndex >= feed.cacheFillAfterIndex)) {
      if (subscription.isUnbounded() && subscription.queuedIndex > feed.getPublishedIndex(logs)) {
        cache.retainRecords(feed);
      }
      chargeCachedRecords(subscription);
      waiting.add(subscription);
    } else {
      return false;
    }
    return true;
  }

  /** Charges them before they are sent, or one read would let all readers join without a limit. */
  private void chargeCachedRecords(Subscription subscription) {
    long publishedIndex = subscription.feed.getPublishedIndex(logs);
    long recordCount =
        publishedIndex - Math.max(subscription.queuedIndex, subscription.chargedIndex);
    if (recordCount > 0 && !subscription.stream.getFilter().selectsNames()) {
      subscription.chargedIndex = publishedIndex;
      turns.chargeSend(Math.min(estimateBytes(recordCount), RecordCache.MAX_PARTITION_BYTES));
    }
  }

  private long estimateBytes(long recordCount) {
    return (long) ((double) recordCount * recentReadBytes / Math.max(1, recentReadRecordCount));
  }

  /**
   * Retries the waiting subscriptions, and offers those whose missing records are cached to {@code
   * cacheSender}.
   */
  void resumeWaiting(Predicate<Subscription> cacheSender) {
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      Subscription subscription = waiting.remove();
      if (!subscription.ended
          && !(isBacklogCached(subscription) && cacheSender.test(subscription))) {
        catchUp(subscription);
      }
    }
  }

  private boolean isBacklogCached(Subscription subscription) {
    return subscription.isUnbounded()
        && subscription.queuedIndex >= cache.getCachedAfterIndex(subscription.feed)
        && subscription.queuedIndex < subscription.feed.getPublishedIndex(logs);
  }

  /** Starts the reads that the limits allow, now that {@code stream} may have work or room. */
  void scheduleReads(FeedStream stream) {
    if (canRead(stream)) {
      readyStreams.add(stream);
    }
    job.wake();
  }

  void evictReads() {
    reads.evictReads();
  }

  void removeStream(FeedStream stream) {
    turns.removeStream(stream);
  }

  /** Notes new records of {@code feed}, which the readers that are behind in it must also pass. */
  void noteGrowth(PartitionFeed feed, long byteCount) {
    turns.addGrowth(feed, byteCount);
  }

  private boolean serveNextStream() {
    if (pendingReadBytes >= MAX_PENDING_BYTES_PER_NODE) {
      return false;
    }
    boolean hasTurn = readyStreams.isEmpty();
    FeedStream stream = hasTurn ? turns.takeStream() : readyStreams.removeFirst();
    if (stream == null || !canRead(stream)) {
      return stream != null;
    }
    if (!hasTurn && estimateBytes(stream.backlogRecordCount) > MAX_SHORT_BACKLOG_BYTES) {
      turns.addStream(stream);
      return true;
    }
    Subscription subscription = stream.backlog.removeFirst();
    if (!tryAdvanceWithoutRead(subscription)) {
      serveSubscription(subscription);
    }
    readyStreams.add(stream);
    return true;
  }

  private int estimateReadBytes(Subscription subscription, long lastIndex) {
    return Math.clamp(
        2 * Math.min(lastIndex - subscription.queuedIndex, MAX_READ_BYTES) * expectedRecordBytes,
        MIN_READ_BYTES,
        MAX_READ_BYTES);
  }

  /**
   * Only a stream without pending output may exceed its share, by one minimal read. Only a record
   * above the size of a read can take it far beyond.
   */
  private boolean canRead(FeedStream stream) {
    return !stream.backlog.isEmpty()
        && stream.hasMemory()
        && (!stream.hasPendingOutput()
            || stream.computeAvailableBytes() >= Math.max(MIN_READ_BYTES, expectedRecordBytes))
        && (expectedRecordBytes <= MAX_READ_BYTES || stream.hasMemoryForRecord(expectedRecordBytes))
        && stream.pendingReadBytes + stream.getQueuedBacklogBytes() < MAX_PENDING_BYTES_PER_STREAM;
  }

  /**
   * Under pressure, a read is limited to the stream's share. Otherwise every idle stream could take
   * {@code MAX_READ_BYTES}, until the shares are below the size of an idle stream.
   */
  private static long computeAllowedBytes(FeedStream stream) {
    return Math.max(MIN_READ_BYTES, stream.computeAvailableBytes());
  }

  private long getReadLimit(Subscription subscription) {
    return subscription.isUnbounded()
        ? cache.getCachedAfterIndex(subscription.feed)
        : Math.min(subscription.lastIndex, logs.getAppliedIndex(subscription.feed.partition));
  }

  private void serveSubscription(Subscription subscription) {
    if (subscription.unverifiedRecord != null) {
      startVerification(subscription, subscription.unverifiedRecord.index());
      return;
    }
    long readLimit = getReadLimit(subscription);
    if (!subscription.isUnbounded()) {
      startRead(subscription, readLimit, null);
      return;
    }
    BacklogFrames.Chunk chunk = frames.findChunk(subscription);
    if (chunk != null && chunk.frames.isEmpty()) {
      chunk.waiters.add(subscription);
    } else if (chunk != null && chunk.afterIndex == subscription.queuedIndex) {
      if (chunk.lastIndex > chunk.afterIndex + 1
          && chunk.byteCount > computeAllowedBytes(subscription.stream)) {
        // The chunk exceeds the share, so the stream reads a part of it alone.
        startRead(subscription, Math.min(readLimit, chunk.lastIndex), null);
        return;
      }
      subscription.advanceTo(chunk.lastIndex, chunk.lastMicros);
      chunk.frames.forEach(frame -> turns.chargeSend(frame.plainBytes));
      subscription.stream.backlog.add(subscription);
      chunk.frames.forEach(subscription.stream::addEncodedFrame);
      // The frames count as a read, which bounds the bytes that one iteration copies to sockets.
      reserveBytes(subscription.stream, chunk.byteCount);
      loop.execute(() -> releaseBytes(subscription.stream, chunk.byteCount));
    } else {
      BacklogFrames.Chunk newChunk =
          frames.addChunk(
              subscription, Math.min(readLimit, subscription.queuedIndex + MAX_CHUNK_RECORDS));
      startRead(subscription, newChunk.lastIndex, newChunk);
    }
  }

  private void startVerification(Subscription subscription, long index) {
    reserveBytes(subscription.stream, MIN_READ_BYTES);
    store.read(
        subscription.feed.partition,
        index,
        index,
        1,
        stored -> {
          if (!subscription.ended) {
            subscriptions.verifyLastRecord(subscription, stored);
          }
          if (!subscription.ended) {
            catchUp(subscription);
          }
          releaseBytes(subscription.stream, MIN_READ_BYTES);
        });
  }

  private void startRead(
      Subscription subscription, long lastIndex, BacklogFrames.@Nullable Chunk chunk) {
    PartitionFeed feed = subscription.feed;
    int estimatedBytes = estimateReadBytes(subscription, lastIndex);
    int readBytes = (int) Math.min(estimatedBytes, computeAllowedBytes(subscription.stream));
    if (subscription.isUnbounded()) {
      cache.retainRecords(feed);
      if (estimatedBytes < MAX_READ_BYTES && lastIndex == getReadLimit(subscription)) {
        feed.cacheFillAfterIndex = subscription.queuedIndex;
      }
    }
    feed.pendingReadCount++;
    reserveBytes(subscription.stream, readBytes);
    reads.readRecords(
        feed,
        subscription.queuedIndex,
        lastIndex,
        readBytes,
        stored -> {
          feed.pendingReadCount--;
          feed.cacheFillAfterIndex = Long.MAX_VALUE;
          List<OutputFrame> sentFrames =
              subscription.ended ? List.of() : sendRecords(subscription, stored);
          if (!sentFrames.isEmpty()) {
            if (chunk != null) {
              chunk.lastIndex = subscription.queuedIndex;
              chunk.lastMicros = subscription.queuedMicros;
            }
            catchUp(subscription);
          }
          encoder.awaitEncoded(
              () -> {
                sentFrames.forEach(frame -> turns.chargeSend(frame.plainBytes));
                if (chunk != null) {
                  completeChunk(chunk, sentFrames);
                }
                releaseBytes(subscription.stream, readBytes);
              });
        });
  }

  private void completeChunk(BacklogFrames.Chunk chunk, List<OutputFrame> encodedFrames) {
    frames.completeChunk(chunk, encodedFrames);
    for (Subscription waiter : chunk.waiters) {
      if (!waiter.ended) {
        catchUp(waiter);
      }
    }
    chunk.waiters.clear();
  }

  private void reserveBytes(FeedStream stream, int byteCount) {
    pendingReadBytes += byteCount;
    stream.pendingReadBytes += byteCount;
    stream.updateCharge();
  }

  private void releaseBytes(FeedStream stream, int byteCount) {
    reserveBytes(stream, -byteCount);
    scheduleReads(stream);
  }

  private void countStoreRead(List<LogRecord> stored) {
    counters.increment(Counters.Event.FEED_BACKLOG_READS);
    if (stored.isEmpty()) {
      return;
    }
    int storedBytes = stored.stream().mapToInt(LogRecord::getSize).sum();
    turns.chargeRead(storedBytes);
    recentReadBytes += storedBytes - recentReadBytes / 16;
    recentReadRecordCount += stored.size() - recentReadRecordCount / 16;
    expectedRecordBytes =
        Math.max(storedBytes / stored.size(), expectedRecordBytes - expectedRecordBytes / 8);
  }

  private List<OutputFrame> sendRecords(Subscription subscription, List<LogRecord> stored) {
    PartitionFeed feed = subscription.feed;
    if (stored.isEmpty()) {
      subscriptions.endForMissingHistory(subscription);
      return List.of();
    }
    turns.chargeScan(stored.stream().mapToLong(LogRecord::getSize).sum());

    List<LogRecord> records = new ArrayList<>(stored);
    subscription.advanceTo(
        stored.getLast().getIndex(), feed.toLoopMicros(stored.getLast(), logs, loop));

    if (isBacklogCached(subscription)) {
      records.addAll(cache.copyRecordsAfter(feed, subscription.queuedIndex));
      subscription.queuedIndex = records.getLast().getIndex();
    }
    cache.prependRecords(feed, stored);
    return encoder.sendRecords(
        List.of(new FrameEncoder.RecordRun(feed.partition, records)), List.of(subscription.stream));
  }
}
