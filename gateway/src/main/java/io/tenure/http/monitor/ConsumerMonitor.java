package io.tenure.http.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.FeedLag;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.Consumers;
import io.tenure.http.api.GatewayClients;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reports the lag of named consumers. A measurement reads every partition, so requests share a
 * recent one.
 */
public final class ConsumerMonitor {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(5);

  /** A status without its cursor, which has a position for each partition. */
  private record Summary(String name, int instanceCount, FeedLag lag, Optional<String> warning) {}

  private final GatewayClients clients;
  private final SharedMeasurement<List<Summary>> measurement;

  public ConsumerMonitor(GatewayClients clients) {
    this.clients = clients;
    this.measurement =
        new SharedMeasurement<>(() -> loadSummaries(clients.getNodeClient()), MAX_AGE);
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/consumers", this::listConsumers, "fresh")
            .withAccess(Route.Access.ADMIN));
  }

  void addMetrics(MetricList metrics) {
    Optional<List<Summary>> consumers = measurement.awaitResult(SCRAPE_TIMEOUT);
    metrics.addFlag("consumer_lag_measured", consumers.isPresent());
    for (Summary consumer : consumers.orElse(List.of())) {
      FeedLag lag = consumer.lag();
      String[] labels = {"consumer", consumer.name()};
      metrics.addGauge("consumer_instances", consumer.instanceCount(), labels);
      metrics.addGauge("consumer_lag_records", lag.recordCount(), labels);
      metrics.addGauge("consumer_lag_seconds", lag.age().toMillis() / 1e3, labels);
      metrics.addGauge("consumer_expired_partitions", lag.expiredPartitionCount(), labels);
      metrics.addGauge("consumer_unavailable_partitions", lag.unavailablePartitionCount(), labels);
      metrics.addGauge("consumer_snapshot_partitions", lag.snapshotPartitionCount(), labels);
      metrics.addFlag("consumer_at_risk", lag.isAtRisk(), labels);
    }
  }

  private void listConsumers(Exchange exchange) {
    ObjectNode json = Json.createObject();
    ArrayNode rows = json.putArray("consumers");
    // Only a node shares a measurement, between its status page and its metrics.
    List<Summary> consumers =
        exchange.getQuery().getBoolean("fresh") || !clients.isInsideNode()
            ? loadSummaries(clients.getClient(exchange))
            : measurement.getMeasurement().join();
    for (Summary consumer : consumers) {
      FeedLag lag = consumer.lag();
      ObjectNode row =
          rows.addObject()
              .put("name", consumer.name())
              .put("instances", consumer.instanceCount())
              .put("lag_records", lag.recordCount())
              .put("lag_ms", lag.age().toMillis())
              .put("retention_ms", lag.retention().toMillis())
              .put("time_left_ms", lag.getTimeLeft().toMillis())
              .put("expired_partitions", lag.expiredPartitionCount())
              .put("unavailable_partitions", lag.unavailablePartitionCount())
              .put("snapshot_partitions", lag.snapshotPartitionCount())
              .put("at_risk", lag.isAtRisk());
      consumer.warning().ifPresent(warning -> row.put("warning", warning));
    }
    exchange.sendJson(json);
  }

  private static List<Summary> loadSummaries(TenureClient client) {
    List<Summary> summaries = new ArrayList<>();
    new Consumers(client)
        .forEachStatus(
            status ->
                summaries.add(
                    new Summary(
                        status.name(),
                        status.instances().size(),
                        status.lag(),
                        status.findWarning())));
    return summaries;
  }
}
