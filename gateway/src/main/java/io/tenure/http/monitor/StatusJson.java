package io.tenure.http.monitor;

import static io.tenure.http.server.Json.formatConstant;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.ManagerHealth;
import io.tenure.core.manager.health.NodeHealth;
import io.tenure.core.manager.health.Problem;
import io.tenure.core.manager.proto.FailoverRecord;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.http.server.Json;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The JSON form of a cluster's health, which {@code tenure status} and the status page render. */
public final class StatusJson {
  /** A gateway reports every second. */
  private static final long GATEWAY_SILENCE_MILLIS = 5_000;

  /** Orders by length first, so that node-9 precedes node-10. */
  private static final Comparator<String> NAME_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private StatusJson() {}

  public static ObjectNode toJson(UUID clusterId, ClusterHealth health, HealthReport report) {
    ManagerStatus status =
        Objects.requireNonNullElse(health.findManagerStatus(), ManagerStatus.getDefaultInstance());
    ClusterMode mode = health.getMap().getMode();
    ObjectNode json =
        Json.createObject()
            .put("health", formatConstant(report.getState()))
            .put("safe_to_restart", report.isSafeToRestart())
            .put("cluster_id", clusterId.toString())
            .put("map_version", health.getMap().getVersion())
            .put("feature_level", mode.featureLevel())
            .put("partitions", health.getMap().getPartitionCount())
            .put("unavailable_partitions", report.countPartitions(HealthState.UNAVAILABLE))
            .put("degraded_partitions", report.countPartitions(HealthState.DEGRADED))
            .put("moving_partitions", health.countMoves())
            .put(
                "manager_leader",
                health.findManagerStatus() == null ? null : status.getLeaderAddress());
    status.getMemberAddressesList().forEach(json.putArray("managers")::add);
    json.putArray("manager_details")
        .addAll(
            health.computeManagerHealth().stream()
                .map(manager -> toJson(manager, status))
                .toList());
    json.putArray("nodes")
        .addAll(
            health.computeNodeHealth().stream()
                .sorted(Comparator.comparing(entry -> entry.node().name(), NAME_ORDER))
                .map(entry -> toJson(entry, status))
                .toList());
    json.putArray("problems").addAll(report.problems().stream().map(StatusJson::toJson).toList());
    json.putArray("failovers")
        .addAll(status.getFailoversList().reversed().stream().map(StatusJson::toJson).toList());
    if (status.hasSite()) {
      json.set("site", SiteJson.toJson(status.getSite()));
    }
    ArrayNode warnings = json.putArray("warnings");
    if (mode.featureLevel() == ClusterMode.PREVIOUS_FEATURE_LEVEL) {
      warnings.add("once every server runs this release, run 'tenure upgrade finalize'");
    }
    if (status.getSettings().getInitialNodeCount() == ClusterSettings.SINGLE_COPY_NODE_COUNT) {
      warnings.add(ClusterSettings.SINGLE_COPY_WARNING);
    }
    if (mode.isRestoring()) {
      warnings.add("the cluster serves no application until 'tenure restore' has completed");
    }
    addGateways(status.getGatewaysList(), json.putArray("gateways"), warnings);
    addCommitDelays(health, status, json.putArray("commit_delays"), warnings);
    return json;
  }

  private static void addCommitDelays(
      ClusterHealth health, ManagerStatus status, ArrayNode rows, ArrayNode warnings) {
    for (ManagerStatus.CommitDelay delay : status.getCommitDelaysList()) {
      // The map can be older than the status.
      List<String> names =
          delay.getNodeIdsList().stream()
              .map(
                  nodeId ->
                      Optional.ofNullable(health.getMap().findNode(nodeId))
                          .map(NodeInfo::name)
                          .orElse("node " + nodeId))
              .toList();
      long delayMillis = TimeUnit.NANOSECONDS.toMillis(delay.getDelayNanos());
      ObjectNode row =
          rows.addObject()
              .put("cause", formatConstant(delay.getCause()))
              .put("delay_ms", delayMillis);
      names.forEach(row.putArray("nodes")::add);
      String template =
          switch (delay.getCause()) {
            case EVENT_LOOP ->
                "%s delays commits by about %d ms (p98); its process pauses or lacks CPU time";
            case DISK -> "%s delays commits by about %d ms (p98); its disk syncs slowly";
            case NETWORK ->
                "%s delays commits by about %d ms (p98); its network is slow or loses packets";
            case LINK -> "the link between %s delays commits by about %d ms (p98)";
            case UNRECOGNIZED -> "%s delays commits by about %d ms (p98)";
          };
      warnings.add(template.formatted(String.join(" and ", names), delayMillis));
    }
  }

  private static void addGateways(
      List<ManagerStatus.Gateway> gateways, ArrayNode rows, ArrayNode warnings) {
    for (ManagerStatus.Gateway gateway :
        gateways.stream()
            .sorted(Comparator.comparing(entry -> entry.getReport().getAddress(), NAME_ORDER))
            .toList()) {
      String address = gateway.getReport().getAddress();
      boolean silent = gateway.getAgeMillis() > GATEWAY_SILENCE_MILLIS;
      rows.addObject()
          .put("address", address)
          .put("state", silent ? "down" : "up")
          .put("version", toNullable(gateway.getReport().getVersion()))
          .put("clients", silent ? 0 : gateway.getReport().getClientCount());
      if (silent) {
        warnings.add(
            "gateway %s has not reported for %d s; start it unless it is retired"
                .formatted(address, TimeUnit.MILLISECONDS.toSeconds(gateway.getAgeMillis())));
      }
    }
  }

  private static ObjectNode toJson(ManagerHealth manager, ManagerStatus status) {
    return Json.createObject()
        .put("address", manager.address())
        .put("state", formatConstant(manager.state()))
        .put("version", findVersion(status, ManagerHealth.formatName(manager.address())));
  }

  private static ObjectNode toJson(NodeHealth entry, ManagerStatus status) {
    NodeInfo node = entry.node();
    return Json.createObject()
        .put("name", node.name())
        .put("address", node.address().toString())
        .put("host", node.host())
        .put("zone", node.zone())
        .put("state", formatConstant(entry.state()))
        .put("lifecycle", formatConstant(node.lifecycle()))
        .put("version", findVersion(status, node.name()))
        .put("incarnation", node.incarnation())
        .put("replicas", entry.replicaCount())
        .put("primaries", entry.primaryCount());
  }

  /** Returns null for a server that does not report to the leader, or that runs 0.2.0. */
  private static @Nullable String findVersion(ManagerStatus status, String serverName) {
    return toNullable(
        status
            .getReportsByServerOrDefault(serverName, ServerReport.getDefaultInstance())
            .getVersion());
  }

  private static @Nullable String toNullable(String text) {
    return text.isEmpty() ? null : text;
  }

  private static ObjectNode toJson(Problem problem) {
    ObjectNode json =
        Json.createObject()
            .put("health", formatConstant(problem.kind().getState()))
            .put("kind", formatConstant(problem.kind()))
            .put("alert", problem.kind().getAlertName())
            .put("reason", problem.reason())
            .put("action", problem.action());
    problem.servers().forEach(json.putArray("servers")::add);
    problem.partitions().forEach(json.putArray("partitions")::add);
    return json;
  }

  private static ObjectNode toJson(ManagerStatus.Failover failover) {
    FailoverRecord record = failover.getRecord();
    return Json.createObject()
        .put("node", record.getNodeName())
        .put("cause", formatConstant(record.getCause()))
        .put("partitions", record.getPartitionCount())
        .put("map_version", record.getMapVersion())
        .put("age_ms", failover.hasAgeMillis() ? failover.getAgeMillis() : null);
  }
}
