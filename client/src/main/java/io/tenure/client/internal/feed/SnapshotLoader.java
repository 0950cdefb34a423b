package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.Slots;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/**
 * Fetches snapshot pages with scans, a few partitions at a time and only while the consumer's queue
 * has room.
 */
final class SnapshotLoader {
  private static final int MAX_PENDING_PAGES = 16;
  private static final int PAGE_ROWS = 1_000;

  private final FeedEngine engine;
  private final ClientEngine client;
  private final FeedFilter filter;
  private final byte[] prefix;
  private final Deque<PartitionFollower> waiting = new ArrayDeque<>();
  private int pendingPageCount;

  SnapshotLoader(FeedEngine engine, ClientEngine client, FeedFilter filter) {
    this.engine = engine;
    this.client = client;
    this.filter = filter;
    this.prefix = filter.prefix().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns false if the prefix has a hash tag that confines it to another partition. */
  boolean mayHaveRows(int partition) {
    return !Slots.hasHashTag(prefix)
        || Slots.getPartition(prefix, client.getRoutes().getPartitionCount()) == partition;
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
    while (pendingPageCount < MAX_PENDING_PAGES && !waiting.isEmpty() && engine.isReading()) {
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
    Operation scan =
        bound.locksComplete()
            ? new Operation.Scan(prefix, bound.lastName(), PAGE_ROWS)
            : new Operation.ListLocks(prefix, bound.lastName(), PAGE_ROWS);
    client
        .call(follower.partition, scan)
        .thenAccept(result -> client.getLoop().execute(() -> handleResult(follower, result)));
  }

  private void handleResult(PartitionFollower follower, Result result) {
    if (result instanceof Result.KeyPage keys) {
      follower.acceptPage(SnapshotPage.fromKeys(keys, filter));
    } else if (result instanceof Result.LockPage locks) {
      follower.acceptPage(SnapshotPage.fromLocks(locks, filter));
    } else if (Errors.isTransient(result)) {
      // The engine's next tick fetches again.
      waiting.addLast(follower);
      pendingPageCount--;
    } else {
      engine.stop(Errors.toException(result));
    }
  }
}
