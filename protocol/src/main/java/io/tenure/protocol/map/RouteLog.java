package io.tenure.protocol.map;

import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The encoded routes of a {@link ClusterMap}, in the order of their last changes. The update from
 * any version is a suffix, so a route is encoded once for each change, however many versions the
 * clients have. See journal/gateway-mass-failover.md.
 */
final class RouteLog {
  private final ClusterMap map;
  private final ByteWriter writer = new ByteWriter();
  private long version;

  // By position in the log. The offsets have one more element, for the end of the last route.
  private final int[] partitions;
  private final long[] configVersions;
  private final int[] offsets;
  private int routeCount;
  private byte[] routes = new byte[0];

  RouteLog(ClusterMap map) {
    this.map = map;
    partitions = new int[map.getPartitionCount()];
    configVersions = new long[partitions.length];
    offsets = new int[partitions.length + 1];
  }

  /** Returns the update that brings the routes of {@code knownVersion} to the map's. */
  RouteUpdate createUpdate(long knownVersion) {
    if (version != map.getVersion()) {
      writer.truncate(0);
      copyUnchangedRoutes();
      appendChangedRoutes();
      offsets[routeCount] = writer.getSize();
      routes = writer.toByteArray();
      version = map.getVersion();
    }
    long baseVersion = map.selectBaseVersion(knownVersion);
    return new RouteUpdate(
        baseVersion,
        version,
        partitions.length,
        map.listChangedNodes(baseVersion),
        Arrays.copyOfRange(routes, offsets[findFirstPositionAfter(baseVersion)], routes.length),
        map.getMode().site().peerEndpoints());
  }

  private void copyUnchangedRoutes() {
    int previousCount = routeCount;
    routeCount = 0;
    for (int position = 0; position < previousCount; position++) {
      if (map.getConfigVersion(partitions[position]) <= version) {
        int offset = offsets[position];
        int length = offsets[position + 1] - offset;
        addEntry(partitions[position]);
        writer.writeRaw(routes, offset, length);
      }
    }
  }

  private void appendChangedRoutes() {
    List<Integer> changedPartitions = new ArrayList<>();
    for (int partition = 0; partition < partitions.length; partition++) {
      if (map.getConfigVersion(partition) > version) {
        changedPartitions.add(partition);
      }
    }
    changedPartitions.sort(Comparator.comparingLong(map::getConfigVersion));
    for (int partition : changedPartitions) {
      addEntry(partition);
      RouteUpdate.encodeRoute(Objects.requireNonNull(map.findConfig(partition)), writer);
    }
  }

  private void addEntry(int partition) {
    partitions[routeCount] = partition;
    configVersions[routeCount] = map.getConfigVersion(partition);
    offsets[routeCount++] = writer.getSize();
  }

  private int findFirstPositionAfter(long baseVersion) {
    int position = routeCount;
    while (position > 0 && configVersions[position - 1] > baseVersion) {
      position--;
    }
    return position;
  }
}
