package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What replication offers to the feed. Records up to the applied index can be read from the {@code
 * LogStore}.
 */
public interface CommittedLogs {
  int getNodeId();

  ClusterMap getMap();

  /**
   * Returns the highest index that is committed, durable and applied on this node, or 0 without a
   * replica.
   */
  long getAppliedIndex(int partition);

  /** Returns the primary epoch of a current replica's record at the applied index. */
  long getAppliedEpoch(int partition);

  /** Returns a lower bound on the partition time of a current replica (R11). */
  long getTimeMicros(int partition);

  /**
   * Returns whether this node's replica will learn of new commits: it is the primary, or an in-sync
   * secondary in contact with it. Otherwise, or while reads of the log hang, readers are redirected
   * (R14).
   */
  boolean isCurrent(int partition);

  /** Returns whether a change or a fault may have made a single replica stale just now. */
  default boolean hasRecentChange() {
    return false;
  }

  /** Returns the first index that the feed promises (R23), or 0 below feature level 3. */
  long getHistoryFloor(int partition);

  /** Returns the last of the records without changes that follow {@code position}, if known. */
  @Nullable LogPosition findChangelessEnd(int partition, LogPosition position);

  /** Notes that a reader needs a record at or above the floor that this node's replica lacks. */
  void requestFloorReview(int partition);

  /** Returns whether a running peer may still supply records that this node's replica lacks. */
  boolean isRepairingHistory(int partition);

  /** Returns what this node's replica knows of the records that it lacks, at feature level 2. */
  FeedNotice.GapState getGapState(int partition);

  /**
   * Gives {@code callback} an index that covers every change acknowledged before this call, or -1
   * if this node is not, or stops being, the serving primary. It may run during the call.
   */
  void confirmCommitIndex(int partition, LongConsumer callback);

  /** Receives a node's commits. */
  interface Listener {
    /** Reports the next committed record of {@code partition}, just after it was applied. */
    void onCommitted(int partition, LogRecord record);

    /** Reports that a snapshot, a forced recovery or a deletion replaced the partition's log. */
    void onLogReset(int partition);
  }
}
