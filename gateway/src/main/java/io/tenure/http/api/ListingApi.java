package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.KeyValue;
import io.tenure.client.LockInfo;
import io.tenure.client.ScanOptions;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** The routes that list keys and locks in pages. */
public final class ListingApi {
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** A listing buffers rows of every partition, so only a few run at once. */
  private final Semaphore permits = new Semaphore(4, true);

  private final GatewayClients clients;

  public ListingApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/v1/keys",
            exchange -> sendPage(exchange, this::listKeys),
            "prefix",
            "start_after",
            "limit"),
        Route.create(
            "GET",
            "/v1/locks",
            exchange -> sendPage(exchange, this::listLocks),
            "prefix",
            "start_after",
            "limit"));
  }

  private record PageRequest(Exchange exchange, String prefix, String startAfter, int limit) {
    /** The extra row tells whether another page follows. */
    ScanOptions toOptions() {
      return ScanOptions.defaults().startAfter(startAfter).limit(limit + 1L);
    }
  }

  private void sendPage(Exchange exchange, Function<PageRequest, ObjectNode> lister) {
    Parameters query = exchange.getQuery();
    PageRequest request =
        new PageRequest(
            exchange,
            query.getText("prefix", ""),
            query.getText("start_after", ""),
            (int) query.getLong("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE));
    permits.acquireUninterruptibly();
    try {
      if (exchange.getDisconnection().isDone()) {
        throw new ApiException(ApiError.UNAVAILABLE, "the caller disconnected");
      }
      exchange.sendJson(lister.apply(request));
    } finally {
      permits.release();
    }
  }

  private ObjectNode listKeys(PageRequest request) {
    ObjectNode page = Json.createObject();
    ArrayNode rows = page.putArray("keys");
    long pageBytes = 0;
    for (KeyValue entry :
        clients.getClient(request.exchange).scan(request.prefix, request.toOptions())) {
      if (rows.size() == request.limit || pageBytes >= MAX_PAGE_BYTES) {
        return page.set("next_start_after", rows.get(rows.size() - 1).get("key"));
      }
      pageBytes += entry.value().length;
      ResultJson.putValue(rows.addObject().put("key", entry.key()), entry.value())
          .put("version", entry.version());
    }
    return page;
  }

  private ObjectNode listLocks(PageRequest request) {
    ObjectNode page = Json.createObject();
    List<LockInfo> locks =
        clients.getOperationClient(request.exchange).listLocks(request.prefix, request.toOptions());
    page.putArray("locks")
        .addAll(locks.stream().limit(request.limit).map(LockApi::toJson).toList());
    return locks.size() > request.limit
        ? page.put("next_start_after", locks.get(request.limit - 1).name())
        : page;
  }
}
