package io.tenure.core.log;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.ProgressTimer;
import io.tenure.core.admission.MemoryPool;
import io.tenure.core.state.StateService;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A node's replica logs. It passes the shared journal's syncs to them, and measures the journal.
 */
public final class ReplicaLogs {
  private static final long LATENCY_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final ApplyQueue applyQueue;

  private final NodeContext node;
  private final LogStore store;
  private final StateService states;
  private final Map<Integer, ReplicaLog> logsByPartition = new TreeMap<>();
  private final UnsyncedRecords unsyncedRecords = new UnsyncedRecords();
  private final List<ReplicaLog> syncedLogs = new ArrayList<>();
  private long appliedBytes;
  private long syncStartNanos;
  private long averageSyncNanos;

  public ReplicaLogs(NodeContext node, LogStore store, StateService states) {
    this.node = node;
    this.store = store;
    this.states = states;
    this.applyQueue = new ApplyQueue(node.loop());
    store.setSyncListener(this::handleSync);
  }

  public LogStore getStore() {
    return store;
  }

  public StateService getStates() {
    return states;
  }

  /** Returns the partition's log, which is empty if this node has no replica. */
  public ReplicaLog getLog(int partition) {
    return logsByPartition.computeIfAbsent(
        partition,
        _ -> new ReplicaLog(partition, this, store, states.getPartitionState(partition)));
  }

  public List<ReplicaLog> listLogs() {
    return List.copyOf(logsByPartition.values());
  }

  public int getLogCount() {
    return logsByPartition.size();
  }

  public long getUnsyncedBytes() {
    return unsyncedRecords.getByteCount();
  }

  /** Returns an id of the oldest record that awaits its sync, or {@link ProgressTimer#IDLE}. */
  public long getOldestUnsyncedId() {
    return unsyncedRecords.isEmpty() ? ProgressTimer.IDLE : unsyncedRecords.getFirstSequence() + 1;
  }

  /** Returns the size of all records that this process has applied. */
  public long getAppliedBytes() {
    return appliedBytes;
  }

  /**
   * Returns the recent duration of a sync, counting the one in progress, or 0 if the journal is
   * idle.
   */
  public long getSyncLatencyNanos(long nowNanos) {
    long elapsedNanos = nowNanos - syncStartNanos;
    if (unsyncedRecords.isEmpty()) {
      return elapsedNanos > LATENCY_EXPIRY_NANOS ? 0 : averageSyncNanos;
    }
    return Math.max(averageSyncNanos, elapsedNanos);
  }

  /** Applies the records that secondaries have deferred, if no sync has. */
  public void handleTick(long nowNanos) {
    applyQueue.checkDueLogs(nowNanos);
  }

  long getNanos() {
    return node.loop().getNanos();
  }

  MemoryPool getRetainedMemory() {
    return node.admission().memory().getRetained();
  }

  void countAppliedBytes(int byteCount) {
    appliedBytes += byteCount;
  }

  void trackSync(ReplicaLog log, LogRecord record, long sequence) {
    if (unsyncedRecords.isEmpty()) {
      // An expired average must not return: one sync that hung would dominate it for many more.
      averageSyncNanos = getSyncLatencyNanos(node.loop().getNanos());
      syncStartNanos = node.loop().getNanos();
    }
    unsyncedRecords.addRecord(log, record, sequence);
    node.counters().increment(Counters.Event.RECORDS_APPENDED);
    node.counters().add(Counters.Event.BYTES_APPENDED, record.getSize());
  }

  private void handleSync(long syncedSequence) {
    node.counters().increment(Counters.Event.JOURNAL_SYNCS);
    if (!hasSyncedRecord(syncedSequence)) {
      return;
    }
    long nowNanos = node.loop().getNanos();
    node.counters().recordLatency(Counters.Latency.JOURNAL_SYNC, nowNanos - syncStartNanos);
    averageSyncNanos +=
        (nowNanos - syncStartNanos - averageSyncNanos) / (averageSyncNanos == 0 ? 1 : 4);
    syncStartNanos = nowNanos;
    while (hasSyncedRecord(syncedSequence)) {
      ReplicaLog log = unsyncedRecords.getFirstLog();
      if (log.markSynced(unsyncedRecords.getFirstRecord(), unsyncedRecords.getFirstIndex())) {
        syncedLogs.add(log);
      }
      unsyncedRecords.removeFirst();
    }
    syncedLogs.forEach(ReplicaLog::reportSync);
    syncedLogs.clear();
    applyQueue.checkDueLogs(nowNanos);
  }

  private boolean hasSyncedRecord(long syncedSequence) {
    return !unsyncedRecords.isEmpty() && unsyncedRecords.getFirstSequence() <= syncedSequence;
  }
}
