package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.MalformedDataException;
import java.util.List;

/**
 * A replica's role as the follower of one primary over one connection. A learner behaves the same;
 * only the primary tells them apart.
 */
public final class Secondary {
  private final NodeContext node;
  private final Replica replica;
  private final ReplicaLog log;
  private final ReplicaTransfer transfer;
  private final PrimaryLink link;
  private final SecondaryClock sharedClock;
  private final AgeExchange.FollowerSide ageExchange;
  private long round;

  /**
   * The index up to which the log is known to equal the primary's, or -1 until an append of this
   * round matched.
   */
  private long matchedIndex = -1;

  /** When the last append arrived for which the primary waited for this replica. */
  private long listedNanos = Long.MIN_VALUE;

  private boolean listed;
  private long replacementCount;

  /** The primary's time in the last append from which this replica has taken it. */
  private long appendTimeMicros;

  private boolean resendRequested;
  private boolean throttled;
  private boolean closed;

  Secondary(NodeContext node, Replica replica, ReplicaLog log, PrimaryLink link) {
    this.node = node;
    this.transfer = replica.getTransfer();
    this.replica = replica;
    this.log = log;
    this.link = link;
    this.sharedClock = new SecondaryClock(node, replica);
    this.ageExchange = new AgeExchange.FollowerSide(node.loop(), log);
  }

  public PrimaryLink getLink() {
    return link;
  }

  long getRound() {
    return round;
  }

  void close() {
    closed = true;
    log.setApplyDeferred(false);
  }

  void handleAppend(Append append) {
    if (append.round() != round) {
      round = append.round();
      matchedIndex = -1;
      resendRequested = false;
      replacementCount = 0;
    }
    listed = append.timeOrder() == Append.TimeOrder.RAISE;
    if (listed) {
      transfer.resetProgress();
    }
    log.setApplyDeferred(listed);
    if (listed) {
      listedNanos = node.loop().getNanos();
    }
    if (append.timeOrder() == Append.TimeOrder.REPLACE) {
      replacementCount++;
    }
    if (getTimeExchange().receiveAppend(append)) {
      appendTimeMicros = append.timeMicros();
    }
    transfer.saveLostRecords(append.recoveries());
    if (resendRequested || throttled || transfer.isReplacing()) {
      return;
    }
    if (transfer.hasLostState()) {
      transfer.downloadSnapshot(
          link.getMember().nodeId(), append.primaryEpoch(), /* urgent= */ true);
      return;
    }
    if (!replica.getReserveGuard().admitAppend(link, append)) {
      return;
    }
    switch (append.order()) {
      case APPEND, COMMIT -> acceptRecords(append);
      case DOWNLOAD_SNAPSHOT, DOWNLOAD_SNAPSHOT_URGENTLY ->
          transfer.downloadSnapshot(
              link.getMember().nodeId(),
              append.primaryEpoch(),
              append.order() == Append.Order.DOWNLOAD_SNAPSHOT_URGENTLY);
      case DISCARD -> {
        if (!replica.discardData(append)) {
          requestResend();
        }
      }
    }
  }

  /** Commits only records that the appends of the same round have shown to match. */
  void handleCommitNotice(CommitNotice.Entry notice) {
    if (notice.round() == round
        && listed
        && !resendRequested
        && !transfer.isReplacing()
        && !transfer.hasLostState()) {
      log.advanceCommitIndex(Math.min(notice.commitIndex(), matchedIndex));
    }
  }

  /**
   * Acknowledges the records that are both matched and durable. A learner's acknowledgement allows
   * its join, so its time must be durable too (R11).
   */
  public void acknowledgeRecords() {
    if (!closed
        && matchedIndex >= 0
        && !resendRequested
        && !transfer.isReplacing()
        && (listed || log.getClock().checkSynced(this::acknowledgeRecords))) {
      sendAcknowledgement(
          transfer.isHistoryIncomplete()
              ? Acknowledgement.Status.SYNCED_WITHOUT_HISTORY
              : Acknowledgement.Status.SYNCED,
          Math.min(matchedIndex, log.getAcknowledgeableIndex()));
    }
  }

  /**
   * Returns whether no deadline up to {@code index} was set by a time behind this replica's (R11).
   */
  public boolean isTimeCountedThrough(long index) {
    return sharedClock.isTimeCountedThrough(index);
  }

  /** Returns whether the primary waits for this replica, which the map may not show yet. */
  boolean isListed() {
    return listed;
  }

  /** Returns when the primary last showed that no record commits without this replica. */
  public long getListedNanos() {
    return listedNanos;
  }

  /** Makes the primary of an idle partition send an append, if it still has this follower. */
  public void requestAppendIfIdle() {
    if (listed
        && !resendRequested
        && !transfer.isReplacing()
        && log.getCommitIndex() == log.getLastIndex()) {
      requestResend();
    }
  }

  /** Asks for the records after the commit index, and ignores the rest of this round. */
  public void requestResend() {
    throttled = false;
    if (!closed) {
      resendRequested = true;
      // An order to discard may have been refused or ignored.
      replica.reportDivergence();
      sendAcknowledgement(Acknowledgement.Status.RESEND, log.getCommitIndex());
    }
  }

  private void acceptRecords(Append append) {
    List<LogRecord> records = append.records();
    if (!log.containsPosition(append.previous())) {
      requestResend();
      return;
    }
    if (!records.isEmpty() && link.isDiskBehind()) {
      throttled = true;
      link.awaitDisk(this::requestResend);
      return;
    }
    boolean usedAges = log.getAges().isStarted();
    long endIndex = append.previous().index();
    for (int i = 0; i < records.size(); i++) {
      LogRecord record = records.get(i);
      if (record.getPreviousIndex() != endIndex) {
        throw new MalformedDataException(
            "%s does not follow index %d in its append".formatted(record, endIndex));
      }
      endIndex = record.getIndex();

      if (log.truncateOnConflict(record)) {
        node.counters().increment(Counters.Event.LOG_TRUNCATIONS);
      }
    }
    matchedIndex = endIndex;
    if (usedAges && !log.getAges().isStarted()) {
      sharedClock.resumeAfterAges(append);
    }
    getTimeExchange().prepareRecords(append, matchedIndex);
    long lastIndexBefore = log.getLastIndex();
    for (int i = 0; i < records.size(); i++) {
      LogRecord record = records.get(i);
      if (record.getIndex() > lastIndexBefore) {
        log.appendRecord(record, record.getIndex() <= append.commitIndex());
      }
    }
    getTimeExchange().finishRecords(append, matchedIndex);
    appendTimeMicros = append.timeMicros();
    if (!listed) {
      log.markLearned();
      if (endIndex > lastIndexBefore) {
        transfer.recordCatchUp(Math.max(0, append.commitIndex() - endIndex));
      }
    }
    log.advanceCommitIndex(Math.min(append.commitIndex(), endIndex));
    // A learner cannot join until it has answered a new commit index (R11).
    if ((append.order() == Append.Order.APPEND || !listed) && endIndex <= lastIndexBefore) {
      acknowledgeRecords();
    }
  }

  private TimeExchange.FollowerSide getTimeExchange() {
    return log.getAges().isStarted() ? ageExchange : sharedClock;
  }

  private void sendAcknowledgement(Acknowledgement.Status status, long index) {
    link.send(
        replica.createAcknowledgement(round, status, index, replacementCount, appendTimeMicros));
  }
}
