package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A safety property. It is checked incrementally, at each observation that could violate it. */
public abstract class Invariant implements ClusterObserver {
  /** The bound of the fault model on every clock's drift. */
  public static final double MAX_CLOCK_DRIFT = 0.001;

  protected final SimulatedCluster cluster;

  protected Invariant(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Creates the invariants that need no knowledge of the workload. */
  public static List<Invariant> createServerInvariants(SimulatedCluster cluster) {
    return List.of(
        new ManagersAgree(cluster),
        new ConfigurationsFollowRules(cluster),
        new CommittedRecordsAgree(cluster),
        new CommittedRecordsAreNeverTruncated(cluster),
        new CommitsAreDurable(cluster),
        new RequestsTakeEffectOnce(cluster),
        new IntentsFollowDecisions(cluster),
        new GrantsAreExclusive(cluster),
        new SharesFitCapacity(cluster),
        new LeasesExpireOnTime(cluster),
        new AgesAreLowerBounds(cluster),
        new DeadlinesFollowAges(cluster),
        new HistoryIsKept(cluster),
        new MovesFitDisks(cluster),
        new HistoryFloorIsJustified(cluster),
        new ScrubsFindNoMismatch(cluster));
  }

  /** Creates those that hold for the committed logs of a pair of sites. */
  public static List<Invariant> createLogInvariants(SimulatedCluster cluster) {
    return List.of(
        new CommittedRecordsAgree(cluster),
        new RequestsTakeEffectOnce(cluster),
        new IntentsFollowDecisions(cluster),
        new GrantsAreExclusive(cluster),
        new SharesFitCapacity(cluster),
        new AgesAreLowerBounds(cluster));
  }

  /** Creates those that hold within each site of a pair, whatever its role. */
  public static List<Invariant> createSiteInvariants(SimulatedCluster site) {
    return List.of(
        new ManagersAgree(site),
        new ConfigurationsFollowRules(site),
        new CommittedRecordsAreNeverTruncated(site),
        new SiteCommitsAreDurable(site),
        new HistoryIsKept(site),
        new MovesFitDisks(site),
        new HistoryFloorIsJustified(site),
        new ScrubsFindNoMismatch(site));
  }

  /** Fails the run, under this class's name, unless {@code condition} holds. */
  @SuppressWarnings("AnnotateFormatMethod")
  protected final void checkCondition(
      boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      cluster.reportFailure(
          new AssertionError(
              "%s: %s (seed %d)"
                  .formatted(
                      getClass().getSimpleName(),
                      format.formatted(arguments),
                      cluster.getSimulation().getSeed())));
    }
  }

  /**
   * Returns whether a forced recovery has given up the history that {@code record} belongs to
   * (R15).
   */
  protected final boolean isFromEarlierGeneration(int partition, LogRecord record) {
    return record.getIndex() <= cluster.getConfig(partition).generationIndex();
  }

  /**
   * Returns whether any partition has given up committed records, and so parts of transactions
   * (T12).
   */
  protected final boolean hasLostHistory() {
    return IntStream.range(0, cluster.getSpec().partitionCount)
        .anyMatch(
            partition ->
                cluster.getCommittedLog(partition).hasLostRecords()
                    || cluster.getConfig(partition).forciblyRecovered());
  }
}
