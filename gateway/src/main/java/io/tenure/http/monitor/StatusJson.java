package io.tenure.http.monitor;

import static io.tenure.http.server.Json.formatConstant;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.NodeHealth;
import io.tenure.core.manager.health.SecurityWarnings;
import io.tenure.core.manager.proto.FailoverRecord;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.http.server.Json;
import io.tenure.protocol.map.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;

/** The JSON form of a cluster's health, for {@code tenure status} and the status page. */
public final class StatusJson {
  private StatusJson() {}

  public static ObjectNode toJson(UUID clusterId, ClusterHealth health) {
    ManagerStatus status = health.findManagerStatus();
    ObjectNode json =
        Json.createObject()
            .put("health", formatConstant(health.computeState()))
            .put("cluster_id", clusterId.toString())
            .put("map_version", health.getMap().getVersion())
            .put("partitions", health.getMap().getPartitionCount())
            .put("unavailable_partitions", countPartitions(health, HealthState.UNAVAILABLE))
            .put("degraded_partitions", countPartitions(health, HealthState.DEGRADED))
            .put("moving_partitions", health.countMoves())
            .put("manager_leader", status == null ? null : status.getLeaderAddress());
    ArrayNode managers = json.putArray("managers");
    ArrayNode nodes = json.putArray("nodes");
    for (NodeHealth entry : getSortedNodes(health)) {
      NodeInfo node = entry.node();
      nodes
          .addObject()
          .put("name", node.name())
          .put("address", node.address().toString())
          .put("host", node.host())
          .put("zone", node.zone())
          .put("state", formatConstant(entry.state()))
          .put("lifecycle", formatConstant(node.lifecycle()))
          .put("incarnation", node.incarnation())
          .put("replicas", entry.replicaCount())
          .put("primaries", entry.primaryCount());
    }
    ArrayNode problems = json.putArray("problems");
    health
        .computeProblems()
        .forEach(
            (problem, partitions) ->
                partitions.forEach(
                    problems
                            .addObject()
                            .put("health", formatConstant(problem.state()))
                            .put("reason", problem.reason())
                            .putArray("partitions")
                        ::add));
    ArrayNode failovers = json.putArray("failovers");
    if (status != null) {
      status.getMemberAddressesList().forEach(managers::add);
      for (ManagerStatus.Failover failover : status.getFailoversList().reversed()) {
        FailoverRecord record = failover.getRecord();
        failovers
            .addObject()
            .put("node", record.getNodeName())
            .put("cause", formatConstant(record.getCause()))
            .put("partitions", record.getPartitionCount())
            .put("map_version", record.getMapVersion())
            .put("age_ms", failover.hasAgeMillis() ? failover.getAgeMillis() : null);
      }
    }
    listWarnings(health).forEach(json.putArray("warnings")::add);
    return json;
  }

  /** Returns the nodes' lost records and the problems of the servers' security files. */
  public static List<String> listWarnings(ClusterHealth health) {
    ManagerStatus status = health.findManagerStatus();
    if (status == null) {
      return List.of();
    }
    List<String> warnings = new ArrayList<>();
    new TreeMap<>(status.getLostRecordFileCountsMap())
        .forEach(
            (name, count) ->
                warnings.add(
                    ("%s has saved writes that a recovery left out, in %d files"
                         + " journal/lost-records-* of its data directory; see TenureLostRecords in"
                         + " the runbook")
                        .formatted(name, count)));
    warnings.addAll(new SecurityWarnings(status.getSecurityByServerMap()).listWarnings());
    return warnings;
  }

  /** Orders by length first, so that node-9 precedes node-10. */
  public static List<NodeHealth> getSortedNodes(ClusterHealth health) {
    return health.computeNodeHealth().stream()
        .sorted(
            Comparator.comparing(
                entry -> entry.node().name(),
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder())))
        .toList();
  }

  public static int countPartitions(ClusterHealth health, HealthState state) {
    return health.computeProblems().entrySet().stream()
        .filter(problem -> problem.getKey().state() == state)
        .mapToInt(problem -> problem.getValue().size())
        .sum();
  }
}
