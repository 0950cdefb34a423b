package io.tenure.protocol.map;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mutable copy of the cluster's nodes and partition configurations. Not thread-safe. */
public final class ClusterMap {
  private final Map<Integer, NodeInfo> nodesById = new HashMap<>();
  private final Map<Integer, NodeInfo> sortedNodes = new TreeMap<>();
  private final Map<Integer, Long> nodeVersions = new HashMap<>();
  private final @Nullable PartitionConfig[] configs;
  private final long[] configVersions;
  private long version;
  private ClusterMode mode = ClusterMode.SERVING;

  public ClusterMap(int partitionCount) {
    configs = new PartitionConfig[partitionCount];
    configVersions = new long[partitionCount];
  }

  public long getVersion() {
    return version;
  }

  public ClusterMode getMode() {
    return mode;
  }

  public int getPartitionCount() {
    return configs.length;
  }

  /**
   * Returns the configuration, or null until enough nodes have registered for the first placement.
   */
  public @Nullable PartitionConfig findConfig(int partition) {
    return configs[partition];
  }

  public @Nullable NodeInfo findNode(int nodeId) {
    return nodesById.get(nodeId);
  }

  /** Returns a node that a configuration of this map names. */
  public NodeInfo getNode(int nodeId) {
    return Objects.requireNonNull(nodesById.get(nodeId), () -> "map has no node " + nodeId);
  }

  /** Returns the nodes in order of id. */
  public Collection<NodeInfo> getNodes() {
    return Collections.unmodifiableCollection(sortedNodes.values());
  }

  /** Returns whether every partition has running in-sync members on at least two hosts. */
  public boolean isEveryPartitionReplicated() {
    for (PartitionConfig config : configs) {
      if (config == null
          || countHosts(config.inSync().stream().filter(this::isRunning).toList())
              < PartitionConfig.MIN_IN_SYNC) {
        return false;
      }
    }
    return true;
  }

  public long countHosts(List<Member> members) {
    return members.stream().map(member -> getNode(member.nodeId()).host()).distinct().count();
  }

  /** Returns whether {@code member} is the current incarnation of a node that is up. */
  public boolean isRunning(Member member) {
    NodeInfo node = getNode(member.nodeId());
    return node.up() && node.incarnation() == member.incarnation();
  }

  /** Applies {@code update} and returns true, unless it is not newer or would leave a gap. */
  public boolean applyUpdate(MapUpdate update) {
    if (update.version() <= version || update.baseVersion() > version) {
      return false;
    }
    if (update.baseVersion() == 0) {
      nodesById.clear(); // The other site's map has other nodes.
      sortedNodes.clear();
    }
    version = update.version();
    mode = update.mode();
    for (NodeInfo node : update.nodes()) {
      nodesById.put(node.id(), node);
      sortedNodes.put(node.id(), node);
      nodeVersions.put(node.id(), version);
    }
    for (PartitionConfig config : update.configs()) {
      configs[config.partition()] = config;
      configVersions[config.partition()] = version;
    }
    return true;
  }

  /** Returns the update that brings a map at {@code knownVersion} to this one. */
  public MapUpdate createUpdate(long knownVersion) {
    long baseVersion = selectBaseVersion(knownVersion);
    List<PartitionConfig> changedConfigs = new ArrayList<>();
    for (int partition = 0; partition < configs.length; partition++) {
      PartitionConfig config = configs[partition];
      if (configVersions[partition] > baseVersion && config != null) {
        changedConfigs.add(config);
      }
    }
    return new MapUpdate(
        baseVersion, version, configs.length, listChangedNodes(baseVersion), changedConfigs, mode);
  }

  /** Returns the version that last changed the partition's configuration, or 0 if it has none. */
  public long getConfigVersion(int partition) {
    return configVersions[partition];
  }

  /** A version of an earlier term may be the other site's, so its update is the whole map. */
  long selectBaseVersion(long knownVersion) {
    return knownVersion > SiteState.getFirstNumber(SiteState.getTermOf(version)) ? knownVersion : 0;
  }

  List<NodeInfo> listChangedNodes(long baseVersion) {
    List<NodeInfo> changedNodes = new ArrayList<>();
    for (NodeInfo node : sortedNodes.values()) {
      if (nodeVersions.getOrDefault(node.id(), version) > baseVersion) {
        changedNodes.add(node);
      }
    }
    return changedNodes;
  }
}
