package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * Fetches snapshot pages with scans, a few partitions at a time and only while the consumer's queue
 * has room.
 */
final class SnapshotLoader {
  private static final int MAX_PENDING_PAGES = 16;
  private static final int PAGE_ROWS = 1_000;

  private final FollowerHost host;
  private final ClientEngine client;
  private final FeedFilter filter;
  private final byte[] prefix;
  private final Deque<PartitionFollower> waiting = new ArrayDeque<>(1);
  private int pendingPageCount;

  SnapshotLoader(FollowerHost host, ClientEngine client, FeedFilter filter) {
    this.host = host;
    this.client = client;
    this.filter = filter;
    this.prefix = filter.encodePrefix();
  }

  /** Queues a request. Started partitions go first, which keeps few keys in the cursor. */
  void requestPage(PartitionFollower follower) {
    if (getBound(follower).compareTo(SnapshotBound.BEFORE_LOCKS) == 0) {
      waiting.addLast(follower);
    } else {
      waiting.addFirst(follower);
    }
  }

  void releasePage() {
    pendingPageCount--;
    fetchPages();
  }

  void fetchPages() {
    while (pendingPageCount < MAX_PENDING_PAGES && !waiting.isEmpty() && host.isReading()) {
      pendingPageCount++;
      fetchPage(waiting.removeFirst());
    }
  }

  private static SnapshotBound getBound(PartitionFollower follower) {
    return Objects.requireNonNull(follower.getPosition().snapshotBound());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void fetchPage(PartitionFollower follower) {
    SnapshotBound bound = getBound(follower);
    Operation scan;
    if (bound.locksComplete() || !filter.includesKind(EffectKind.LOCK_GRANT)) {
      scan =
          filter.exact()
              ? new Operation.Get(prefix)
              : new Operation.Scan(
                  prefix, bound.locksComplete() ? bound.lastName() : new byte[0], PAGE_ROWS);
    } else {
      scan =
          filter.exact()
              ? new Operation.ShowLock(prefix)
              : new Operation.ListLocks(prefix, bound.lastName(), PAGE_ROWS);
    }
    client
        .call(follower.partition, scan)
        .thenAccept(result -> client.getLoop().execute(() -> handleResult(follower, result)));
  }

  private void handleResult(PartitionFollower follower, Result result) {
    if (result instanceof Result.KeyPage keys) {
      follower.acceptPage(SnapshotPage.fromKeys(keys, filter));
    } else if (result instanceof Result.Found found) {
      byte[] value =
          Arrays.copyOfRange(
              found.array(), found.valueOffset(), found.valueOffset() + found.valueLength());
      ScanRow row =
          new ScanRow(prefix, value, found.version(), found.leaseId(), found.remainingTtlMillis());
      handleResult(follower, new Result.KeyPage(List.of(row), false, found.readIndex()));
    } else if (result instanceof Result.NotFound absent) {
      handleResult(follower, new Result.KeyPage(List.of(), false, absent.readIndex()));
    } else if (result instanceof Result.LockPage locks) {
      follower.acceptPage(SnapshotPage.fromLocks(locks, filter));
    } else if (Errors.isTransient(result)) {
      // The host's next tick fetches again.
      waiting.addLast(follower);
      pendingPageCount--;
    } else {
      host.stop(Errors.toException(result));
    }
  }
}
