package io.tenure.verification.simulator;

import io.tenure.core.NodeSettings;
import io.tenure.core.store.ClockSample;
import io.tenure.core.store.DiskUsage;
import io.tenure.core.store.HistoryBounds;
import io.tenure.core.store.HistorySource;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.RecoveredLog;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Keeps a node's {@link LogMirror}s current, and reports the calls to its log store. */
final class ObservedLogStore implements LogStore {
  private record UnsyncedRecord(LogMirror log, LogRecord record, long sequence) {}

  private final LogStore store;
  private final SimulatedNode node;
  private final SimulatedCluster cluster;
  private final ClusterMonitor monitor;
  private final Map<Integer, Long> checkpointedIndexes = new TreeMap<>();
  private final ArrayDeque<UnsyncedRecord> unsyncedRecords = new ArrayDeque<>();
  private final LongSupplier archiveBytes;
  private boolean hasEarlierReservation;

  /** Each partition's checkpoint when the archive on disk last exceeded {@code retention_bytes}. */
  private final Map<Integer, Long> oversizedIndexes = new TreeMap<>();

  ObservedLogStore(
      LogStore store, SimulatedNode node, SimulatedCluster cluster, LongSupplier archiveBytes) {
    this.archiveBytes = archiveBytes;
    this.store = store;
    this.node = node;
    this.cluster = cluster;
    this.monitor = cluster.getMonitor();
  }

  @Override
  public void setSyncListener(LongConsumer listener) {
    store.setSyncListener(
        sequence -> {
          while (!unsyncedRecords.isEmpty() && unsyncedRecords.element().sequence <= sequence) {
            UnsyncedRecord synced = unsyncedRecords.remove();
            synced.log.markDurable(synced.record);
          }
          listener.accept(sequence);
        });
  }

  @Override
  public long append(int partition, LogRecord record) {
    long sequence = store.append(partition, record);
    LogMirror log = node.getLog(partition);
    log.addRecord(record);
    log.setDroppedIndex(Math.min(log.getDroppedIndex(), record.getPreviousIndex()));
    unsyncedRecords.add(new UnsyncedRecord(log, record, sequence));
    monitor.reportAppend(node, partition, record);
    return sequence;
  }

  @Override
  public void truncate(int partition, long fromIndex) {
    monitor.notifyObservers(observer -> observer.onTruncating(node, partition, fromIndex));
    node.getLog(partition).truncate(fromIndex);
    checkArchiveSize();
    store.truncate(partition, fromIndex);
  }

  @Override
  public void reset(int partition, LogPosition base, Runnable onDurable) {
    long commitIndex = node.getLog(partition).getCommitIndex();
    HistoryBounds before = store.getHistoryBounds(partition);
    node.getLog(partition).reset(base.index(), base.index(), base.index());
    node.getLog(partition).setDroppedIndex(0);
    monitor.notifyObservers(observer -> observer.onLogReplaced(node, partition));
    checkArchiveSize();
    store.reset(partition, base, onDurable);
    HistoryBounds after = store.getHistoryBounds(partition);
    monitor.notifyObservers(
        observer -> observer.onLogReset(node, partition, commitIndex, base.index(), before, after));
  }

  @Override
  public void keepHistory(int partition, long toIndex, Runnable onDurable) {
    store.keepHistory(partition, toIndex, onDurable);
  }

  @Override
  public void keepLevel2History(int partition, long toIndex, Runnable onDurable) {
    store.keepLevel2History(partition, toIndex, onDurable);
  }

  @Override
  public void ignoreTimestamps(int partition, long fromIndex) {
    store.ignoreTimestamps(partition, fromIndex);
  }

  @Override
  public void markTrimmed(int partition) {
    store.markTrimmed(partition);
  }

  @Override
  public HistoryBounds getHistoryBounds(int partition) {
    HistoryBounds bounds = store.getHistoryBounds(partition);
    boolean deferred =
        bounds.trimIndex() > bounds.firstIndex() && node.getLog(partition).getLastIndex() > 0;
    if (deferred) {
      checkArchiveSize();
    }
    boolean trimDue =
        !deferred || node.wasSpaceLimited() || mayBeDue(partition, bounds.trimIndex() - 1);
    monitor.notifyObservers(observer -> observer.onHistoryBounds(node, partition, bounds, trimDue));
    return bounds;
  }

  @Override
  public void markCommitted(int partition, long commitIndex) {
    LogMirror log = node.getLog(partition);
    for (LogRecord record : log.getRecordsFrom(log.getCommitIndex() + 1)) {
      if (record.getIndex() > commitIndex) {
        break;
      }
      monitor.reportCommittedRecord(node, partition, record);
    }
    log.markCommitted(commitIndex);
    store.markCommitted(partition, commitIndex);
  }

  @Override
  public void read(
      int partition,
      long fromIndex,
      long toIndex,
      int maxBytes,
      Consumer<List<LogRecord>> callback) {
    store.read(
        partition, fromIndex, toIndex, maxBytes, createReadObserver(partition).andThen(callback));
  }

  @Override
  public void readBackward(
      int partition, long toIndex, int maxBytes, Consumer<List<LogRecord>> callback) {
    store.readBackward(
        partition, toIndex, maxBytes, createReadObserver(partition).andThen(callback));
  }

  @Override
  public void readIntactBackward(
      int partition, long toIndex, int maxBytes, Consumer<List<LogRecord>> callback) {
    store.readIntactBackward(
        partition, toIndex, maxBytes, createReadObserver(partition).andThen(callback));
  }

  @Override
  public long getOldestReadId() {
    return store.getOldestReadId();
  }

  @Override
  public void setHistorySource(HistorySource source) {
    store.setHistorySource(source);
  }

  @Override
  public long reserveEarliestIndex(int partition) {
    long earliestIndex = Math.max(getFirstIndex(partition), store.reserveEarliestIndex(partition));
    checkArchiveSize();
    if (hasEarlierReservation && !node.hasLevel3() && mayBeDue(partition, earliestIndex - 1)) {
      monitor.getCommittedLog(partition).recordEarliestIndex(earliestIndex);
    }
    hasEarlierReservation = true;
    return earliestIndex;
  }

  /** Runs before every call that can release a file that is pinned, and so shrink the archive. */
  private void checkArchiveSize() {
    long limitBytes = cluster.getSpec().nodeSettings.retentionBytes;
    if (hasEarlierReservation && limitBytes > 0 && archiveBytes.getAsLong() > limitBytes) {
      checkpointedIndexes.forEach(
          (partition, index) -> oversizedIndexes.merge(partition, index, Math::max));
    }
  }

  /** Judges by the disk and by true time, less 1% for drift, and not by the store's answer. */
  private boolean mayBeDue(int partition, long index) {
    CommittedLog log = monitor.getCommittedLog(partition);
    LogRecord record = log.findRecord(index);
    if (record == null) {
      record = monitor.getSiteRecords(partition).get(index);
    }
    if (record != null && record.getKind() == LogRecord.Kind.EPOCH_START) {
      // It has no change, and its time can precede the one that its primary then adopts (R11).
      return mayBeDue(partition, record.getPreviousIndex());
    }
    NodeSettings settings = cluster.getSpec().nodeSettings;
    return record != null
        && (index <= oversizedIndexes.getOrDefault(partition, 0L)
            || cluster.getNanos() - log.getCreationNanos(record)
                >= settings.retention.toNanos() / 100 * 99);
  }

  @Override
  public long getFirstIntactIndex(int partition) {
    return store.getFirstIntactIndex(partition);
  }

  @Override
  public long getLastIntactIndex(int partition, long maxIndex) {
    return store.getLastIntactIndex(partition, maxIndex);
  }

  @Override
  public long getFirstIndex(int partition) {
    long firstIndex = store.getFirstIndex(partition);
    monitor.getCommittedLog(partition).recordFirstRetainedIndex(firstIndex, node.hasLevel3());
    LogMirror log = node.getLog(partition);
    log.setDroppedIndex(Math.max(log.getDroppedIndex(), firstIndex - 1));
    return firstIndex;
  }

  @Override
  public long countRecords(int partition, long afterIndex, long toIndex) {
    return store.countRecords(partition, afterIndex, toIndex);
  }

  @Override
  public void saveLostRecords(
      int partition, LogPosition lastPosition, List<LogRecord> records, Runnable onDurable) {
    store.saveLostRecords(
        partition,
        lastPosition,
        records,
        () -> {
          node.getLog(partition).markSaved(records);
          onDurable.run();
        });
  }

  @Override
  public int getLostRecordFileCount() {
    return store.getLostRecordFileCount();
  }

  @Override
  public Duration getAgeBound(int partition, long index) {
    return store.getAgeBound(partition, index);
  }

  @Override
  public Duration getMissingHistoryAge(int partition) {
    return store.getMissingHistoryAge(partition);
  }

  @Override
  public Duration estimateRetention() {
    return store.estimateRetention();
  }

  @Override
  public List<RecoveredLog> getRecoveredLogs() {
    return store.getRecoveredLogs();
  }

  @Override
  public void saveClockSample(int partition, ClockSample sample) {
    store.saveClockSample(partition, sample);
  }

  @Override
  public void markCheckpointed(int partition, long index) {
    checkpointedIndexes.put(partition, index);
    checkArchiveSize();
    store.markCheckpointed(partition, index);
  }

  @Override
  public void holdRecords(int partition, long afterIndex) {
    checkArchiveSize();
    store.holdRecords(partition, afterIndex);
  }

  /** Returns whether flushed state covers each partition up to its entry in {@code indexes}. */
  boolean isCheckpointed(Map<Integer, Long> indexes) {
    return indexes.entrySet().stream()
        .allMatch(
            entry -> checkpointedIndexes.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }

  @Override
  public void prependHistory(int partition, List<LogRecord> records, Consumer<Boolean> callback) {
    store.prependHistory(
        partition,
        records,
        stored -> {
          if (stored) {
            node.getLog(partition).setDroppedIndex(0);
          }
          callback.accept(stored);
        });
  }

  @Override
  public boolean needsCheckpoint() {
    return store.needsCheckpoint();
  }

  @Override
  public List<Integer> takeDamagedPartitions() {
    return store.takeDamagedPartitions();
  }

  @Override
  public DiskUsage getDiskUsage() {
    return store.getDiskUsage();
  }

  @Override
  public boolean isNearlyFull() {
    return store.isNearlyFull();
  }

  @Override
  public boolean isReserveLow() {
    return store.isReserveLow();
  }

  @Override
  public boolean mayLackHistory(int partition) {
    return store.mayLackHistory(partition);
  }

  @Override
  public boolean hasCapacityForHistory() {
    return store.hasCapacityForHistory();
  }

  @Override
  public void saveMapVersion(long mapVersion, long leaderId) {
    store.saveMapVersion(mapVersion, leaderId);
  }

  @Override
  public long getMapVersion() {
    return store.getMapVersion();
  }

  @Override
  public long getMapLeaderId() {
    return store.getMapLeaderId();
  }

  @Override
  public StoreCounter getSyncedCounter() {
    return store.getSyncedCounter();
  }

  @Override
  public void startIncarnation(long incarnation) {
    node.recordIncarnationStart(incarnation);
    store.startIncarnation(incarnation);
  }

  @Override
  public void requestSync(Runnable onDurable) {
    store.requestSync(onDurable);
  }

  private Consumer<List<LogRecord>> createReadObserver(int partition) {
    return records -> {
      LogMirror log = node.getLog(partition);
      for (LogRecord record : records) {
        if (log.findRecord(record.getIndex()) == null) {
          log.addRecord(record);
        }
        if (record.getIndex() <= log.getCommitIndex()) {
          monitor.reportCommittedRecord(node, partition, record);
        }
      }
    };
  }
}
