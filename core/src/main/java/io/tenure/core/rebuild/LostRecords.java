package io.tenure.core.rebuild;

import io.tenure.core.Counters;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.RecoveryPoint;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a replica's records that a promotion from reports has left out, and saves them (R7). The
 * replica cannot know whether they were acknowledged.
 */
final class LostRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostRecords.class);
  private static final int MAX_FILE_RECORD_BYTES = 1 << 20;

  private final ReplicaLog log;
  private final LogStore store;
  private final Counters counters;

  /** The recoveries up to this primary epoch have been dealt with. */
  private long checkedPrimaryEpoch;

  private boolean stateLost;

  /** While the state is lost: the last record that is known to be in the history, or 0. */
  private long lastKeptIndex;

  LostRecords(ReplicaLog log, LogStore store, Counters counters) {
    this.log = log;
    this.store = store;
    this.counters = counters;
  }

  /** Returns whether the state has lost records or a wrong row, so that it needs a snapshot. */
  boolean isStateLost() {
    return stateLost;
  }

  /** Returns the index up to which this replica's applied records are the partition's history. */
  long getLastKeptIndex() {
    return stateLost ? Math.min(lastKeptIndex, log.getAppliedIndex()) : log.getAppliedIndex();
  }

  /** Notes that the state is wrong, although the records that led to it are right. */
  void invalidateState() {
    lastKeptIndex = getLastKeptIndex();
    stateLost = true;
  }

  void invalidateHistory() {
    lastKeptIndex = 0;
    stateLost = true;
  }

  long getCheckedPrimaryEpoch() {
    return checkedPrimaryEpoch;
  }

  /** Notes that the replica's data is the partition's history as of {@code primaryEpoch}. */
  void markCurrent(long primaryEpoch) {
    checkedPrimaryEpoch = Math.max(checkedPrimaryEpoch, primaryEpoch);
    stateLost = false;
  }

  /**
   * Starts to save what {@code recoveries} have lost, and returns whether there is anything. The
   * log must then not change until {@code onSaved} runs.
   */
  boolean startSaving(List<RecoveryPoint> recoveries, Runnable onSaved) {
    if (recoveries.isEmpty() || recoveries.getLast().primaryEpoch() <= checkedPrimaryEpoch) {
      return false;
    }
    List<RecoveryPoint> points =
        recoveries.stream().filter(point -> point.primaryEpoch() > checkedPrimaryEpoch).toList();
    checkedPrimaryEpoch = points.getLast().primaryEpoch();
    if (!mayHaveLost(points, log.getLastPosition())) {
      return false;
    }
    long maxKeptIndex = stateLost ? lastKeptIndex : Long.MAX_VALUE;
    lastKeptIndex = 0;
    stateLost |= mayHaveLost(points, log.getCommitPosition());
    if (log.findSealId() == 0) {
      raiseAlarm(points);
    }
    saveChunk(points, log.getLastIndex(), maxKeptIndex, onSaved);
    return true;
  }

  private void raiseAlarm(List<RecoveryPoint> points) {
    counters.increment(Counters.Event.LOST_RECORD_ALARMS);
    LOGGER.error(
        "Partition {} was recovered without this replica's records up to {}, {}. They are saved in"
            + " the files journal/lost-records-{}-*.tsv; see TenureLostRecords in the runbook. The"
            + " recoveries were {}",
        log.getPartition(),
        log.getLastPosition(),
        stateLost ? "some of which were acknowledged" : "which may have been acknowledged",
        log.getPartition(),
        points);
  }

  private static boolean mayHaveLost(List<RecoveryPoint> points, LogPosition position) {
    return RecoveryPoint.mayHaveLost(points, position.primaryEpoch(), position.index());
  }

  private void saveChunk(
      List<RecoveryPoint> points, long toIndex, long maxKeptIndex, Runnable onSaved) {
    store.readBackward(
        log.getPartition(),
        toIndex,
        MAX_FILE_RECORD_BYTES,
        records -> {
          List<LogRecord> lost =
              records.stream().filter(record -> mayHaveLost(points, record.getPosition())).toList();
          if (lost.size() < records.size()) {
            LogRecord kept = records.get(records.size() - lost.size() - 1);
            lastKeptIndex = Math.min(maxKeptIndex, kept.getIndex());
          }
          if (lost.isEmpty() && toIndex < log.getLastIndex()) {
            onSaved.run();
            return;
          }
          if (toIndex == log.getLastIndex() && log.findSealId() != 0) {
            // Every partition of a site that was replaced has lost its seal, but no change with it.
            if (lost.size() < records.size()
                && lost.stream().noneMatch(record -> record.getKind() == LogRecord.Kind.EFFECTS)) {
              onSaved.run();
              return;
            }
            raiseAlarm(points);
          }
          // Without a retained record, an empty file still raises the alarm.
          LogPosition position =
              lost.isEmpty() ? log.getLastPosition() : lost.getLast().getPosition();
          store.saveLostRecords(
              log.getPartition(),
              position,
              lost,
              lost.isEmpty() || lost.size() < records.size()
                  ? onSaved
                  : () ->
                      saveChunk(points, lost.getFirst().getPreviousIndex(), maxKeptIndex, onSaved));
        });
  }
}
