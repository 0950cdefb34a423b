package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shared locks, permits and lock sets over HTTP. Every response is checked against its schema. */
@Timeout(120)
class HttpSharedLockTest {
  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(16, Map.of(), /* secure= */ false);

  private static final String SECRET_HEADER = "Tenure-Release-Secret";

  private final ApiClient node = CLUSTER.getNode(0);
  private final ApiClient otherNode = CLUSTER.getNode(1);

  @Test
  void showsChecksAndReleasesEachGrant() throws IOException {
    String path = "/v1/locks/furnace";
    JsonNode first =
        node.expectSuccess(
            "POST", path, "{'permits': 3, 'weight': 2, 'holder': 'a', 'ttl_ms': 600000}");
    JsonNode second =
        otherNode.expectSuccess("POST", path, "{'permits': 3, 'holder': 'b', 'ttl_ms': 600000}");
    node.expectError(409, "lock_held", "POST", path, "{'permits': 3}");
    node.expectError(409, "condition_failed", "POST", path, "{'shared': true}");
    node.expectError(
        409, "lock_held", "POST", path, "{'permits': 3, 'wait_ms': 1, 'keep_queued': true}");

    JsonNode lock = node.getJson(path);
    assertThat(lock.get("holders").findValuesAsText("holder")).containsExactly("a", "b");
    assertThat(lock.get("permits_in_use").asInt()).isEqualTo(3);
    assertThat(lock.at("/queue/0/permits").asInt()).isEqualTo(3);
    assertThat(node.getJson("/v1/locks?prefix=furnace").at("/locks/0/holders")).hasSize(2);

    node.withHeader(SECRET_HEADER, first.get("release_secret").asText())
        .expectSuccess("DELETE", path + "?token=" + first.get("token"), "");
    node.expectError(
        409, "stale_token", "GET", "/v1/grants/furnace?token=" + first.get("token"), "");
    node.expectSuccess("PUT", "/v1/keys/batch?lock=furnace&token=" + second.get("token"), "hot");
  }

  @Test
  void renewsLeasesOfAllPartitionsAndNamesTheEndedOnes() throws IOException {
    List<String> leases = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      leases.add(
          node.expectSuccess("POST", "/v1/locks/group/" + index, "{'ttl_ms': 600000}")
              .get("lease")
              .asText());
    }
    node.expectSuccess("POST", "/v1/leases/%s/revoke".formatted(leases.get(3)), "{}");

    JsonNode response =
        otherNode.expectSuccess(
            "POST",
            "/v1/lease-renewals",
            "{'leases': ['%s']}".formatted(String.join("', '", leases)));
    assertThat(response.get("not_found"))
        .extracting(JsonNode::asText)
        .containsExactly(leases.remove(3));
    assertThat(response.get("renewed").findValuesAsText("lease")).isEqualTo(leases);
    assertThat(response.get("renewed").findValues("valid_for_ms"))
        .allMatch(millis -> millis.asLong() > 500_000);
  }

  @Test
  void renewsAndReleasesASetThroughAnotherServer() throws IOException {
    JsonNode set =
        node.expectSuccess(
            "POST",
            "/v1/lock-sets",
            "{'locks': [{'lock': 'set/c'}, {'lock': 'set/a', 'shared': true}, {'lock': 'set/b'}],"
                + " 'ttl_ms': 600000}");
    assertThat(set.get("locks").findValuesAsText("lock"))
        .containsExactly("set/c", "set/a", "set/b");
    assertThat(set.get("valid_for_ms").asLong()).isBetween(400_000L, 600_000L * 88 / 100 + 1_000);
    otherNode.expectError(
        409,
        "lock_held",
        "POST",
        "/v1/lock-sets",
        "{'locks': [{'lock': 'set/d'}, {'lock': 'set/b'}]}");

    String path = "/v1/lock-sets/" + set.get("set").asText();
    assertThat(otherNode.expectSuccess("POST", path + "/renew", "{}").get("valid_for_ms").asLong())
        .isPositive();
    assertThat(otherNode.expectSuccess("DELETE", path, "").get("revoked").asBoolean()).isTrue();
    otherNode.expectError(404, "lease_not_found", "POST", path + "/renew", "{}");
    assertThat(node.getJson("/v1/locks?prefix=set/").get("locks")).hasSize(3);
    for (int i = 0; i < 2; i++) {
      assertThat(
              otherNode
                  .withHeader(SECRET_HEADER, set.get("release_secret").asText())
                  .expectSuccess("DELETE", path, ""))
          .isEmpty();
    }
    assertThat(node.getJson("/v1/locks?prefix=set/").get("locks")).isEmpty();
  }

  @Test
  void cancelsOnlyTheAcquisitionWithTheUniqueSecret() throws IOException {
    String body =
        "{'locks': [{'lock': 'lost/a', 'permits': 2}, {'lock': 'lost/b', 'permits': 2}],"
            + " 'unique_secret': '%s'}";
    JsonNode kept =
        node.expectSuccess("POST", "/v1/lock-sets", body.formatted("kept-0123456789ab"));
    node.expectSuccess("POST", "/v1/lock-sets", body.formatted("lost-0123456789ab"));
    otherNode.expectSuccess(
        "POST", "/v1/lock-set-cancellations", body.formatted("lost-0123456789ab"));
    assertThat(node.getJson("/v1/locks?prefix=lost/").findValues("holders"))
        .map(holders -> holders.findValuesAsText("lease"))
        .containsExactly(
            kept.at("/locks/0").findValuesAsText("lease"),
            kept.at("/locks/1").findValuesAsText("lease"));
  }

  @Test
  void cancelsAnAcquisitionThatWaits() throws Exception {
    node.expectSuccess("POST", "/v1/locks/%7Bwait%7Db", "{'ttl_ms': 600000}");
    String fields =
        "'locks': [{'lock': '{wait}a'}, {'lock': '{wait}b'}], 'unique_secret': 'wait-0123456789ab'";
    FutureTask<JsonNode> acquisition =
        new FutureTask<>(
            () ->
                node.expectError(
                    504,
                    "outcome_unknown",
                    "POST",
                    "/v1/lock-sets",
                    "{%s, 'ttl_ms': 600000, 'wait_ms': 600000}".formatted(fields)));
    Thread.ofVirtual().start(acquisition);
    waitUntil(() -> otherNode.getJson("/v1/locks/%7Bwait%7Db").get("waiters").asInt() == 1);

    otherNode.expectSuccess("POST", "/v1/lock-set-cancellations", "{%s}".formatted(fields));
    assertThat(otherNode.getJson("/v1/locks?prefix=%7Bwait%7D").findValuesAsText("waiters"))
        .containsExactly("0");
    acquisition.get();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          /v1/locks/invalid | {'permits': 0} | permits is 0
          /v1/locks/invalid | {'permits': 2, 'weight': 3} | weight is 3
          /v1/locks/invalid | {'weight': 3} | needs permits
          /v1/locks/invalid | {'permits': 2, 'shared': true} | exclude each other
          /v1/lock-sets | {} | number of locks is 0
          /v1/lock-sets | {'locks': ['a']} | JSON object
          /v1/lock-sets | {'locks': [{'lock': 'a'}, {'lock': 'a'}]} | more than once
          /v1/lock-sets | {'locks': [{'lock': 'a'}, {'lock': ''}]} | lock name size
          /v1/lock-sets | {'locks': [{'lock': 'a'}], 'unique_secret': 'none'} | unique_secret
          /v1/lease-renewals | {'leases': []} | number of leases is 0
          /v1/lease-renewals | {'leases': [1]} | array of strings
          /v1/lease-renewals | {'leases': ['1', 'x']} | lease id 'x'
          /v1/lease-renewals | {'leases': ['16383']} | partition 16383
          /v1/lock-sets/1-x/renew | {} | set id
          /v1/lock-set-cancellations | {'locks': [{'lock': 'a'}]} | unique_secret
          """)
  void refusesInvalidRequests(String path, String body, String expectedText) throws IOException {
    assertThat(
            node.expectError(400, "invalid_argument", "POST", path, body).get("message").asText())
        .contains(expectedText);
  }
}
