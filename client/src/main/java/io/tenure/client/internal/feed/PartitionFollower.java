package io.tenure.client.internal.feed;

import io.tenure.client.UnavailableException;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedConfirm;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one partition subscribed on a replica, and checks that what arrives continues its position.
 */
final class PartitionFollower {
  private static final long UNCONFIRMED = -1;

  // How long to wait for an out-of-sync replica, once no in-sync replica has the history.
  private static final int EARLIEST_TIMEOUT_TICKS = FeedEngine.toTicks(2_000);
  private static final int HISTORY_TIMEOUT_TICKS = FeedEngine.toTicks(30_000);

  final int partition;

  private final FeedEngine engine;

  /** Covers everything passed to the consumer's queue. */
  private Position position;

  /**
   * Whether the start is the oldest retained record, which may move until a record has been
   * received.
   */
  private boolean seekingEarliest;

  private long earliestAfterIndex;

  /** The start never moves past this index, after which records are newer than this reader. */
  private long maxEarliestAfterIndex = Long.MAX_VALUE;

  private long targetIndex = Long.MAX_VALUE;
  private @Nullable NodeStream stream;
  private @Nullable ReplicaSearch search;

  /** A page that is delivered once the position reaches its read index. */
  private @Nullable SnapshotPage pendingPage;

  PartitionFollower(FeedEngine engine, int partition, Position position) {
    this.engine = engine;
    this.partition = partition;
    this.position = position;
    this.seekingEarliest = position.equals(Position.EARLIEST);
  }

  Position getPosition() {
    return position;
  }

  boolean isConfirming() {
    return targetIndex == UNCONFIRMED;
  }

  /** Asks the primary for its commit index, which becomes the target. */
  void confirmTarget() {
    targetIndex = UNCONFIRMED;
    sendRequest();
  }

  void skipToTarget() {
    position = position.advanceTo(targetIndex);
    seekingEarliest = false;
  }

  /** Requests the next snapshot page, or subscribes if there is none. */
  void startReading() {
    if (position.snapshotBound() != null) {
      engine.getSnapshots().requestPage(this);
    } else {
      sendRequest();
      checkProgress();
    }
  }

  /**
   * Reads the log up to the page's read index, so that the rows delivered earlier are as new as the
   * page.
   */
  void acceptPage(SnapshotPage page) {
    pendingPage = page;
    if (position.index() == Position.NOT_STARTED || position.index() == page.readIndex()) {
      deliverPage(page);
    } else {
      sendRequest();
    }
  }

  private void deliverPage(SnapshotPage page) {
    leaveStream();
    pendingPage = null;
    Advance advance = moveTo(new Position(page.readIndex(), 0, page.nextBound()), page.rowCount());
    engine.addDelivery(new Delivery(List.of(advance), page.rows(), /* snapshot= */ true));
    startReading();
    engine.getSnapshots().releasePage();
  }

  Advance acceptRange(IndexRange range) {
    if (range.afterIndex() != position.index()
        || (pendingPage != null && range.lastIndex() > pendingPage.readIndex())) {
      throw new MalformedDataException(
          "%s is not the requested continuation of index %d".formatted(range, position.index()));
    }
    seekingEarliest = false;
    return moveTo(position.advanceTo(range.lastIndex()), range.changeCount());
  }

  /** Acts on a position whose changes have been queued. */
  void checkProgress() {
    if (pendingPage != null && position.index() == pendingPage.readIndex()) {
      deliverPage(pendingPage);
    } else if (position.index() >= targetIndex && position.snapshotBound() == null) {
      targetIndex = Long.MAX_VALUE;
      engine.onTargetReached();
    }
  }

  private Advance moveTo(Position next, int changeCount) {
    Advance advance = new Advance(partition, position, next, changeCount);
    position = next;
    return advance;
  }

  void handleNotice(FeedNotice notice, int nodeId) {
    switch (notice.kind()) {
      case CONFIRMED -> {
        leaveStream();
        search = null;
        targetIndex = notice.value();
        engine.onTargetConfirmed();
      }
      case SUBSCRIBED -> {
        search = null;
        if (seekingEarliest) {
          maxEarliestAfterIndex = Math.min(maxEarliestAfterIndex, notice.value());
          engine.addDelivery(
              new Delivery(
                  List.of(moveTo(position.advanceTo(earliestAfterIndex), 0)),
                  FeedChanges.EMPTY,
                  /* snapshot= */ false));
          checkProgress();
        }
      }
      case MOVED -> {
        getSearch().addCandidates(List.of((int) notice.value(), nodeId));
        sendRequest();
      }
      case NOT_CURRENT -> tryNextReplica(0);
      case HISTORY_MISSING -> {
        getSearch().markHistoryMissing(nodeId, notice);
        sendRequest();
      }
      case GENERATION_ENDED ->
          handleLostHistory(notice.value(), "a restore or forced recovery replaced that history");
    }
  }

  void tryNextReplica(int delayTicks) {
    if (delayTicks == 0) {
      engine.refreshMap();
      sendRequest();
    } else {
      leaveStream();
      getSearch().setDelayTicks(delayTicks);
      engine.delaySearch(this);
    }
  }

  /** Counts one tick between two rounds of the search. */
  void continueSearch() {
    if (getSearch().countDownDelay()) {
      sendRequest();
    } else {
      engine.delaySearch(this);
    }
  }

  private void sendRequest() {
    leaveStream();
    Message request =
        isConfirming()
            ? new FeedConfirm(partition)
            : new FeedSubscribe(
                partition,
                seekingEarliest ? earliestAfterIndex : position.index(),
                pendingPage == null ? FeedSubscribe.UNBOUNDED : pendingPage.readIndex());
    ReplicaSearch round = getSearch();
    round.addCandidates(engine.getReplicaNodeIds(partition));
    for (int nodeId = round.takeCandidate(); nodeId >= 0; nodeId = round.takeCandidate()) {
      NodeStream candidate = engine.getStream(nodeId);
      if (candidate.trySend(request)) {
        candidate.partitions.set(partition);
        stream = candidate;
        return;
      }
    }
    endRound(round);
  }

  private void endRound(ReplicaSearch round) {
    boolean historyMissing = round.isHistoryMissingOnInSyncSet();
    List<Integer> unresolvedNodeIds = round.getUnresolvedNodeIds();
    if (historyMissing
        && (unresolvedNodeIds.isEmpty()
            || (seekingEarliest && round.getHistoryMissingTicks() >= EARLIEST_TIMEOUT_TICKS))) {
      handleLostHistory(
          round.getRetainedAfterIndex(),
          "no replica retains records before index " + (round.getRetainedAfterIndex() + 1));
    } else if (historyMissing && round.getHistoryMissingTicks() >= HISTORY_TIMEOUT_TICKS) {
      engine.stop(
          new UnavailableException(
              "partition %d: no in-sync replica retains index %d, and nodes %s are unavailable; retry when they are back, or start from a snapshot"
                  .formatted(partition, position.index() + 1, unresolvedNodeIds)));
    } else {
      round.endRound(historyMissing);
      engine.refreshMap();
      engine.delaySearch(this);
    }
  }

  private void handleLostHistory(long retainedAfterIndex, String reason) {
    if (seekingEarliest && retainedAfterIndex <= maxEarliestAfterIndex) {
      earliestAfterIndex = retainedAfterIndex;
      search = null;
      sendRequest();
    } else {
      engine.stop(
          Errors.toException(
              ErrorCode.CURSOR_EXPIRED,
              "partition %d: the cursor is at index %d, but %s; start from a snapshot"
                  .formatted(partition, position.index(), reason)));
    }
  }

  private ReplicaSearch getSearch() {
    if (search == null) {
      search = new ReplicaSearch();
    }
    return search;
  }

  private void leaveStream() {
    if (stream != null) {
      stream.partitions.clear(partition);
      stream = null;
    }
  }
}
