package io.tenure.cli.backup;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.ClientArguments;
import io.tenure.protocol.map.PartitionConfig;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/** Finds the log indexes above which a cluster's partitions continue. */
final class BaseIndexes {
  private BaseIndexes() {}

  static LongSummaryStatistics fetchBaseIndexes(
      ClientArguments arguments, ToLongFunction<PartitionConfig> indexGetter)
      throws IOException, InterruptedException {
    try (AdminClient admin = AdminClient.connect(arguments)) {
      List<PartitionConfig> configs = admin.fetchMap().createUpdate(0).configs();
      if (configs.isEmpty()) {
        throw new IOException(
            "the cluster has no partitions yet, because too few nodes have started");
      }
      return configs.stream().mapToLong(indexGetter).summaryStatistics();
    }
  }
}
