package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.protocol.LeaseIds;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release secrets (R20) and repeated acquisitions over HTTP. */
@Timeout(120)
class HttpHoldTest {
  private static final String SECRET_HEADER = "Tenure-Release-Secret";

  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(4, Map.of(), /* secure= */ false);

  private final ApiClient node = CLUSTER.getNode(0);
  private final ApiClient holder = CLUSTER.getNode(1).withHeader(SECRET_HEADER, "0123456789abcdef");

  @Test
  void releasesALockAtOnceOnlyWithItsSecret() throws IOException {
    JsonNode grant = holder.expectSuccess("POST", "/v1/locks/secret", "{'ttl_ms': 600000}");
    String lease = "/v1/leases/" + grant.get("lease").asText();
    String release = "/v1/locks/secret?token=" + grant.get("token");
    String transaction =
        "{'operations': [{'release': 'secret', 'token': " + grant.get("token") + "}]}";

    assertThat(node.expectSuccess("DELETE", release, "").path("revoked").asBoolean()).isTrue();
    assertThat(node.expectSuccess("DELETE", lease, "").path("revoked").asBoolean()).isTrue();
    assertThat(
            node.withHeader(SECRET_HEADER, "fedcba9876543210")
                .expectSuccess("POST", "/v1/transactions", transaction)
                .path("revoked")
                .asBoolean())
        .isTrue();
    holder.expectError(404, "lease_not_found", "POST", lease + "/renew", "{}");
    assertThat(node.getJson("/v1/locks/secret").get("token")).isEqualTo(grant.get("token"));

    assertThat(holder.expectSuccess("POST", "/v1/transactions", transaction).has("revoked"))
        .isFalse();
    node.expectError(404, "not_found", "GET", "/v1/locks/secret", "");
  }

  @Test
  void endsALeaseAtOnceOnlyWithItsSecret() throws IOException {
    String lease = "/v1/leases/" + grantLease(holder, "leased");
    node.expectSuccess("DELETE", lease, "");
    assertThat(node.getJson(lease).get("revoked").asBoolean()).isTrue();
    assertThat(holder.expectSuccess("DELETE", lease, "")).isEmpty();
    node.expectError(404, "lease_not_found", "GET", lease, "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "/v1/locks/{default}/lock | {'ttl_ms': 600000}",
        "/v1/leases | {'partition_key': 'default', 'ttl_ms': 600000}",
        "/v1/claims | {'prefix': '{default}/jobs/', 'ttl_ms': 600000}",
        "/v1/transactions | {'operations': [{'acquire': '{default}/other', 'ttl_ms': 600000}]}"
      })
  void returnsOneGeneratedSecretToEveryAttempt(String path, String body) throws IOException {
    node.expectSuccess("PUT", "/v1/keys/{default}/jobs/1", "job");
    JsonNode grant = node.withIdempotencyKey("default").expectSuccess("POST", path, body);
    JsonNode repeated =
        CLUSTER.getNode(1).withIdempotencyKey("default").expectSuccess("POST", path, body);
    assertThat(repeated.required("release_secret")).isEqualTo(grant.get("release_secret"));
    assertEndsOnlyWithSecret(repeated);
  }

  @Test
  void returnsTheGeneratedSecretOfAContinuedWait() throws IOException {
    String path = "/v1/locks/continued";
    ApiClient withoutSecret = node.withHeader(SECRET_HEADER, "none");
    JsonNode token = withoutSecret.expectSuccess("POST", path, "{'ttl_ms': 600000}").get("token");
    String body = "{'ttl_ms': 600000, 'wait_ms': 1, 'keep_queued': true";
    String waitId =
        node.expectError(409, "lock_held", "POST", path, body + "}").get("wait_id").asText();
    assertThat(node.expectSuccess("DELETE", path + "?token=" + token, "")).isEmpty();
    assertEndsOnlyWithSecret(
        node.withIdempotencyKey("continued")
            .expectSuccess(
                "POST", path, "{'ttl_ms': 600000, 'wait_ms': 60000, 'wait_id': '" + waitId + "'}"));
  }

  private void assertEndsOnlyWithSecret(JsonNode grant) throws IOException {
    String lease = "/v1/leases/" + grant.get("lease").asText();
    assertThat(node.expectSuccess("DELETE", lease, "").path("revoked").asBoolean()).isTrue();
    ApiClient owner = node.withHeader(SECRET_HEADER, grant.get("release_secret").asText());
    assertThat(owner.expectSuccess("DELETE", lease, "")).isEmpty();
  }

  @Test
  void refusesAShortSecretWithoutRepeatingIt() throws IOException {
    assertThat(
            node.withHeader(SECRET_HEADER, "hunter2")
                .expectError(400, "invalid_argument", "POST", "/v1/locks/short", "{}")
                .get("message")
                .asText())
        .contains(SECRET_HEADER, "16")
        .doesNotContain("hunter2");
  }

  @Test
  void givesARepeatedWaitNoGrantOfAnotherRequest() throws IOException {
    String lease = "{'lease': '" + grantLease(holder, "shared") + "'";
    JsonNode token =
        holder.expectSuccess("POST", "/v1/locks/shared", "{'ttl_ms': 600000}").get("token");
    ApiClient waiter = holder.withIdempotencyKey("wait");
    waiter.expectError(409, "lock_held", "POST", "/v1/locks/shared", lease + ", 'wait_ms': 100}");
    holder.expectSuccess("DELETE", "/v1/locks/shared?token=" + token, "");
    JsonNode otherToken =
        holder.expectSuccess("POST", "/v1/locks/shared", lease + "}").get("token");

    waiter.expectError(409, "lock_held", "POST", "/v1/locks/shared", lease + ", 'wait_ms': 100}");
    assertThat(holder.getJson("/v1/locks/shared").get("token")).isEqualTo(otherToken);
  }

  @Test
  void repeatsTheResultOfAWaitThatStayedInTheQueue() throws IOException {
    String path = "/v1/locks/kept";
    JsonNode token = holder.expectSuccess("POST", path, "{'ttl_ms': 600000}").get("token");
    ApiClient waiter = node.withIdempotencyKey("kept");
    String body = "{'ttl_ms': 600000, 'wait_ms': 200, 'keep_queued': true";
    JsonNode refusal = waiter.expectError(409, "lock_held", "POST", path, body + "}");
    holder.expectSuccess("DELETE", path + "?token=" + token, "");

    assertThat(waiter.expectError(409, "lock_held", "POST", path, body + "}")).isEqualTo(refusal);
    ApiClient next = node.withIdempotencyKey("next");
    // A node that stalls beyond wait_ms does not renew the grant, and states valid_for_ms 0.
    String nextBody =
        "{'ttl_ms': 600000, 'wait_ms': 120000, 'keep_queued': true, 'wait_id': %s}"
            .formatted(refusal.get("wait_id"));
    JsonNode grant = next.expectSuccess("POST", path, nextBody);
    assertThat(grant.get("valid_for_ms").asLong()).isPositive();
    assertThat(next.expectSuccess("POST", path, nextBody).get("token"))
        .isEqualTo(grant.get("token"));
  }

  @Test
  void refusesARepeatedWaitWhoseGrantHasEnded() throws Exception {
    String path = "/v1/locks/waited";
    String body = "{'lease': '" + grantLease(holder, "waited") + "', 'wait_ms': 60000}";
    JsonNode token = holder.expectSuccess("POST", path, "{'ttl_ms': 600000}").get("token");
    ApiClient waiter = holder.withIdempotencyKey("waited");
    FutureTask<JsonNode> grant = new FutureTask<>(() -> waiter.expectSuccess("POST", path, body));
    Thread.startVirtualThread(grant);
    waitUntil(() -> node.getJson(path).get("waiters").asInt() == 1);
    holder.expectSuccess("DELETE", path + "?token=" + token, "");
    holder.expectSuccess("DELETE", path + "?token=" + grant.get().get("token"), "");

    waiter.expectError(409, "stale_token", "POST", path, body);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void returnsNoWaitIdForAContinuedWaitThatHasEnded(boolean keepQueued) throws IOException {
    String name = "cancelled-" + keepQueued;
    String path = "/v1/locks/" + name;
    holder.expectSuccess("POST", path, "{'ttl_ms': 600000}");
    String body = startSharedLeaseWait(name);
    holder
        .withIdempotencyKey(name + "-cancel")
        .expectError(409, "lock_held", "POST", path, body + "'wait_ms': 1}");

    JsonNode refusal =
        holder
            .withIdempotencyKey(name)
            .expectError(
                409,
                "lock_held",
                "POST",
                path,
                body + "'wait_ms': 60000, 'keep_queued': " + keepQueued + "}");
    assertThat(refusal.has("wait_id")).isFalse();
  }

  @Test
  void reportsTheEndOfAWaitThatIsContinuedWithoutWaitMillis() throws IOException {
    String path = "/v1/locks/polled";
    holder.expectSuccess("POST", path, "{'ttl_ms': 600000}");
    String body = startSharedLeaseWait("polled");
    String poll = body + "'keep_queued': true}";
    assertThat(
            holder
                .withIdempotencyKey("polled-1")
                .expectError(409, "lock_held", "POST", path, poll)
                .has("wait_id"))
        .isTrue();
    holder
        .withIdempotencyKey("polled-2")
        .expectError(409, "lock_held", "POST", path, body + "'wait_ms': 0}");

    assertThat(
            holder
                .withIdempotencyKey("polled-3")
                .expectError(409, "lock_held", "POST", path, poll)
                .has("wait_id"))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void refusesARepeatedContinuedWaitWhoseGrantHasEnded(boolean keepQueued) throws Exception {
    String name = "granted-" + keepQueued;
    String path = "/v1/locks/" + name;
    JsonNode token = holder.expectSuccess("POST", path, "{'ttl_ms': 600000}").get("token");
    String body =
        startSharedLeaseWait(name) + "'wait_ms': 60000, 'keep_queued': " + keepQueued + "}";
    holder.expectSuccess("DELETE", path + "?token=" + token, "");
    ApiClient waiter = holder.withIdempotencyKey(name);
    JsonNode grant = waiter.expectSuccess("POST", path, body);
    holder.expectSuccess("DELETE", path + "?token=" + grant.get("token"), "");

    waiter.expectError(409, "stale_token", "POST", path, body);
  }

  /** Returns the start of a request body that continues the wait. */
  private String startSharedLeaseWait(String lockName) throws IOException {
    String body = "{'lease': '" + grantLease(holder, lockName) + "', ";
    JsonNode refusal =
        holder.expectError(
            409,
            "lock_held",
            "POST",
            "/v1/locks/" + lockName,
            body + "'wait_ms': 1, 'keep_queued': true}");
    return body + "'wait_id': " + refusal.get("wait_id") + ", ";
  }

  @Test
  void statesTheTimeLeftToARepeatedAcquisition() throws Exception {
    ApiClient caller = holder.withIdempotencyKey("acquire");
    JsonNode grant = caller.expectSuccess("POST", "/v1/locks/repeated", "{'ttl_ms': 600000}");
    assertThat(grant.get("valid_for_ms").asLong()).isBetween(500_000L, 528_000L);
    waitUntil(
        () ->
            caller
                    .expectSuccess("POST", "/v1/locks/repeated", "{'ttl_ms': 600000}")
                    .get("valid_for_ms")
                    .asLong()
                < grant.get("valid_for_ms").asLong());

    holder.expectSuccess("DELETE", "/v1/locks/repeated?token=" + grant.get("token"), "");
    JsonNode ended = caller.expectSuccess("POST", "/v1/locks/repeated", "{'ttl_ms': 600000}");
    assertThat(ended.get("token")).isEqualTo(grant.get("token"));
    assertThat(ended.get("valid_for_ms").asLong()).isZero();
  }

  @Test
  void refusesARepeatedAcquisitionWhoseGrantEndedBeforeItsLease() throws IOException {
    String body = "{'lease': '" + grantLease(holder, "ended") + "'}";
    ApiClient caller = holder.withIdempotencyKey("ended");
    JsonNode token = caller.expectSuccess("POST", "/v1/locks/ended", body).get("token");
    holder.expectSuccess("DELETE", "/v1/locks/ended?token=" + token, "");
    caller.expectError(409, "stale_token", "POST", "/v1/locks/ended", body);
  }

  @Test
  void freesTheGrantOfAWaitThatIsRefusedBecauseItsLeaseWasRevoked() throws Exception {
    JsonNode grant = holder.expectSuccess("POST", "/v1/locks/revoked", "{'ttl_ms': 600000}");
    FutureTask<JsonNode> waiter =
        new FutureTask<>(
            () ->
                holder.expectError(
                    404,
                    "lease_not_found",
                    "POST",
                    "/v1/locks/revoked",
                    "{'ttl_ms': 600000, 'wait_ms': 60000}"));
    Thread.startVirtualThread(waiter);
    waitUntil(() -> holder.getJson("/v1/locks/revoked").get("waiters").asInt() == 1);
    // The wait's record directly follows the grant's, because nothing else writes.
    long waiterLeaseId =
        LeaseIds.createLeaseId(
            LeaseIds.getPartition(grant.get("lease").asLong()), grant.get("token").asLong() + 1);
    holder.expectSuccess("POST", "/v1/leases/" + waiterLeaseId + "/revoke", "{}");
    holder.expectSuccess("DELETE", "/v1/locks/revoked?token=" + grant.get("token"), "");
    waiter.get();
    holder.expectError(404, "not_found", "GET", "/v1/locks/revoked", "");
  }

  private static String grantLease(ApiClient caller, String key) throws IOException {
    return caller
        .expectSuccess("POST", "/v1/leases", "{'partition_key': '" + key + "', 'ttl_ms': 600000}")
        .get("lease")
        .asText();
  }
}
