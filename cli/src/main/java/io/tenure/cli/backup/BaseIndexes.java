package io.tenure.cli.backup;

import io.tenure.protocol.map.PartitionConfig;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/** Finds the log indexes above which a cluster's partitions continue. */
final class BaseIndexes {
  private BaseIndexes() {}

  static LongSummaryStatistics fetchBaseIndexes(
      ClusterConnector cluster, ToLongFunction<PartitionConfig> indexGetter)
      throws IOException, InterruptedException {
    List<PartitionConfig> configs = cluster.fetchMap().createUpdate(0).configs();
    if (configs.isEmpty()) {
      throw new IOException(
          "the cluster has no partitions yet, because too few nodes have started");
    }
    return configs.stream().mapToLong(indexGetter).summaryStatistics();
  }
}
