package io.tenure.verification.simulator.invariant;

import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * R23: apart from a trim, no snapshot deletes a committed record at or above the floor, and no
 * deletion of a replica takes the last copy of one. A deletion counts from its confirmation, so the
 * other copy must have existed at some time since the node could ask for that.
 */
public final class HistoryIsKept extends Invariant {
  /** A running node reports its bounds more often than this. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Replica(SimulatedNode node, int partition) {}

  /** When each replica last reported each durable first index. */
  private final Map<Replica, Map<Long, Long>> reportNanosByFirstIndex = new HashMap<>();

  /** When each replica last started, was evicted or was unassigned. */
  private final Map<Replica, Long> earliestRequestNanos = new HashMap<>();

  HistoryIsKept(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    if (previous == null) {
      return;
    }
    for (int nodeId : previous.assigned()) {
      if (!config.assigned().contains(nodeId)
          || (previous.findInSync(nodeId) != null && config.findInSync(nodeId) == null)) {
        earliestRequestNanos.put(
            new Replica(cluster.getNode(nodeId), config.partition()), cluster.getNanos());
      }
    }
  }

  @Override
  public void onLogReplaced(SimulatedNode node, int partition) {
    if (node.findReplicas() == null) {
      earliestRequestNanos.put(new Replica(node, partition), cluster.getNanos());
    }
  }

  @Override
  public void onHistoryBounds(
      SimulatedNode node, int partition, HistoryBounds bounds, boolean trimDue) {
    if (bounds.durable()
        && node.findReplicas() != null
        && cluster.getConfig(partition).findInSync(node.getNodeId()) != null
        && node.getLog(partition).getLastIndex() > 0) {
      reportNanosByFirstIndex
          .computeIfAbsent(new Replica(node, partition), _ -> new HashMap<>())
          .put(bounds.firstIndex(), cluster.getNanos());
    }
  }

  @Override
  public void onLogReset(
      SimulatedNode node,
      int partition,
      long commitIndex,
      long baseIndex,
      HistoryBounds before,
      HistoryBounds after) {
    CommittedLog log = cluster.getCommittedLog(partition);
    long index = Math.max(log.getHighestExpiredIndex() + 1, before.intactIndex());
    if (!node.hasLevel3() || index > commitIndex || log.hasLostRecords()) {
      return;
    }
    if (log.getRecordsFrom(index).stream().limit(1).anyMatch(node.getLog(partition)::isSaved)) {
      return; // The record has moved to a file of lost records (R7).
    }
    if (isSavedLostTail(node, partition, index, commitIndex)) {
      return;
    }
    if (node.findReplicas() == null && node.hasStateOfAnotherTime()) {
      // The fault has destroyed the replica: its log does not lead to its state.
      return;
    }
    if (after.trimIndex() > commitIndex && node.wasSpaceLimited()) {
      cluster.getCoverage().increment("history.replicas_trimmed");
    } else if (baseIndex > 0 && before.durable()) {
      cluster.getCoverage().increment("history.kept_at_snapshot");
      checkCondition(
          after.intactIndex() <= index,
          "a snapshot of partition %d deletes the records from index %d on %s",
          partition,
          index,
          node);
    } else if (baseIndex == 0) {
      checkCondition(
          hasOtherCopy(new Replica(node, partition), index),
          "%s deletes the last copy of index %d of partition %d",
          node,
          index,
          partition);
    }
  }

  /**
   * Returns whether a forced promotion has lost every record from {@code fromIndex} to {@code
   * toIndex}, and {@code node} has saved the first change among them, if there is one (S10).
   */
  private boolean isSavedLostTail(SimulatedNode node, int partition, long fromIndex, long toIndex) {
    Collection<LogRecord> siteRecords =
        cluster.getMonitor().getSiteRecords(partition).subMap(fromIndex, toIndex + 1).values();
    return !siteRecords.isEmpty()
        && cluster.getCommittedLog(partition).getRecordsFrom(fromIndex).stream()
            .limit(1)
            .allMatch(record -> record.getIndex() > toIndex)
        && siteRecords.stream()
            .filter(record -> record.getKind() == LogRecord.Kind.EFFECTS)
            .limit(1)
            .allMatch(node.getLog(partition)::isSaved);
  }

  private boolean hasOtherCopy(Replica deleted, long index) {
    long sinceNanos = earliestRequestNanos.getOrDefault(deleted, 0L) - REPORT_INTERVAL_NANOS;
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(deleted.node))
        .map(node -> reportNanosByFirstIndex.get(new Replica(node, deleted.partition)))
        .anyMatch(
            reports ->
                reports != null
                    && reports.entrySet().stream()
                        .anyMatch(
                            report -> report.getKey() <= index && report.getValue() >= sinceNanos));
  }
}
