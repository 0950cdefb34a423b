package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.FeedNotice;

/**
 * One round's answers of the replicas that lack a record. Below feature level 3 a partition has no
 * history floor, and they decide whether the record is gone.
 */
final class Level2HistoryVote {
  private long retainedAfterIndex = Long.MAX_VALUE;
  private boolean gapUnconfirmed;
  private boolean gapConfirmed;
  private boolean startConfirmed;

  void addNotice(FeedNotice notice) {
    retainedAfterIndex = Math.min(retainedAfterIndex, notice.value());
    gapUnconfirmed |= notice.hasGapState(FeedNotice.GapState.UNCONFIRMED);
    gapConfirmed |= notice.hasGapState(FeedNotice.GapState.CONFIRMED);
    startConfirmed |=
        !notice.hasGapState(FeedNotice.GapState.UNCONFIRMED)
            && !notice.hasGapState(FeedNotice.GapState.START_UNCONFIRMED);
  }

  /** Returns whether a replica may still restore the history from a node that it cannot reach. */
  boolean isRepairPossible() {
    return gapUnconfirmed && !gapConfirmed;
  }

  /** Returns whether some replica has answered that it does not search for older records. */
  boolean isStartConfirmed() {
    return startConfirmed;
  }

  /** Returns the index after which the longest reported history starts. */
  long getRetainedAfterIndex() {
    return retainedAfterIndex;
  }
}
