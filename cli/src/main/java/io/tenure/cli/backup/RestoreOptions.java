package io.tenure.cli.backup;

import io.tenure.core.manager.ClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options with which a new cluster is prepared for {@code tenure restore}. Use it as a
 * {@code @Mixin}.
 */
public final class RestoreOptions {
  @Option(
      names = "--for-restore",
      paramLabel = "DIR",
      description =
          "Start versions and fencing tokens above those of the cluster that this backup came"
              + " from.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--holders-stopped",
      description =
          "Confirm that the old cluster's lock holders are stopped. Otherwise a cluster for a"
              + " restore grants no lock for an hour.")
  boolean holdersStopped;

  public ClusterSettings createSettings(int partitionCount, int nodeCount, int scatterWidth)
      throws IOException {
    long baseIndex =
        backupDirectory == null
            ? 0
            : Chain.readChains(backupDirectory).stream()
                .mapToLong(chain -> chain.selectBaseIndex(Instant.now()))
                .max()
                .orElseThrow();
    return new ClusterSettings(partitionCount, nodeCount, scatterWidth, baseIndex, holdersStopped);
  }
}
