package io.tenure.http.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.core.Counters;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.http.api.ListingApi;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.server.process.NodeConfig;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The routes that the status page reads. */
public final class StatusApi {
  private final NodeMonitor monitor;
  private final ListingApi listings;
  private final NodeConfig config;

  public StatusApi(NodeMonitor monitor, ListingApi listings, NodeConfig config) {
    this.monitor = monitor;
    this.listings = listings;
    this.config = config;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/status", this::getStatus).withAccess(Route.Access.ADMIN),
        Route.create("GET", "/v1/status/locks", this::listLocks, "prefix", "start_after", "limit")
            .withAccess(Route.Access.ADMIN));
  }

  private void listLocks(Exchange exchange) {
    ClusterHealth health = monitor.fetchHealth();
    listings.sendAvailableLocks(
        exchange,
        IntStream.range(0, health.getMap().getPartitionCount())
            .filter(
                partition ->
                    health.computePartitionHealth(partition).state() == HealthState.UNAVAILABLE)
            .boxed()
            .collect(Collectors.toSet()));
  }

  private void getStatus(Exchange exchange) {
    ClusterHealth health = monitor.fetchHealth();
    HealthReport report = HealthReport.create(health);
    ManagerStatus status = health.findManagerStatus();
    NodeSnapshot snapshot = monitor.takeSnapshot();
    ObjectNode json =
        StatusJson.toJson(snapshot.clusterId(), health, report).put("served_by", config.name());
    if (status == null) {
      ArrayNode managers = json.putArray("manager_details");
      config
          .managers()
          .forEach(
              address ->
                  managers.addObject().put("address", address.toString()).put("state", "unknown"));
    }
    json.putObject("retention")
        .put("held_ms", snapshot.historyAge().toMillis())
        .put("configured_ms", config.settings().retention.toMillis())
        .put("archive_bytes", snapshot.archiveBytes())
        .put(
            "shortened",
            snapshot.counters().counts().getOrDefault(Counters.Event.EARLY_HISTORY_DELETIONS, 0L)
                    > 0
                && snapshot
                        .historyAge()
                        .compareTo(config.settings().retention.multipliedBy(3).dividedBy(4))
                    < 0);
    ArrayNode partitions = json.putArray("partition_details");
    for (int partition = 0; partition < health.getMap().getPartitionCount(); partition++) {
      PartitionConfig partitionConfig = health.getMap().findConfig(partition);
      HealthState state = report.partitions().get(partition).state();
      partitions
          .addObject()
          .put("health", Json.formatConstant(state))
          .put(
              "primary",
              partitionConfig == null
                  ? ""
                  : health.getMap().getNode(partitionConfig.primary().nodeId()).name())
          .put(
              "requests_per_second",
              status == null || state == HealthState.UNAVAILABLE
                  ? 0
                  : Math.round(1000.0 * status.getRequestRates(partition)) / 1000.0);
    }
    exchange.sendJson(json);
  }
}
