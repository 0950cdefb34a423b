package io.tenure.verification.simulator.invariant;

import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * R23: the floor passes a change only after every member has lacked it, and only for its age, for
 * the trims of two nodes, or on an operator's word. The checks of readers rely on the floor.
 */
public final class HistoryFloorIsJustified extends Invariant {
  private record Replica(SimulatedNode node, int partition) {}

  private final Map<Replica, Long> highestStartIndexes = new HashMap<>();
  private final Map<Replica, Long> highestTrimIndexes = new HashMap<>();

  HistoryFloorIsJustified(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onHistoryBounds(
      SimulatedNode node, int partition, HistoryBounds bounds, boolean trimDue) {
    Replica replica = new Replica(node, partition);
    highestStartIndexes.merge(
        replica, trimDue ? bounds.getStartIndex() : bounds.firstIndex(), Math::max);
    if (trimDue) {
      highestTrimIndexes.merge(replica, bounds.trimIndex(), Math::max);
    }
  }

  @Override
  public void onAppended(SimulatedNode node, int partition, LogRecord record) {
    long floorIndex = record.findHistoryFloor();
    PartitionConfig config = floorIndex == 0 ? null : node.findKnownConfig(partition);
    if (config == null
        || config.primaryEpoch() != record.getPrimaryEpoch()
        || config.primary().nodeId() != node.getNodeId()) {
      return;
    }
    CommittedLog log = cluster.getCommittedLog(partition);
    LogRecord passed = log.findLastChangeRecord(log.getFloorIndex(), floorIndex);
    if (passed == null) {
      return;
    }
    for (Member member : config.inSync()) {
      SimulatedNode holder = cluster.getNode(member.nodeId());
      checkCondition(
          highestStartIndexes.getOrDefault(new Replica(holder, partition), 0L) > passed.getIndex(),
          "floor %d of partition %d passes %s, which the member %s keeps",
          floorIndex,
          partition,
          passed,
          holder);
    }
    checkCondition(
        isOlderThanRetention(log, passed)
            || countTrims(partition, passed.getIndex()) >= 2
            || cluster.getOperator().hasDeclaredHistoryLost(partition)
            || (cluster.getSpec().featureLevel < 3
                && node.getState(partition).getHistoryFloor() == 0),
        "floor %d of partition %d passes %s without a reason",
        floorIndex,
        partition,
        passed);
  }

  /** Judges by true time, less 1% for drift. */
  private boolean isOlderThanRetention(CommittedLog log, LogRecord record) {
    return cluster.getNanos() - log.getCreationNanos(record)
        >= cluster.getSpec().nodeSettings.retention.toNanos() / 100 * 99;
  }

  private long countTrims(int partition, long index) {
    return cluster.getNodes().stream()
        .filter(node -> highestTrimIndexes.getOrDefault(new Replica(node, partition), 0L) > index)
        .count();
  }
}
