package io.tenure.http.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.core.Counters;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.server.process.NodeConfig;
import java.util.List;
import java.util.Objects;

/** The route that the status page reads. */
public final class StatusApi {
  private final NodeMonitor monitor;
  private final NodeConfig config;

  public StatusApi(NodeMonitor monitor, NodeConfig config) {
    this.monitor = monitor;
    this.config = config;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/status", this::getStatus).withAccess(Route.Access.ADMIN));
  }

  private void getStatus(Exchange exchange) {
    if (monitor.takeSnapshot().map() == null) {
      throw new ApiException(
          ApiError.UNAVAILABLE, "the node has not registered with a manager leader");
    }
    ManagerStatus status = monitor.fetchManagerStatus();
    NodeSnapshot snapshot = monitor.takeSnapshot();
    ClusterHealth health =
        NodeSnapshot.createHealth(Objects.requireNonNull(snapshot.map()), status);
    ObjectNode json =
        StatusJson.toJson(snapshot.clusterId(), health).put("served_by", config.name());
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
      partitions
          .addObject()
          .put("health", Json.formatConstant(health.computePartitionHealth(partition).state()))
          .put(
              "primary",
              partitionConfig == null
                  ? ""
                  : health.getMap().getNode(partitionConfig.primary().nodeId()).name())
          .put(
              "requests_per_second",
              status == null ? 0 : Math.round(status.getRequestRates(partition)));
    }
    exchange.sendJson(json);
  }
}
