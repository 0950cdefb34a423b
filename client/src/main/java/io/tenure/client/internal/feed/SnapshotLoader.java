package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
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
  /** A page ends with the row that passes 1 MiB. */
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private static final int PAGE_ROWS = 1_000;

  private final FollowerHost host;
  private final ClientEngine client;
  private final FeedFilter filter;
  private final byte[][] prefixes;
  private final Deque<PartitionFollower> waiting = new ArrayDeque<>(1);
  private int pendingPageCount;

  SnapshotLoader(FollowerHost host, ClientEngine client, FeedFilter filter) {
    this.host = host;
    this.client = client;
    this.filter = filter;
    this.prefixes = filter.encodePrefixes();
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
    while (hasRoomForPage() && !waiting.isEmpty() && host.isReading()) {
      pendingPageCount++;
      fetchPage(waiting.removeFirst());
    }
  }

  /** A pending page is queued when it arrives, however full the queue is by then. */
  private boolean hasRoomForPage() {
    return pendingPageCount
        < Math.max(1, (host.getFreeBytes() + MAX_PAGE_BYTES - 1) / MAX_PAGE_BYTES);
  }

  private static SnapshotBound getBound(PartitionFollower follower) {
    return Objects.requireNonNull(follower.getPosition().snapshotBound());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void fetchPage(PartitionFollower follower) {
    SnapshotBound bound = getBound(follower);
    byte[] prefix = listRemainingPrefixes(follower).get(0);
    Operation scan;
    if (bound.locksComplete() || !filter.includesKind(EffectKind.LOCK_GRANT)) {
      scan =
          filter.exact()
              ? createKeyScan(prefix)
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

  /** Returns a scan of only {@code key}. A get omits the origin, which is part of a change's id. */
  private static Operation createKeyScan(byte[] key) {
    byte[] endBefore =
        key.length < Limits.MAX_KEY_BYTES ? Arrays.copyOf(key, key.length + 1) : new byte[0];
    return new Operation.Scan(key, new byte[0], PAGE_ROWS, endBefore, false, List.of());
  }

  /**
   * Returns the prefixes that may have further rows in the follower's partition, or else its last.
   */
  private List<byte[]> listRemainingPrefixes(PartitionFollower follower) {
    int partitionCount = client.getRoutes().getPartitionCount();
    List<byte[]> candidates =
        Arrays.stream(prefixes)
            .filter(
                prefix ->
                    !Slots.hasHashTag(prefix)
                        || Slots.getPartition(prefix, partitionCount) == follower.partition)
            .toList();
    SnapshotBound bound = getBound(follower);
    boolean skipsLocks = !bound.locksComplete() && !filter.includesKind(EffectKind.LOCK_GRANT);
    int index = 0;
    while (!skipsLocks
        && index < candidates.size() - 1
        && Arrays.compareUnsigned(bound.lastName(), computeUpperBound(candidates.get(index)))
            >= 0) {
      index++;
    }
    return candidates.subList(index, candidates.size());
  }

  /** Returns bytes that follow every name with {@code prefix}: no UTF-8 text has the byte 0xFF. */
  private static byte[] computeUpperBound(byte[] prefix) {
    byte[] upperBound = Arrays.copyOf(prefix, prefix.length + 1);
    upperBound[prefix.length] = (byte) 0xFF;
    return upperBound;
  }

  /** After the last page of a prefix, the snapshot continues with the next prefix. */
  private void acceptPage(
      PartitionFollower follower, SnapshotPage page, boolean locksComplete, boolean hasMore) {
    List<byte[]> remaining = listRemainingPrefixes(follower);
    follower.acceptPage(
        hasMore || remaining.size() == 1
            ? page
            : new SnapshotPage(
                page.readIndex(),
                page.rows(),
                page.rowCount(),
                new SnapshotBound(locksComplete, computeUpperBound(remaining.get(0)))));
  }

  private void handleResult(PartitionFollower follower, Result result) {
    if (result instanceof Result.KeyPage page) {
      // A node may end a page after any row, but an exact name has only one.
      Result.KeyPage keys =
          filter.exact() ? new Result.KeyPage(page.rows(), false, page.readIndex()) : page;
      acceptPage(
          follower, SnapshotPage.fromKeys(keys, filter), /* locksComplete= */ true, keys.hasMore());
    } else if (result instanceof Result.LockPage locks) {
      acceptPage(
          follower,
          SnapshotPage.fromLocks(locks, filter),
          /* locksComplete= */ false,
          locks.hasMore());
    } else if (result.isTransient()) {
      // The host's next tick fetches again.
      waiting.addLast(follower);
      pendingPageCount--;
    } else {
      host.stop(Errors.toException(result));
    }
  }
}
