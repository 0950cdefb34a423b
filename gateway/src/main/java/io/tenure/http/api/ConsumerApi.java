package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.ShardStatus;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import java.util.List;
import java.util.function.Consumer;

/** The routes that inspect, move and delete one named consumer. */
public final class ConsumerApi {
  private final GatewayClients clients;

  public ConsumerApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/consumers/{name}", this::showConsumer),
        Route.create("DELETE", "/v1/consumers/{name}", this::deleteConsumer),
        Route.create("POST", "/v1/consumers/{name}/reset", this::resetConsumer),
        Route.create("POST", "/v1/consumers/{name}/skip", this::skipChange));
  }

  private void showConsumer(Exchange exchange) {
    List<ShardStatus> shards;
    try {
      shards = new Consumers(clients.getClient(exchange)).listShards(exchange.getPathParameter());
    } catch (ConditionFailedException _) {
      throw new ApiException(
          ApiError.NOT_FOUND, "consumer %s does not exist".formatted(exchange.getPathParameter()));
    }
    ObjectNode json =
        Json.createObject()
            .put(
                "snapshot_complete",
                shards.stream().allMatch(shard -> shard.lag().snapshotPartitionCount() == 0));
    ArrayNode rows = json.putArray("shards");
    for (ShardStatus shard : shards) {
      ObjectNode row =
          rows.addObject()
              .put("shard", shard.index())
              .put("lag_records", shard.lag().recordCount())
              .put("lag_ms", shard.lag().age().toMillis())
              .put("expired_partitions", shard.lag().expiredPartitionCount())
              .put("unavailable_partitions", shard.lag().unavailablePartitionCount());
      shard.owner().ifPresent(owner -> row.put("owner", owner));
    }
    exchange.sendJson(json);
  }

  private boolean applyChange(Exchange exchange, Consumer<Consumers> change) {
    return new ConsumerChange(exchange, clients.getClient(exchange)).applyChange(change);
  }

  private void deleteConsumer(Exchange exchange) {
    boolean existed =
        applyChange(exchange, consumers -> consumers.deleteConsumer(exchange.getPathParameter()));
    exchange.sendJson(Json.createObject().put("existed", existed));
  }

  private void resetConsumer(Exchange exchange) {
    Parameters body = exchange.parseBody("from", "cursor");
    if (body.hasField("from") == body.hasField("cursor")) {
      throw new IllegalArgumentException("pass exactly one of the parameters from and cursor");
    }
    FeedOptions start = FeedApi.parseStart(body, "");
    applyChange(exchange, consumers -> consumers.resetConsumer(exchange.getPathParameter(), start));
    exchange.sendJson(Json.createObject());
  }

  private void skipChange(Exchange exchange) {
    String changeId = exchange.parseBody("id").getText("id");
    applyChange(exchange, consumers -> consumers.skipChange(exchange.getPathParameter(), changeId));
    exchange.sendJson(Json.createObject());
  }
}
