package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The routes that read or write many keys, not atomically. */
public final class BatchApi {
  private static final int MAX_KEY_COUNT = 1000;

  /** The values of the first round always fit into {@link #MAX_RESPONSE_BYTES}. */
  private static final int FIRST_ROUND_KEYS = 8;

  private static final int ROUND_GROWTH_FACTOR = 16;
  private static final int MAX_RESPONSE_BYTES = FIRST_ROUND_KEYS * Limits.MAX_VALUE_BYTES;

  /** The memory of a call in flight and of its row, without the value. */
  private static final int CALL_OVERHEAD_BYTES = 1024;

  private final GatewayClients clients;

  public BatchApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("POST", "/v1/batch-gets", this::getKeys),
        Route.create("POST", "/v1/batch-writes", this::writeKeys));
  }

  private void writeKeys(Exchange exchange) {
    List<Parameters> operations = exchange.parseBody("operations").getObjects("operations");
    Limits.checkRange("number of operations", operations.size(), 1, MAX_KEY_COUNT);
    BatchWrite batch = new BatchWrite(exchange, clients.getOperationClient(exchange), operations);
    exchange.reserveValue(batch.getCallCount() * CALL_OVERHEAD_BYTES);
    exchange.sendJson(batch.commitParts());
  }

  /**
   * Reads a prefix of the request's keys in concurrent rounds. The size of a value is unknown until
   * it arrives, so the largest value so far limits the next round.
   */
  private void getKeys(Exchange exchange) {
    List<String> keys = exchange.parseBody("keys").getTexts("keys");
    Limits.checkRange("number of keys", keys.size(), 1, MAX_KEY_COUNT);
    List<Operation.Get> gets =
        keys.stream().map(key -> new Operation.Get(Conversions.encodeText("key", key))).toList();
    OperationClient client = clients.getOperationClient(exchange);
    ObjectNode json = Json.createObject();
    ArrayNode rows = json.putArray("keys");
    AtomicLong arrivedBytes = new AtomicLong();
    int readCount = 0;
    int maxValueBytes = 1;
    int roundSize = Math.min(keys.size(), FIRST_ROUND_KEYS);
    while (roundSize > 0) {
      exchange.reserveValue(roundSize * CALL_OVERHEAD_BYTES);
      List<CompletableFuture<Optional<Result>>> round =
          gets.subList(readCount, readCount + roundSize).stream()
              .map(
                  get ->
                      client
                          .submitOperation(get, null)
                          .thenApply(result -> retainIfRoom(exchange, result, arrivedBytes)))
              .toList();
      for (CompletableFuture<Optional<Result>> call : round) {
        Result result = call.join().orElse(null);
        if (result == null) {
          break;
        }
        String key = keys.get(readCount++);
        if (!(result instanceof Result.NotFound)) {
          Result.Found found = ResultJson.requireResult(result, Result.Found.class);
          maxValueBytes = Math.max(maxValueBytes, found.valueLength());
          ResultJson.putLease(
              ResultJson.putEntry(
                  rows.addObject(),
                  key,
                  found.value(),
                  found.version(),
                  found.remainingTtlMillis()),
              found.leaseId());
        }
      }
      roundSize =
          Math.clamp(
              (MAX_RESPONSE_BYTES - arrivedBytes.get()) / maxValueBytes,
              0,
              Math.min(keys.size() - readCount, roundSize * ROUND_GROWTH_FACTOR));
    }
    exchange.reserveValue(Json.countEscapeBytes(json));
    exchange.sendJson(json.put("read_count", readCount));
  }

  /** Runs at the arrival of {@code result}, and drops a value that exceeds the response's limit. */
  private static Optional<Result> retainIfRoom(
      Exchange exchange, Result result, AtomicLong arrivedBytes) {
    if (result instanceof Result.Found found) {
      if (arrivedBytes.addAndGet(found.valueLength()) > MAX_RESPONSE_BYTES) {
        return Optional.empty();
      }
      exchange.reserveValue(found.valueLength());
    }
    return Optional.of(result);
  }
}
