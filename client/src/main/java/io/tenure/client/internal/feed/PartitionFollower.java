package io.tenure.client.internal.feed;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.feed.FeedConfirm;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one partition subscribed on a replica, and checks that what arrives continues its position.
 */
final class PartitionFollower {
  /** What the follower is asking replicas for. A follower may skip any but the last phase. */
  private enum Phase {
    FINDING_TIME,
    FINDING_EARLIEST,
    CONFIRMING,
    PREPARED
  }

  // How long to wait for an out-of-sync replica, once no in-sync replica has the history.
  private static final int EARLIEST_TIMEOUT_TICKS = FeedEngine.toTicks(2_000);
  private static final int HISTORY_TIMEOUT_TICKS = FeedEngine.toTicks(30_000);

  /** How long a limit of the nodes may keep a partition unread before the consumer is told. */
  private static final int REFUSAL_TIMEOUT_TICKS = FeedEngine.toTicks(2_000);

  /** The cluster would have replaced by now a primary that nobody reaches. */
  static final int FORWARDING_DELAY_TICKS = FeedEngine.toTicks(2_000);

  private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);

  final int partition;

  private final FollowerHost host;

  /** Covers everything passed to the consumer's queue, unless {@link #plainPositions} is set. */
  private Position position;

  /** What has the position, from {@link #passPositionIfPlain} to the next other event. */
  private @Nullable PlainPositions plainPositions;

  private Phase phase = Phase.PREPARED;
  private boolean needsTarget;
  private boolean reading;
  private boolean snapshotIfExpired;

  /** Whether the filter passes a kind of change that no snapshot replaces. */
  private boolean reportsGaps;

  /** The position whose history has expired, until the replacing snapshot has its start. */
  private @Nullable Position expiredPosition;

  private Instant startTime = Instant.EPOCH;

  /** Whether the next confirmed index is the one that a replica needs to search for the time. */
  private boolean awaitsTimeSearch;

  private long searchedIndex;
  private long targetIndex = Long.MAX_VALUE;
  private int requestNodeId = PartitionConfig.NO_NODE;
  private @Nullable ReplicaSearch search;

  /** A page that is delivered once the position reaches its read index. */
  private @Nullable SnapshotPage pendingPage;

  private boolean pageDiscarded;

  PartitionFollower(FollowerHost host, int partition, Position position) {
    this.host = host;
    this.partition = partition;
    this.position = position;
  }

  Position getPosition() {
    reclaimPosition();
    return position;
  }

  /** Returns whether a page was discarded since the last one was delivered. */
  boolean hasDiscardedPage() {
    return pageDiscarded;
  }

  boolean isPrepared() {
    return phase == Phase.PREPARED;
  }

  /**
   * Resolves the start to an index, once, so that a cursor saved from then on expires instead of
   * moving (R15). With {@code options.isUntilCaughtUp()} it also fetches the target.
   */
  void prepareStart(FeedOptions options) {
    needsTarget = options.isUntilCaughtUp();
    snapshotIfExpired = options.isSnapshotIfExpired();
    reportsGaps = !Set.of(Change.Kind.PUT, Change.Kind.LOCK_GRANT).containsAll(options.getKinds());
    if (!position.isResolved()
        && position.snapshotBound() == null
        && options.getStart() != FeedOptions.Start.LATEST) {
      position = position.advanceTo(0, 0);
      startTime = options.getTime().orElse(startTime);
      awaitsTimeSearch = options.getTime().isPresent();
      enterPhase(awaitsTimeSearch ? Phase.CONFIRMING : Phase.FINDING_EARLIEST);
    } else {
      confirmIfNeeded();
    }
  }

  private void confirmIfNeeded() {
    enterPhase(needsTarget || !position.isResolved() ? Phase.CONFIRMING : Phase.PREPARED);
  }

  private void enterPhase(Phase next) {
    leaveStream();
    search = null;
    phase = next;
    if (next == Phase.PREPARED && reading) {
      startReading();
    } else if (next == Phase.PREPARED) {
      host.onFollowerPrepared();
    } else {
      sendRequest();
    }
  }

  /** Requests the next snapshot page, or subscribes if there is none. */
  void startReading() {
    reading = true;
    if (position.snapshotBound() == null) {
      sendRequest();
      checkProgress();
    } else {
      host.getSnapshots().requestPage(this);
    }
  }

  /**
   * Reads the log up to the page's read index, so that the rows delivered earlier are as new as the
   * page.
   */
  void acceptPage(SnapshotPage page) {
    pendingPage = page;
    if (position.index() == page.readIndex()) {
      checkProgress();
    } else {
      sendRequest();
    }
  }

  private void deliverPage(SnapshotPage page) {
    leaveStream();
    pendingPage = null;
    pageDiscarded = false;
    host.recordProgress();
    Advance advance = moveTo(position.withBound(page.nextBound()), page.rowCount());
    host.addDelivery(new Delivery(advance, page.rows(), /* snapshot= */ true));
    startReading();
  }

  /** Lets {@code table} continue after {@code range}, which was just accepted, if it can. */
  void passPositionIfPlain(PlainPositions table, IndexRange range) {
    if (position.snapshotBound() == null && targetIndex == Long.MAX_VALUE) {
      table.addPosition(range);
      plainPositions = table;
    }
  }

  private void reclaimPosition() {
    if (plainPositions != null) {
      position = Objects.requireNonNull(plainPositions.removePosition(partition));
      plainPositions = null;
    }
  }

  Advance acceptRange(IndexRange range) {
    reclaimPosition();
    if (range.afterIndex() != position.index()
        || (pendingPage != null && range.lastIndex() > pendingPage.readIndex())) {
      throw new MalformedDataException(
          "%s is not the requested continuation of index %d".formatted(range, position.index()));
    }
    if (awaitsLog()) {
      host.recordProgress();
    }
    return moveTo(position.advanceTo(range.lastIndex(), range.primaryEpoch()), range.changeCount());
  }

  /** Returns whether a page or the target waits for further records. */
  boolean awaitsLog() {
    return pendingPage != null || (needsTarget && targetIndex != Long.MAX_VALUE);
  }

  /** Acts on a position whose changes have been queued. */
  void checkProgress() {
    if (pendingPage != null && position.index() == pendingPage.readIndex()) {
      deliverPage(pendingPage);
      host.getSnapshots().releasePage();
    } else if (position.index() >= targetIndex && position.snapshotBound() == null) {
      targetIndex = Long.MAX_VALUE;
      host.onTargetReached();
    }
  }

  private Advance moveTo(Position next, int changeCount) {
    Advance advance = new Advance(partition, position, next, changeCount);
    position = next;
    return advance;
  }

  void handleNotice(FeedNotice notice, int nodeId) {
    reclaimPosition();
    switch (notice.kind()) {
      case TIME_FOUND -> {
        position = position.advanceTo(notice.value(), notice.primaryEpoch());
        confirmIfNeeded();
      }
      case CONFIRMED -> {
        if (phase == Phase.FINDING_TIME) {
          host.stop(
              Errors.toException(
                  ErrorCode.UNSUPPORTED_VERSION,
                  "node %d cannot start a reader at a time; upgrade it".formatted(nodeId)));
          return;
        }
        confirmIndex(notice.value(), notice.primaryEpoch());
      }
      case SUBSCRIBED -> {
        search = null;
        if (phase == Phase.FINDING_EARLIEST) {
          confirmIfNeeded();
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
      case HISTORY_REPLACED -> {
        // A reader that has seen a lost record needs the older rows again, to undo it.
        PartitionConfig config = notice.config();
        LogPosition lastRecord = position.getLastRecord();
        handleLostHistory(
            notice.value(),
            config != null
                    && config
                        .window()
                        .keepsEarlierRecord(lastRecord.primaryEpoch(), lastRecord.index())
                ? position.createFallbackStart()
                : Position.UNRESOLVED_SNAPSHOT,
            "a restore or recovery replaced that history");
      }
    }
  }

  private void confirmIndex(long commitIndex, long primaryEpoch) {
    if (awaitsTimeSearch) {
      awaitsTimeSearch = false;
      searchedIndex = commitIndex;
      enterPhase(Phase.FINDING_TIME);
      return;
    }
    if (!reading) {
      targetIndex = commitIndex;
    }
    if (!position.isResolved()) {
      position = position.advanceTo(commitIndex, primaryEpoch);
    }
    deliverGap();
    enterPhase(Phase.PREPARED);
  }

  /**
   * No cursor leaves the expired position without this change. It follows the snapshot's start, so
   * the reader gets every removal that follows its own check of the store.
   */
  private void deliverGap() {
    if (expiredPosition != null && reportsGaps) {
      host.addDelivery(
          new Delivery(
              new Advance(partition, expiredPosition, position, 1),
              DecodedChange.encodeGap(position.index()),
              /* snapshot= */ true));
    }
    expiredPosition = null;
  }

  /**
   * Only the primary confirms a start. If no stream reaches it, a call does, which another node or
   * gateway can forward. Returns whether that has succeeded.
   */
  private boolean tryConfirmByCall(ReplicaSearch round) {
    CompletableFuture<Result> call = round.indexCall;
    if (call != null && call.isDone() && call.join() instanceof Result.KeyPage page) {
      confirmIndex(page.readIndex(), /* primaryEpoch= */ 0);
      return true;
    }
    if (round.getDelayedTicks() >= FORWARDING_DELAY_TICKS && (call == null || call.isDone())) {
      round.indexCall = host.getSnapshots().fetchEmptyPage(partition);
    }
    return false;
  }

  void tryNextReplica(int delayTicks) {
    if (delayTicks == 0) {
      host.getClient().refreshMap();
      sendRequest();
    } else {
      leaveStream();
      getSearch().setDelayTicks(delayTicks);
      host.delaySearch(this);
    }
  }

  /** Counts one tick between two rounds of the search. */
  void continueSearch() {
    if (getSearch().countDownDelay()) {
      sendRequest();
    } else {
      host.delaySearch(this);
    }
  }

  void sendRequest() {
    leaveStream();
    if (phase == Phase.PREPARED && position.snapshotBound() != null && pendingPage == null) {
      host.getSnapshots().requestPage(this); // The last one was discarded.
      return;
    }
    Message request =
        switch (phase) {
          case FINDING_TIME ->
              new FeedConfirm(partition, Math.max(1, startTime.toEpochMilli()), searchedIndex);
          case FINDING_EARLIEST -> createSubscription(position.index());
          case CONFIRMING -> new FeedConfirm(partition);
          case PREPARED ->
              createSubscription(
                  pendingPage == null ? FeedSubscribe.UNBOUNDED : pendingPage.readIndex());
        };
    ReplicaSearch round = getSearch();
    round.addCandidates(FeedEngine.getReplicaNodeIds(host.getClient(), partition));
    for (int nodeId = round.takeCandidate(); nodeId >= 0; nodeId = round.takeCandidate()) {
      if (host.trySend(nodeId, partition, request)) {
        requestNodeId = nodeId;
        return;
      }
    }
    endRound(round);
  }

  private FeedSubscribe createSubscription(long lastIndex) {
    return new FeedSubscribe(partition, position.index(), lastIndex, position.getLastRecord());
  }

  private void endRound(ReplicaSearch round) {
    if (phase == Phase.CONFIRMING && tryConfirmByCall(round)) {
      return;
    }
    boolean historyMissing = round.isHistoryMissingOnInSyncSet();
    List<Integer> unresolvedNodeIds = round.getUnresolvedNodeIds();
    List<Refusal> refusals =
        unresolvedNodeIds.stream().map(host::findRefusal).filter(Objects::nonNull).toList();
    Refusal refusal = refusals.isEmpty() ? null : refusals.get(0);
    boolean allRefusedPermanently =
        refusals.size() == unresolvedNodeIds.size()
            && refusals.stream().noneMatch(each -> each.code() == ErrorCode.OVERLOADED);
    long firstIndex = findFirstIndexAfterLoss(round);
    if (firstIndex > 0) {
      handleLostHistory(
          firstIndex - 1,
          position.createFallbackStart(),
          "no replica retains records before index " + firstIndex);
    } else if (historyMissing && round.getHistoryMissingTicks() >= HISTORY_TIMEOUT_TICKS) {
      String cause =
          unresolvedNodeIds.isEmpty()
              ? "a disk that the replicas cannot reach may have it; retry when `tenure status`"
                  + " shows no missing history"
              : "nodes %s are unavailable; retry when they are back".formatted(unresolvedNodeIds);
      host.stop(
          new UnavailableException(
              "partition %d: no in-sync replica retains index %d, and %s, or start from a snapshot"
                  .formatted(partition, position.index() + 1, cause)));
    } else if (refusal != null
        && (allRefusedPermanently || round.getRefusedTicks() >= REFUSAL_TIMEOUT_TICKS)) {
      host.stop(
          Errors.toException(
              refusal.code(), "partition %d: %s".formatted(partition, refusal.message())));
    } else {
      round.endRound(historyMissing, refusal != null);
      if (round.getDelayedTicks() >= FORWARDING_DELAY_TICKS) {
        discardPendingPage(); // Its slot is for a partition that is available.
      }
      host.getClient().refreshMap();
      host.delaySearch(this);
    }
  }

  /**
   * Returns the first index of the history if the round proves that the request precedes it, or
   * else 0. A member may still serve a cursor below the floor, so all of them are asked first.
   */
  private long findFirstIndexAfterLoss(ReplicaSearch round) {
    boolean historyMissing = round.isHistoryMissingOnInSyncSet();
    if (round.getFloorIndex() > 0) {
      return historyMissing || phase == Phase.FINDING_EARLIEST ? round.getFloorIndex() : 0;
    }
    Level2HistoryVote vote = round.getVote();
    boolean lost =
        (round.getUnresolvedNodeIds().isEmpty() && !vote.isRepairPossible())
            || ((phase == Phase.FINDING_EARLIEST || phase == Phase.FINDING_TIME)
                && vote.isStartConfirmed()
                && round.getHistoryMissingTicks() >= EARLIEST_TIMEOUT_TICKS);
    return historyMissing && lost ? vote.getRetainedAfterIndex() + 1 : 0;
  }

  private void handleLostHistory(long retainedAfterIndex, Position fallbackStart, String reason) {
    if (phase == Phase.FINDING_TIME) {
      host.stop(
          Errors.toException(
              ErrorCode.CURSOR_EXPIRED,
              "partition %d: the history does not reach back to %s; start later, from the earliest change or from a snapshot"
                  .formatted(partition, startTime)));
    } else if (phase == Phase.FINDING_EARLIEST) {
      position = position.advanceTo(retainedAfterIndex, 0);
      enterPhase(Phase.FINDING_EARLIEST);
    } else if (snapshotIfExpired) {
      LOG.warn(
          "Partition {} continues with a snapshot: the cursor is at index {}, but {}",
          partition,
          position.index(),
          reason);
      discardPendingPage();
      expiredPosition = position;
      position = fallbackStart;
      enterPhase(Phase.CONFIRMING);
    } else {
      host.stop(
          Errors.toException(
              ErrorCode.CURSOR_EXPIRED,
              "partition %d: the cursor is at index %d, but %s; start from a snapshot, or resume with snapshotIfExpired (--snapshot-if-expired) to get the rows that changed since, or all rows if a recovery lost a record that it has read"
                  .formatted(partition, position.index(), reason)));
    }
  }

  private void discardPendingPage() {
    if (pendingPage != null) {
      pendingPage = null;
      pageDiscarded = true;
      host.getSnapshots().releasePage();
    }
  }

  private ReplicaSearch getSearch() {
    if (search == null) {
      search = new ReplicaSearch();
    }
    return search;
  }

  void leaveStream() {
    reclaimPosition();
    if (requestNodeId != PartitionConfig.NO_NODE) {
      host.leaveNode(requestNodeId, partition);
      requestNodeId = PartitionConfig.NO_NODE;
    }
  }
}
