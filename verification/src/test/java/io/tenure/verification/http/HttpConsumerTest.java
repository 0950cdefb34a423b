package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.TenureCommand;
import io.tenure.testing.CommandResult;
import java.io.BufferedReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Streams come from a gateway, and acknowledgements go to a node. */
@Timeout(180)
class HttpConsumerTest {
  @RegisterExtension
  static final HttpCluster CLUSTER =
      new HttpCluster(4, Map.of(), /* secure= */ false).withGateway();

  private final ApiClient gateway = CLUSTER.getGateway();
  private final ApiClient node = CLUSTER.getNode(1);

  @Test
  void resumesResetsAndSkips() throws Exception {
    for (String value : List.of("a", "b", "c")) {
      node.expectSuccess("PUT", "/v1/keys/moved/1?ttl_ms=600000", value);
    }
    List<JsonNode> changes = consumeChanges("moved", "earliest");
    assertThat(changes).map(change -> change.get("value").asText()).containsExactly("a", "b", "c");
    assertThat(changes.getFirst().get("ttl_ms").asLong()).isEqualTo(600_000);
    assertThat(consumeChanges("moved", "earliest")).isEmpty();
    String endCursor =
        ApiClient.MAPPER.readTree(runCommand("consumer show moved")).get("cursor").asText();

    Instant lastTime = Instant.parse(changes.getLast().get("time").asText());
    assertThat(Duration.between(lastTime, Instant.now()).abs()).isLessThan(Duration.ofMinutes(3));
    assertThat(runCommand("consumer reset moved --to " + lastTime.minusSeconds(180)))
        .contains("\"reset\":true");
    String path = "/v1/consumers/moved";
    String secondId = "{'id': '%s'}".formatted(changes.get(1).get("id").asText());
    gateway.expectError(409, "condition_failed", "POST", path + "/skip", secondId);
    assertThat(runCommand("consumer skip moved " + changes.getFirst().get("id").asText()))
        .contains("\"skipped\"");
    gateway.expectSuccess("POST", path + "/skip", secondId);
    gateway.expectError(409, "condition_failed", "POST", path + "/skip", secondId);
    assertThat(consumeChanges("moved", "latest")).containsExactly(changes.getLast());

    gateway.expectSuccess("POST", path + "/reset", "{'from': 'snapshot'}");
    assertThat(gateway.getJson(path).get("snapshot_complete").asBoolean()).isFalse();
    assertThat(consumeChanges("moved", "latest"))
        .map(change -> change.get("id"))
        .containsExactly(changes.getLast().get("id"));
    assertThat(gateway.getJson(path).get("snapshot_complete").asBoolean()).isTrue();

    gateway.expectSuccess("POST", path + "/reset", "{'from': 'earliest'}");
    runCommand("consumer reset moved --to-cursor " + endCursor);
    assertThat(consumeChanges("moved", "earliest")).isEmpty();
    assertThat(runCommand("consumer shards moved").lines()).hasSize(4);
    gateway.expectSuccess("DELETE", path, "");
    gateway.expectError(404, "not_found", "GET", path, "");
  }

  @ParameterizedTest
  @CsvSource({"reset,POST,/reset", "skip,POST,/skip", "delete,DELETE,''"})
  void appliesARepeatedChangeOnce(String name, String method, String suffix) throws Exception {
    String path = "/v1/consumers/" + name;
    node.expectSuccess("PUT", "/v1/keys/" + name + "/1", "old");
    JsonNode changeId = consumeChanges(name, "earliest").getFirst().get("id");
    node.expectSuccess("POST", path + "/reset", "{'from': 'earliest'}");
    String body =
        Map.of("reset", "{'from': 'latest'}", "skip", "{'id': " + changeId + "}")
            .getOrDefault(name, "");
    JsonNode result = gateway.withIdempotencyKey(name).expectSuccess(method, path + suffix, body);
    assertThat(node.withIdempotencyKey(name).expectSuccess(method, path + suffix, body))
        .isEqualTo(result);
    assertThat(consumeChanges(name, "latest")).isEmpty();
    node.expectSuccess("PUT", "/v1/keys/" + name + "/1", "new");

    assertThat(node.withIdempotencyKey(name).expectSuccess(method, path + suffix, body))
        .isEqualTo(result);
    assertThat(consumeChanges(name, "latest"))
        .map(change -> change.get("value").asText())
        .containsExactly("new");
  }

  @Test
  void repeatsOnlyUnacknowledgedBatches() throws Exception {
    node.expectSuccess("PUT", "/v1/keys/slow/1", "a");
    node.expectSuccess("PUT", "/v1/keys/slow/1", "b");
    String path = "/v1/consumers/slow";
    try (BufferedReader events =
        gateway.openEvents(
            "POST",
            path + "/feed",
            "{'from': 'earliest', 'prefix': 'slow/', 'max_batch_changes': 1}")) {
      ApiClient.Event first = ApiClient.readEvent(events);
      node.expectError(409, "lock_held", "POST", path + "/reset", "{'from': 'latest'}");
      node.expectSuccess("POST", path + "/acknowledge", formatReceipt(first));
    }
    awaitStopped("slow");

    try (BufferedReader events =
        gateway.openEvents(
            "POST", path + "/feed", "{'prefix': 'slow/', 'processing_timeout_ms': 50}")) {
      ApiClient.Event second = ApiClient.readEvent(events);
      assertThat(ApiClient.readEvent(events).data().get("error").asText()).isEqualTo("stale_token");
      node.expectError(
          404, "lease_not_found", "POST", path + "/acknowledge", formatReceipt(second));
    }

    assertThat(consumeChanges("slow", "latest"))
        .map(change -> change.get("value").asText())
        .containsExactly("b");
    node.expectError(400, "invalid_argument", "POST", path + "/acknowledge", "{'receipt': 'x'}");
  }

  @Test
  void marksBatchThatCompletesSnapshot() throws Exception {
    List<String> expectedKeys = List.of("row/1", "row/2", "row/3", "row/4");
    for (String key : expectedKeys) {
      node.expectSuccess("PUT", "/v1/keys/" + key, "value");
    }
    List<String> keys = new ArrayList<>();
    try (BufferedReader events =
        gateway.openEvents(
            "POST", "/v1/feed", "{'from': 'snapshot', 'prefixes': ['row/', 'none/']}")) {
      JsonNode data;
      do {
        data = ApiClient.readEvent(events).data();
        keys.addAll(data.findValuesAsText("key"));
      } while (!data.has("snapshot_complete"));
    }
    assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  @Test
  void resumesFromApplicationCursorsUnderHigherTokens() throws Exception {
    node.expectSuccess("PUT", "/v1/keys/stored/1", "a");
    Map<Integer, Long> tokens = new HashMap<>();
    Map<Integer, String> cursors = new HashMap<>();
    assertThat(consumeWithCursors(tokens, cursors)).containsExactly("a");
    assertThat(tokens).hasSize(4);
    Map<Integer, String> earlierCursors = new HashMap<>(cursors);
    node.expectSuccess("PUT", "/v1/keys/stored/1", "b");
    assertThat(consumeWithCursors(tokens, cursors)).containsExactly("b");
    assertThat(consumeWithCursors(tokens, cursors)).isEmpty();
    assertThat(consumeWithCursors(tokens, earlierCursors)).containsExactly("b");
    node.expectError(
        400,
        "invalid_argument",
        "POST",
        "/v1/consumers/stored/acknowledge",
        "{'receipt': '1-1', 'cursor': 'x'}");
  }

  private List<String> consumeWithCursors(Map<Integer, Long> tokens, Map<Integer, String> cursors)
      throws Exception {
    String path = "/v1/consumers/stored";
    List<String> values = new ArrayList<>();
    try (BufferedReader events =
        gateway.openEvents(
            "POST",
            path + "/feed",
            "{'from': 'earliest', 'prefix': 'stored/', 'until_caught_up': true,"
                + " 'application_cursors': true}")) {
      for (ApiClient.Event event = ApiClient.readEvent(events);
          !event.type().equals("end");
          event = ApiClient.readEvent(events)) {
        JsonNode data = event.data();
        String body = formatReceipt(event);
        if (event.type().equals("assigned")) {
          int shard = data.get("shard").asInt();
          assertThat(data.get("token").asLong()).isGreaterThan(tokens.getOrDefault(shard, 0L));
          tokens.put(shard, data.get("token").asLong());
          if (cursors.containsKey(shard)) {
            body = body.replace("}", ", 'cursor': '%s'}".formatted(cursors.get(shard)));
          }
        } else {
          values.addAll(data.findValuesAsText("value"));
          for (JsonNode cursor : data.get("cursors")) {
            assertThat(tokens)
                .containsEntry(cursor.get("shard").asInt(), cursor.get("token").asLong());
            cursors.put(cursor.get("shard").asInt(), cursor.get("cursor").asText());
          }
        }
        node.expectSuccess("POST", path + "/acknowledge", body);
      }
    }
    return values;
  }

  private List<JsonNode> consumeChanges(String name, String start) throws Exception {
    String path = "/v1/consumers/" + name;
    List<JsonNode> changes = new ArrayList<>();
    try (BufferedReader events =
        gateway.openEvents(
            "POST",
            path + "/feed",
            "{'from': '%s', 'prefix': '%s/', 'until_caught_up': true}".formatted(start, name))) {
      ApiClient.Event event = ApiClient.readEvent(events);
      for (; event.type().equals("changes"); event = ApiClient.readEvent(events)) {
        event.data().get("changes").forEach(changes::add);
        node.expectSuccess("POST", path + "/acknowledge", formatReceipt(event));
      }
      assertThat(event.type()).as("type of %s", event).isEqualTo("end");
    }
    return changes;
  }

  private void awaitStopped(String name) throws Exception {
    waitUntil(() -> node.getJson("/v1/consumers/" + name).findValues("owner").isEmpty());
  }

  private static String formatReceipt(ApiClient.Event event) {
    return "{'receipt': '%s'}".formatted(event.data().get("receipt").asText());
  }

  private static String runCommand(String commandLine) {
    return CommandResult.executeCommand(
            TenureCommand.createCommandLine(),
            (commandLine
                    + " --json --endpoints "
                    + CLUSTER.getCluster().getGateways().getFirst().getAddress())
                .split(" "))
        .output();
  }
}
