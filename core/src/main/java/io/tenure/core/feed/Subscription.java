package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * One stream's subscription to one partition. It is either live or served by the {@link
 * BacklogReader}.
 */
final class Subscription {
  /** The approximate heap of a subscription with a group of its own, without the prefix. */
  static final int BYTES = 512;

  final FeedStream stream;
  final PartitionFeed feed;
  final long lastIndex;
  final long startNanos;

  /** The last index queued for the reader. Not maintained while the subscription is live. */
  long queuedIndex;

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
    this.startNanos = startNanos;
  }

  void advanceTo(long index) {
    stream.backlogRecordCount -= index - queuedIndex;
    queuedIndex = index;
  }

  boolean isUnbounded() {
    return lastIndex == FeedSubscribe.UNBOUNDED;
  }
}
