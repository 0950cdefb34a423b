package io.tenure.client.internal.route;

import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteUpdate;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of the cluster map that routing needs, in 12 bytes per partition. Use it on the event
 * loop only.
 */
public final class RouteTable {
  private static final int NODE_BITS = 20;
  private static final int SECONDARY_COUNT = 2;

  /** The primary epoch above {@link #NODE_BITS} bits of the primary's id plus one. */
  private final long[] primaries;

  /** Ids plus one, or zero. */
  private final char[] secondaries;

  private @Nullable Address[] addresses = new Address[0];

  /** By node id, the incarnation that had the stored address. */
  private int[] addressIncarnations = new int[0];

  /** The nodes that a redirect has shown in a later incarnation, which may have another address. */
  private final BitSet restartedNodeIds = new BitSet(0);

  private final BitSet downNodeIds = new BitSet(0);

  private long version;
  private List<Address> standbyEndpoints = List.of();

  /** Has only the partitions that have had a forced recovery. */
  private final Map<Integer, Long> recoveryIndexes = new HashMap<>();

  public RouteTable(int partitionCount) {
    primaries = new long[partitionCount];
    secondaries = new char[partitionCount * SECONDARY_COUNT];
  }

  public int getPartitionCount() {
    return primaries.length;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the term of the site that these routes lead to. */
  public long getTerm() {
    return SiteState.getTermOf(version);
  }

  /** Returns whether {@code config} may be the other site's, so that it needs that site's map. */
  public boolean isOfLaterTerm(PartitionConfig config) {
    return SiteState.getTermOf(config.primaryEpoch()) > getTerm();
  }

  List<Address> getStandbyEndpoints() {
    return standbyEndpoints;
  }

  /**
   * Returns the primary's node id, or {@link PartitionConfig#NO_NODE} before the first placement.
   */
  public int getPrimary(int partition) {
    return (int) (primaries[partition] & ((1 << NODE_BITS) - 1)) - 1;
  }

  public long getPrimaryEpoch(int partition) {
    return primaries[partition] >>> NODE_BITS;
  }

  /**
   * Returns the index after which the partition's last forced recovery continued, or 0. It is
   * current as of the last response from the partition's primary.
   */
  public long getForcedRecoveryIndex(int partition) {
    return recoveryIndexes.getOrDefault(partition, 0L);
  }

  /** Returns up to two other nodes with a replica, in-sync members first. */
  public int[] getSecondaries(int partition) {
    int first = secondaries[partition * SECONDARY_COUNT] - 1;
    int second = secondaries[partition * SECONDARY_COUNT + 1] - 1;
    return first < 0 ? new int[0] : second < 0 ? new int[] {first} : new int[] {first, second};
  }

  /** Returns the address, or null if the node is unknown or removed. */
  public @Nullable Address findAddress(int nodeId) {
    return nodeId >= 0 && nodeId < addresses.length ? addresses[nodeId] : null;
  }

  /** Returns whether the map shows the node as up. */
  public boolean isUp(int nodeId) {
    return findAddress(nodeId) != null && !downNodeIds.get(nodeId);
  }

  /** Returns whether the node's address is known from its last incarnation that a route named. */
  boolean hasCurrentAddress(int nodeId) {
    return findAddress(nodeId) != null && !restartedNodeIds.get(nodeId);
  }

  /** Returns a view with null for an unknown or removed node. */
  public List<@Nullable Address> getAddressesByNodeId() {
    return Collections.unmodifiableList(Arrays.asList(addresses));
  }

  List<Address> getAddresses() {
    return Arrays.stream(addresses).filter(Objects::nonNull).toList();
  }

  /** Applies {@code update} unless it is not newer or would leave a gap. */
  public void applyUpdate(RouteUpdate update) {
    if (update.partitionCount() != primaries.length) {
      throw new MalformedDataException(
          "map has %d partitions; expected %d"
              .formatted(update.partitionCount(), primaries.length));
    }
    if (update.version() <= version || update.baseVersion() > version) {
      return;
    }
    if (SiteState.getTermOf(update.version()) != getTerm()) {
      addresses = new Address[0];
      addressIncarnations = new int[0];
      restartedNodeIds.clear();
      downNodeIds.clear();
    }
    version = update.version();
    standbyEndpoints = update.standbyEndpoints();
    update.nodes().forEach(this::storeAddress);
    update.visitRoutes(this::storeRoute);
  }

  /** Applies {@code config} and returns true if it has a new primary epoch. */
  public boolean applyRedirect(PartitionConfig config) {
    if (config.partition() >= primaries.length
        || isOfLaterTerm(config)
        || config.primaryEpoch() <= getPrimaryEpoch(config.partition())) {
      return false;
    }
    RouteUpdate.visitConfig(config, this::storeRoute);
    int primary = config.primary().nodeId();
    if (findAddress(primary) != null
        && config.primary().incarnation() > addressIncarnations[primary]) {
      restartedNodeIds.set(primary);
    }
    return true;
  }

  /** Applies {@code notice} and returns true if it has a new primary epoch or address. */
  public boolean applyNotice(RouteNotice notice) {
    if (SiteState.getTermOf(notice.config().primaryEpoch()) != getTerm()) {
      return false;
    }
    NodeInfo primary = notice.primary();
    Address oldAddress = findAddress(primary.id());
    boolean newEpoch = applyRedirect(notice.config());
    if (newEpoch
        || oldAddress == null
        || primary.incarnation() > addressIncarnations[primary.id()]) {
      storeAddress(primary);
    }
    return newEpoch || !Objects.equals(oldAddress, findAddress(primary.id()));
  }

  private void storeAddress(NodeInfo node) {
    if (node.id() >= addresses.length) {
      addresses = Arrays.copyOf(addresses, Math.max(node.id() + 1, 2 * addresses.length));
      addressIncarnations = Arrays.copyOf(addressIncarnations, addresses.length);
    }
    if (node.incarnation() != addressIncarnations[node.id()]) {
      // A map can be older than a notice.
      restartedNodeIds.set(node.id(), node.incarnation() < addressIncarnations[node.id()]);
      addressIncarnations[node.id()] = (int) node.incarnation();
    }
    downNodeIds.set(node.id(), !node.up());
    addresses[node.id()] = node.lifecycle() == NodeInfo.Lifecycle.REMOVED ? null : node.address();
  }

  private void storeRoute(
      int partition,
      long primaryEpoch,
      int primary,
      int firstSecondary,
      int secondSecondary,
      long recoveryIndex) {
    if (primaryEpoch < getPrimaryEpoch(partition)) {
      return; // A redirect has supplied a newer route than this map has.
    }
    if (recoveryIndex != 0) {
      recoveryIndexes.put(partition, recoveryIndex);
    }
    primaries[partition] = (primaryEpoch << NODE_BITS) | (primary + 1);
    secondaries[partition * SECONDARY_COUNT] = encodeSecondary(firstSecondary);
    secondaries[partition * SECONDARY_COUNT + 1] = encodeSecondary(secondSecondary);
  }

  private static char encodeSecondary(int nodeId) {
    return nodeId < Character.MAX_VALUE ? (char) (nodeId + 1) : 0;
  }
}
