package io.tenure.http.api;

import io.tenure.protocol.Slots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Limits concurrent listings, which buffer rows and share their primaries' scan bandwidth. Without
 * a limit, every page would time out there. Thread-safe.
 */
final class ListingPermits {
  /** Applies to each partition's hash-tagged listings, and to the listings of all partitions. */
  static final int MAX_PER_QUEUE = 4;

  /** A page can take over 12 MB as JSON before it is charged to the budget of responses. */
  static final int MAX_TAGGED = 16;

  private final Semaphore untaggedPermits = new Semaphore(MAX_PER_QUEUE, true);
  private final Semaphore taggedPermits = new Semaphore(MAX_TAGGED, true);

  /** A listing keeps its permit through its retries, so each partition has its own queue. */
  private final Map<Integer, Semaphore> permitsByPartition = new ConcurrentHashMap<>();

  /** Blocks until a listing of {@code prefix} may run, and runs {@code listing}. */
  void runListing(byte[] prefix, int partitionCount, Runnable listing) {
    if (Slots.hasHashTag(prefix)) {
      runWithPermit(
          permitsByPartition.computeIfAbsent(
              Slots.getPartition(prefix, partitionCount), _ -> new Semaphore(MAX_PER_QUEUE, true)),
          () -> runWithPermit(taggedPermits, listing));
    } else {
      runWithPermit(untaggedPermits, listing);
    }
  }

  private static void runWithPermit(Semaphore permits, Runnable action) {
    permits.acquireUninterruptibly();
    try {
      action.run();
    } finally {
      permits.release();
    }
  }
}
