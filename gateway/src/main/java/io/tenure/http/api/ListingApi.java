package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.KeyValue;
import io.tenure.client.LockInfo;
import io.tenure.client.ScanOptions;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.LimitedDeletion;
import io.tenure.client.system.LimitedScan;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The routes that list keys and locks in pages. */
public final class ListingApi {
  /** Each page of an untagged prefix asks every partition, so a long listing needs large ones. */
  private static final int MAX_KEY_PAGE_SIZE = 10_000;

  private static final int MAX_LOCK_PAGE_SIZE = 1_000;
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_DELETED_KEYS = 10_000;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private final ListingPermits permits = new ListingPermits();
  private final GatewayClients clients;

  public ListingApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/v1/keys",
            exchange -> sendPage(exchange, MAX_KEY_PAGE_SIZE, this::listKeys),
            "prefix",
            "start_after",
            "end_before",
            "reverse",
            "limit"),
        Route.create("DELETE", "/v1/keys", this::deletePrefix, "prefix", "start_after"),
        Route.create(
            "GET",
            "/v1/locks",
            exchange ->
                sendPage(exchange, MAX_LOCK_PAGE_SIZE, request -> listLocks(request, _ -> true)),
            "prefix",
            "start_after",
            "limit"));
  }

  private record PageRequest(Exchange exchange, String prefix, String startAfter, int limit) {
    /** The extra row tells whether another page follows. */
    ScanOptions toOptions() {
      Parameters query = exchange.getQuery();
      ScanOptions options =
          ScanOptions.defaults()
              .startAfter(startAfter)
              .endBefore(query.getText("end_before", ""))
              .limit(limit + 1L);
      return query.getBoolean("reverse") ? options.reverse() : options;
    }
  }

  /** Sends a page of the locks outside {@code unavailablePartitions}, and the number of those. */
  public void sendAvailableLocks(Exchange exchange, Set<Integer> unavailablePartitions) {
    sendPage(
        exchange,
        MAX_LOCK_PAGE_SIZE,
        request ->
            listLocks(request, partition -> !unavailablePartitions.contains(partition))
                .put("unavailable_partitions", unavailablePartitions.size()));
  }

  private void sendPage(Exchange exchange, int maxLimit, Function<PageRequest, ObjectNode> lister) {
    Parameters query = exchange.getQuery();
    PageRequest request =
        new PageRequest(
            exchange,
            query.getText("prefix", ""),
            query.getText("start_after", ""),
            (int) query.getLong("limit", 1, maxLimit, DEFAULT_PAGE_SIZE));
    sendInTurn(exchange, () -> lister.apply(request));
  }

  private void deletePrefix(Exchange exchange) {
    exchange.parseBody();
    if (exchange.findIdempotencyKey() != null) {
      throw new IllegalArgumentException(
          "Idempotency-Key does not apply to a delete by prefix, which is not one write");
    }
    Parameters query = exchange.getQuery();
    String prefix = query.getText("prefix");
    String startAfter = query.getText("start_after", "");
    sendInTurn(
        exchange,
        () -> {
          LimitedDeletion deletion =
              LimitedDeletion.deletePrefix(
                  clients.getClient(exchange),
                  prefix,
                  startAfter,
                  MAX_DELETED_KEYS,
                  exchange.computeDeadlineNanos(Exchange.MAX_WRITE_DELAY),
                  exchange::checkConnected);
          ObjectNode json = Json.createObject().put("deleted", deletion.deletedCount());
          deletion.nextStartAfter().ifPresent(key -> json.put("next_start_after", key));
          return json;
        });
  }

  private void sendInTurn(Exchange exchange, Supplier<ObjectNode> listing) {
    permits.runListing(
        Conversions.encodeText("prefix", exchange.getQuery().getText("prefix", "")),
        clients.getClient(exchange).getPartitionCount(),
        () -> {
          if (exchange.getDisconnection().isDone()) {
            throw createDisconnected();
          }
          exchange.sendJson(listing.get());
        });
  }

  private static ApiException createDisconnected() {
    return new ApiException(ApiError.UNAVAILABLE, "the caller disconnected");
  }

  private ObjectNode listKeys(PageRequest request) {
    ObjectNode page = Json.createObject();
    ArrayNode rows = page.putArray("keys");
    long pageBytes = 0;
    CompletableFuture<List<KeyValue>> entries =
        LimitedScan.readEntries(
            clients.getClient(request.exchange),
            request.prefix,
            request.toOptions(),
            MAX_PAGE_BYTES);
    var _ =
        request
            .exchange
            .getDisconnection()
            .thenRun(() -> entries.completeExceptionally(createDisconnected()));
    for (KeyValue entry : entries.join()) {
      if (rows.size() == request.limit || pageBytes >= MAX_PAGE_BYTES) {
        return page.set("next_start_after", rows.get(rows.size() - 1).get("key"));
      }
      pageBytes += Conversions.encodeText("key", entry.key()).length + entry.value().length;
      ResultJson.putEntry(
          rows.addObject(),
          entry.key(),
          entry.value(),
          entry.version(),
          entry.ttl().map(Duration::toMillis).orElse(0L));
    }
    return page;
  }

  private ObjectNode listLocks(PageRequest request, IntPredicate partitionFilter) {
    ObjectNode page = Json.createObject();
    List<LockInfo> locks =
        clients
            .getOperationClient(request.exchange)
            .listLocks(request.prefix, request.toOptions(), partitionFilter);
    ArrayNode rows = page.putArray("locks");
    int grantCount = 0;
    for (LockInfo lock : locks) {
      if (rows.size() == request.limit || grantCount >= Limits.MAX_LOCK_CAPACITY) {
        return page.put("next_start_after", locks.get(rows.size() - 1).name());
      }
      rows.add(LockJson.toJson(lock));
      grantCount += lock.grants().size();
    }
    return page;
  }
}
