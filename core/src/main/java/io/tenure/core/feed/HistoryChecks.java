package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node's replica may serve a position, for feed readers and watches alike
 * (R14, R15).
 */
final class HistoryChecks {
  private final CommittedLogs logs;
  private final LogStore store;
  private final Level2HistoryAnswers level2;

  HistoryChecks(CommittedLogs logs, LogStore store) {
    this.logs = logs;
    this.store = store;
    this.level2 = new Level2HistoryAnswers(logs, store);
  }

  /**
   * Returns {@code SUBSCRIBED}, or the notice that refuses the records after {@code afterIndex}.
   */
  FeedNotice answerRequest(int partition, long afterIndex) {
    return answerRequest(partition, afterIndex, /* earliestSearch= */ false);
  }

  /**
   * Returns {@code request}, moved past the records without changes that follow its position if
   * this replica lacks the first of them. The reader must be sent that progress.
   */
  FeedSubscribe skipChangelessRecords(FeedSubscribe request) {
    int partition = request.partition();
    LogPosition end = findSkipTarget(partition, request.afterIndex(), request.lastRecord());
    if (end != null
        && request.lastIndex() != FeedSubscribe.UNBOUNDED
        && request.lastIndex() < end.index()) {
      LogPosition bound = new LogPosition(0, request.lastIndex());
      end =
          bound.index() > request.afterIndex() && logs.findChangelessEnd(partition, bound) != null
              ? bound
              : null;
    }
    return end == null
        ? request
        : new FeedSubscribe(partition, end.index(), request.lastIndex(), end);
  }

  /** Like {@link #skipChangelessRecords(FeedSubscribe)}, for a lag request. */
  LagRequest skipChangelessRecords(LagRequest request) {
    LogPosition end =
        findSkipTarget(request.partition(), request.afterIndex(), request.lastRecord());
    return end == null
        ? request
        : new LagRequest(request.partition(), end.index(), request.exactAge(), end);
  }

  /** A reader that is inside a record, or in a replaced generation, skips nothing. */
  private @Nullable LogPosition findSkipTarget(
      int partition, long afterIndex, LogPosition lastRecord) {
    PartitionConfig config = logs.getMap().findConfig(partition);
    return config != null
            && afterIndex >= config.generationIndex()
            && afterIndex == lastRecord.index()
            && afterIndex < store.getFirstIndex(partition) - 1
        ? logs.findChangelessEnd(partition, lastRecord)
        : null;
  }

  /** Like {@link #answerRequest}, for a reader that searches for the earliest record. */
  FeedNotice answerEarliestSearch(int partition, long afterIndex) {
    return answerRequest(partition, afterIndex, /* earliestSearch= */ true);
  }

  private FeedNotice answerRequest(int partition, long afterIndex, boolean earliestSearch) {
    long floorIndex = logs.getHistoryFloor(partition);
    long firstIndex =
        earliestSearch
            ? Math.max(floorIndex, store.reserveEarliestIndex(partition))
            : store.getFirstIndex(partition);
    PartitionConfig config = logs.getMap().findConfig(partition);
    if (config != null && afterIndex < config.generationIndex()) {
      return new FeedNotice(
          partition,
          FeedNotice.Kind.HISTORY_REPLACED,
          config.generationIndex(),
          0,
          config.forciblyRecovered() ? config : null);
    } else if (afterIndex < firstIndex - 1) {
      return floorIndex == 0
          ? level2.refuseRequest(partition, afterIndex, firstIndex, earliestSearch)
          : createMissingNotice(partition, firstIndex, afterIndex < floorIndex - 1);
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

  /** Returns whether records before the first index may return during a search at level 2. */
  boolean isRepairingGap(int partition) {
    return logs.getHistoryFloor(partition) == 0 && level2.isRepairingGap(partition);
  }

  /** Returns whether another store may still have the missing record after {@code afterIndex}. */
  boolean awaitsRepair(int partition, long afterIndex) {
    long floorIndex = logs.getHistoryFloor(partition);
    if (floorIndex == 0) {
      return level2.awaitsRepair(partition, afterIndex);
    }
    logs.requestFloorReview(partition);
    return afterIndex >= floorIndex - 1;
  }

  /**
   * Returns the notice that ends a subscription whose next record is not retained. With a floor,
   * the reader's next request gets the reason.
   */
  FeedNotice createMissingNotice(int partition) {
    return logs.getHistoryFloor(partition) == 0
        ? level2.createMissingNotice(partition, store.getFirstIndex(partition))
        : createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0);
  }

  /** Returns the answer to a search for a time that may precede {@code firstIndex}. */
  FeedNotice refuseTimeSearch(int partition, long firstIndex) {
    long floorIndex = logs.getHistoryFloor(partition);
    return floorIndex == 0
        ? level2.createMissingNotice(partition, firstIndex)
        : createMissingNotice(partition, firstIndex, firstIndex <= floorIndex);
  }

  /** Only the floor proves that records are gone, because any store may be unmounted (R23). */
  private FeedNotice createMissingNotice(int partition, long firstIndex, boolean belowFloor) {
    PartitionConfig config = logs.getMap().findConfig(partition);
    if (belowFloor) {
      return FeedNotice.createHistoryMissing(
          partition, logs.getHistoryFloor(partition) - 1, FeedNotice.GapState.BELOW_FLOOR, config);
    }
    logs.requestFloorReview(partition);
    return FeedNotice.createHistoryMissing(
        partition, firstIndex - 1, FeedNotice.GapState.UNCONFIRMED, config);
  }

  static FeedNotice createNotice(int partition, FeedNotice.Kind kind, long value) {
    return new FeedNotice(partition, kind, value, 0, null);
  }
}
