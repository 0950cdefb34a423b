package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import java.util.function.Consumer;

/**
 * Decides whether this node's replica may serve a position, for feed readers and watches alike
 * (R14, R15).
 */
final class HistoryChecks {
  private final CommittedLogs logs;
  private final LogStore store;

  HistoryChecks(CommittedLogs logs, LogStore store) {
    this.logs = logs;
    this.store = store;
  }

  /**
   * Returns {@code SUBSCRIBED}, or the notice that refuses the records after {@code afterIndex}.
   */
  FeedNotice answerRequest(int partition, long afterIndex) {
    return answerRequest(partition, afterIndex, /* earliestSearch= */ false);
  }

  /** Like {@link #answerRequest}, for a reader that searches for the earliest record. */
  FeedNotice answerEarliestSearch(int partition, long afterIndex) {
    return answerRequest(partition, afterIndex, /* earliestSearch= */ true);
  }

  private FeedNotice answerRequest(int partition, long afterIndex, boolean earliestSearch) {
    long firstIndex =
        earliestSearch ? store.reserveEarliestIndex(partition) : store.getFirstIndex(partition);
    PartitionConfig config = logs.getMap().findConfig(partition);
    if (config != null && afterIndex < config.generationIndex()) {
      return new FeedNotice(
          partition,
          FeedNotice.Kind.HISTORY_REPLACED,
          config.generationIndex(),
          0,
          config.forciblyRecovered() ? config : null);
    } else if (afterIndex < firstIndex - 1) {
      long intactIndex = store.getFirstIntactIndex(partition);
      boolean precedesIntactRecords = afterIndex < intactIndex - 1;
      if (!isRepairingGap(partition)) {
        FeedNotice.GapState gapState = logs.getGapState(partition);
        if (gapState == FeedNotice.GapState.UNCONFIRMED
            && precedesIntactRecords
            && !earliestSearch) {
          gapState = FeedNotice.GapState.NONE;
        }
        return createMissingNotice(partition, firstIndex, gapState);
      }
      return precedesIntactRecords
          ? createMissingNotice(partition, intactIndex, FeedNotice.GapState.NONE)
          : createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0);
    } else if (!isCurrent(partition)) {
      return createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0);
    }
    return createNotice(partition, FeedNotice.Kind.SUBSCRIBED, logs.getAppliedIndex(partition));
  }

  /** Gives {@code callback} the answer to a {@link FeedConfirm}, possibly during this call. */
  void confirmCommitIndex(int partition, Consumer<FeedNotice> callback) {
    logs.confirmCommitIndex(
        partition,
        commitIndex ->
            callback.accept(
                commitIndex < 0
                    ? createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0)
                    : new FeedNotice(
                        partition,
                        FeedNotice.Kind.CONFIRMED,
                        commitIndex,
                        logs.getAppliedEpoch(partition),
                        null)));
  }

  /**
   * Only a recovery loses committed records, and it leaves a gap after those that it keeps (R7). So
   * a record needs no check unless the retained log skips an index from that record on.
   */
  boolean mayBeLost(int partition, long index) {
    long appliedIndex = logs.getAppliedIndex(partition);
    return index >= store.getFirstIndex(partition)
        && index <= appliedIndex
        && store.countRecords(partition, index - 1, appliedIndex) <= appliedIndex - index;
  }

  static boolean isOtherRecord(LogRecord stored, LogPosition expected) {
    return stored.getIndex() != expected.index()
        || (expected.primaryEpoch() != 0 && stored.getPrimaryEpoch() != expected.primaryEpoch());
  }

  boolean isCurrent(int partition) {
    PartitionConfig config = logs.getMap().findConfig(partition);
    return config != null
        && logs.isCurrent(partition)
        && logs.getAppliedIndex(partition) >= config.generationIndex();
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

  /** Returns the notice that ends a subscription whose next record is not retained. */
  FeedNotice createMissingNotice(int partition) {
    return isRepairingGap(partition)
        ? createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0)
        : createMissingNotice(
            partition, store.getFirstIndex(partition), logs.getGapState(partition));
  }

  private FeedNotice createMissingNotice(
      int partition, long firstIndex, FeedNotice.GapState gapState) {
    return FeedNotice.createHistoryMissing(
        partition, firstIndex - 1, gapState, logs.getMap().findConfig(partition));
  }

  static FeedNotice createNotice(int partition, FeedNotice.Kind kind, long value) {
    return new FeedNotice(partition, kind, value, 0, null);
  }
}
