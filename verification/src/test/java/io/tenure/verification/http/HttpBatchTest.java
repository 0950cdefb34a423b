package io.tenure.verification.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HttpBatchTest {
  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(16, Map.of(), /* secure= */ false);

  private final ApiClient node = CLUSTER.getNode(0);

  private static List<String> createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
  }

  private static String encodeKeys(List<String> keys) {
    return "{'keys': ['%s']}".formatted(String.join("', '", keys));
  }

  @Test
  void getsExistingKeysInTheOrderOfTheRequest() throws IOException {
    for (String key : List.of("small/999", "small/3", "small/200")) {
      node.expectSuccess("PUT", "/v1/keys/" + key + "?ttl_ms=600000", key);
    }

    JsonNode response =
        node.expectSuccess("POST", "/v1/batch-gets", encodeKeys(createKeys("small/", 1000)));

    assertThat(response.get("read_count").asInt()).isEqualTo(1000);
    assertThat(response.get("keys").findValuesAsText("value"))
        .containsExactly("small/3", "small/200", "small/999");
    assertThat(response.get("keys").findValues("time_left_ms")).hasSize(3);
  }

  @Test
  void endsAResponseAtItsLimitWhenLargeValuesFollowAbsentKeys() throws IOException {
    List<String> largeKeys = createKeys("large/", 20);
    for (String key : largeKeys) {
      node.expectSuccess("PUT", "/v1/keys/" + key, "x".repeat(1 << 20));
    }
    List<String> unreadKeys = new ArrayList<>(createKeys("absent/", 8));
    unreadKeys.addAll(largeKeys);

    List<String> foundKeys = new ArrayList<>();
    while (!unreadKeys.isEmpty()) {
      JsonNode response = node.expectSuccess("POST", "/v1/batch-gets", encodeKeys(unreadKeys));
      assertThat(response.get("keys")).hasSizeLessThanOrEqualTo(8);
      foundKeys.addAll(response.get("keys").findValuesAsText("key"));
      unreadKeys.subList(0, response.get("read_count").asInt()).clear();
    }

    assertThat(foundKeys).isEqualTo(largeKeys);
  }

  @Test
  void appliesARepeatedBatchOnceAlsoBeyondOneTransactionPerPartition() throws IOException {
    List<String> keys = new ArrayList<>(createKeys("{written}/", 300));
    keys.addAll(createKeys("written/", 100));
    node.expectSuccess("PUT", "/v1/keys/old", "");
    String body =
        keys.stream()
            .map(key -> "{'put': '%s', 'value': '%s'}".formatted(key, key))
            .collect(
                Collectors.joining(
                    ", ", "{'operations': [", ", {'delete': 'old'}, {'delete': 'absent'}]}"));
    ApiClient caller = node.withIdempotencyKey("batch");

    JsonNode response = caller.expectSuccess("POST", "/v1/batch-writes", body);
    JsonNode rows = node.expectSuccess("POST", "/v1/batch-gets", encodeKeys(keys)).get("keys");
    node.expectSuccess("PUT", "/v1/keys/old", "new");

    assertThat(rows.findValuesAsText("value")).isEqualTo(keys);
    assertThat(response.get("versions"))
        .hasSize(keys.size() + 2)
        .startsWith(rows.findValues("version").toArray(JsonNode[]::new));
    assertThat(response.get("deleted").asInt()).isEqualTo(1);
    assertThat(caller.expectSuccess("POST", "/v1/batch-writes", body)).isEqualTo(response);
    assertThat(node.getJson("/v1/keys/old").get("value").asText()).isEqualTo("new");
  }

  @Test
  void refusesAReusedIdempotencyKeyForTheSameKeysInAnotherOrder() throws IOException {
    List<String> keys = createKeys("reused/", 100);
    ApiClient caller = node.withIdempotencyKey("reused");
    caller.expectSuccess("POST", "/v1/batch-writes", encodePuts(keys, "first"));

    caller.expectError(
        422,
        "idempotency_key_reused",
        "POST",
        "/v1/batch-writes",
        encodePuts(keys.reversed(), "second"));

    JsonNode rows = node.expectSuccess("POST", "/v1/batch-gets", encodeKeys(keys)).get("keys");
    assertThat(rows.findValuesAsText("value")).hasSameSizeAs(keys).containsOnly("first");
  }

  private static String encodePuts(List<String> keys, String value) {
    return keys.stream()
        .map(key -> "{'put': '%s', 'value': '%s'}".formatted(key, value))
        .collect(Collectors.joining(", ", "{'operations': [", "]}"));
  }

  @Test
  void writesNothingOfABatchWithAnInvalidOperation() throws IOException {
    for (String operation :
        List.of(
            "{'delete': 'first'}",
            "{'delete': ''}",
            "{'put': 'second'}",
            "{'put': 'second', 'value': '', 'ttl_ms': 1}",
            "{'put': 'second', 'value': '%s'}".formatted("x".repeat((1 << 20) + 1)))) {
      node.expectError(
          400,
          "invalid_argument",
          "POST",
          "/v1/batch-writes",
          "{'operations': [{'put': 'first', 'value': ''}, %s]}".formatted(operation));
    }
    node.expectError(404, "not_found", "GET", "/v1/keys/first", "");
  }

  @Test
  void refusesInvalidKeyLists() throws IOException {
    for (String body :
        List.of(
            "{'keys': []}",
            "{'keys': [1]}",
            encodeKeys(List.of("valid", "")),
            encodeKeys(createKeys("many/", 1001)))) {
      node.expectError(400, "invalid_argument", "POST", "/v1/batch-gets", body);
    }
  }
}
