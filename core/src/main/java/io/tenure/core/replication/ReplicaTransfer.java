package io.tenure.core.replication;

import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import java.util.List;

/** Replaces a replica's data as a whole, and copies its history. */
public interface ReplicaTransfer {
  /** As the source of a standby's download, the partition's primary at the active site. */
  int ACTIVE_SITE_NODE_ID = 1 << 30;

  /** A record is written to the journal, the archive and the state, and then compacted. */
  int REPLAY_AMPLIFICATION = 4;

  /**
   * Returns whether log and state are being replaced, or saved before that. Meanwhile the replica
   * accepts no records, makes no report and takes no promotion.
   */
  boolean isReplacing();

  /** Returns whether a join should wait for the copy of the history. */
  boolean isHistoryIncomplete();

  /** Starts to save the records that {@code recoveries} have lost, if there are any (R7). */
  void saveLostRecords(List<RecoveryPoint> recoveries);

  /** Returns whether the state has lost records or a wrong row, so that it needs a snapshot. */
  boolean hasLostState();

  /** Returns whether the committed record at {@code index} may be one of those. */
  boolean mayHaveLostRecord(long index);

  /** Notes that this replica is promoted, which makes its data the partition's history. */
  void handlePromotion(long primaryEpoch);

  void downloadSnapshot(int sourceNodeId, long primaryEpoch, boolean urgent);

  void cancelSnapshotDownload();

  /** Notes that this learner has received records, and is {@code missingCount} indexes behind. */
  void recordCatchUp(long missingCount);

  void recordHistoryChunk();

  /** Notes that commits wait for this replica, which ends its copy. */
  void resetProgress();

  /**
   * Returns whether a nearly full disk takes {@code byteCount} more bytes of missed records instead
   * of a snapshot, and counts them against all partitions if so.
   *
   * @param remainingBytes an estimate of the missed records, including these
   */
  boolean tryReserveReplay(long byteCount, long replayedBytes, long remainingBytes);

  /** Estimates how long copying the node's replicas takes, if all have the size of this one. */
  long estimateNodeRebuildNanos();

  /** Returns whether this learner needs a snapshot that fits neither now nor soon. */
  boolean isSnapshotRefused();

  /** Starts to delete the replica, and returns false if it is empty already. */
  boolean deleteData();

  /**
   * Keeps what this replica holds, and moves it past every index that the lost history can have
   * issued (R15).
   */
  void startGeneration(PartitionConfig config);

  /** Continues to copy any history that the replica lacks, and returns the state of that. */
  HistoryState reviewHistory();

  /** Returns the first index that the feed promises (R23), or 0 below feature level 3. */
  long getHistoryFloor();

  /** Makes a primary check soon whether the floor can rise, because a reader waits for that. */
  void requestFloorReview();

  /** Returns the first floor, if this replica has a whole generation that has none, or else 0. */
  long getInitialFloor(long generationIndex);

  /** Runs {@code action}, at once or later, if the members have the history of {@code learner}. */
  void confirmDiscard(Member learner, Runnable action);

  /** Makes the next snapshot replace the state even if the log reaches it, and keep the history. */
  void invalidateState();

  /** Like {@link #invalidateState}, for a log that has an unknown number of wrong records. */
  void invalidateHistory();

  /** Returns whether {@code member} may hold history that this replica has yet to copy. */
  boolean isHistorySource(Member member);

  /** Returns whether a reachable node may hold history that this replica has yet to copy. */
  boolean isRepairingHistory();

  /** Returns what this replica knows of the records that it lacks, at feature level 2. */
  FeedNotice.GapState getGapState();

  /** Copies the history that this replica has dropped because of damage. */
  void restoreHistory();
}
