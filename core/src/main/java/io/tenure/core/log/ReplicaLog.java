package io.tenure.core.log;

import static io.tenure.runtime.Invariants.checkInvariant;

import io.tenure.core.state.PartitionState;
import io.tenure.core.store.ClockSample;
import io.tenure.core.store.IndexGaps;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayDeque;

/**
 * One replica's log and the state it is applied to. The tail, which holds at least the unapplied
 * records, is in memory.
 *
 * <p>A record is applied once it is both committed and durable here, so the stored state is never
 * ahead of the stored log.
 */
public final class ReplicaLog {
  private static final int MIN_PREFETCH_RECORDS = 3;
  private static final int MAX_PREFETCH_RECORDS = 24;

  /** Bounds the time for which one log's deferred records occupy the loop. */
  static final int MAX_DEFERRED_RECORDS = 2 * MAX_PREFETCH_RECORDS;

  /** A larger record gains nothing from a batch, and would hold memory meanwhile. */
  static final int MAX_DEFERRED_RECORD_BYTES = 8 << 10;

  /** Receives the log's progress. */
  public interface Listener {
    default void onSynced() {}

    default void onApplied(LogRecord record) {}
  }

  private final int partition;
  private final ReplicaLogs logs;
  private final LogStore store;
  private final PartitionState state;
  private final PartitionClock clock;
  private final RecordAges ages;

  /** The commit index at each reduction of the time that is not durable yet, oldest first. */
  private final ArrayDeque<Long> applyLimits = new ArrayDeque<>(0);

  /** The saved offset of the clock before each of those reductions. */
  private final ArrayDeque<Long> replacedOffsetsNanos = new ArrayDeque<>(0);

  private RecordQueue tail = new RecordQueue();
  private IndexGaps tailGaps = new IndexGaps();
  private Listener listener = new Listener() {};
  private long tailBaseIndex;
  private long tailBaseEpoch;
  private long lastIndex;
  private long syncedIndex;
  private long commitIndex;
  private long appliedIndex;

  /** The last record that this replica has received as a learner. */
  private long learnedIndex;

  /** The last record that must be applied without a delay. */
  private long urgentIndex;

  /** The last record that the {@link ApplyQueue} has counted. */
  private long deferredIndex;

  private boolean applyDeferred;
  private boolean inApplyQueue;
  private int pinCount;

  private int resetCount;
  private boolean syncUnreported;

  ReplicaLog(int partition, ReplicaLogs logs, LogStore store, PartitionState state) {
    this.partition = partition;
    this.logs = logs;
    this.store = store;
    this.state = state;
    this.clock = new PartitionClock(this::saveClockSample, store::requestSync);
    this.ages = new RecordAges(this, clock);
    ages.restoreStartIndex(state.getAgesIndex());
    moveToState();
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public int getPartition() {
    return partition;
  }

  public PartitionState getState() {
    return state;
  }

  public PartitionClock getClock() {
    return clock;
  }

  public RecordAges getAges() {
    return ages;
  }

  /** Returns the index before the first record in memory. */
  public long getTailBaseIndex() {
    return tailBaseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public LogPosition getLastPosition() {
    return getPosition(lastIndex);
  }

  /** Returns the id of the last record if that is a seal (S4), or 0. */
  public long findSealId() {
    return lastIndex == tailBaseIndex ? state.getSealId() : getRecord(lastIndex).findSealId();
  }

  public LogPosition getCommitPosition() {
    return getPosition(commitIndex);
  }

  /**
   * Sets the time. Until a lower time is durable, a restart could restore one that is ahead of the
   * deadlines in uncommitted records (R11). So those records are neither applied nor acknowledged
   * until then: the state is flushed independently, and an acknowledgement allows a join.
   */
  public void replaceTime(long timeMicros, long nowNanos) {
    long savedOffsetNanos = clock.getSavedOffsetNanos();
    if (clock.replaceTime(timeMicros, nowNanos)) {
      replacedOffsetsNanos.addLast(savedOffsetNanos);
      applyLimits.addLast(commitIndex);
      store.requestSync(
          () -> {
            replacedOffsetsNanos.removeFirst();
            applyLimits.removeFirst();
            applyCommittedRecords();
            listener.onSynced();
          });
    }
  }

  /** Returns the highest time that a copy of the store since its last sync would show now. */
  public long getMaxRestorableTimeMicros(long nowNanos) {
    long maxTimeMicros = clock.getTimeMicros(nowNanos);
    for (long offsetNanos : replacedOffsetsNanos) {
      maxTimeMicros = Math.max(maxTimeMicros, (nowNanos + offsetNanos) / 1000);
    }
    return maxTimeMicros;
  }

  public long getSyncedCounterSequence() {
    return store.getSyncedCounter().sequence();
  }

  /** Returns the synced index, or less while a reduction of the time is not durable. */
  public long getAcknowledgeableIndex() {
    return applyLimits.isEmpty() ? syncedIndex : Math.min(syncedIndex, applyLimits.getFirst());
  }

  /**
   * Commits and applies every durable record for a forced recovery, which ends their leases (R15).
   */
  public void applySyncedRecords() {
    commitIndex = Math.max(commitIndex, syncedIndex);
    applyRecords(syncedIndex);
  }

  /**
   * Gives up the shared time that only a saved sample or an uncommitted record proves. An age holds
   * on any copy.
   */
  public void lowerTimeToAppliedRecord(long nowNanos) {
    if (!ages.isStarted() && clock.getTimeMicros(nowNanos) > 0) {
      replaceTime(0, nowNanos);
      raiseTimeToAppliedRecord(nowNanos);
    }
  }

  /**
   * Starts the clock if necessary. Later records do not count, because a deposed primary may have
   * given them a time that the partition has not reached.
   */
  void raiseTimeToAppliedRecord(long nowNanos) {
    clock.raiseTime(state.getAppliedTimeMicros(), nowNanos);
  }

  /** Starts the clock if necessary, and raises it to the time of the last record. */
  public void raiseTimeToLastRecord(long nowNanos) {
    clock.raiseTime(
        tail.getSize() == 0
            ? state.getAppliedTimeMicros()
            : getRecord(getLastIndex()).getTimeMicros(),
        nowNanos);
  }

  public long getSyncedIndex() {
    return syncedIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the record of the tail that covers {@code index}. */
  public LogRecord getRecord(long index) {
    return tail.getRecord(tailGaps.toOffset(tailBaseIndex, index));
  }

  /**
   * Returns whether this log holds the record at {@code position}, which comes from a legitimate
   * primary. Committed records match by index alone, so those that a recovery has lost (R7) must be
   * gone.
   */
  public boolean containsPosition(LogPosition position) {
    return position.index() <= commitIndex || hasRecordAt(position);
  }

  /** Appends a record that may have just been created. */
  public void appendRecord(LogRecord record) {
    appendRecord(record, /* committed= */ false);
  }

  /**
   * Appends {@code record}. On the shared clock, a primary that was frozen gives it too early a
   * timestamp, so retention trusts only those of a learner's backlog.
   *
   * @param committed whether the partition had committed it before it was sent to this replica
   */
  public void appendRecord(LogRecord record, boolean committed) {
    addToTail(record);
    if (record.getKind() == LogRecord.Kind.AGES_START) {
      ages.startAges(record.getIndex(), record.getTimeMicros(), logs.getNanos());
    }
    logs.trackSync(this, record, store.append(partition, record));
    if (!committed && !ages.isStarted()) {
      store.ignoreTimestamps(partition, record.getIndex());
    }
  }

  /**
   * Removes the record that has the same predecessor as {@code record}, and all later ones, if its
   * epoch differs (R5). Returns whether it did.
   */
  public boolean truncateOnConflict(LogRecord record) {
    long index = record.getPreviousIndex() + 1;
    boolean conflicts =
        record.getIndex() < tailBaseIndex
            ? record.getPrimaryEpoch() > tailBaseEpoch
            : index <= lastIndex && !hasRecordAt(record.getPosition());
    if (!conflicts) {
      return false;
    }
    checkInvariant(
        index > commitIndex,
        "partition %d: %s conflicts with a committed record; commitIndex is %d",
        partition,
        record,
        commitIndex);
    while (lastIndex >= index) {
      lastIndex = tail.removeLast().getPreviousIndex();
    }
    tailGaps.removeFrom(index);
    syncedIndex = Math.min(syncedIndex, index - 1);
    store.truncate(partition, index);
    if (ages.isStarted()) {
      ages.truncateSamples(lastIndex, logs.getNanos());
    }
    return true;
  }

  /** Notes that the primary admitted the records so far without regard to this node's memory. */
  public void markLearned() {
    learnedIndex = lastIndex;
  }

  public void advanceCommitIndex(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      applyCommittedRecords();
    }
  }

  /**
   * Sets whether committed records may wait in the {@link ApplyQueue}, which suits only a listed
   * secondary. Those that wait are applied when it ends.
   */
  public void setApplyDeferred(boolean deferred) {
    if (deferred != applyDeferred) {
      applyDeferred = deferred;
      applyCommittedRecords();
    }
  }

  /** Keeps applied records in the tail until {@link #unpinTail}. */
  public void pinTail() {
    pinCount++;
  }

  public void unpinTail() {
    pinCount--;
    trimTail();
  }

  /**
   * Forgets the unapplied records, so that nothing is applied while the state is being replaced.
   * {@link #resetToState} must follow.
   */
  public void freeze() {
    resetCount++;
    moveToState();
  }

  /** Keeps only the ages of the records up to {@code commonIndex}, which a snapshot covers too. */
  public void limitAgesForSnapshot(long commonIndex) {
    ages.prepareInstall(commonIndex, logs.getNanos());
  }

  /** Replaces the log by an empty one that continues from the state, which must be durable. */
  public void resetToState(long nowNanos, Runnable onDurable) {
    freeze();
    if (ages.isStarted() || state.getAgesIndex() != 0) {
      ages.continueAfterState(state.getAgesIndex(), state.getAppliedTimeMicros(), nowNanos);
    }
    if (appliedIndex == 0) {
      clock.clear();
    }
    raiseTimeToLastRecord(nowNanos);
    // See LogStore.mayLackHistory.
    store.reset(partition, new LogPosition(0, appliedIndex), onDurable);
    store.markCheckpointed(partition, appliedIndex);
  }

  /**
   * Deletes the log and then the state. In this order a crash never leaves a gap between them,
   * which would be taken for damage.
   */
  public void deleteAll(Runnable onDurable) {
    freeze();
    moveTo(LogPosition.ORIGIN);
    ages.restoreStartIndex(0);
    ages.clearSamples();
    clock.clear();
    store.reset(partition, LogPosition.ORIGIN, () -> state.clear(onDurable));
  }

  /** Returns the action that releases the records applied so far to retention. */
  Runnable prepareCheckpoint() {
    long index = appliedIndex;
    int expectedResetCount = resetCount;
    return () -> {
      if (resetCount == expectedResetCount) {
        store.markCheckpointed(partition, index);
      }
    };
  }

  /** Adds a record that was read from the store at start-up. */
  void restoreRecord(LogRecord record) {
    addToTail(record);
    if (record.getKind() == LogRecord.Kind.AGES_START) {
      ages.restoreStartIndex(record.getIndex());
    }
    syncedIndex = record.getIndex();
  }

  /**
   * Notes that {@code record}, at {@code index}, is durable, and returns whether a call of {@link
   * #reportSync} has become due.
   */
  @SuppressWarnings(
      "ReferenceEquality") // An equal record that was appended again is not durable yet.
  boolean markSynced(LogRecord record, long index) {
    if (index <= tailBaseIndex || index > getLastIndex() || getRecord(index) != record) {
      return false;
    }
    syncedIndex = index;
    boolean first = !syncUnreported;
    syncUnreported = true;
    return first;
  }

  void reportSync() {
    syncUnreported = false;
    applyCommittedRecords();
    listener.onSynced();
  }

  /** Ends this log's wait in the {@link ApplyQueue}, and returns the number of applied records. */
  long applyDeferredRecords() {
    inApplyQueue = false;
    long previousIndex = appliedIndex;
    applyRecords(getApplicableIndex());
    return appliedIndex - previousIndex;
  }

  private void saveClockSample(ClockSample sample) {
    store.saveClockSample(partition, ages.completeSample(sample));
  }

  private boolean hasRecordAt(LogPosition position) {
    return position.index() <= lastIndex && getPosition(position.index()).equals(position);
  }

  private LogPosition getPosition(long index) {
    return index == tailBaseIndex
        ? new LogPosition(tailBaseEpoch, index)
        : getRecord(index).getPosition();
  }

  private void addToTail(LogRecord record) {
    if (record.getPreviousIndex() != lastIndex) {
      throw new IllegalStateException(
          "partition %d: %s does not follow lastIndex %d"
              .formatted(partition, record, getLastIndex()));
    }
    tail.addLast(record);
    tailGaps.addRecord(lastIndex, record.getIndex());
    lastIndex = record.getIndex();
    if (record.getKind() != LogRecord.Kind.EFFECTS
        || record.getSize() > MAX_DEFERRED_RECORD_BYTES) {
      urgentIndex = lastIndex;
    }
  }

  private void applyCommittedRecords() {
    long targetIndex = getApplicableIndex();
    if (!applyDeferred
        || appliedIndex < urgentIndex
        || targetIndex - appliedIndex >= MAX_DEFERRED_RECORDS) {
      applyRecords(targetIndex);
    } else if (targetIndex > appliedIndex) {
      logs.applyQueue.countDeferredRecords(targetIndex - Math.max(appliedIndex, deferredIndex));
      deferredIndex = targetIndex;
      if (!inApplyQueue) {
        inApplyQueue = true;
        logs.applyQueue.addLog(this, logs.getLogCount());
      }
    }
  }

  private long getApplicableIndex() {
    return Math.min(commitIndex, getAcknowledgeableIndex());
  }

  private void applyRecords(long targetIndex) {
    if (targetIndex <= appliedIndex) {
      return;
    }
    store.markCommitted(partition, targetIndex);
    long prefetchedIndex = 0;
    while (appliedIndex < targetIndex) {
      if (appliedIndex >= prefetchedIndex && targetIndex - appliedIndex >= MIN_PREFETCH_RECORDS) {
        prefetchedIndex = prefetchRows(targetIndex);
      }
      LogRecord record = getRecord(appliedIndex + 1);
      appliedIndex = record.getIndex();
      if (appliedIndex <= learnedIndex) {
        logs.getRetainedMemory().runWithOverdraft(() -> state.applyRecord(record));
      } else {
        state.applyRecord(record);
      }
      logs.countAppliedBytes(record.getSize());
      listener.onApplied(record);
    }
    trimTail();
  }

  /** Announces the next records, up to {@code targetIndex}, and returns the last one's index. */
  private long prefetchRows(long targetIndex) {
    int firstOffset = tailGaps.toOffset(tailBaseIndex, appliedIndex + 1);
    int count = tailGaps.toOffset(tailBaseIndex, targetIndex) + 1 - firstOffset;
    LogRecord[] records = new LogRecord[Math.min(count, MAX_PREFETCH_RECORDS)];
    for (int i = 0; i < records.length; i++) {
      records[i] = tail.getRecord(firstOffset + i);
    }
    state.prefetchRows(records);
    return records[records.length - 1].getIndex();
  }

  private void trimTail() {
    while (pinCount == 0 && tailBaseIndex < appliedIndex) {
      LogRecord record = tail.removeFirst();
      tailBaseEpoch = record.getPrimaryEpoch();
      tailBaseIndex = record.getIndex();
    }
    tailGaps.removeThrough(tailBaseIndex);
  }

  private void moveToState() {
    moveTo(state.getAppliedPosition());
  }

  private void moveTo(LogPosition position) {
    tail = new RecordQueue();
    tailGaps = new IndexGaps();
    tailBaseEpoch = position.primaryEpoch();
    tailBaseIndex = position.index();
    lastIndex = tailBaseIndex;
    syncedIndex = tailBaseIndex;
    commitIndex = tailBaseIndex;
    appliedIndex = tailBaseIndex;
    learnedIndex = 0;
    urgentIndex = 0;
    deferredIndex = 0;
  }
}
