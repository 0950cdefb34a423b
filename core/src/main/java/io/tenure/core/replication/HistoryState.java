package io.tenure.core.replication;

/** Whether a replica has the history that the partition retains. */
public enum HistoryState {
  /** It lacks no record within the retention, apart from those that its size limit deleted. */
  COMPLETE,
  /** It may lack history, but every other assigned node has answered that it has nothing older. */
  SOURCES_EXHAUSTED,
  /** Another assigned node may have older records, and the replica is trying to copy them. */
  MISSING,
  /** The replica has no room for older records. */
  LIMITED_BY_SPACE
}
