package io.tenure.core.manager.health;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.ReportQuorum;
import io.tenure.core.manager.placement.PlacementPlanner;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the health of partitions, nodes and the cluster from a map. It needs no manager, and does
 * no I/O.
 */
public final class ClusterHealth {
  /** What an unavailable partition waits for, and what the operator should do. */
  private record Remedy(String condition, String action) {}

  private final ClusterMap map;
  private final @Nullable ManagerStatus managerStatus;
  private final Set<Integer> unreachableNodeIds;

  /** Whether the unreachable nodes have failed a probe, and do not merely lack a manager link. */
  private final boolean probed;

  private final Set<Member> lostMembers;
  private final Set<Member> absentStoreMembers;
  private final Map<Integer, List<String>> nodeNamesByMissingHistory = new HashMap<>();
  private final Map<Integer, String> primaryNamesByStalledPartition = new HashMap<>();

  /**
   * Creates a view of {@code map}, which must not change while the view is in use.
   *
   * @param managerStatus the leader's status, or null if no leader answered
   * @param unreachableNodeIds the nodes whose listed incarnation the observer knows not to answer
   */
  public ClusterHealth(
      ClusterMap map, @Nullable ManagerStatus managerStatus, Set<Integer> unreachableNodeIds) {
    this(map, managerStatus, unreachableNodeIds, /* probed= */ true);
  }

  private ClusterHealth(
      ClusterMap map,
      @Nullable ManagerStatus managerStatus,
      Set<Integer> unreachableNodeIds,
      boolean probed) {
    this.probed = probed;
    this.map = map;
    this.managerStatus = managerStatus;
    this.unreachableNodeIds = unreachableNodeIds;
    ManagerStatus status =
        Objects.requireNonNullElse(managerStatus, ManagerStatus.getDefaultInstance());
    this.lostMembers = toMembers(status.getLostMembersList());
    this.absentStoreMembers = toMembers(status.getAbsentStoreMembersList());
    new TreeMap<>(status.getStorageFaultsByNodeMap()).forEach(this::addStorageFaults);
  }

  private static Set<Member> toMembers(List<MemberId> ids) {
    return ids.stream().map(ManagerMessages::toMember).collect(Collectors.toSet());
  }

  private void addStorageFaults(String nodeName, ManagerStatus.StorageFaults faults) {
    faults
        .getStalledPartitionsList()
        .forEach(partition -> primaryNamesByStalledPartition.put(partition, nodeName));
    for (int partition : faults.getMissingHistoryPartitionsList()) {
      nodeNamesByMissingHistory.computeIfAbsent(partition, _ -> new ArrayList<>()).add(nodeName);
    }
  }

  /**
   * Creates the view of the leader itself, which probes no node. An unlinked node counts as running
   * if it shares an in-sync set with a linked one, whose report would otherwise mark it down. A
   * partition that lacks only other unlinked nodes may serve, so its state is unknown.
   */
  public static ClusterHealth createLeaderView(ClusterMap map, ManagerStatus status) {
    Set<Integer> unlinkedNodeIds = Set.copyOf(status.getUnlinkedNodeIdsList());
    Set<Integer> unreachableNodeIds = new HashSet<>(unlinkedNodeIds);
    for (PartitionConfig config : map.createUpdate(0).configs()) {
      List<Integer> nodeIds = config.inSync().stream().map(Member::nodeId).toList();
      if (!unlinkedNodeIds.containsAll(nodeIds)) {
        nodeIds.forEach(unreachableNodeIds::remove);
      }
    }
    return new ClusterHealth(map, status, unreachableNodeIds, /* probed= */ false);
  }

  public ClusterMap getMap() {
    return map;
  }

  public @Nullable ManagerStatus findManagerStatus() {
    return managerStatus;
  }

  /** Returns the members of the manager group, or none without a leader. */
  public List<ManagerHealth> computeManagerHealth() {
    ManagerStatus status = managerStatus;
    return status == null
        ? List.of()
        : status.getMemberAddressesList().stream()
            .map(address -> new ManagerHealth(address, getManagerState(status, address)))
            .toList();
  }

  private static ManagerHealth.State getManagerState(ManagerStatus status, String address) {
    if (address.equals(status.getLeaderAddress())) {
      return ManagerHealth.State.LEADER;
    }
    ServerReport report = status.getReportsByServerMap().get(ManagerHealth.formatName(address));
    if (report == null) {
      return ManagerHealth.State.DOWN;
    }
    return report.getVoting() ? ManagerHealth.State.FOLLOWER : ManagerHealth.State.CATCHING_UP;
  }

  /**
   * Returns the nodes in order of id. A removed node appears only while replicas are still assigned
   * to it.
   */
  public List<NodeHealth> computeNodeHealth() {
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    Map<Integer, Integer> primaryCounts = new HashMap<>();
    for (PartitionConfig config : map.createUpdate(0).configs()) {
      primaryCounts.merge(config.primary().nodeId(), 1, Integer::sum);
      config.assigned().forEach(nodeId -> replicaCounts.merge(nodeId, 1, Integer::sum));
    }
    return map.getNodes().stream()
        .filter(
            node ->
                node.lifecycle() != NodeInfo.Lifecycle.REMOVED
                    || replicaCounts.containsKey(node.id()))
        .map(
            node ->
                new NodeHealth(
                    node,
                    getNodeState(node),
                    replicaCounts.getOrDefault(node.id(), 0),
                    primaryCounts.getOrDefault(node.id(), 0)))
        .toList();
  }

  /** Returns the number of partitions that are moving a replica to another node. */
  public long countMoves() {
    return map.createUpdate(0).configs().stream()
        .filter(config -> config.assigned().size() > ClusterSettings.REPLICA_COUNT)
        .count();
  }

  /** A partition serves while every member of its in-sync set runs (R1). */
  public PartitionHealth computePartitionHealth(int partition) {
    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      return new PartitionHealth(
          HealthState.UNAVAILABLE,
          describePlacementDelay(),
          "start the managers and the nodes",
          List.of());
    }
    List<Member> failedMembers =
        config.inSync().stream()
            .filter(member -> !isRunning(member))
            .sorted(Comparator.comparingInt(Member::nodeId))
            .toList();
    if (!failedMembers.isEmpty()) {
      List<String> failedNames =
          failedMembers.stream().map(member -> map.getNode(member.nodeId()).name()).toList();
      if (!probed && failedMembers.stream().allMatch(this::isListedAsUp)) {
        return new PartitionHealth(
            HealthState.UNKNOWN,
            "no in-sync replica has a link to the manager leader",
            "start these nodes, or repair the network between them and the managers",
            failedNames);
      }
      Remedy remedy = findRemedy(config);
      return new PartitionHealth(
          HealthState.UNAVAILABLE,
          failedMembers.stream().map(this::describeFailure).collect(Collectors.joining(", "))
              + "; "
              + remedy.condition(),
          remedy.action(),
          failedNames);
    }
    String stalledName = primaryNamesByStalledPartition.get(partition);
    if (stalledName != null) {
      return new PartitionHealth(
          HealthState.UNAVAILABLE,
          "the primary on %s makes no progress".formatted(stalledName),
          "wait a few seconds; if it lasts, check the replicas' disks and the network between them",
          List.of(stalledName));
    }
    long hostCount = map.countHosts(config.inSync());
    if (hostCount < Math.min(config.inSync().size(), ClusterSettings.REPLICA_COUNT)) {
      return describeSharedHost(config, hostCount);
    }
    if (config.inSync().size() >= ClusterSettings.REPLICA_COUNT || config.isSingleCopy()) {
      return computeHistoryHealth(config);
    }
    List<NodeInfo> learners =
        config.assigned().stream()
            .filter(nodeId -> config.findInSync(nodeId) == null)
            .sorted()
            .map(map::getNode)
            .toList();
    String causes =
        learners.stream()
            .map(
                node ->
                    isRunning(node.toMember())
                        ? node.name()
                            + (node.suppressed()
                                ? " is suppressed as slow or unstable"
                                : " is catching up")
                        : describeFailure(node.toMember()))
            .collect(Collectors.joining(", "));
    return new PartitionHealth(
        HealthState.DEGRADED,
        "%s; %d replicas are in sync".formatted(causes, config.inSync().size()),
        learners.stream().anyMatch(node -> getNodeState(node) == NodeHealth.State.UP)
            ? "wait for the third replica, and restart no other node meanwhile"
            : "start, repair or replace the node, and restart no other node meanwhile",
        learners.stream().map(NodeInfo::name).toList());
  }

  /** Three replicas are in sync, but they tolerate a lost disk only if they have the history. */
  private PartitionHealth computeHistoryHealth(PartitionConfig config) {
    List<String> names =
        nodeNamesByMissingHistory.getOrDefault(config.partition(), List.of()).stream()
            .filter(
                name ->
                    config.inSync().stream()
                        .anyMatch(member -> map.getNode(member.nodeId()).name().equals(name)))
            .toList();
    if (names.isEmpty()) {
      return PartitionHealth.HEALTHY;
    }
    String downNames =
        config.assigned().stream()
            .map(map::getNode)
            .filter(node -> !isRunning(node.toMember()))
            .map(NodeInfo::name)
            .collect(Collectors.joining(" and "));
    return new PartitionHealth(
        HealthState.DEGRADED,
        "feed history is missing on " + String.join(", ", names),
        describeHistoryAction(config, names, downNames),
        names);
  }

  private String describeHistoryAction(
      PartitionConfig config, List<String> lackingNames, String downNames) {
    if (!map.getMode().hasLevel3() && !downNames.isEmpty()) {
      return "start %s, which may have it, or run `tenure node declare-lost NAME`"
          .formatted(downNames);
    }
    // A member that is not listed may be complete, or may have trimmed its log.
    return map.getMode().hasLevel3() && lackingNames.size() >= config.inSync().size() - 1
        ? "wait until it is copied; if it is not, start every stopped node on its own volume, or"
            + " run `tenure partition declare-history-lost` if no disk has it"
        : "wait until it is copied, and restart no node meanwhile";
  }

  private PartitionHealth describeSharedHost(PartitionConfig config, long hostCount) {
    List<NodeInfo> nodes =
        config.inSync().stream().map(member -> map.getNode(member.nodeId())).toList();
    List<String> names =
        nodes.stream()
            .filter(
                node ->
                    nodes.stream().filter(other -> other.host().equals(node.host())).count() > 1)
            .map(NodeInfo::name)
            .sorted()
            .toList();
    return new PartitionHealth(
        HealthState.DEGRADED,
        "%s share a host; the in-sync replicas span %d of %d hosts"
            .formatted(String.join(" and ", names), hostCount, ClusterSettings.REPLICA_COUNT),
        "start or add a node on another host, and restart no other node meanwhile",
        names);
  }

  private NodeHealth.State getNodeState(NodeInfo node) {
    if (!node.up()) {
      return NodeHealth.State.DOWN;
    }
    if (unreachableNodeIds.contains(node.id())) {
      return NodeHealth.State.UNREACHABLE;
    }
    if (managerStatus != null && managerStatus.getUnlinkedNodeIdsList().contains(node.id())) {
      return NodeHealth.State.UNLINKED;
    }
    if (managerStatus != null && managerStatus.getFullNodeIdsList().contains(node.id())) {
      return NodeHealth.State.FULL;
    }
    return node.suppressed() ? NodeHealth.State.SUPPRESSED : NodeHealth.State.UP;
  }

  private boolean isRunning(Member member) {
    return isListedAsUp(member) && !unreachableNodeIds.contains(member.nodeId());
  }

  private boolean isListedAsUp(Member member) {
    NodeInfo node = map.getNode(member.nodeId());
    return node.up() && node.incarnation() == member.incarnation();
  }

  private boolean hasLostData(Member member) {
    return lostMembers.contains(member);
  }

  private boolean isLostForGood(int nodeId) {
    return managerStatus != null && managerStatus.getLostNodeIdsList().contains(nodeId);
  }

  private String describeFailure(Member member) {
    NodeInfo node = map.getNode(member.nodeId());
    if (member.isPlaceholder()) {
      return node.name() + " has not joined since the forced recovery";
    }
    if (isLostForGood(node.id())) {
      return node.name() + " is lost for good";
    }
    if (hasLostData(member)) {
      return node.name()
          + " lost its data"
          + (absentStoreMembers.contains(member) ? " or started without its volume" : "");
    }
    if (!node.up()) {
      return node.name() + " is down";
    }
    return node.name()
        + (unreachableNodeIds.contains(node.id()) ? " is unreachable" : " restarted");
  }

  private Remedy findRemedy(PartitionConfig config) {
    if (managerStatus == null) {
      return new Remedy(
          "failover needs a manager leader, and none answers",
          "start the managers and these nodes");
    }
    long runningHostCount =
        map.countHosts(config.inSync().stream().filter(this::isRunning).toList());
    if (runningHostCount >= PartitionConfig.MIN_IN_SYNC) {
      return new Remedy("failover is in progress", "wait a few seconds");
    }
    if (runningHostCount > 0) {
      return new Remedy(
          "in-sync replicas run on one host only, and a second replica must join",
          "start a failed node, or add a node on another host");
    }
    return describeReportWait(config);
  }

  /** Describes what R7 waits for in a partition without a running member. */
  private Remedy describeReportWait(PartitionConfig config) {
    int intactCount = 0;
    List<Member> missingMembers = new ArrayList<>();
    for (Member member : config.inSync()) {
      if (member.isPlaceholder() || isLostForGood(member.nodeId())) {
        continue;
      }
      if (!getNodeState(map.getNode(member.nodeId())).isLinked()
          || absentStoreMembers.contains(member)) {
        missingMembers.add(member);
      } else if (!hasLostData(member)) {
        intactCount++;
      }
    }
    ReportQuorum quorum = new ReportQuorum(intactCount, missingMembers.size());
    String missingNames =
        missingMembers.stream()
            .map(member -> map.getNode(member.nodeId()).name())
            .sorted()
            .collect(Collectors.joining(" and "));
    if (quorum.isComplete()) {
      return new Remedy("the replica with the newest log is being promoted", "wait a few seconds");
    }
    if (intactCount > 0) {
      return new Remedy(
          "waiting for %s, which may have newer writes".formatted(missingNames),
          "start each on the data directory that it had before, or run `tenure node declare-lost"
              + " NAME` for one whose data is gone");
    }
    return new Remedy(
        "no in-sync replica runs with its data",
        missingMembers.stream().allMatch(this::hasLostData)
            ? "restart a node on its own data directory if that still exists, or else use `tenure"
                + " partition recover`"
            : "start %s; if no in-sync replica can run with its data, use `tenure partition recover`"
                .formatted(missingNames));
  }

  private String describePlacementDelay() {
    List<NodeInfo> nodes =
        map.getNodes().stream()
            .filter(
                node -> node.lifecycle() == NodeInfo.Lifecycle.ACTIVE && isRunning(node.toMember()))
            .toList();
    if (managerStatus == null) {
      return "the first placement needs a manager leader, and none answers";
    }
    String error =
        PlacementPlanner.findPlacementError(
            managerStatus.getSettings().getInitialNodeCount(),
            nodes.size(),
            (int) nodes.stream().map(NodeInfo::host).distinct().count());
    return Objects.requireNonNullElse(error, "the first placement is in progress");
  }
}
