package io.tenure.http.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.FeedLag;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.http.api.GatewayClients;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reports the lag of named consumers. A measurement reads every partition, so requests share a
 * recent one.
 */
public final class ConsumerMonitor {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(5);

  private final GatewayClients clients;
  private @Nullable CompletableFuture<List<ConsumerStatus>> measurement;
  private long measurementStartNanos;

  public ConsumerMonitor(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/consumers", this::listConsumers).withAccess(Route.Access.ADMIN));
  }

  void addMetrics(MetricList metrics) {
    Optional<List<ConsumerStatus>> consumers =
        measureLag()
            .thenApply(Optional::of)
            .orTimeout(SCRAPE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(_ -> Optional.empty())
            .join();
    metrics.addFlag("consumer_lag_measured", consumers.isPresent());
    for (ConsumerStatus consumer : consumers.orElse(List.of())) {
      FeedLag lag = consumer.lag();
      String[] labels = {"consumer", consumer.name()};
      metrics.addGauge("consumer_instances", consumer.instances().size(), labels);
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
    for (ConsumerStatus consumer : measureLag().join()) {
      FeedLag lag = consumer.lag();
      ObjectNode row =
          rows.addObject()
              .put("name", consumer.name())
              .put("instances", consumer.instances().size())
              .put("lag_records", lag.recordCount())
              .put("lag_ms", lag.age().toMillis())
              .put("retention_ms", lag.retention().toMillis())
              .put("expired_partitions", lag.expiredPartitionCount())
              .put("unavailable_partitions", lag.unavailablePartitionCount())
              .put("snapshot_partitions", lag.snapshotPartitionCount())
              .put("at_risk", lag.isAtRisk());
      consumer.findWarning().ifPresent(warning -> row.put("warning", warning));
    }
    exchange.sendJson(json);
  }

  private synchronized CompletableFuture<List<ConsumerStatus>> measureLag() {
    if (measurement == null
        || (measurement.isDone()
            && System.nanoTime() - measurementStartNanos > MAX_AGE.toNanos())) {
      measurementStartNanos = System.nanoTime();
      measurement =
          CompletableFuture.supplyAsync(
              () -> new Consumers(clients.getNodeClient()).listStatuses(),
              Thread::startVirtualThread);
    }
    return measurement;
  }
}
