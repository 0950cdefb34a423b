package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.log.LogPosition;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One stream's subscription to one partition. It is either live or served by the {@link
 * BacklogReader}.
 */
final class Subscription {
  /** The approximate heap of a subscription with a group of its own, without the prefix. */
  static final int BYTES = 512;

  /**
   * The order in which every stream gets its backlog, so that all need a chunk at the same time.
   */
  static final Comparator<Subscription> OLDEST_FIRST =
      Comparator.<Subscription>comparingLong(subscription -> subscription.queuedMicros)
          .thenComparingInt(subscription -> subscription.feed.partition)
          .thenComparingLong(subscription -> subscription.queuedIndex);

  /** Precedes every record's time, and leaves room for differences. */
  private static final long UNKNOWN_MICROS = Long.MIN_VALUE / 8;

  final FeedStream stream;
  final PartitionFeed feed;
  final long lastIndex;
  final long startNanos;

  /** The last record of which the reader had any change when it subscribed. */
  final long seenIndex;

  /** The last index queued for the reader. Not maintained while the subscription is live. */
  long queuedIndex;

  /** When the last record from the log was written, on the event loop's clock. */
  long queuedMicros = UNKNOWN_MICROS;

  /** The index up to which the records that it awaits from the cache have been charged. */
  long chargedIndex;

  /** The reader's last record, until the log is known to contain it (R7). */
  @Nullable LogPosition unverifiedRecord;

  /** Null unless the subscription is live. */
  @Nullable LiveGroup group;

  boolean ended;

  Subscription(FeedStream stream, PartitionFeed feed, FeedSubscribe request, long startNanos) {
    this.stream = stream;
    this.feed = feed;
    this.queuedIndex = request.afterIndex();
    this.lastIndex = request.lastIndex();
    this.seenIndex = request.lastRecord().index();
    this.startNanos = startNanos;
  }

  /** The subscription must not be in its stream's backlog, which is ordered by the time. */
  void advanceTo(long index, long timeMicros) {
    queuedMicros = timeMicros;
    stream.backlogRecordCount -= index - queuedIndex;
    queuedIndex = index;
  }

  boolean isUnbounded() {
    return lastIndex == FeedSubscribe.UNBOUNDED;
  }
}
