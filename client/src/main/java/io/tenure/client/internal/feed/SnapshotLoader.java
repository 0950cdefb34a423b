package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Slots;
import io.tenure.protocol.feed.FeedChanges;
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
  private final Deque<PartitionFollower> waiting = new ArrayDeque<>();
  private int pendingPageCount;

  SnapshotLoader(FeedEngine engine, ClientEngine client, FeedFilter filter) {
    this.engine = engine;
    this.client = client;
    this.filter = filter;
  }

  /** Queues a request. Started partitions go first, which keeps few keys in the cursor. */
  void requestPage(PartitionFollower follower) {
    if (follower.getPosition().index() == Position.NOT_STARTED) {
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

  @SuppressWarnings("FutureReturnValueIgnored")
  private void fetchPage(PartitionFollower follower) {
    SnapshotBound bound = Objects.requireNonNull(follower.getPosition().snapshotBound());
    byte[] prefix = filter.prefix().getBytes(StandardCharsets.UTF_8);
    // A hash tag confines the prefix to one partition. Any other needs only a read index.
    boolean mayHaveRows =
        !Slots.hasHashTag(prefix)
            || Slots.getPartition(prefix, client.getRoutes().getPartitionCount())
                == follower.partition;
    Operation scan;
    if (!mayHaveRows) {
      scan =
          new Operation.ListLocks(
              Keys.EMPTY_RANGE_PREFIX.getBytes(StandardCharsets.UTF_8), new byte[0], 1);
    } else if (bound.locksComplete()) {
      scan = new Operation.Scan(prefix, bound.lastName(), PAGE_ROWS);
    } else {
      scan = new Operation.ListLocks(prefix, bound.lastName(), PAGE_ROWS);
    }
    client
        .call(follower.partition, scan)
        .thenAccept(
            result -> client.getLoop().execute(() -> handleResult(follower, result, mayHaveRows)));
  }

  private void handleResult(PartitionFollower follower, Result result, boolean mayHaveRows) {
    if (result instanceof Result.KeyPage keys) {
      follower.acceptPage(SnapshotPage.fromKeys(keys, filter));
    } else if (result instanceof Result.LockPage locks) {
      follower.acceptPage(
          mayHaveRows
              ? SnapshotPage.fromLocks(locks, filter)
              : new SnapshotPage(locks.readIndex(), FeedChanges.EMPTY, 0, null));
    } else if (Errors.isTransient(result)) {
      // The engine's next tick fetches again.
      waiting.addLast(follower);
      pendingPageCount--;
    } else {
      engine.stop(Errors.toException(result));
    }
  }
}
