package io.tenure.core.manager.leader;

import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.SiteRules;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.PartitionTotals;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.manager.proto.SiteSummary;
import io.tenure.core.manager.proto.SourceState;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Describes this site from the replicated state and from its nodes' reports. */
final class SiteSurvey {
  /** An exchange must fit in an admin request. */
  static final int MAX_ENDPOINTS = 8;

  private final Consensus consensus;
  private final ManagerSettings settings;
  private final ClusterState state;
  private final NodeLinks links;
  private SourceState source = SourceState.getDefaultInstance();
  private long sourceConsumerChangeCount = -1;
  private long highestLimitIndex;

  SiteSurvey(Consensus consensus, ManagerSettings settings, ClusterState state, NodeLinks links) {
    this.consensus = consensus;
    this.settings = settings;
    this.state = state;
    this.links = links;
  }

  /** Returns the reports of the present primaries, in order of partition. */
  List<PartitionSiteReport> listReports() {
    PartitionSiteReport[] reports = new PartitionSiteReport[state.getPartitionCount()];
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      NodeSession session = links.findLinkedSession(nodeId);
      if (session == null) {
        continue;
      }
      for (PartitionSiteReport report : session.site.getPartitionsList()) {
        PartitionConfig config = state.findConfig(report.getPartition());
        if (config != null
            && config.primaryEpoch() == report.getPrimaryEpoch()
            && config.primary().equals(session.member)) {
          reports[report.getPartition()] = report;
        }
      }
    }
    return Arrays.stream(reports).filter(Objects::nonNull).toList();
  }

  SourceState getSourceState() {
    refreshSource();
    return source;
  }

  SiteSummary createSummary(List<PartitionSiteReport> reports) {
    refreshSource();
    return SiteSummary.newBuilder()
        .setRecord(state.getSite().toBuilder().clearPeerEndpoints())
        .addAllEndpoints(selectEndpoints())
        .setPartitionCount(state.getPartitionCount())
        .setFeatureLevel(state.getFeatureLevel())
        .setHighestLimitIndex(highestLimitIndex)
        .setRequestedLeasePeriodMillis(settings.maxLeasePeriod.toMillis())
        .setPairingRefusal(describePairingRefusal())
        .setPartitions(computeTotals(reports))
        .build();
  }

  private void refreshSource() {
    if (source.getMapVersion() != state.getVersion()
        || sourceConsumerChangeCount != state.getConsumers().getChangeCount()) {
      sourceConsumerChangeCount = state.getConsumers().getChangeCount();
      SiteRules rules = new SiteRules(state);
      source = rules.createSourceState();
      highestLimitIndex = rules.findHighestLimitIndex();
    }
  }

  private PartitionTotals computeTotals(List<PartitionSiteReport> reports) {
    PartitionTotals.Builder totals =
        PartitionTotals.newBuilder().setUnreportedCount(state.getPartitionCount() - reports.size());
    if (totals.getUnreportedCount() == 0) {
      totals.setSealId(reports.getFirst().getSealId());
    }
    for (PartitionSiteReport report : reports) {
      if (report.getSealId() != totals.getSealId()) {
        totals.clearSealId();
      }
      totals
          .setServingCount(totals.getServingCount() + (report.getServing() ? 1 : 0))
          .setLackingHistoryCount(
              totals.getLackingHistoryCount() + (report.getLacksHistory() ? 1 : 0))
          .setMaxLagMillis(Math.max(totals.getMaxLagMillis(), report.getLagMillis()))
          .setMaxHoldoffRemainingMillis(
              Math.max(totals.getMaxHoldoffRemainingMillis(), report.getHoldoffRemainingMillis()));
    }
    if (state.getSite().getForced() && state.getSite().getHoldoffMillis() == 0) {
      // The reports can precede the confirmation that the holders are stopped.
      totals.clearMaxHoldoffRemainingMillis();
    }
    return totals.build();
  }

  /** Takes one node of each host in turn. Liveness is ignored, because a change needs an entry. */
  private List<String> selectEndpoints() {
    Map<String, Integer> countsByHost = new HashMap<>();
    Map<Integer, List<String>> addressesByRank = new TreeMap<>();
    for (int nodeId : listNodeIds()) {
      addressesByRank
          .computeIfAbsent(
              countsByHost.merge(state.getHost(nodeId), 1, Integer::sum), _ -> new ArrayList<>())
          .add(state.getNode(nodeId).getProcess().getAddress());
    }
    return addressesByRank.values().stream().flatMap(List::stream).limit(MAX_ENDPOINTS).toList();
  }

  private List<Integer> listNodeIds() {
    return IntStream.range(0, state.getNodeCount())
        .filter(nodeId -> state.getNode(nodeId).getLifecycle() != NodeLifecycle.REMOVED)
        .filter(nodeId -> !state.hasDeparted(nodeId))
        .boxed()
        .toList();
  }

  private String describePairingRefusal() {
    if (!state.getMap().getMode().hasLevel3()) {
      return "the feature level is %d, and a standby needs 3; upgrade every server and run `tenure upgrade finalize`"
          .formatted(state.getFeatureLevel());
    }
    if (!state.isPlaced()) {
      return "the cluster has no partitions yet";
    }
    if (state.getMap().getMode().isRestoring()) {
      return "a restore is in progress";
    }
    if (state.getSite().getGrantsWithheld()) {
      return "grants are withheld after a forced promotion; see `tenure site status`";
    }
    for (int nodeId : listNodeIds()) {
      if (!state.getNode(nodeId).getProcess().getSupportsSites()) {
        return "node '%s' last ran a build without standby support; upgrade or remove it"
            .formatted(state.getNodeName(nodeId));
      }
    }
    Map<Address, ServerReport> reports = consensus.getManagerReports();
    for (Address address : consensus.getMemberAddresses()) {
      ServerReport report = reports.get(address);
      // Every manager of a site that was paired before has applied a SiteChange.
      if (report == null ? state.getSite().getVersion() == 0 : !report.getSupportsSites()) {
        return "manager %s is not running, or runs a build without standby support"
            .formatted(address);
      }
    }
    return "";
  }
}
