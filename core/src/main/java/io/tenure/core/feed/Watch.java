package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One watch stream. It is live in its {@link WatchedPartition}, behind in it, or ended. */
final class Watch {
  /** The approximate heap of a watch with its index entries, without its name. */
  private static final int FIXED_BYTES = 640;

  final WatchSession session;
  final int streamId;
  final FeedFilter filter;
  final WatchedPartition partition;
  final long lastIndex;

  /** Frames that wait for their turn in the {@link WatchSender}. */
  final ArrayDeque<Message> outbox = new ArrayDeque<>(1);

  /** Every change up to this index has been queued. */
  long queuedIndex;

  /** The watcher's last record, until the log is known to contain it (R7). */
  @Nullable LogPosition unverifiedRecord;

  /** The tick from which a secondary sends the watcher back to the primary. */
  long returnTick;

  Watch(
      WatchSession session,
      WatchOpen request,
      FeedSubscribe subscription,
      WatchedPartition partition) {
    this.session = session;
    this.streamId = request.streamId();
    this.filter = request.filter();
    this.partition = partition;
    this.queuedIndex = subscription.afterIndex();
    this.lastIndex = subscription.lastIndex();
  }

  static int estimateBytes(FeedFilter filter) {
    return FIXED_BYTES + 4 * filter.prefix().length();
  }

  /** Returns the index from which a read of the log must start to serve this watch. */
  long getNextIndex() {
    return unverifiedRecord == null ? queuedIndex + 1 : unverifiedRecord.index();
  }
}
