package io.tenure.core.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.RecoveredLog;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Brings every state up to its log's commit index at start-up, and loads the uncommitted tails. */
public final class LogReplay {
  private static final int CONCURRENT_PARTITIONS = 32;
  private static final int READ_BYTES = 1 << 20;
  private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final ReplicaLogs logs;
  private final Runnable onDone;
  private final NavigableMap<Integer, RecoveredLog> waitingLogs = new TreeMap<>();
  private int activeCount = CONCURRENT_PARTITIONS;

  private LogReplay(EventLoop loop, ReplicaLogs logs, Runnable onDone) {
    this.loop = loop;
    this.logs = logs;
    this.onDone = onDone;
  }

  public static void replayLogs(EventLoop loop, ReplicaLogs logs, Runnable onDone) {
    LogReplay replay = new LogReplay(loop, logs, onDone);
    for (int partition : logs.getStates().getRecoveredPartitions()) {
      replay.waitingLogs.put(
          partition, new RecoveredLog(partition, LogPosition.ORIGIN, 0, 0, null));
    }
    logs.getStore()
        .getRecoveredLogs()
        .forEach(stored -> replay.waitingLogs.put(stored.partition(), stored));
    logs.getStore().getRecoveredLogs().forEach(replay::releaseCheckpointedRecords);
    logs.getStore().getRecoveredLogs().forEach(replay::ignoreSharedClockTimestamps);
    for (int i = 0; i < CONCURRENT_PARTITIONS; i++) {
      loop.execute(replay::startNextPartition);
    }
  }

  /**
   * Lets retention delete what the stored state covers, for all logs before any replay: that may
   * need the space, and they share the archive's files. Only committed records count, because the
   * state has not been compared with the log yet.
   */
  private void releaseCheckpointedRecords(RecoveredLog stored) {
    long appliedIndex = logs.getLog(stored.partition()).getAppliedIndex();
    logs.getStore()
        .markCheckpointed(stored.partition(), Math.min(appliedIndex, stored.commitIndex()));
  }

  /** The journal does not show which records were a learner's backlog. */
  private void ignoreSharedClockTimestamps(RecoveredLog stored) {
    if (!logs.getLog(stored.partition()).getAges().isStarted()) {
      logs.getStore().ignoreTimestamps(stored.partition(), 1);
    }
  }

  private void startNextPartition() {
    Map.Entry<Integer, RecoveredLog> entry = waitingLogs.pollFirstEntry();
    if (entry == null) {
      if (--activeCount == 0) {
        onDone.run();
      }
      return;
    }
    RecoveredLog stored = entry.getValue();
    ReplicaLog log = logs.getLog(stored.partition());
    long appliedIndex = log.getAppliedIndex();
    if (appliedIndex < stored.base().index()) {
      throw createGapException(log, appliedIndex + 1);
    }
    if (stored.clockSample() != null) {
      log.getClock().restoreSample(stored.clockSample());
      log.getAges().restoreSamples(stored.clockSample());
    }
    if (appliedIndex > stored.lastIndex()) {
      resetLog(log, stored);
      return;
    }

    // The last applied record is read too, to compare its epoch with the state's.
    readRecords(log, stored, Math.max(appliedIndex, stored.base().index() + 1));
  }

  private void readRecords(ReplicaLog log, RecoveredLog stored, long fromIndex) {
    if (fromIndex > stored.lastIndex()) {
      logs.getStore().markCommitted(log.getPartition(), log.getAppliedIndex());
      log.raiseTimeToAppliedRecord(loop.getNanos());
      loop.execute(this::startNextPartition);
    } else if (logs.getStates().isBacklogged()) {
      loop.schedule(BACKLOG_RETRY_NANOS, () -> readRecords(log, stored, fromIndex));
    } else {
      logs.getStore()
          .read(
              log.getPartition(),
              fromIndex,
              stored.lastIndex(),
              READ_BYTES,
              records -> {
                if (!records.isEmpty()) {
                  restoreRecords(log, stored, records);
                } else if (fromIndex == log.getAppliedIndex()
                    && (fromIndex <= stored.commitIndex() || fromIndex == stored.lastIndex())) {
                  // The last applied record is damaged, but no later record depends on the
                  // comparison.
                  readRecords(log, stored, fromIndex + 1);
                } else {
                  throw createGapException(log, fromIndex);
                }
              });
    }
  }

  private void restoreRecords(ReplicaLog log, RecoveredLog stored, List<LogRecord> records) {
    for (LogRecord record : records) {
      if (record.getPreviousIndex() == log.getLastIndex()) {
        log.restoreRecord(record);
      } else if (!record.getPosition().equals(log.getLastPosition())) {
        checkNotCommitted(log, stored, record);
        resetLog(log, stored);
        return;
      }
    }
    log.advanceCommitIndex(Math.min(stored.commitIndex(), log.getLastIndex()));
    readRecords(log, stored, log.getLastIndex() + 1);
  }

  /**
   * An install replaces a committed record only after it was saved as lost (R7). Otherwise the
   * state is from another history, as after a rollback of its directory alone, and the log is the
   * truth.
   */
  private void checkNotCommitted(ReplicaLog log, RecoveredLog stored, LogRecord record) {
    if (record.getIndex() <= stored.commitIndex()) {
      throw new UncheckedIOException(
          new DataDamagedException(
              "partition %d: the state at %s contradicts the committed %s"
                  .formatted(log.getPartition(), log.getLastPosition(), record)));
    }
  }

  /**
   * Handles a state that its log does not lead to: the process ended between replacing the one and
   * the other, or the journal's last batch was damaged.
   */
  private void resetLog(ReplicaLog log, RecoveredLog stored) {
    CommonPrefix.keepRecords(
        logs.getStore(),
        log.getState(),
        stored,
        () -> {
          // The stored ages may be those of other records at the same indexes.
          log.getAges().clearSamples();
          log.resetToState(loop.getNanos(), this::startNextPartition);
        });
  }

  private static UncheckedIOException createGapException(ReplicaLog log, long index) {
    return new UncheckedIOException(
        new DataDamagedException(
            "partition %d: the log lacks index %d, which the state at appliedIndex %d needs"
                .formatted(log.getPartition(), index, log.getAppliedIndex())));
  }
}
