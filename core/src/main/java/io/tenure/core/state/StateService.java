package io.tenure.core.state;

import io.tenure.protocol.request.Operation;
import java.util.List;

/**
 * The states of all of a node's replicas. Used on the event loop; no method blocks, and callbacks
 * run later on the loop.
 */
public interface StateService {
  /** Returns the partitions that had stored state at start-up. */
  List<Integer> getRecoveredPartitions();

  /**
   * Returns the partition's state, always the same object. It is empty, at {@code
   * LogPosition.ORIGIN}, if none is stored.
   */
  PartitionState getPartitionState(int partition);

  /** Announces a call that is about to be evaluated. It affects only the speed. */
  void announceOperation(int partition, Operation operation);

  /** Sets how primaries check the grants of other partitions. Called before any replica serves. */
  void setGrantChecker(GrantChecker checker);

  /** Sets how primaries send the steps of transactions. Called before any replica serves. */
  void setStepSender(StepSender sender);

  /**
   * Starts to make every record applied so far durable, at the pace that {@link #advanceCheckpoint}
   * sets. Concurrent checkpoints share a flush.
   */
  void startCheckpoint(Runnable onDurable);

  /** Has the partitions of the latest checkpoint written up to {@code fraction}, from 0 to 1. */
  void advanceCheckpoint(double fraction);

  /**
   * Returns whether applied changes wait for the store in such numbers that no more writes should
   * be admitted.
   */
  boolean isBacklogged();

  /**
   * Returns an id of the oldest unfinished load or write of rows, or {@link
   * io.tenure.core.ProgressTimer#IDLE}.
   */
  long getOldestRowTaskId();

  /** Like {@link #getOldestRowTaskId}, for the reads of scans, snapshots and expiry. */
  long getOldestRangeReadId();
}
