package io.tenure.verification.audit;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Translates a {@link Request} as docs/http-api.md describes. */
final class HttpRequests {
  record Message(String method, String target, String body) {}

  private HttpRequests() {}

  static Message createMessage(Request request) {
    String name = encodeText(request.key);
    return switch (request.type) {
      case GET -> new Message("GET", "/v1/keys/" + name, "");
      case PUT -> new Message("PUT", "/v1/keys/" + name + formatOptions(request), request.value);
      case DELETE -> new Message("DELETE", "/v1/keys/" + name + formatOptions(request), "");
      case TRANSACTION -> createTransaction(request);
      case ACQUIRE -> createPost("/v1/locks/" + name, createLockOptions(request));
      case RELEASE -> new Message("DELETE", "/v1/locks/" + name + "?token=" + request.token, "");
      case CHECK_TOKEN -> new Message("GET", "/v1/grants/" + name + "?token=" + request.token, "");
      case GRANT_LEASE ->
          createPost(
              "/v1/leases", Map.of("partition_key", request.key, "ttl_ms", request.ttlMillis));
      case SWAP -> createSwap(request);
      case INCREMENT ->
          createPost(
              "/v1/counters/" + name,
              Map.of("delta", request.delta, "min", 0, "max", ResourceWorker.MAX_COUNTER_VALUE));
      case TRANSFER ->
          createOperations(
              List.of(
                  Map.of("increment", request.key, "delta", -request.delta),
                  Map.of("increment", request.secondKey, "delta", request.delta)));
      case GET_ATOMICALLY ->
          createOperations(request.keys.stream().map(key -> Map.of("get", key)).toList());
      case CLAIM ->
          createPost(
              "/v1/claims",
              Map.of(
                  "prefix",
                  request.key,
                  "ttl_ms",
                  request.ttlMillis,
                  "max_attempts",
                  ResourceWorker.MAX_ATTEMPTS,
                  "dead_letter",
                  request.secondKey));
    };
  }

  /** Combines {@code requests}, which are all gets or all plain puts. */
  static Message createBatch(List<Request> requests) {
    return requests.getFirst().isRead()
        ? createPost(
            "/v1/batch-gets", Map.of("keys", requests.stream().map(get -> get.key).toList()))
        : createPost(
            "/v1/batch-writes",
            Map.of(
                "operations",
                requests.stream().map(put -> Map.of("put", put.key, "value", put.value)).toList()));
  }

  static Message createPost(String path, Map<String, ?> body) {
    return new Message("POST", path, Recording.formatJson(body));
  }

  static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  private static Map<String, ?> createLockOptions(Request request) {
    Map<String, Object> options = new LinkedHashMap<>();
    options.put("ttl_ms", request.ttlMillis);
    options.put("wait_ms", request.waitMillis);
    if (request.weight != Request.EXCLUSIVE) {
      options.put("permits", ResourceWorker.PERMITS);
      options.put("weight", request.weight);
    }
    return options;
  }

  private static Message createOperations(List<?> operations) {
    return createPost("/v1/transactions", Map.of("operations", operations));
  }

  private static Message createSwap(Request request) {
    List<Map<String, ?>> conditions =
        request.expectedValue.isEmpty()
            ? List.of()
            : List.of(Map.of("key", request.key, "value", request.expectedValue));
    List<Map<String, ?>> operations =
        List.of(Map.of("get", request.key), Map.of("put", request.key, "value", request.value));
    return createPost(
        "/v1/transactions", Map.of("conditions", conditions, "operations", operations));
  }

  private static Message createTransaction(Request request) {
    List<Map<String, ?>> conditions = new ArrayList<>();
    List<Map<String, ?>> operations = new ArrayList<>();
    operations.add(Map.of("put", request.key, "value", request.value));
    operations.add(Map.of("put", request.secondKey, "value", request.value));
    if (request.expectedVersion != Request.ANY_VERSION) {
      conditions.add(Map.of("key", request.key, "version", request.expectedVersion));
    }
    if (!request.fenceLock.isEmpty()) {
      conditions.add(Map.of("lock", request.fenceLock, "token", request.token));
    }
    if (request.releasesLock) {
      operations.add(Map.of("release", request.fenceLock, "token", request.token));
    }
    return createPost(
        "/v1/transactions", Map.of("conditions", conditions, "operations", operations));
  }

  private static String formatOptions(Request request) {
    Map<String, Object> options = new LinkedHashMap<>();
    if (request.expectedVersion != Request.ANY_VERSION) {
      options.put("if_version", request.expectedVersion);
    }
    if (request.ttlMillis != 0) {
      options.put("ttl_ms", request.ttlMillis);
    }
    if (request.delayMillis != 0) {
      options.put("delay_ms", request.delayMillis);
    }
    if (request.lease != 0) {
      options.put("lease", Long.toUnsignedString(request.lease));
    }
    if (!request.fenceLock.isEmpty()) {
      options.put("lock", encodeText(request.fenceLock));
      options.put("token", request.token);
    }
    return options.isEmpty()
        ? ""
        : options.entrySet().stream()
            .map(option -> option.getKey() + "=" + option.getValue())
            .collect(Collectors.joining("&", "?", ""));
  }
}
