package io.tenure.verification.simulator.invariant;

import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SitePair;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P1 and S1 within one site of a pair, for the records that its own replicas have committed. The
 * other site's promotion or recovery can end that obligation.
 */
final class SiteCommitsAreDurable extends CommitsAreDurable {
  private final Map<Integer, LogRecord> lastRecordsByPartition = new HashMap<>();
  private final Map<Integer, Long> snapshotIndexesByPartition = new HashMap<>();

  SiteCommitsAreDurable(SimulatedCluster site) {
    super(site);
  }

  @Override
  public void onSiteCommitted(
      SimulatedNode node, int partition, long index, @Nullable LogRecord record) {
    LogRecord last = lastRecordsByPartition.get(partition);
    // A standby's primary installs a snapshot without its secondaries, and has not committed it by
    // R1.
    if (record != null
        && index > snapshotIndexesByPartition.getOrDefault(partition, 0L)
        && (last == null || index > last.getIndex())) {
      lastRecordsByPartition.put(partition, record);
      checkPartition(partition);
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
    snapshotIndexesByPartition.merge(partition, baseIndex, Math::max);
  }

  /** A standby that has lost every copy starts again from the active site's. */
  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    if (previous != null
        && SitePair.getState(cluster).isStandby()
        && previous.inSync().stream().allMatch(this::hasLostData)) {
      lastRecordsByPartition.remove(config.partition());
    }
    super.onConfigChanged(previous, config);
  }

  @Override
  @Nullable LogRecord findLastRecord(int partition) {
    LogRecord record = lastRecordsByPartition.get(partition);
    return record != null
            && record.equals(cluster.getCommittedLog(partition).findRecord(record.getIndex()))
        ? record
        : null;
  }
}
