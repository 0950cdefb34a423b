package io.tenure.verification.simulator;

import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.protocol.map.ClusterMode;

/** The size and settings of a {@link SimulatedCluster}. Not modified after the cluster starts. */
public final class ClusterSpec {
  public int nodeCount = 3;
  public int managerCount = 3;
  public int gatewayCount;
  public long gatewayMemoryBytes = 1L << 30;
  public int partitionCount = 1;
  public int scatterWidth = ClusterSettings.DEFAULT_SCATTER_WIDTH;

  /** The level at which the cluster is created. See {@link SimulatedOperator#finalizeUpgrade}. */
  public int featureLevel = ClusterMode.MAX_FEATURE_LEVEL;

  /** The index above which the logs start. It is positive in a restored cluster. */
  public long baseIndex;

  /**
   * The number of hosts over which the first nodes are spread, or 0 for a host per node. The nodes
   * of a host share a process; each still has its own disk, clock and address.
   */
  public int hostCount;

  /** The number of zones over which nodes are spread, or 0 for none. */
  public int zoneCount;

  /** The number of Raft entries between a manager's snapshots. */
  public int managerSnapshotInterval = 64;

  /** The probability that a read or write of the state store takes as long as a sync. */
  public double slowStateProbability;

  public final NodeSettings nodeSettings = new NodeSettings();
  public final ManagerSettings managerSettings = new ManagerSettings();

  /** Creates the default spec: production timeouts, with sizes that suit files in memory. */
  public ClusterSpec() {
    nodeSettings.journalSegmentBytes = 16 << 10;
    // The default depends on the heap size, which would make a seed depend on the JVM.
    nodeSettings.rowCacheBytes = 1 << 20;
    nodeSettings.callerMemoryBytes = 384 << 20;
  }
}
