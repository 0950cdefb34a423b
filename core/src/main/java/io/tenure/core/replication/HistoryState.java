package io.tenure.core.replication;

/** Whether a replica has the history that the partition retains. */
public enum HistoryState {
  /** No other assigned node is known or expected to have older records within the retention. */
  COMPLETE,
  /** Another assigned node may have older records, and the replica is trying to copy them. */
  MISSING,
  /** The replica has no room for older records. */
  LIMITED_BY_SPACE
}
