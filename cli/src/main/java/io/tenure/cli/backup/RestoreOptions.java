package io.tenure.cli.backup;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * The options with which a new cluster is prepared for {@code tenure restore}. Use it as a
 * {@code @Mixin}.
 */
public final class RestoreOptions {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreOptions.class);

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

  @Option(
      names = "--ignore-backup-time",
      description = "Confirm that the backup's time is wrong, if this clock is behind it.")
  boolean ignoresBackupTime;

  private long highestBackupIndex = Long.MAX_VALUE;

  /** Throws if one of these options is set beside {@code otherOption}. */
  public void checkUnused(String otherOption) {
    if (backupDirectory != null || holdersStopped || ignoresBackupTime) {
      throw new IllegalArgumentException(
          "the options of a restore cannot be combined with " + otherOption);
    }
  }

  /** Returns the settings of a cluster that runs on this machine. */
  public ClusterSettings createSettings(int partitionCount, int nodeCount, int scatterWidth)
      throws IOException, InterruptedException {
    return createSettings(partitionCount, nodeCount, scatterWidth, () -> Duration.ZERO);
  }

  /** {@code clockOffset} tells how far the cluster's wall clock is ahead of this machine's. */
  public ClusterSettings createSettings(
      int partitionCount, int nodeCount, int scatterWidth, Supplier<Duration> clockOffset)
      throws IOException, InterruptedException {
    long baseIndex = 0;
    if (backupDirectory != null) {
      List<Chain> chains = Chain.readIntactChains(backupDirectory);
      highestBackupIndex = chains.stream().mapToLong(Chain::getHighestIndex).max().orElseThrow();
      Duration offset = clockOffset.get();
      Instant now = Instant.now().plus(offset);
      Instant startTime =
          chains.stream()
              .map(chain -> chain.selectRestoreTime(now, ignoresBackupTime))
              .max(Instant::compareTo)
              .orElseThrow();
      Duration delay = Duration.between(now, startTime);
      if (delay.toSeconds() > 0) {
        LOG.warn("Waiting {} s for the clock to pass the backup's indexes", delay.toSeconds());
      }
      Thread.sleep(delay);
      baseIndex =
          chains.stream().mapToLong(chain -> chain.selectBaseIndex(startTime)).max().orElseThrow();
    }
    return new ClusterSettings(partitionCount, nodeCount, scatterWidth, baseIndex, holdersStopped);
  }

  /**
   * Returns whether {@code storedCommand} is the bootstrap command of an earlier run with these
   * options. Its base index came from an earlier time than that of {@code settings}.
   */
  public boolean isEquivalent(ClusterSettings settings, byte[] storedCommand) {
    return ManagerMessages.parseMessage(Command.parser(), storedCommand).getChangesList().stream()
        .map(change -> change.getBootstrap().getBaseIndex())
        .filter(baseIndex -> baseIndex > highestBackupIndex)
        .map(
            baseIndex ->
                new ClusterSettings(
                    settings.partitionCount(),
                    settings.initialNodeCount(),
                    settings.scatterWidth(),
                    baseIndex,
                    settings.holdersStopped()))
        .anyMatch(stored -> Arrays.equals(stored.toBootstrapCommand(), storedCommand));
  }
}
