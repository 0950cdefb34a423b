package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.LogMirror;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P1: at every instant, each in-sync member of the newest configuration has synced every committed
 * record, unless an injected fault destroyed its data.
 */
class CommitsAreDurable extends Invariant {
  private record Membership(int partition, Member member) {}

  /**
   * R7 may promote a rolled-back replica that has received, but not synced, the records that it
   * lost. Another member has them until the epoch starts.
   */
  private final Map<Membership, Long> restartPromotionEpochs = new HashMap<>();

  CommitsAreDurable(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    checkPartition(partition);
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    Member listed = previous == null ? null : previous.findInSync(config.primary().nodeId());
    if (listed != null && !listed.equals(config.primary()) && hasLostData(listed)) {
      restartPromotionEpochs.put(
          new Membership(config.partition(), config.primary()), config.primaryEpoch());
    }
    checkPartition(config.partition());
  }

  @Override
  public void onLogReplaced(SimulatedNode node, int partition) {
    checkPartition(partition);
  }

  /** Returns the last record that every in-sync member must have, or null. */
  @Nullable LogRecord findLastRecord(int partition) {
    return cluster.getCommittedLog(partition).findLastRecord();
  }

  final void checkPartition(int partition) {
    LogRecord record = findLastRecord(partition);
    if (record == null || isFromEarlierGeneration(partition, record)) {
      return;
    }
    PartitionConfig config = cluster.getConfig(partition);
    for (Member member : config.inSync()) {
      SimulatedNode node = cluster.getNode(member.nodeId());
      LogMirror log = node.getLog(partition);
      checkCondition(
          log.isDurable(record)
              || hasLostData(member)
              || record.getPrimaryEpoch()
                  < restartPromotionEpochs.getOrDefault(new Membership(partition, member), 0L),
          "partition %d: %s is in sync at epoch %d, but its %s lacks the committed %s",
          partition,
          node,
          config.epoch(),
          log,
          record);
    }
  }

  final boolean hasLostData(Member member) {
    return cluster.getNode(member.nodeId()).hasLostData(member);
  }
}
