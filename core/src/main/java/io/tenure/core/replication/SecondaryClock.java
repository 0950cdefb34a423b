package io.tenure.core.replication;

import io.tenure.core.NodeContext;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;

/** A follower's part of the shared partition clock (R11). */
final class SecondaryClock implements TimeExchange.FollowerSide {
  private final NodeContext node;
  private final Replica replica;
  private final ReplicaLog log;

  /** The commit index in the last append for which the primary waited for this replica. */
  private long listedCommitIndex;

  SecondaryClock(NodeContext node, Replica replica) {
    this.node = node;
    this.replica = replica;
    this.log = replica.getLog();
  }

  /** Returns whether no deadline up to {@code index} was set by a time behind this replica's. */
  boolean isTimeCountedThrough(long index) {
    return index <= listedCommitIndex;
  }

  /**
   * Takes the primary's time. A replica that the primary did not wait for may be ahead of deadlines
   * that were set meanwhile, so its time is replaced before it commits their records.
   */
  @Override
  public boolean receiveAppend(Append append) {
    long nowNanos = node.loop().getNanos();
    boolean ordered = append.timeOrder() == Append.TimeOrder.REPLACE;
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
    return true;
  }

  /** Takes the time of {@code append}, which has truncated the record that started the ages. */
  void resumeAfterAges(Append append) {
    if (append.timeOrder() != Append.TimeOrder.RAISE) {
      log.replaceTime(append.timeMicros(), node.loop().getNanos());
    }
    receiveAppend(append);
  }

  @Override
  public void prepareRecords(Append append, long matchedIndex) {
    if (append.timeOrder() != Append.TimeOrder.REPLACE_BEFORE_EFFECTS) {
      return;
    }
    limitTimeByUncommittedDeadline(append, matchedIndex);
    if (append.records().stream()
        .anyMatch(
            record ->
                record.getIndex() > log.getLastIndex()
                    && record.getKind() == LogRecord.Kind.EFFECTS)) {
      log.replaceTime(append.timeMicros(), node.loop().getNanos());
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
  private void limitTimeByUncommittedDeadline(Append append, long matchedIndex) {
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
}
