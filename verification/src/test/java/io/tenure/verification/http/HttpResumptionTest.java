package io.tenure.verification.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dated attempts, and the ids and flags with which a reader resumes a stream. */
@Timeout(120)
class HttpResumptionTest {
  private static final String DATE_HEADER = "Tenure-First-Attempt-Ms";

  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(4, Map.of(), /* secure= */ false);

  private final ApiClient node = CLUSTER.getNode(0);

  @ParameterizedTest
  @ValueSource(longs = {-81_000, 3_600_000})
  void appliesAnUnknownKeyOnlyNearItsDate(long offsetMillis) throws IOException {
    String path = "/v1/counters/dated" + offsetMillis;
    ApiClient caller = node.withIdempotencyKey("dated");
    ApiClient misdated =
        caller.withHeader(DATE_HEADER, Long.toString(System.currentTimeMillis() + offsetMillis));
    JsonNode refusal = misdated.expectError(503, "unavailable", "POST", path, "{}");
    JsonNode result =
        caller
            .withHeader(DATE_HEADER, refusal.get("server_time_ms").asText())
            .expectSuccess("POST", path, "{}");
    assertThat(result.get("value").asInt()).isEqualTo(1);
    assertThat(misdated.expectSuccess("POST", path, "{}")).isEqualTo(result);
  }

  @Test
  void refusesAnIdempotencyKeyWithoutADate() throws IOException {
    JsonNode refusal =
        node.withHeader("Idempotency-Key", "undated")
            .expectError(400, "invalid_argument", "POST", "/v1/counters/undated", "{}");
    assertThat(refusal.get("message").asText()).contains(DATE_HEADER);
    assertThat(node.getStatusCode("/v1/keys/undated")).isEqualTo(404);
  }

  @Test
  void flagsTheEndOfAWatchsStateAndKeepsItsIdOnResumption() throws Exception {
    String path = "/v1/watch?key=watched";
    ApiClient.Event state;
    try (BufferedReader events = node.openEvents("GET", path, "")) {
      state = ApiClient.readEvent(events);
    }
    assertThat(state.data().path("snapshot_complete").asBoolean()).isTrue();

    node.expectSuccess("PUT", "/v1/keys/watched", "new");
    try (BufferedReader events =
        node.withHeader("Last-Event-ID", state.id()).openEvents("GET", path, "")) {
      assertThat(events.lines().takeWhile(line -> !line.isEmpty())).contains("id: " + state.id());
      assertThat(ApiClient.readEvent(events).data().has("snapshot_complete")).isFalse();
    }
  }

  @Test
  void repeatsTheLastIdInAnEventWithoutACursor() throws Exception {
    try (BufferedReader events =
        node.openEvents("GET", "/v1/feed?prefix=none/&until_caught_up=true", "")) {
      String lastId = "";
      ApiClient.Event event = ApiClient.readEvent(events);
      for (; event.type().equals("changes"); event = ApiClient.readEvent(events)) {
        lastId = event.id();
      }
      assertThat(event.id()).isEqualTo(lastId);
    }
  }
}
