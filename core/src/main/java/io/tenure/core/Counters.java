package io.tenure.core;

/**
 * Counts a node's events for metrics and for the simulator's coverage report. Used on the event
 * loop only.
 */
@SuppressWarnings("EnumOrdinal")
public final class Counters {
  /** The counted events. */
  public enum Event {
    REQUESTS,
    OVERLOAD_REFUSALS,
    RECORDS_APPENDED,
    BYTES_APPENDED,
    JOURNAL_SYNCS,
    PROMOTIONS,
    /** Promotions of a restarted member (R7). */
    RESTART_PROMOTIONS,
    /** Promotions that replaced a primary which did not hand over. */
    FAILOVERS,
    HANDOVERS_PROPOSED,
    EVICTIONS_PROPOSED,
    JOINS_PROPOSED,
    LOG_TRUNCATIONS,
    /** Replicas that held records which a recovery has lost (R7). */
    LOST_RECORD_ALARMS,
    CATCH_UP_READS,
    SNAPSHOTS_INSTALLED,
    HISTORY_CHUNKS_COPIED,
    HISTORY_FLOOR_RAISES,
    HISTORY_LOSSES_DECLARED,
    /** Archive files that were deleted for space before the end of their retention. */
    EARLY_HISTORY_DELETIONS,
    /** Damaged archive blocks and files, whose history is copied from peers again. */
    ARCHIVE_CORRUPTIONS,
    /** Snapshots and scrubs that found a replica's state damaged. */
    STATE_CORRUPTIONS,
    REPLICAS_DELETED,
    READS_DELAYED,
    /** Gets of hot keys that this node took for another primary. */
    GETS_RELAYED,
    /** Checks that this node's fenced writes sent to the locks of other partitions. */
    GRANT_CHECKS,
    /** Checks at another node that one round trip did not decide, or not in time. */
    GRANT_CHECK_FALLBACKS,
    /**
     * Attempts of fenced writes that were refused because their lock's partition did not answer.
     */
    GRANT_CHECK_FAILURES,
    RETRIES_DEDUPLICATED,
    FEED_FRAMES_ENCODED,
    FEED_BYTES_SENT,
    FEED_BACKLOG_READS,
    /** Times that a reader fell out of the window of recent frames. */
    FEED_WINDOW_OVERRUNS,
    FEED_SUBSCRIPTIONS_MOVED,
    WATCH_PUSHES,
    SCRUBS_COMPLETED,
    SCRUB_MISMATCHES
  }

  /** The measured durations. */
  public enum Latency {
    /** From a client call's arrival to its answer, for a sample of the calls. */
    REQUEST,
    JOURNAL_SYNC
  }

  /**
   * The upper bound of the first latency bucket. Each further bucket doubles it, and the last has
   * no bound.
   */
  public static final long FIRST_BUCKET_NANOS = 125_000;

  private static final int BUCKET_COUNT = 18;

  private final long[][] bucketCounts = new long[Latency.values().length][BUCKET_COUNT];
  private final long[] totalNanos = new long[Latency.values().length];
  private final long[] counts = new long[Event.values().length];

  public void increment(Event event) {
    counts[event.ordinal()]++;
  }

  public void add(Event event, long amount) {
    counts[event.ordinal()] += amount;
  }

  public void recordLatency(Latency latency, long nanos) {
    int bucket = Long.SIZE - Long.numberOfLeadingZeros(nanos / FIRST_BUCKET_NANOS);
    bucketCounts[latency.ordinal()][Math.min(bucket, BUCKET_COUNT - 1)]++;
    totalNanos[latency.ordinal()] += nanos;
  }

  public long[] copyBucketCounts(Latency latency) {
    return bucketCounts[latency.ordinal()].clone();
  }

  public long getTotalNanos(Latency latency) {
    return totalNanos[latency.ordinal()];
  }

  public long getCount(Event event) {
    return counts[event.ordinal()];
  }
}
