package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static io.tenure.verification.http.ApiClient.encodeComponent;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tenure.client.Change;
import io.tenure.client.TenureClient;
import io.tenure.http.server.ApiError;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class HttpApiTest {
  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(16, Map.of(), /* secure= */ false);

  private final ApiClient node =
      CLUSTER.getNode(0).withHeader("Tenure-Release-Secret", "0123456789abcdef");
  private final ApiClient otherNode =
      CLUSTER.getNode(1).withHeader("Tenure-Release-Secret", "0123456789abcdef");

  @ParameterizedTest
  @ValueSource(strings = {"a/../b//", "..", "a b+c%2F?d#e&f;g", "ключ🔑", "line\r\nbreak\0"})
  void preservesKeyTextAndValueBytes(String key) throws IOException {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new SplittableRandom(1).nextBytes(value);
    String path = "/v1/keys/" + encodeComponent(key);
    assertThat(node.sendBytes("PUT", path, value).statusCode()).isEqualTo(200);
    JsonNode entry = otherNode.getJson(path);
    assertThat(entry.get("value_base64").binaryValue()).isEqualTo(value);
    var raw =
        node.withHeader("Accept", "application/octet-stream").sendBytes("GET", path, new byte[0]);
    assertThat(raw.body()).isEqualTo(value);
    assertThat(raw.headers().firstValue("Tenure-Version")).contains(entry.get("version").asText());
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
      assertThat(client.get(key).orElseThrow().value()).isEqualTo(value);
    }
  }

  @Test
  void appliesConditionsAndTtl() throws Exception {
    JsonNode version =
        node.expectSuccess("PUT", "/v1/keys/conditional?if_version=0", "1").get("version");
    assertThat(
            node.expectError(
                    409, "condition_failed", "PUT", "/v1/keys/conditional?if_version=0", "2")
                .get("current_version"))
        .isEqualTo(version);
    assertThat(
            node.expectSuccess("DELETE", "/v1/keys/conditional?if_version=" + version, "")
                .get("existed")
                .asBoolean())
        .isTrue();
    node.expectError(404, "not_found", "GET", "/v1/keys/conditional", "");
    node.expectSuccess("PUT", "/v1/keys/conditional?ttl_ms=100", "3");
    waitUntil(() -> node.getStatusCode("/v1/keys/conditional") == 404);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void listsEveryKeyOnceAcrossPages(int valueSize) throws IOException {
    String prefix = "scan-" + valueSize + "/";
    List<String> expectedKeys =
        Stream.of("a", "b+c", "c d", "e", "f", "é").map(prefix::concat).toList();
    for (String key : expectedKeys) {
      node.expectSuccess("PUT", "/v1/keys/" + encodeComponent(key), "v".repeat(valueSize));
    }
    List<String> keys = new ArrayList<>();
    for (String startAfter = ""; startAfter != null; ) {
      JsonNode page =
          node.getJson(
              "/v1/keys?limit=3&prefix=" + prefix + "&start_after=" + encodeComponent(startAfter));
      assertThat(page.get("keys")).hasSize(valueSize == 1 ? 3 : 2);
      keys.addAll(page.findValuesAsText("key"));
      startAfter = page.path("next_start_after").textValue();
    }
    assertThat(keys).isEqualTo(expectedKeys);
  }

  @Test
  void runsFencedJobCycleAcrossNodes() throws IOException {
    JsonNode token =
        node.expectSuccess("POST", "/v1/locks/{job}/lock", "{'ttl_ms': 600000, 'holder': 'first'}")
            .get("token");
    otherNode.expectError(409, "lock_held", "POST", "/v1/locks/{job}/lock", "{}");
    otherNode.expectError(409, "lock_held", "POST", "/v1/locks/{job}/lock", "{'wait_ms': 200}");
    JsonNode listed = otherNode.getJson("/v1/locks?prefix={job}").at("/locks/0");
    assertThat(listed.get("holder").asText()).isEqualTo("first");
    assertThat(listed.get("waiters").asInt()).isZero();
    otherNode.getJson("/v1/grants/{job}/lock?token=" + token);
    otherNode.expectSuccess(
        "PUT", "/v1/keys/{job}/state?lock={job}/lock&token=" + token, "running");
    otherNode.expectSuccess(
        "POST",
        "/v1/transactions",
        """
        {'conditions': [{'lock': '{job}/lock', 'token': %1$s}, {'key': '{job}/result', 'version': 0}],
         'operations': [{'put': '{job}/result', 'value_base64': 'b2s='}, {'delete': '{job}/state'},
                        {'release': '{job}/lock', 'token': %1$s}]}
        """
            .formatted(token));
    assertThat(node.getJson("/v1/keys?prefix={job}").findValuesAsText("value"))
        .containsExactly("ok");
    node.expectError(404, "not_found", "GET", "/v1/locks/{job}/lock", "");
    node.expectError(409, "stale_token", "GET", "/v1/grants/{job}/lock?token=" + token, "");
    node.expectError(
        409, "stale_token", "PUT", "/v1/keys/{job}/state?lock={job}/lock&token=" + token, "late");
  }

  @Test
  void endsKeysAndLocksWithTheirLease() throws IOException {
    String lease =
        node.expectSuccess("POST", "/v1/leases", "{'partition_key': '{l}', 'ttl_ms': 600000}")
            .get("lease")
            .asText();
    otherNode.expectSuccess("PUT", "/v1/keys/{l}/key?lease=" + lease, "");
    otherNode.expectSuccess("POST", "/v1/locks/{l}/lock", "{'lease': '" + lease + "'}");
    assertThat(
            otherNode
                .expectSuccess("POST", "/v1/leases/" + lease + "/renew", "{}")
                .get("valid_for_ms")
                .asLong())
        .isBetween(500_000L, 528_000L);
    node.expectSuccess("POST", "/v1/leases/" + lease + "/revoke", "{}");
    node.expectError(404, "lease_not_found", "POST", "/v1/leases/" + lease + "/renew", "");
    assertThat(node.getJson("/v1/leases/" + lease).toString()).contains("{l}/key", "{l}/lock");
    node.expectSuccess("DELETE", "/v1/leases/" + lease, "");
    node.expectError(404, "not_found", "GET", "/v1/keys/{l}/key", "");
    node.expectError(404, "not_found", "GET", "/v1/locks/{l}/lock", "");
  }

  @Test
  void waiterOutlastsItsTtlAndGetsDeadlineBeforeTheServers() throws Exception {
    JsonNode token =
        node.expectSuccess("POST", "/v1/locks/queue", "{'ttl_ms': 600000}").get("token");
    long firstSendNanos = System.nanoTime();
    FutureTask<JsonNode> waiter =
        new FutureTask<>(
            () ->
                otherNode.expectSuccess(
                    "POST", "/v1/locks/queue", "{'ttl_ms': 3000, 'wait_ms': 60000}"));
    Thread.startVirtualThread(waiter);
    waitUntil(() -> getWaiterCount("queue") == 1);
    Thread.sleep(3_500);
    node.expectSuccess("DELETE", "/v1/locks/queue?token=" + token, "");
    long validMillis = waiter.get().get("valid_for_ms").asLong();
    assertThat(validMillis).isGreaterThan(5_500);
    node.expectSuccess("POST", "/v1/locks/queue", "{'wait_ms': 60000}");
    assertThat(Duration.ofNanos(System.nanoTime() - firstSendNanos))
        .isGreaterThan(Duration.ofMillis(validMillis));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesWaiterThatDisconnects(boolean keyed) throws Exception {
    String header = keyed ? formatIdempotencyHeaders("waiter") : "";
    JsonNode token =
        node.expectSuccess("POST", "/v1/locks/abandoned", "{'ttl_ms': 600000}").get("token");
    String body = "{\"ttl_ms\": 600000, \"wait_ms\": 600000}";
    try (var _ =
        sendRawRequest(
            "POST /v1/locks/abandoned HTTP/1.1\r\n%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(header, body.length(), body))) {
      waitUntil(() -> getWaiterCount("abandoned") == 1);
    }
    waitUntil(() -> getWaiterCount("abandoned") == 0);
    node.expectSuccess("DELETE", "/v1/locks/abandoned?token=" + token, "");
    node.expectError(404, "not_found", "GET", "/v1/locks/abandoned", "");
  }

  @Test
  void replaysRefusalAndEmptyDeleteForTheSameIdempotencyKey() throws IOException {
    JsonNode emptyDelete =
        node.withIdempotencyKey("k").expectSuccess("DELETE", "/v1/keys/replayed", "");
    node.expectSuccess("PUT", "/v1/keys/replayed", "1");
    assertThat(otherNode.withIdempotencyKey("k").expectSuccess("DELETE", "/v1/keys/replayed", ""))
        .isEqualTo(emptyDelete);
    node.withIdempotencyKey("k")
        .expectError(409, "condition_failed", "PUT", "/v1/keys/replayed?if_version=0", "2");
    node.expectSuccess("DELETE", "/v1/keys/replayed", "");
    otherNode
        .withIdempotencyKey("k")
        .expectError(409, "condition_failed", "PUT", "/v1/keys/replayed?if_version=0", "2");
    otherNode
        .withIdempotencyKey("k")
        .expectError(422, "idempotency_key_reused", "PUT", "/v1/keys/replayed?if_version=0", "3");
    node.expectError(404, "not_found", "GET", "/v1/keys/replayed", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PUT  | /v1/keys/reused     | a | ?ttl_ms=60000 | a
          POST | /v1/counters/reuses | {'delta': 1} | `` | {'delta': 2}
          POST | /v1/locks/reused    | {'ttl_ms': 60000} | `` | {'ttl_ms': 70000}
          POST | /v1/leases          | {'partition_key': 'a'} | `` | {'partition_key': 'a', 'ttl_ms': 70000}
          POST | /v1/transactions    | {'operations': [{'delete': '{u}/a'}]} | `` | {'operations': [{'delete': '{u}/b'}]}
          POST | /v1/claims          | {'prefix': '{u}/q/'} | `` | {'prefix': '{u}/q/', 'wait_ms': 600000}
          """)
  void refusesIdempotencyKeyWithOtherContent(
      String method, String path, String body, String otherQuery, String otherBody)
      throws IOException {
    node.expectSuccess("PUT", "/v1/keys/{u}/q/1", "job");
    node.withIdempotencyKey("reused").expectSuccess(method, path, body);
    otherNode
        .withIdempotencyKey("reused")
        .expectError(422, "idempotency_key_reused", method, path + otherQuery, otherBody);
    otherNode.withIdempotencyKey("reused").expectSuccess(method, path, body);
  }

  @Test
  void scopesAnIdempotencyKeyToItsPathAndPartition() throws IOException {
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
      List<String> keys = List.of("{a}/scoped", "{b}/scoped");
      assertThat(keys).map(client::getPartition).doesNotHaveDuplicates();
      for (ApiClient server : List.of(node, otherNode)) {
        for (String key : keys) {
          ApiClient caller = server.withIdempotencyKey("scoped");
          caller.expectSuccess("POST", "/v1/counters/" + key, "{'delta': 1}");
          caller.expectSuccess(
              "POST",
              "/v1/transactions",
              "{'operations': [{'increment': '" + key + "', 'delta': 10}]}");
          assertThat(server.getJson("/v1/keys/" + key).get("value").asText()).isEqualTo("11");
        }
      }
    }
  }

  @Test
  void appliesOneOfConcurrentBodiesWithTheSameIdempotencyKey() throws Exception {
    List<FutureTask<String>> responses = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      String request =
          "PUT /v1/keys/concurrent HTTP/1.1\r\n"
              + formatIdempotencyHeaders("k")
              + "Connection: close\r\n"
              + "Content-Length: 2\r\n\r\n"
              + (10 + index);
      responses.add(new FutureTask<>(() -> readRawResponse(request)));
    }
    responses.forEach(Thread::startVirtualThread);

    List<String> statuses = new ArrayList<>();
    for (FutureTask<String> response : responses) {
      statuses.add(response.get().split(" ", -1)[1]);
    }
    assertThat(statuses).containsOnly("200", "422").containsOnlyOnce("200");
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/keys/head,200,Content-Length",
    "/v1/keys/absent,404,Content-Length",
    "/,200,text/html",
    "/v1/feed,200,text/event-stream",
    "/v1/watch?key=head,200,text/event-stream",
    "/v1/transactions,405,Allow: POST"
  })
  void answersHeadWithoutBody(String path, int status, String expectedHeader) throws IOException {
    node.expectSuccess("PUT", "/v1/keys/head", "value");
    assertThat(readRawResponse("HEAD " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 " + status)
        .contains(expectedHeader)
        .containsOnlyOnce("\r\n\r\n")
        .endsWith("\r\n\r\n");
  }

  private String readRawResponse(String request) throws IOException {
    try (var socket = sendRawRequest(request)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void commitsTransactionAcrossPartitionsOncePerIdempotencyKey() throws IOException {
    String body =
        "{'conditions': [{'key': '{d}/order', 'version': 0}], 'operations': [{'put': '{d}/order',"
            + " 'value': 'moved'}, {'increment': '{c}/count'}, {'get': '{c}/count'}]}";

    JsonNode result =
        node.withIdempotencyKey("move").expectSuccess("POST", "/v1/transactions", body);

    assertThat(otherNode.withIdempotencyKey("move").expectSuccess("POST", "/v1/transactions", body))
        .isEqualTo(result);
    assertThat(result.get("version").asLong()).isZero();
    assertThat(result.get("transaction_id").asText()).matches("\\d+\\.\\d+");
    assertThat(result.get("values").get("{c}/count").isNull()).isTrue();
    assertThat(
            node.expectError(409, "condition_failed", "POST", "/v1/transactions", body)
                .get("key")
                .asText())
        .isEqualTo("{d}/order");
    assertThat(
            node.expectSuccess(
                    "POST",
                    "/v1/transactions",
                    "{'operations': [{'get': '{c}/count'}, {'get': '{d}/order'}]}")
                .get("values")
                .findValuesAsText("value"))
        .containsExactly("1", "moved");
    node.expectSuccess("DELETE", "/v1/keys/{d}/order", "");
  }

  @Test
  void fencesTransactionByLockOfAnotherPartition() throws IOException {
    assertThat(Slots.getPartition(new byte[] {'c'}, 16))
        .isNotEqualTo(Slots.getPartition(new byte[] {'d'}, 16));
    JsonNode token = node.expectSuccess("POST", "/v1/locks/c", "{'ttl_ms': 600000}").get("token");
    String body =
        "{'conditions': [{'lock': 'c', 'token': %s}], 'operations': [{'put': '{d}/1', 'value': 'v'}, {'delete': '{d}/2'}]}"
            .formatted(token);

    otherNode.expectSuccess("POST", "/v1/transactions", body);
    otherNode.expectSuccess("DELETE", "/v1/keys/{d}/1?lock=c&token=" + token, "");
    node.expectSuccess("DELETE", "/v1/locks/c?token=" + token, "");

    otherNode.expectError(409, "stale_token", "POST", "/v1/transactions", body);
    assertThat(node.getJson("/v1/keys?prefix={d}/").get("keys")).isEmpty();
  }

  @Test
  void replaysFencedWriteInAnotherPartitionAfterRelease() throws Exception {
    assertThat(Slots.getPartition(new byte[] {'a'}, 16))
        .isNotEqualTo(Slots.getPartition(new byte[] {'b'}, 16));
    JsonNode token = node.expectSuccess("POST", "/v1/locks/a", "{'ttl_ms': 600000}").get("token");
    String path = "/v1/keys/b?lock=a&token=" + token;

    List<FutureTask<JsonNode>> writes = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      ApiClient caller = CLUSTER.getNode(i % 3).withIdempotencyKey("write-" + i / 3);
      writes.add(new FutureTask<>(() -> caller.expectSuccess("PUT", path, "value")));
      Thread.startVirtualThread(writes.getLast());
    }
    for (FutureTask<JsonNode> write : writes) {
      write.get();
    }
    node.expectSuccess("DELETE", "/v1/locks/a?token=" + token, "");
    Set<JsonNode> results = new HashSet<>();
    for (int i = 0; i < writes.size(); i++) {
      assertThat(node.withIdempotencyKey("write-" + i / 3).expectSuccess("PUT", path, "value"))
          .isEqualTo(writes.get(i).get());
      results.add(writes.get(i).get());
    }
    assertThat(results).hasSize(8);
    node.withIdempotencyKey("late").expectError(409, "stale_token", "PUT", path, "value");
    node.expectError(409, "stale_token", "PUT", path, "value");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GET    | /v1/feed?partitions=3-1                    | `` | ranges
          GET    | /v1/feed?partitions=0-16                   | `` | 16
          PUT    | /v1/keys/invalid?if_verison=1              | `` | if_verison
          PUT    | /v1/keys/invalid?if_version=               | `` | if_version
          PUT    | /v1/keys/invalid?if_version=1&if_version=0 | `` | twice
          PUT    | /v1/keys/invalid?token=1                   | `` | lock
          PUT    | /v1/keys/invalid?ttl_ms=1.5                | `` | ttl_ms
          PUT    | /v1/keys/%FF                               | `` | UTF-8
          PUT    | /v1/keys/                                  | `` | key
          PUT    | /v1/keys/%00tenure/x                       | `` | prefix
          DELETE | /v1/keys/invalid | {'if_version': 1}       | if_version
          POST   | /v1/locks/invalid | {'ttl_ms': 5}          | 1000
          POST   | /v1/locks/invalid | {'ttl_ms': null}       | ttl_ms
          POST   | /v1/locks/invalid | {                      | JSON
          POST   | /v1/transactions | {'conditions': {}}      | array
          POST   | /v1/transactions | {'operations': [{'put': 'invalid', 'value': 1}]}   | string
          POST   | /v1/transactions | {'operations': [{'delete': 'a'}, {'delete': 'b'}, {'release': 'a', 'token': 1}]} | partition
          POST   | /v1/transactions | {}                      | transaction
          GET    | /v1/leases/-1                              | `` | lease
          GET    | /v1/keys?limit=10001                       | `` | 10000
          GET    | /v1/locks?limit=1001                       | `` | 1000
          GET    | /v1/feed?cursor=AAAAAAAA                   | `` | checksum
          GET    | /v1/feed?kinds=puts                        | `` | kinds
          GET    | /v1/feed?partitions=16                     | `` | partition
          """)
  void refusesInvalidInput(String method, String path, String body, String expectedWord)
      throws IOException {
    assertThat(
            node.expectError(400, "invalid_argument", method, path, body).get("message").asText())
        .contains(expectedWord);
    node.expectError(404, "not_found", "GET", "/v1/keys/invalid", "");
  }

  @Test
  void refusesOversizedAndMalformedRequests() throws IOException {
    assertThat(fetchRawResponse("PUT /v1/keys/large HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(fetchRawResponse("GET /healthz HTTP/1.1\r\nX: " + "x".repeat(20_000) + "\r\n\r\n"))
        .startsWith("HTTP/1.1 431");
    assertThat(fetchRawResponse("not an HTTP request\r\n\r\n")).startsWith("HTTP/1.1 400");
    node.withHeader("If-Match", "1")
        .expectError(400, "invalid_argument", "PUT", "/v1/keys/invalid", "");
    node.expectError(404, "unknown_path", "GET", "/v2", "");
  }

  @Test
  void stalledUploadsExhaustTheBudgetWithoutBlockingRenewals() throws Exception {
    String lease =
        node.expectSuccess("POST", "/v1/leases", "{'partition_key': 'k', 'ttl_ms': 600000}")
            .get("lease")
            .asText();
    node.expectSuccess("PUT", "/v1/keys/budgeted", "x".repeat(8_192));
    node.expectSuccess("PUT", "/v1/keys/{budgeted}/1", "x".repeat(8_192));
    List<Socket> uploads = new ArrayList<>();
    try {
      String head = "PUT /v1/keys/stalled HTTP/1.1\r\nContent-Length: 8000000\r\n\r\n";
      for (int i = 0; i < 16; i++) {
        uploads.add(sendRawRequest(head + "x".repeat((4 << 20) - (8 << 10))));
      }
      // Small uploads, which are never refused, pass the limit. A large one would be refused, and
      // free its bytes, if its end arrived while a poll's response was charged.
      waitUntil(
          () -> {
            uploads.add(sendRawRequest(head + "x".repeat(4 << 10)));
            return node.getStatusCode("/v1/keys/budgeted") == 429;
          });
      assertThat(node.getStatusCode("/v1/keys/stalled")).isEqualTo(404);
      node.expectError(504, "outcome_unknown", "POST", "/v1/claims", "{'prefix': '{budgeted}/'}");
      assertThat(node.sendBytes("POST", "/v1/leases/" + lease + "/renew", new byte[0]).statusCode())
          .isEqualTo(200);
      node.expectSuccess("POST", "/v1/leases/" + lease + "/renew", "{}");
    } finally {
      for (Socket upload : uploads) {
        upload.close();
      }
    }
    waitUntil(() -> node.getStatusCode("/v1/keys/budgeted") == 200);
  }

  @Test
  void answersOnlyTheFirstOfPipelinedRequests() throws IOException {
    assertThat(
            fetchRawResponse(
                "PUT /v1/keys/first HTTP/1.1\r\n\r\nPUT /v1/keys/second HTTP/1.1\r\n\r\n"))
        .containsOnlyOnce("HTTP/1.1")
        .contains("Connection: close", "first");
    node.expectError(404, "not_found", "GET", "/v1/keys/second", "");
  }

  @Test
  void refusesEachSignOfAnotherOrigin() throws IOException {
    for (ApiClient caller :
        List.of(
            node.withHeader("Origin", otherNode.baseUrl()),
            node.withHeader("Origin", "null"),
            node.withHeader("Sec-Fetch-Site", "same-site"))) {
      caller.expectError(403, "cross_origin", "POST", "/v1/locks/origin", "{}");
    }
    node.withHeader("Content-Type", "text/plain; application/json")
        .expectError(415, "unsupported_media_type", "POST", "/v1/locks/origin", "{}");
    assertThat(fetchRawResponse("GET /v1/keys HTTP/1.1\r\nHost: 127.0.0.1.rebound.test\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
    node.withHeader("Origin", node.baseUrl()).expectSuccess("POST", "/v1/locks/origin", "{}");
  }

  /** A generator gives a body without a schema no parameter, and so sends an empty one. */
  @Test
  void openApiFileGivesEveryBodyASchema() {
    assertThat(OpenApi.DOCUMENT.findValues("content"))
        .isNotEmpty()
        .allSatisfy(content -> assertThat(content).allMatch(mediaType -> mediaType.has("schema")));
    assertThat(OpenApi.DOCUMENT.findValues("requestBody"))
        .allMatch(body -> OpenApi.resolveReference(body).path("required").asBoolean());
  }

  @Test
  void openApiFileListsExactlyTheRoutesParametersAndConstants() throws IOException {
    assertThat(new YAMLMapper().readTree(node.getText("/openapi.yaml")))
        .isEqualTo(OpenApi.DOCUMENT);
    Set<String> documentedPaths =
        new TreeSet<>(
            Set.of(
                "/",
                "/status.js",
                "/status-dom.js",
                "/status-locks.js",
                "/status.css",
                "/openapi.yaml"));
    for (Map.Entry<String, JsonNode> item : OpenApi.DOCUMENT.get("paths").properties()) {
      documentedPaths.add(item.getKey());
      for (String method : List.of("GET", "PUT", "POST", "DELETE")) {
        String path = item.getKey().replaceAll("\\{\\w+}", "1") + "?unknown=1";
        JsonNode operation = item.getValue().get(method.toLowerCase(Locale.ROOT));
        if (operation != null) {
          String message =
              node.expectError(400, "invalid_argument", method, path, "").get("message").asText();
          assertThat(
                  Stream.of(message.replaceAll(".*\\[|]", "").split(", "))
                      .filter(name -> !name.isEmpty()))
              .containsExactlyInAnyOrderElementsOf(
                  operation
                      .path("parameters")
                      .valueStream()
                      .map(OpenApi::resolveReference)
                      .filter(parameter -> parameter.get("in").asText().equals("query"))
                      .map(parameter -> parameter.get("name").asText())
                      .toList());
        } else if (!item.getKey().contains("}/")) {
          node.expectError(405, "method_not_allowed", method, path, "");
        }
      }
    }
    assertThat(node.expectError(404, "unknown_path", "GET", "/unknown", "").get("message").asText())
        .endsWith(documentedPaths.toString());
    assertThat(listConstants("/Error/properties/error"))
        .isEqualTo(Arrays.stream(ApiError.values()).map(Enum::name).toList());
    assertThat(listConstants("/Changes/properties/changes/items/properties/kind"))
        .isEqualTo(Arrays.stream(Change.Kind.values()).map(Enum::name).toList());
  }

  private static List<String> listConstants(String schemaPointer) {
    return OpenApi.DOCUMENT
        .requiredAt("/components/schemas" + schemaPointer + "/enum")
        .valueStream()
        .map(name -> name.asText().toUpperCase(Locale.ROOT))
        .toList();
  }

  private static String formatIdempotencyHeaders(String key) {
    return "Idempotency-Key: %s\r\nTenure-First-Attempt-Ms: %d\r\n"
        .formatted(key, System.currentTimeMillis());
  }

  private int getWaiterCount(String lockName) throws IOException {
    return node.getJson("/v1/locks/" + lockName).get("waiters").asInt();
  }

  private static Socket sendRawRequest(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.getAddress(0).port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String fetchRawResponse(String request) throws IOException {
    try (Socket socket = sendRawRequest(request)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void claimsOneKeyForAllCopiesOfRequest() throws IOException {
    String claim = "{'prefix': '{claims}/q/', 'ttl_ms': 600000, 'wait_ms': 50}";
    node.withIdempotencyKey("empty").expectError(404, "not_found", "POST", "/v1/claims", claim);
    node.expectSuccess("PUT", "/v1/keys/{claims}/q/1", "first");
    node.expectSuccess("PUT", "/v1/keys/{claims}/q/2", "second");
    otherNode
        .withIdempotencyKey("empty")
        .expectError(404, "not_found", "POST", "/v1/claims", claim);

    JsonNode first = node.withIdempotencyKey("claim").expectSuccess("POST", "/v1/claims", claim);
    JsonNode copy =
        otherNode.withIdempotencyKey("claim").expectSuccess("POST", "/v1/claims", claim);
    assertThat(copy.get("value").asText()).isEqualTo("first");
    assertThat(copy.get("token")).isEqualTo(first.get("token"));

    String finish =
        "{'operations': [{'delete': '{claims}/q/1'}, {'release': '{claims}/q/1', 'token': %s}, {'increment': '{claims}/n'}, {'acquire': '{claims}/next', 'ttl_ms': 600000}]}"
            .formatted(first.get("token"));
    for (ApiClient sender : List.of(node, otherNode)) {
      JsonNode result =
          sender.withIdempotencyKey("finish").expectSuccess("POST", "/v1/transactions", finish);
      assertThat(result.get("counters").get("{claims}/n").asLong()).isOne();
      assertThat(result.get("valid_for_ms").asLong()).isBetween(1L, 528_000L);
      assertThat(node.getJson("/v1/grants/{claims}/next?token=" + result.get("token")).get("lease"))
          .isEqualTo(result.get("lease"));
    }
    node.withIdempotencyKey("claim").expectError(409, "stale_token", "POST", "/v1/claims", claim);
    assertThat(
            node.expectSuccess("POST", "/v1/counters/{claims}/n", "{'delta': -3}")
                .get("value")
                .asLong())
        .isEqualTo(-2);
    for (ApiClient sender : List.of(node, otherNode)) {
      assertThat(
              sender
                  .withIdempotencyKey("increment")
                  .expectSuccess("POST", "/v1/counters/once", "{}")
                  .get("value")
                  .asLong())
          .isOne();
    }
    node.expectError(400, "invalid_argument", "POST", "/v1/claims", "{'prefix': 'untagged/'}");
  }

  @Test
  void listsInReverseAndDeletesPrefix() throws IOException {
    for (String key : List.of("r/a", "r/b", "r/c")) {
      node.expectSuccess("PUT", "/v1/keys/" + key, "");
    }
    assertThat(
            node.getJson("/v1/keys?prefix=r/&reverse=true&end_before=r/a").findValuesAsText("key"))
        .containsExactly("r/c", "r/b");
    node.expectError(400, "invalid_argument", "DELETE", "/v1/keys?prefix=", "");
    assertThat(node.expectSuccess("DELETE", "/v1/keys?prefix=r/", "").get("deleted").asInt())
        .isEqualTo(3);
  }
}
