package io.tenure.core.rebuild;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.core.store.DiskUsage;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.ReplicaSize;
import java.util.List;
import java.util.function.IntPredicate;

/** Measures a node's capacity and its replicas, by which the manager leader places them. */
public final class SpaceReports {
  /** Stands for the records that the archive does not hold yet. */
  private static final long MIN_RECORD_BYTES = 128;

  private SpaceReports() {}

  public static SpaceReport createReport(
      ReplicaLogs logs, MemoryPool memory, IntPredicate isPrimary) {
    LogStore store = logs.getStore();
    DiskUsage usage = store.getDiskUsage();
    List<ReplicaLog> replicas = logs.listLogs();
    long recordCount = replicas.stream().mapToLong(log -> countRecords(store, log)).sum();
    long recordBytes = Math.max(MIN_RECORD_BYTES, usage.historyBytes() / Math.max(1, recordCount));
    long usedBytes = usage.reclaimableBytes();
    SpaceReport.Builder report = SpaceReport.newBuilder();
    for (ReplicaLog log : replicas) {
      usedBytes += log.getState().estimateStoredBytes();
      if (isPrimary.test(log.getPartition())) {
        ReplicaSize size = log.getState().estimateSize();
        report
            .addReplicasBuilder()
            .setPartition(log.getPartition())
            .setDiskBytes(size.diskBytes())
            .setHeapBytes(size.heapBytes())
            .setHistoryBytes(recordBytes * countRecords(store, log));
      }
    }
    return report
        .setVolumeId(usage.volumeId())
        .setUsedBytes(usedBytes)
        .setSpareBytes(usage.spareBytes())
        .setReserveBytes(usage.reserveBytes())
        .setHeapBytes(memory.getCapacityBytes() / 4 * 3)
        .build();
  }

  private static long countRecords(LogStore store, ReplicaLog log) {
    int partition = log.getPartition();
    return store.countRecords(partition, store.getFirstIndex(partition) - 1, log.getLastIndex());
  }
}
