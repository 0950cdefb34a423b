package io.tenure.core.manager.leader;

import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.health.ManagerHealth;
import io.tenure.core.manager.placement.PlacementPlanner;
import io.tenure.core.manager.proto.FailoverRecord;
import io.tenure.core.manager.proto.GatewayReport;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.EventLoop;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects what the leader knows beyond the map. */
final class StatusCollector {
  private static final Logger logger = LoggerFactory.getLogger(Leader.class);

  private final EventLoop loop;
  private final Consensus consensus;
  private final ClusterState state;
  private final NodeLinks links;
  private final PlacementPlanner planner;
  private final HealthController health;
  private final SiteController site;
  private final MoveTimer moves;
  private final GatewayTable gateways = new GatewayTable();
  private final NavigableMap<Long, Long> failoverNanosByVersion = new TreeMap<>();

  StatusCollector(
      EventLoop loop,
      Consensus consensus,
      ManagerSettings settings,
      ClusterState state,
      NodeLinks links,
      PlacementPlanner planner,
      HealthController health,
      SiteController site) {
    this.site = site;
    this.health = health;
    this.loop = loop;
    this.consensus = consensus;
    this.state = state;
    this.links = links;
    this.planner = planner;
    moves = new MoveTimer(state, settings, loop.getNanos());
  }

  void onMapChanged(MapChange change, long nowNanos) {
    moves.onMapChanged(change, nowNanos);
    for (FailoverRecord failover : state.getFailovers()) {
      if (failover.getMapVersion() == state.getVersion()) {
        logger.info(
            "Map version {} replaces {} primaries of node {}: {}",
            failover.getMapVersion(),
            failover.getPartitionCount(),
            failover.getNodeName(),
            failover.getCause());
        failoverNanosByVersion.put(failover.getMapVersion(), nowNanos);
        failoverNanosByVersion.headMap(state.getFailovers().getFirst().getMapVersion()).clear();
      }
    }
  }

  void recordGateway(GatewayReport report) {
    gateways.recordReport(report, loop.getNanos());
  }

  ManagerStatus collectStatus() {
    long nowNanos = loop.getNanos();
    ManagerStatus.Builder status =
        ManagerStatus.newBuilder()
            .setLeaderAddress(Objects.toString(consensus.getLeaderAddress(), ""))
            .setMapVersion(state.getVersion())
            .setSettings(state.getSettings())
            .addAllStuckMoves(moves.listStuckMoves(nowNanos))
            .addAllCommitDelays(health.findCommitDelays())
            .addAllGateways(gateways.listGateways(nowNanos));
    consensus
        .getMemberAddresses()
        .forEach(address -> status.addMemberAddresses(address.toString()));
    consensus
        .getManagerReports()
        .forEach(
            (address, report) ->
                status.putReportsByServer(ManagerHealth.formatName(address.toString()), report));
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      addNode(nodeId, status);
    }
    for (int partition = 0; partition < state.getPartitionCount(); partition++) {
      status.addRequestRates((float) planner.getRequestRate(partition));
    }
    if (state.getSite().getVersion() > 0) {
      status.setSite(site.createStatus(/* listsPartitions= */ false));
    }
    ManagerMessages.addLosses(state, status);
    for (FailoverRecord record : state.getFailovers()) {
      ManagerStatus.Failover.Builder failover =
          ManagerStatus.Failover.newBuilder().setRecord(record);
      Long failoverNanos = failoverNanosByVersion.get(record.getMapVersion());
      if (failoverNanos != null) {
        failover.setAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - failoverNanos));
      }
      status.addFailovers(failover);
    }
    return status.build();
  }

  private void addNode(int nodeId, ManagerStatus.Builder status) {
    NodeSession session = links.findLinkedSession(nodeId);
    if (session == null || !session.hasHeartbeat) {
      status.addUnlinkedNodeIds(nodeId);
      return;
    }
    String name = state.getNodeName(nodeId);
    status.putReportsByServer(name, session.report);
    if (state.getNode(nodeId).getLifecycle() == NodeLifecycle.DRAINING) {
      status.putStoredReplicaCountsByNode(name, session.replicas.getStoredReplicaCount());
    }
    if (session.diskNearlyFull) {
      status.addFullNodeIds(nodeId);
    }
    ManagerStatus.StorageFaults faults =
        ManagerStatus.StorageFaults.newBuilder()
            .setLostRecordFileCount(session.lostRecordFileCount)
            .setImpaired(session.replicas.getImpaired() && !state.isSuppressed(nodeId))
            .addAllDamagedPartitions(session.damagedPartitions)
            .addAllMissingHistoryPartitions(session.replicas.getMissingHistoryPartitionsList())
            .addAllStalledPartitions(
                links.listStalledConfigs(nodeId).stream().map(PartitionConfig::partition).toList())
            .build();
    if (!faults.equals(ManagerStatus.StorageFaults.getDefaultInstance())) {
      status.putStorageFaultsByNode(name, faults);
    }
  }
}
