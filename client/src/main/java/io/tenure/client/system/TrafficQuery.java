package io.tenure.client.system;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.route.RouteTable;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks each node that has a primary for its traffic, with the routing and retries of a call. */
final class TrafficQuery {
  private static final long MAP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final OperationClient client;
  private final ClientEngine engine;
  private final Map<Address, CompletableFuture<Result>> replies = new LinkedHashMap<>();

  private TrafficQuery(OperationClient client) {
    this.client = client;
    this.engine = client.getEngine();
  }

  static Map<Address, Result> fetchTraffic(OperationClient client) {
    TrafficQuery query = new TrafficQuery(client);
    long mapVersion =
        query.queryNodes(0).values().stream()
            .mapToLong(
                result ->
                    result instanceof Result.Traffic traffic ? traffic.report().mapVersion() : 0)
            .max()
            .orElse(0);
    // The map of an idle client may lack a node that has primaries by now.
    return query.queryNodes(mapVersion);
  }

  private Map<Address, Result> queryNodes(long minMapVersion) {
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    engine
        .getLoop()
        .execute(
            () ->
                sendRequests(minMapVersion, engine.getLoop().getNanos() + MAP_TIMEOUT_NANOS, sent));
    sent.join();
    Map<Address, Result> results = new LinkedHashMap<>();
    replies.forEach((address, reply) -> results.put(address, reply.join()));
    return results;
  }

  private void sendRequests(
      long minMapVersion, long mapDeadlineNanos, CompletableFuture<Boolean> sent) {
    RouteTable routes = engine.getRoutes();
    if (routes.getVersion() < minMapVersion && engine.getLoop().getNanos() < mapDeadlineNanos) {
      engine.refreshMap();
      engine
          .getLoop()
          .schedule(MAP_POLL_NANOS, () -> sendRequests(minMapVersion, mapDeadlineNanos, sent));
      return;
    }
    for (int partition = 0; partition < routes.getPartitionCount(); partition++) {
      Address address = routes.findAddress(routes.getPrimary(partition));
      if (address != null && !replies.containsKey(address)) {
        replies.put(address, client.submitOperation(partition, new Operation.ShowTraffic(), null));
      }
    }
    sent.complete(true);
  }
}
