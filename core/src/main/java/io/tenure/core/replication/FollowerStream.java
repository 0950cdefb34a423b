package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's stream of records to one incarnation of a secondary or learner, and that follower's
 * progress.
 */
public final class FollowerStream {
  private static final int MAX_APPEND_BYTES = 1 << 20;

  /**
   * An empty learner gets a snapshot instead of more log than this. A transfer neither shares the
   * appends' connection nor passes the journal, so it delays no commit.
   */
  private static final long MAX_INITIAL_CATCH_UP_BYTES = 16 << 20;

  /** A blocked partition sends a snapshot to a learner that lacks more records than this. */
  private static final long MAX_URGENT_CATCH_UP_RECORDS = 50_000;

  /**
   * A catch-up reads at least this many times the bytes that are appended meanwhile, even while
   * other readers or learners use up {@code rebuild_bytes_per_second}.
   */
  private static final double MIN_CATCH_UP_FACTOR = 1.5;

  /** Bounds the burst after a learner's pause. */
  private static final long MAX_DEFICIT_BYTES = 16 << 20;

  private enum Mode {
    /** Not connected, or waiting until the follower has carried out an order. */
    WAITING,
    /** Sending records from the tail as they are appended. */
    STREAMING,
    /** Waiting for a read of the stored log. */
    READING,
    /** Waiting until the records that were read are acknowledged. */
    READ_IN_FLIGHT
  }

  private final NodeContext node;
  private final Primary primary;
  private final ReplicaLog log;
  private final FollowerLink link;
  private final LogStore store;
  private final DiskBucket rebuildLimiter;
  private final FollowerClock sharedClock;
  private final AgeExchange.PrimarySide ageExchange;
  private final long creationIndex;
  private Mode mode = Mode.WAITING;
  private long round;
  private LogPosition sentPosition = LogPosition.ORIGIN;

  /** The commit index in the last append. */
  private long statedCommitIndex;

  /** The part of it that the sent records cover. */
  private long sentCommitIndex;

  private long syncedIndex;
  private long inFlightReadIndex = Long.MAX_VALUE;

  /** By how much the reads of this catch-up are short of {@link #MIN_CATCH_UP_FACTOR}. */
  private long deficitBytes;

  /**
   * The follower needs the records above this index, from the order of a snapshot until it has
   * reached the tail. Otherwise a transfer that outlasts the retention would repeat for ever.
   */
  private long heldAfterIndex = LogStore.NO_HOLD;

  private long nextSampleRequestNanos = Long.MIN_VALUE;
  private @Nullable Acknowledgement lastAcknowledgement;

  /** Whether the follower has acknowledged a matching log in this round. */
  private boolean matched;

  /** Whether the last append told the follower that commits wait for it. */
  private boolean sentAsListed;

  private boolean noticeQueued;
  private @Nullable Divergence divergence;
  private int discardCount;

  FollowerStream(
      NodeContext node,
      Primary primary,
      FollowerLink link,
      LogStore store,
      DiskBucket rebuildLimiter) {
    this.node = node;
    this.primary = primary;
    this.log = primary.getLog();
    this.link = link;
    this.creationIndex = log.getLastIndex();
    this.store = store;
    this.rebuildLimiter = rebuildLimiter;
    this.sharedClock = new FollowerClock(node.loop(), primary, this);
    this.ageExchange = new AgeExchange.PrimarySide(node.loop(), primary, this);
  }

  FollowerLink getLink() {
    return link;
  }

  /** Returns the primary's last index when it created this stream. */
  long getCreationIndex() {
    return creationIndex;
  }

  public Member getMember() {
    return link.getMember();
  }

  /** Returns the index up to which the follower's log is known to match and to be durable. */
  public long getSyncedIndex() {
    return syncedIndex;
  }

  /**
   * Returns the last answer on the current connection. Only with one does the link's read lease
   * cover this partition.
   */
  public @Nullable Acknowledgement getLastAcknowledgement() {
    return lastAcknowledgement;
  }

  public boolean isStreaming() {
    return mode == Mode.STREAMING;
  }

  /** Returns whether commits wait for this follower, or puts for its disk. */
  public boolean isUrgent() {
    Membership membership = primary.getMembership();
    return membership.isCommitBlockedOn(this)
        || (!link.isDiskNearlyFull() && membership.lacksDiskSpace(store.isNearlyFull()));
  }

  /** Returns whether the next read of the stored log must not wait for the rebuild limiter. */
  public boolean isReadOverdue() {
    return deficitBytes >= MAX_APPEND_BYTES;
  }

  /** Notes that the primary has appended a record of {@code byteCount} bytes. */
  void countAppendedBytes(int byteCount) {
    if (mode == Mode.READING || mode == Mode.READ_IN_FLIGHT) {
      deficitBytes =
          Math.min(deficitBytes + (long) (MIN_CATCH_UP_FACTOR * byteCount), MAX_DEFICIT_BYTES);
      if (isReadOverdue()) {
        link.prioritizeRead(this);
      }
    }
  }

  public boolean isDivergent() {
    return divergence != null;
  }

  public boolean isOutvoted() {
    return divergence == Divergence.OUTVOTED;
  }

  void markDivergent(Divergence found) {
    if (!isOutvoted()) {
      divergence = found;
    }
  }

  void open() {
    link.addStream(this);
    restart();
  }

  void close() {
    link.removeStream(this);
    startRound();
    holdRecords(LogStore.NO_HOLD);
  }

  /** Forgets the follower's progress, and asks for it again if the link is up. */
  public void restart() {
    startRound();
    lastAcknowledgement = null;
    nextSampleRequestNanos = Long.MIN_VALUE;
    if (link.isEstablished()) {
      mode = Mode.STREAMING;
      sentPosition = log.getLastPosition();
      requestAcknowledgement();
    } else {
      holdRecords(LogStore.NO_HOLD);
    }
  }

  /**
   * Asks for an acknowledgement, at most once per heartbeat interval. Each answer causes a review
   * of every learner, so with two learners a request per review would double with each round trip.
   */
  public void requestClockSample() {
    long nowNanos = node.loop().getNanos();
    if (nowNanos >= nextSampleRequestNanos) {
      nextSampleRequestNanos = nowNanos + node.settings().heartbeatInterval.toNanos();
      requestAcknowledgement();
    }
  }

  public void requestAcknowledgement() {
    sendAppend(Append.Order.APPEND, List.of());
  }

  /**
   * Orders the learner to delete its replica, once the members have its history (R23). A blocked
   * partition cannot confirm that, so its order makes an outvoted learner replace only its state.
   */
  public void orderDiscard() {
    Membership membership = primary.getMembership();
    int expectedCount = discardCount;
    Runnable order =
        () -> {
          if (discardCount == expectedCount
              && equals(membership.findStream(getMember()))
              && !membership.hasPendingProposal()
              && membership.canDiscard(this)
              && (isOutvoted() || !membership.isBlocked())) {
            discardCount++;
            divergence = null;
            sendOrder(Append.Order.DISCARD);
          }
        };
    if (membership.isBlocked()) {
      order.run();
    } else {
      primary.getTransfer().confirmDiscard(getMember(), order);
    }
  }

  /** Sends the commit index if no append has carried it. */
  void sendCommitIndex() {
    if (!noticeQueued && hasUnsentCommitIndex()) {
      sendAppend(Append.Order.COMMIT, List.of());
    }
  }

  /** Lets the link's next write carry the commit index, and returns whether it will. */
  boolean queueCommitNotice() {
    noticeQueued = noticeQueued || (acceptsCommitNotice() && link.tryQueueCommitNotice(this));
    return noticeQueued;
  }

  /** Returns the commit index for the link to send, or null if an append carries it. */
  public CommitNotice.@Nullable Entry takeCommitNotice() {
    noticeQueued = false;
    if (!acceptsCommitNotice()) {
      sendCommitIndex();
      return null;
    }
    if (!hasUnsentCommitIndex()) {
      return null;
    }
    statedCommitIndex = log.getCommitIndex();
    sentCommitIndex = Math.min(statedCommitIndex, sentPosition.index());
    return new CommitNotice.Entry(log.getPartition(), round, statedCommitIndex);
  }

  /**
   * A notice has no time and gets no answer. So it suits neither a learner nor a follower on the
   * shared clock (R11).
   */
  private boolean acceptsCommitNotice() {
    return sentAsListed
        && log.getAges().isStarted()
        && syncedIndex >= log.getAges().getStartIndex()
        && isListed();
  }

  private boolean hasUnsentCommitIndex() {
    return mode == Mode.STREAMING
        && sentCommitIndex < Math.min(getStatedCommitIndex(), sentPosition.index());
  }

  public void sendRecords() {
    if (mode == Mode.STREAMING && sentPosition.index() < log.getTailBaseIndex()) {
      startCatchUp();
    }
    while (hasUnsentRecords() && link.isWritable()) {
      List<LogRecord> records =
          new ArrayList<>((int) Math.min(getSendLimit() - sentPosition.index(), 64));
      int byteCount = 0;
      long index = sentPosition.index();
      while (index < getSendLimit() && byteCount < MAX_APPEND_BYTES) {
        LogRecord record = log.getRecord(index + 1);
        records.add(record);
        byteCount += record.getSize();
        index = record.getIndex();
      }
      sendAppend(Append.Order.APPEND, records);
    }
    if (hasUnsentRecords() && !link.isWritable()) {
      link.awaitWritable(this);
    }
  }

  /** Sends the records that {@link #getSendLimit} has held back. */
  void sendSyncedRecords() {
    if (sentPosition.index() < log.getSyncedIndex()) {
      sendRecords();
    }
  }

  private boolean hasUnsentRecords() {
    return mode == Mode.STREAMING && sentPosition.index() < getSendLimit();
  }

  /**
   * R7 hears only from members. After a power loss, a learner with a record that none of them had
   * synced would report it as lost.
   */
  private long getSendLimit() {
    return isListed() || !primary.isEpochStarted() ? log.getLastIndex() : log.getSyncedIndex();
  }

  void handleAcknowledgement(Acknowledgement acknowledgement) {
    if (acknowledgement.round() != round) {
      return;
    }
    lastAcknowledgement = acknowledgement;
    getTimeExchange().acceptAcknowledgement(acknowledgement);
    if (acknowledgement.status() == Acknowledgement.Status.RESEND) {
      startRound();
      mode = Mode.STREAMING;
      sentPosition = new LogPosition(0, Math.min(acknowledgement.index(), log.getLastIndex()));
      requestAcknowledgement();
      sendRecords();
      return;
    }
    if (acknowledgement.index() > syncedIndex) {
      link.recordProgress();
    }
    matched = true;
    syncedIndex = acknowledgement.index();
    if (syncedIndex >= heldAfterIndex) {
      holdRecords(syncedIndex < log.getTailBaseIndex() ? syncedIndex : LogStore.NO_HOLD);
    }
    if (syncedIndex >= inFlightReadIndex) {
      releaseWindow();
      if (mode == Mode.READ_IN_FLIGHT) {
        mode = Mode.STREAMING;
        sendRecords();
      }
      link.startWaitingReads();
    }
  }

  /**
   * Keeps the times of an idle partition together without a message of its own (R11).
   *
   * @param peerClockNanos the follower's node clock in an answer that has just arrived
   */
  public void compareClocks(long peerClockNanos, long roundTripNanos) {
    if (lastAcknowledgement == null || mode != Mode.STREAMING) {
      return;
    }
    getTimeExchange()
        .compareClocks(
            lastAcknowledgement,
            lastAcknowledgement.extrapolateTimeMicros(peerClockNanos),
            roundTripNanos);
  }

  TimeExchange.PrimarySide getTimeExchange() {
    return log.getAges().isStarted() ? ageExchange : sharedClock;
  }

  /**
   * A learner that commits wait for gets no new commit index, so that its answer can follow the
   * last one.
   */
  private long getStatedCommitIndex() {
    return primary.isAwaitingLearner() && matched && !isListed()
        ? statedCommitIndex
        : log.getCommitIndex();
  }

  boolean isListed() {
    return primary.getMembership().isListed(getMember().nodeId());
  }

  /** Reads and sends the next records that have left the tail. */
  public void readStoredRecords(int maxBytes) {

    node.counters().increment(Counters.Event.CATCH_UP_READS);
    long readRound = round;
    // With the tail pinned, a read that reaches it can continue from memory however fast the log
    // grows.
    log.pinTail();
    store.read(
        log.getPartition(),
        sentPosition.index() + 1,
        log.getTailBaseIndex(),
        maxBytes,
        records -> {
          if (round == readRound) {
            sendStoredRecords(records);
          }
          log.unpinTail();
        });
  }

  private void startCatchUp() {
    releaseWindow();
    mode = Mode.READING;
    if (sentPosition.index() + 1 < store.getFirstIndex(log.getPartition())) {
      orderSnapshot();
    } else {
      link.requestReadWindow(this);
    }
  }

  private void sendStoredRecords(List<LogRecord> records) {
    if (records.isEmpty() || isSnapshotPreferred(records)) {
      orderSnapshot();
      return;
    }
    long byteCount = records.stream().mapToLong(LogRecord::getSize).sum();
    rebuildLimiter.chargeBytes(byteCount, node.loop().getNanos());
    deficitBytes = Math.max(0, deficitBytes - byteCount);
    sendAppend(Append.Order.APPEND, records);
    inFlightReadIndex = sentPosition.index();
    mode = sentPosition.index() < log.getTailBaseIndex() ? Mode.READ_IN_FLIGHT : Mode.STREAMING;
    sendRecords();
  }

  /** Estimates the size of the missing log from its first {@code records}. */
  private boolean isSnapshotPreferred(List<LogRecord> records) {
    Membership membership = primary.getMembership();
    long missingCount =
        store.countRecords(log.getPartition(), sentPosition.index(), log.getTailBaseIndex());
    // Without a floor, a snapshot replaces the follower's log, with the history in it.
    if (missingCount > MAX_URGENT_CATCH_UP_RECORDS
        && membership.isBlocked()
        && (primary.getTransfer().getHistoryFloor() > 0 || !primary.needsHistoryOf(this))) {
      return true;
    }
    // A log starts with a few tiny records of other kinds, which would distort the mean.
    double meanBytes =
        records.stream()
            .filter(record -> record.getKind() == LogRecord.Kind.EFFECTS)
            .mapToInt(LogRecord::getSize)
            .average()
            .orElse(records.getFirst().getSize());
    return sentPosition.index() <= membership.getConfig().generationIndex()
        && missingCount * meanBytes > MAX_INITIAL_CATCH_UP_BYTES;
  }

  private void holdRecords(long afterIndex) {
    if (afterIndex == heldAfterIndex) {
      return;
    }
    heldAfterIndex = afterIndex;
    primary.updateHold();
  }

  long getHeldAfterIndex() {
    return heldAfterIndex;
  }

  private void orderSnapshot() {
    // A repeated order continues the download, so it keeps a hold that is still in effect.
    if (heldAfterIndex == LogStore.NO_HOLD
        || heldAfterIndex + 1 < store.getFirstIndex(log.getPartition())) {
      holdRecords(log.getAppliedIndex());
    }
    sendOrder(
        primary.getMembership().isCommitBlockedOn(this)
            ? Append.Order.DOWNLOAD_SNAPSHOT_URGENTLY
            : Append.Order.DOWNLOAD_SNAPSHOT);
  }

  private void sendOrder(Append.Order order) {
    startRound();
    sendAppend(order, List.of());
  }

  private void startRound() {
    round = primary.startRound();
    mode = Mode.WAITING;
    matched = false;
    syncedIndex = 0;
    sentCommitIndex = 0;
    sharedClock.startRound();
    releaseWindow();
  }

  private void releaseWindow() {
    inFlightReadIndex = Long.MAX_VALUE;
    link.releaseReadWindow(this);
  }

  private void sendAppend(Append.Order order, List<LogRecord> records) {
    PartitionConfig config = primary.getMembership().getConfig();
    long commitIndex = getStatedCommitIndex();
    long timeMicros = primary.getTimeMicros();
    Append.TimeOrder timeOrder =
        getTimeExchange().takeTimeOrder(timeMicros, commitIndex > sentCommitIndex);
    link.sendAppend(
        new Append(
            config.partition(),
            config.epoch(),
            config.primaryEpoch(),
            round,
            order,
            sentPosition,
            commitIndex,
            timeMicros,
            timeOrder,
            matched ? List.of() : config.window().recoveries(),
            records,
            !isListed() && primary.getMembership().isBlocked(),
            log.getAges().listSamples()));
    if (!records.isEmpty()) {
      sentPosition = records.getLast().getPosition();
    }
    sentAsListed = timeOrder == Append.TimeOrder.RAISE;
    statedCommitIndex = commitIndex;
    sentCommitIndex = Math.min(commitIndex, sentPosition.index());
  }
}
