package io.tenure.core.replication;

/** Whether a replica has the history that the partition retains (R23). */
public enum HistoryState {
  /**
   * Its log reaches the floor. At feature level 2: it lacks no record within the retention, apart
   * from those that its size limit deleted.
   */
  COMPLETE,
  /** Only at feature level 2: every other assigned node has answered that it has nothing older. */
  SOURCES_EXHAUSTED,
  /** Another store may have older records, and the replica is trying to copy them. */
  MISSING,
  /** The replica has trimmed the records that it lacks. */
  LIMITED_BY_SPACE
}
