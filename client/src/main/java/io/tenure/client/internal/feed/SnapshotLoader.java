package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.system.TransferWindow;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches snapshot pages with scans, a few partitions at a time and only while the consumer's queue
 * has room.
 */
final class SnapshotLoader {
  /** A page ends with the row that passes 1 MiB. */
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private static final int PAGE_ROWS = 1_000;
  private static final int MIN_PENDING_ROWS = 8;
  private static final int MAX_PENDING_ROWS = 16 * PAGE_ROWS;

  private final FollowerHost host;
  private final ClientEngine client;
  private final FeedFilter filter;
  private final byte[][] prefixes;
  private final Deque<PartitionFollower> waiting = new ArrayDeque<>(1);
  private final TransferWindow rowWindow;

  /** The pages that have arrived, and wait for their partition's log. */
  private int receivedPageCount;

  /** The followers whose scans count as pending pages. Stalled scans do not. */
  private final Set<PartitionFollower> fetching = new HashSet<>(0);

  private int pendingFirstScanCount;
  private long progressNanos;

  SnapshotLoader(FollowerHost host, ClientEngine client, FeedFilter filter) {
    this.host = host;
    this.client = client;
    this.filter = filter;
    this.prefixes = filter.encodePrefixes();
    this.rowWindow =
        new TransferWindow(
            MIN_PENDING_ROWS,
            client.usesSlowStart() ? MIN_PENDING_ROWS : MAX_PENDING_ROWS,
            MAX_PENDING_ROWS,
            Duration.ofNanos(client.getCallTimeoutNanos()));
  }

  /** Queues a request. Started partitions go first, which keeps few keys in the cursor. */
  void requestPage(PartitionFollower follower) {
    if (getBound(follower).compareTo(SnapshotBound.BEFORE_LOCKS) == 0) {
      waiting.addLast(follower);
    } else {
      waiting.addFirst(follower);
    }
  }

  /** Returns whether a scan is pending that does not repeat a discarded page. */
  boolean awaitsNewPage() {
    return pendingFirstScanCount > 0;
  }

  void releasePage() {
    receivedPageCount--;
    fetchPages();
  }

  void fetchPages() {
    if (waiting.isEmpty() || !host.isReading()) {
      return;
    }
    long nowNanos = client.getLoop().getNanos();
    NodeLinks links = client.getLinks();
    // Unavailable partitions must not keep the others waiting, but a slow link gets no more scans.
    if (nowNanos - Math.max(progressNanos, links.getSlowFrameNanos())
        > links.getDelayEstimator().getTimeoutNanos()) {
      fetching.clear();
    }
    while (hasRoomForPage(fetching.size() + receivedPageCount) && !waiting.isEmpty()) {
      PartitionFollower follower = waiting.removeFirst();
      fetching.add(follower);
      progressNanos = nowNanos;
      fetchPage(follower);
    }
  }

  /** A pending page is queued when it arrives, however full the queue is by then. */
  private boolean hasRoomForPage(int pendingPageCount) {
    return pendingPageCount
        < Math.max(
            1,
            Math.min(
                rowWindow.getSize() / PAGE_ROWS,
                (host.getFreeBytes() + MAX_PAGE_BYTES - 1) / MAX_PAGE_BYTES));
  }

  private static SnapshotBound getBound(PartitionFollower follower) {
    return Objects.requireNonNull(follower.getPosition().snapshotBound());
  }

  private void fetchPage(PartitionFollower follower) {
    SnapshotBound bound = getBound(follower);
    byte[] prefix = listRemainingPrefixes(follower).get(0);
    int rowLimit = Math.min(PAGE_ROWS, rowWindow.getSize());
    Operation scan;
    if (bound.locksComplete() || !filter.includesKind(EffectKind.LOCK_GRANT)) {
      scan =
          filter.exact()
              ? createKeyScan(prefix)
              : new Operation.Scan(
                      prefix, bound.locksComplete() ? bound.lastName() : new byte[0], rowLimit)
                  .toSnapshotPage(filter.includesJobRows());
    } else {
      scan =
          filter.exact()
              ? new Operation.ShowLock(prefix)
              : new Operation.ListLocks(prefix, bound.computeLockPageStart(), rowLimit);
    }
    long startNanos = client.getLoop().getNanos();
    int firstScanCount = follower.hasDiscardedPage() ? 0 : 1;
    pendingFirstScanCount += firstScanCount;
    Call call =
        new Call(
            follower.partition,
            scan,
            Call.Priority.WINDOWED,
            client.getCallTimeoutNanos(),
            (result, firstSendNanos) ->
                client
                    .getLoop()
                    .execute(
                        () -> {
                          pendingFirstScanCount -= firstScanCount;
                          // A failure may be that of one partition, which must not slow the others.
                          if (!result.isTransient()) {
                            rowWindow.recordResponse(
                                rowLimit, client.getLoop().getNanos() - startNanos);
                          }
                          handleResult(follower, result);
                        }));
    // A repetition would only queue a second copy of the page behind the first.
    call.waitsBehindSlowFrames = true;
    client.startCall(call);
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
    List<byte[]> candidates = listPrefixes(follower.partition);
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

  private List<byte[]> listPrefixes(int partition) {
    int partitionCount = client.getRoutes().getPartitionCount();
    return Arrays.stream(prefixes)
        .filter(
            prefix ->
                !Slots.hasHashTag(prefix)
                    || Slots.getPartition(prefix, partitionCount) == partition)
        .toList();
  }

  /** Scans after every name. The page's read index covers all writes that were acknowledged. */
  CompletableFuture<Result> fetchEmptyPage(int partition) {
    return client
        .call(
            partition,
            new Operation.Scan(listPrefixes(partition).get(0), computeUpperBound(new byte[0]), 1))
        .whenComplete((result, failure) -> stopIfCutOff(partition, result));
  }

  private void stopIfCutOff(int partition, Result result) {
    if (result.isTransient()) {
      client
          .findCutOffFailure(partition)
          .ifPresent(cause -> client.getLoop().execute(() -> host.stop(cause)));
    }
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
    receivedPageCount++;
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
    boolean hadSlot = fetching.remove(follower);
    if (hadSlot) {
      progressNanos = client.getLoop().getNanos();
    }
    if (!hadSlot && !hasRoomForPage(receivedPageCount) && !result.isTransient()) {
      waiting.addFirst(follower); // The pages of all stalled scans could exceed the memory.
    } else if (result instanceof Result.KeyPage page) {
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
      stopIfCutOff(follower.partition, result);
    } else {
      host.stop(Errors.toException(result));
    }
  }
}
