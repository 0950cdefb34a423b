package io.tenure.core;

import io.tenure.protocol.request.CallType;
import java.util.stream.Stream;

/**
 * Counts a node's events for metrics and for the simulator's coverage report. Used on the event
 * loop only.
 */
@SuppressWarnings("EnumOrdinal")
public final class Counters {
  /** The counted events. */
  public enum Event {
    REQUESTS,
    /** Calls that took at least {@link NodeSettings#slowCallThreshold}. */
    SLOW_CALLS,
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
    /** Transactions across partitions that this node has decided to commit. */
    TRANSACTION_DECISIONS,
    /** Prepared parts that were dropped after a conflict, a refusal, a failover or a read. */
    INTENTS_ABORTED,
    /** Waits for an intent that ended with a refusal. */
    INTENT_WAIT_TIMEOUTS,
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
    JOURNAL_SYNC,
    /** How late each of the node's ticks runs. */
    EVENT_LOOP_DELAY
  }

  private final LatencyHistogram[] histograms = createHistograms(Latency.values().length);
  private final LatencyHistogram[] callHistograms = createHistograms(CallType.values().length);
  private final long[] counts = new long[Event.values().length];

  public void increment(Event event) {
    counts[event.ordinal()]++;
  }

  public void add(Event event, long amount) {
    counts[event.ordinal()] += amount;
  }

  public void recordLatency(Latency latency, long nanos) {
    getHistogram(latency).addSample(nanos);
  }

  public LatencyHistogram getHistogram(Latency latency) {
    return histograms[latency.ordinal()];
  }

  /** Returns the times from arrival to answer, for a sample of the calls of {@code type}. */
  public LatencyHistogram getCallHistogram(CallType type) {
    return callHistograms[type.ordinal()];
  }

  private static LatencyHistogram[] createHistograms(int count) {
    return Stream.generate(LatencyHistogram::new).limit(count).toArray(LatencyHistogram[]::new);
  }

  public long getCount(Event event) {
    return counts[event.ordinal()];
  }
}
