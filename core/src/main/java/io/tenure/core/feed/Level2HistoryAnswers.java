package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.FeedNotice;

/**
 * Answers for records that a replica lacks below feature level 3, where a partition has no history
 * floor and the reader counts the replicas' answers.
 */
final class Level2HistoryAnswers {
  private final CommittedLogs logs;
  private final LogStore store;

  Level2HistoryAnswers(CommittedLogs logs, LogStore store) {
    this.logs = logs;
    this.store = store;
  }

  FeedNotice refuseRequest(
      int partition, long afterIndex, long firstIndex, boolean earliestSearch) {
    long intactIndex = store.getFirstIntactIndex(partition);
    boolean precedesIntactRecords = afterIndex < intactIndex - 1;
    if (!isRepairingGap(partition)) {
      FeedNotice.GapState gapState = logs.getGapState(partition);
      if (gapState == FeedNotice.GapState.UNCONFIRMED && precedesIntactRecords && !earliestSearch) {
        gapState = FeedNotice.GapState.NONE;
      }
      return createNotice(partition, firstIndex, gapState);
    }
    return precedesIntactRecords
        ? createNotice(partition, intactIndex, FeedNotice.GapState.NONE)
        : HistoryChecks.createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0);
  }

  /**
   * Returns whether this replica has intact records before its first index, which are retained
   * again if the running repair succeeds.
   */
  boolean isRepairingGap(int partition) {
    return logs.isRepairingHistory(partition)
        && store.getFirstIntactIndex(partition) < store.getFirstIndex(partition);
  }

  /** Returns whether a repair may restore the missing records after {@code afterIndex}. */
  boolean awaitsRepair(int partition, long afterIndex) {
    return logs.getGapState(partition) == FeedNotice.GapState.UNCONFIRMED
        && afterIndex >= store.getFirstIntactIndex(partition) - 1;
  }

  FeedNotice createMissingNotice(int partition, long firstIndex) {
    return isRepairingGap(partition)
        ? HistoryChecks.createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0)
        : createNotice(partition, firstIndex, logs.getGapState(partition));
  }

  private FeedNotice createNotice(int partition, long firstIndex, FeedNotice.GapState gapState) {
    return FeedNotice.createHistoryMissing(
        partition, firstIndex - 1, gapState, logs.getMap().findConfig(partition));
  }
}
