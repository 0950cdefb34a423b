package io.tenure.http.monitor;

import io.tenure.core.node.Replicas;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.server.process.NodeAssembly;
import io.tenure.server.process.NodeProcess;
import io.tenure.storage.log.DiskLogStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what a node knows, taken on its event loop. {@code map} is null until the node has
 * registered.
 */
record NodeSnapshot(
    UUID clusterId,
    @Nullable MapUpdate map,
    CounterValues counters,
    boolean managerLinked,
    int feedStreamCount,
    long leaseCount,
    long lockCount,
    long cacheBytes,
    long archiveBytes,
    Duration historyAge,
    boolean diskNearlyFull,
    int lostRecordFileCount) {
  static NodeSnapshot copyOf(NodeProcess.Parts parts) {
    NodeAssembly assembly = parts.assembly();
    DiskLogStore logStore = (DiskLogStore) assembly.logStore();
    Replicas replicas = assembly.node().getReplicas();
    return new NodeSnapshot(
        parts.context().clusterId(),
        replicas == null ? null : replicas.getMap().createUpdate(0),
        CounterValues.copyOf(
            parts.context().counters(),
            replicas == null ? List.of() : replicas.getPeers().listLinks()),
        assembly.managerLink().isAttached(),
        assembly.node().getFeedStreamCount(),
        assembly.states().countServedLeases(),
        assembly.states().countServedLocks(),
        assembly.states().getCacheBytes(),
        logStore.getArchiveBytes(),
        logStore.getHistoryAge(),
        logStore.isNearlyFull(),
        logStore.getLostRecordFileCount());
  }

  static ClusterMap createMap(MapUpdate fullMap) {
    ClusterMap map = new ClusterMap(fullMap.partitionCount());
    map.applyUpdate(fullMap);
    return map;
  }
}
