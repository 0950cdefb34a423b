package io.tenure.core.manager;

import io.tenure.core.manager.proto.Bootstrap;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.SiteChange;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import java.util.List;
import java.util.UUID;

/**
 * The settings that are fixed when a cluster is created.
 *
 * @param initialNodeCount how many nodes must register before the first placement
 * @param scatterWidth with how many peers a node shares partitions, or 0 for no bound
 * @param baseIndex the base index of the first configurations, above 0 for a restore (R15)
 * @param holdersStopped whether the lock holders of earlier generations are known to be stopped
 */
public record ClusterSettings(
    int partitionCount,
    int initialNodeCount,
    int scatterWidth,
    long baseIndex,
    boolean holdersStopped) {
  public static final int REPLICA_COUNT = 3;

  /** A cluster that is created with one node is for development. It keeps one copy for good. */
  public static final int SINGLE_COPY_NODE_COUNT = 1;

  public static final String SINGLE_COPY_WARNING =
      "this cluster of one node keeps one copy of its data; use it for development only";

  public static final int DEFAULT_SCATTER_WIDTH = 16;
  public static final int MAX_NODES = 4096;

  /** The highest base index, which leaves a generation room in a signed 64-bit integer. */
  public static final long MAX_BASE_INDEX = 1L << 62;

  public ClusterSettings {
    Limits.checkRange("partitions", partitionCount, 1, Limits.MAX_PARTITIONS);
    if (initialNodeCount != SINGLE_COPY_NODE_COUNT) {
      Limits.checkRange("nodes", initialNodeCount, REPLICA_COUNT, MAX_NODES);
    }
    if (scatterWidth != 0) {
      Limits.checkRange(
          "scatter_width (0 for no bound)", scatterWidth, REPLICA_COUNT - 1, MAX_NODES);
    }
    Limits.checkRange("base_index", baseIndex, 0, MAX_BASE_INDEX);
  }

  /** Creates the settings of an empty cluster with the default scatter width. */
  public ClusterSettings(int partitionCount, int initialNodeCount) {
    this(partitionCount, initialNodeCount, DEFAULT_SCATTER_WIDTH, 0, false);
  }

  /** Returns the replicas per partition of a cluster created with {@code initialNodeCount}. */
  public static int getReplicaCount(int initialNodeCount) {
    return initialNodeCount == SINGLE_COPY_NODE_COUNT ? 1 : REPLICA_COUNT;
  }

  /** Returns how many of {@code nodeCount} running nodes may be set aside as slow or unstable. */
  public static int getOutlierLimit(int nodeCount) {
    return Math.ceilDiv(nodeCount, 10);
  }

  /** Returns the first command of the manager group's log. */
  public byte[] toBootstrapCommand() {
    return toBootstrapCommand(ClusterMode.MAX_FEATURE_LEVEL);
  }

  /** With a {@code featureLevel} of 0, returns the command that release 0.2.0 wrote. */
  public byte[] toBootstrapCommand(int featureLevel) {
    return createBootstrapCommand(featureLevel).build().toByteArray();
  }

  /**
   * Returns the first command of a standby, whose partition count and base index must be the active
   * site's. It attaches itself.
   *
   * @param siteId a random number other than 0
   * @param activeEndpoints nodes of the active site
   */
  public byte[] toStandbyBootstrapCommand(
      UUID clusterId, long siteId, long activeTerm, List<Address> activeEndpoints) {
    SiteRecord.Builder site =
        SiteRecord.newBuilder()
            .setVersion(1)
            .setRole(SiteRoleCode.SITE_STANDBY)
            .setAttachment(SiteRecord.Attachment.ATTACHING)
            .setTerm(activeTerm + 1)
            .setSealId(SiteState.getFirstNumber(activeTerm + 1))
            .setClusterId(clusterId.toString())
            .setSiteId(siteId)
            .addAllPeerEndpoints(activeEndpoints.stream().map(Address::toString).toList());
    return createBootstrapCommand(ClusterMode.MAX_FEATURE_LEVEL)
        .addChanges(Change.newBuilder().setSite(SiteChange.newBuilder().setRecord(site)))
        .build()
        .toByteArray();
  }

  private Command.Builder createBootstrapCommand(int featureLevel) {
    Bootstrap.Builder bootstrap =
        Bootstrap.newBuilder()
            .setPartitionCount(partitionCount)
            .setInitialNodeCount(initialNodeCount)
            .setScatterWidth(scatterWidth)
            .setBaseIndex(baseIndex)
            .setHoldersStopped(holdersStopped)
            .setAwaitsRestore(baseIndex > 0)
            .setFollowsClockIndex(baseIndex > 0);
    Command.Builder command =
        Command.newBuilder().addChanges(Change.newBuilder().setBootstrap(bootstrap));
    if (featureLevel > 0) {
      command.addChanges(Change.newBuilder().setInitialFeatureLevel(featureLevel));
    }
    return command;
  }
}
