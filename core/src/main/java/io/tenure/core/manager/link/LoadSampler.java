package io.tenure.core.manager.link;

import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.proto.LoadReport;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reports the request rates of a node's primaries, and which of its replicas are damaged. */
final class LoadSampler {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private Map<Integer, Long> countsByPartition = new HashMap<>();
  private long lastSampleNanos;

  boolean isSampleDue(long nowNanos) {
    return nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS;
  }

  /**
   * Returns the rates of the partitions whose primary was {@code self} at this sample and at the
   * previous one.
   */
  LoadReport takeSample(long nowNanos, Member self, ClusterMap map, ManagerLink.Listener listener) {
    LoadReport.Builder report =
        LoadReport.newBuilder().setLostRecordFileCount(listener.getLostRecordFileCount());
    Map<Integer, Long> newCounts = new HashMap<>();
    for (int partition = 0; partition < map.getPartitionCount(); partition++) {
      PartitionConfig config = map.findConfig(partition);
      if (config == null || !config.assigned().contains(self.nodeId())) {
        continue;
      }
      if (listener.isStateDamaged(partition)) {
        report.addDamagedPartitions(partition);
      }
      if (!config.primary().equals(self)) {
        continue;
      }
      long count = listener.getRequestCount(partition);
      newCounts.put(partition, count);
      Long previousCount = countsByPartition.get(partition);
      if (previousCount != null && previousCount <= count) {
        report.addEntries(
            LoadReport.Entry.newBuilder()
                .setPartition(partition)
                .setRequestsPerSecond(
                    (float) ((count - previousCount) * 1e9 / (nowNanos - lastSampleNanos))));
      }
    }
    countsByPartition = newCounts;
    lastSampleNanos = nowNanos;
    return report.build();
  }
}
