package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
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
  private long round;

  /**
   * The index up to which the log is known to equal the primary's, or -1 until an append of this
   * round matched.
   */
  private long matchedIndex = -1;

  /** The commit index in the last append for which the primary waited for this replica. */
  private long listedCommitIndex;

  /** When the last append arrived for which the primary waited for this replica. */
  private long listedNanos = Long.MIN_VALUE;

  private boolean listed;
  private long replacementCount;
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
  }

  public PrimaryLink getLink() {
    return link;
  }

  long getRound() {
    return round;
  }

  void close() {
    closed = true;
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
      listedNanos = node.loop().getNanos();
    }
    updateClock(append);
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
        if (!replica.deleteData(append.epoch())) {
          requestResend();
        }
      }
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
    return index <= listedCommitIndex;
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

  /**
   * Takes the primary's time (R11). A replica that the primary did not wait for may be ahead of
   * deadlines that were set meanwhile, so its time is replaced before it commits their records.
   */
  private void updateClock(Append append) {
    long nowNanos = node.loop().getNanos();
    boolean ordered = append.timeOrder() == Append.TimeOrder.REPLACE;
    appendTimeMicros = append.timeMicros();
    replica.getAppendSample().recordAppend(append, nowNanos);
    if (append.timeOrder() == Append.TimeOrder.RAISE) {
      listedCommitIndex = append.commitIndex();
    }
    if (ordered || commitsWithoutThisTime(append)) {
      log.replaceTime(append.timeMicros(), nowNanos);
    } else {
      log.getClock().raiseTime(append.timeMicros(), nowNanos);
    }
    if (!append.records().isEmpty()
        && append.timeOrder() != Append.TimeOrder.REPLACE_BEFORE_EFFECTS) {
      replica.setLastRecordNanos(nowNanos);
    }
    if (ordered) {
      replacementCount++;
    }
  }

  private boolean commitsWithoutThisTime(Append append) {
    return append.commitIndex()
        > (append.timeOrder() == Append.TimeOrder.REPLACE_BEFORE_COMMIT
            ? log.getCommitIndex()
            : log.getLastIndex());
  }

  /**
   * A record may have committed after this replica's eviction, and so without its time. Only the
   * time since the replica has held that record is then provable. Only records up to {@code
   * matchedIndex} count, because one that the new primary lacks has never committed.
   */
  private void limitTimeByUncommittedDeadline(Append append) {
    long nowNanos = node.loop().getNanos();
    long index = log.getCommitIndex();
    while (index < Math.min(matchedIndex, log.getLastIndex())) {
      LogRecord record = log.getRecord(index + 1);
      if (setsDeadline(record)) {
        long limitMicros =
            Math.max(
                append.timeMicros(),
                record.getTimeMicros() + (nowNanos - replica.getLastRecordNanos()) / 1000);
        if (log.getClock().getTimeMicros(nowNanos) > limitMicros) {
          log.replaceTime(limitMicros, nowNanos);
        }
        return;
      }
      index = record.getIndex();
    }
  }

  private static boolean setsDeadline(LogRecord record) {
    for (EffectReader effects = RecordBody.openEffects(record); effects.readNext(); ) {
      EffectKind kind = effects.getKind();
      if (kind == EffectKind.LEASE_GRANT
          || kind == EffectKind.LEASE_RENEW
          || (kind == EffectKind.PUT && effects.getDeadlineMicros() > 0)) {
        return true;
      }
    }
    return false;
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
    long endIndex = append.previous().index();
    for (LogRecord record : records) {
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
    if (append.timeOrder() == Append.TimeOrder.REPLACE_BEFORE_EFFECTS) {
      limitTimeByUncommittedDeadline(append);
    }
    long lastIndexBefore = log.getLastIndex();
    for (LogRecord record : records) {
      if (record.getIndex() > lastIndexBefore) {
        if (append.timeOrder() == Append.TimeOrder.REPLACE_BEFORE_EFFECTS
            && record.getKind() == LogRecord.Kind.EFFECTS) {
          log.replaceTime(append.timeMicros(), node.loop().getNanos());
        }
        log.appendRecord(record);
      }
    }
    if (!listed) {
      log.markLearned();
    }
    log.advanceCommitIndex(Math.min(append.commitIndex(), endIndex));
    if (append.order() == Append.Order.APPEND && endIndex <= lastIndexBefore) {
      acknowledgeRecords();
    }
  }

  private void sendAcknowledgement(Acknowledgement.Status status, long index) {
    link.send(
        replica.createAcknowledgement(round, status, index, replacementCount, appendTimeMicros));
  }
}
