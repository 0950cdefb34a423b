package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.local.LocalProcess;
import io.tenure.protocol.Slots;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class HttpFailoverTest {
  private static final int PARTITION_COUNT = 4096;

  @RegisterExtension
  static final HttpCluster CLUSTER =
      new HttpCluster(PARTITION_COUNT, Map.of(), /* secure= */ false);

  private final List<Process> workers = new ArrayList<>();

  @AfterEach
  void restoreCluster() throws Exception {
    workers.forEach(Process::destroyForcibly);
    CLUSTER.getCluster().getProcesses().forEach(LocalProcess::resume);
    for (int i = 0; i < 3; i++) {
      if (!CLUSTER.getProcess(i).isAlive()) {
        CLUSTER.restoreNode(i);
      }
    }
    waitUntil(
        () -> CLUSTER.getNode(0).getJson("/v1/status").get("health").asText().equals("healthy"));
  }

  @Test
  void idempotencyKeysSurviveTheDeathOfGatewayAndPrimary() throws Exception {
    int primaryIndex = findPrimaryIndex("{once}");
    ApiClient first = CLUSTER.getNode(primaryIndex).withIdempotencyKey("key");
    ApiClient second = CLUSTER.getNode((primaryIndex + 1) % 3);
    JsonNode put = first.expectSuccess("PUT", "/v1/keys/{once}", "old");
    JsonNode grant = first.expectSuccess("POST", "/v1/locks/{once}", "{'ttl_ms': 600000}");
    JsonNode lease = first.expectSuccess("POST", "/v1/leases", "{'partition_key': '{once}'}");
    second.expectSuccess("PUT", "/v1/keys/{once}", "new");
    CLUSTER.getProcess(primaryIndex).kill();
    waitUntil(() -> second.getStatusCode("/v1/keys/{once}") == 200);

    ApiClient retry = second.withIdempotencyKey("key");
    assertThat(retry.expectSuccess("PUT", "/v1/keys/{once}", "old")).isEqualTo(put);
    assertSameHold(retry.expectSuccess("POST", "/v1/locks/{once}", "{'ttl_ms': 600000}"), grant);
    assertSameHold(retry.expectSuccess("POST", "/v1/leases", "{'partition_key': '{once}'}"), lease);
    assertThat(second.getJson("/v1/keys/{once}").get("value").asText()).isEqualTo("new");
  }

  @Test
  void pausedNodeDropsRequestWhoseCallerGaveUp() throws Exception {
    CLUSTER.getNode(0).expectSuccess("PUT", "/v1/keys/paused", "expected");
    CLUSTER.pauseNode(0);
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), CLUSTER.getAddress(0).port())) {
      socket
          .getOutputStream()
          .write("DELETE /v1/keys/paused HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
    }
    CLUSTER.getProcess(0).resume();
    CLUSTER.getNode(0).getJson("/healthz");
    CLUSTER.getNode(0).expectSuccess("PUT", "/v1/keys/{paused}/later", "");
    assertThat(CLUSTER.getNode(0).getJson("/v1/keys/paused").get("value").asText())
        .isEqualTo("expected");
  }

  @Test
  void deliversAUsableGrantAfterAPauseBeyondTheWait() throws Exception {
    int primaryIndex = findPrimaryIndex("stalled");
    int serverIndex = (primaryIndex + 1) % 3;
    ApiClient primary = CLUSTER.getNode(primaryIndex).withHeader("Tenure-Release-Secret", "none");
    JsonNode held = primary.expectSuccess("POST", "/v1/locks/stalled", "{'ttl_ms': 60000}");
    long startNanos = System.nanoTime();
    FutureTask<JsonNode> wait =
        new FutureTask<>(
            () ->
                CLUSTER
                    .getNode(serverIndex)
                    .expectSuccess(
                        "POST", "/v1/locks/stalled", "{'ttl_ms': 60000, 'wait_ms': 3000}"));
    Thread.startVirtualThread(wait);
    waitUntil(() -> primary.getJson("/v1/locks/stalled").path("waiters").asInt() == 1);
    Thread.sleep(500); // The server's poll follows the queued waiter.

    CLUSTER.getProcess(serverIndex).pause();
    primary.expectSuccess("DELETE", "/v1/locks/stalled?token=" + held.get("token"), "");
    Thread.sleep(6_000);
    CLUSTER.getProcess(serverIndex).resume();

    long validMillis = wait.get().get("valid_for_ms").asLong();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    assertThat(validMillis).isBetween(elapsedMillis + 20_000, 60_000L);
  }

  @Test
  void reportsUnknownOutcomeWhileThePrimaryCannotFailOver() throws Exception {
    // Without a manager, no handover can move the primary after it has been found.
    CLUSTER.getCluster().getManagers().getFirst().pause();
    int primaryIndex = findPrimaryIndex("unknown");
    ApiClient node = CLUSTER.getNode((primaryIndex + 1) % 3);
    ApiClient caller = node.withOwnConnection().withIdempotencyKey("key");
    caller.expectError(404, "not_found", "GET", "/v1/keys/unknown", "");
    CLUSTER.getProcess(primaryIndex).pause();
    CompletableFuture<Integer> readStatus =
        CompletableFuture.supplyAsync(
            () -> node.getStatusCode("/v1/keys/unknown"), Thread::startVirtualThread);
    CompletableFuture<Integer> unsentWriteStatus =
        CompletableFuture.supplyAsync(
            () ->
                node.withOwnConnection()
                    .sendBytes("PUT", "/v1/keys/{unknown}/unsent", new byte[1])
                    .statusCode(),
            // By then the server knows that the primary is silent, and sends no new caller's write.
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread));
    caller.expectError(504, "outcome_unknown", "PUT", "/v1/keys/unknown?if_version=0", "value");
    assertThat(readStatus.get()).isEqualTo(503);
    assertThat(unsentWriteStatus.get()).isEqualTo(503);
    restoreCluster();
    caller.expectSuccess("PUT", "/v1/keys/unknown?if_version=0", "value");
    node.expectError(404, "not_found", "GET", "/v1/keys/{unknown}/unsent", "");
  }

  @Test
  void feedResumesOnAnotherNodeWithoutGapOrDuplicate() throws Exception {
    String path = "/v1/feed?from=latest&prefix=feed/";
    List<String> expectedKeys = new ArrayList<>();
    List<String> receivedKeys = new ArrayList<>();
    String cursor;
    try (BufferedReader events = CLUSTER.getNode(0).openEvents("GET", path, "")) {
      cursor = ApiClient.readEvent(events).id();
      assertThat(cursor.length()).isGreaterThan(8 << 10);
      putKeys(expectedKeys, 100);
      while (receivedKeys.size() < 20) {
        ApiClient.Event event = ApiClient.readEvent(events);
        receivedKeys.addAll(event.data().findValuesAsText("key"));
        cursor = event.id();
      }
      CLUSTER.getProcess(0).kill();
    }
    CLUSTER.getCluster().awaitServing(Duration.ofMinutes(1));
    putKeys(expectedKeys, 100);

    CLUSTER
        .getNode(2)
        .withHeader("Last-Event-ID", cursor)
        .expectError(400, "invalid_argument", "GET", "/v1/feed", "");
    try (BufferedReader events =
        CLUSTER.getNode(2).openEvents("GET", "/v1/feed?from=snapshot", "")) {
      assertThat(ApiClient.readEvent(events).data().get("changes")).as("the start").isEmpty();
    }
    List<String> resumedKeys =
        readKeys(
            CLUSTER
                .getNode(2)
                .withHeader("Last-Event-ID", cursor)
                .openEvents("GET", path + "&until_caught_up=true", ""));
    receivedKeys.addAll(resumedKeys);
    assertThat(receivedKeys).containsExactlyInAnyOrderElementsOf(expectedKeys);
    assertThat(
            readKeys(
                CLUSTER
                    .getNode(1)
                    .openEvents(
                        "POST",
                        "/v1/feed",
                        "{'prefix': 'feed/', 'until_caught_up': true, 'cursor': '"
                            + cursor
                            + "'}")))
        .containsExactlyInAnyOrderElementsOf(resumedKeys);
    assertThat(
            readKeys(
                CLUSTER
                    .getNode(1)
                    .openEvents(
                        "GET", "/v1/feed?from=snapshot&prefix=feed/&until_caught_up=true", "")))
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
    waitUntil(() -> CLUSTER.getNode(1).getMetric("tenure_feed_streams") == 0);
  }

  @Test
  void pythonWorkersFinishEachJobOnceThroughPauseAndFailover(@TempDir Path directory)
      throws Exception {
    ApiClient node = CLUSTER.getNode(2);
    node.expectSuccess("PUT", "/v1/keys/jobs/pending/{long}", "4");
    Path pausedLog = directory.resolve("paused.log");
    Process pausedWorker = startWorker(pausedLog);
    waitUntil(() -> Files.readString(pausedLog).contains("started '{long}'"));
    sendSignal(pausedWorker, "STOP");
    List<String> expectedKeys = new ArrayList<>(List.of("jobs/done/{long}"));
    for (int i = 0; i < 10; i++) {
      node.expectSuccess("PUT", "/v1/keys/jobs/pending/{" + i + "}", "0.1");
      expectedKeys.add("jobs/done/{" + i + "}");
    }
    Path activeLog = directory.resolve("active.log");
    Process activeWorker = startWorker(activeLog);
    waitUntil(() -> Files.readString(activeLog).contains("started"));
    CLUSTER.getProcess(0).kill();
    assertThat(activeWorker.waitFor()).as(Files.readString(activeLog)).isZero();
    sendSignal(pausedWorker, "CONT");
    assertThat(pausedWorker.waitFor()).as(Files.readString(pausedLog)).isZero();

    assertThat(pausedLog).content().contains("lost '{long}'").doesNotContain("finished");
    assertThat(
            readKeys(
                node.openEvents(
                    "GET", "/v1/feed?from=earliest&prefix=jobs/done/&until_caught_up=true", "")))
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  private Process startWorker(Path logFile) throws IOException {
    Path script =
        HttpCluster.PROJECT_DIRECTORY.resolve("integrations/examples/python-worker/worker.py");
    workers.add(
        new ProcessBuilder(
                "python3",
                "-B",
                script.toString(),
                "--ttl=3",
                "--endpoints=" + CLUSTER.getAddress(0) + "," + CLUSTER.getAddress(1))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start());
    return workers.getLast();
  }

  private static void sendSignal(Process process, String signalName) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  private static int findPrimaryIndex(String key) throws IOException {
    int partition = Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), PARTITION_COUNT);
    return Integer.parseInt(
        CLUSTER
            .getNode(0)
            .getJson("/v1/status")
            .at("/partition_details/" + partition + "/primary")
            .asText()
            .substring("node-".length()));
  }

  private static void putKeys(List<String> writtenKeys, int keyCount) throws IOException {
    for (int i = 0; i < keyCount; i++) {
      writtenKeys.add("feed/" + writtenKeys.size());
      CLUSTER
          .getNode(1)
          .expectSuccess("PUT", "/v1/keys/" + writtenKeys.getLast(), "line\n\ndata: injected");
    }
  }

  private static List<String> readKeys(BufferedReader events) throws IOException {
    try (events) {
      List<String> keys = new ArrayList<>();
      for (ApiClient.Event event = ApiClient.readEvent(events);
          !event.type().equals("end");
          event = ApiClient.readEvent(events)) {
        keys.addAll(event.data().findValuesAsText("key"));
      }
      return keys;
    }
  }

  /** A repeated response differs only by stating the time left now (R11). */
  private static void assertSameHold(JsonNode repeated, JsonNode first) {
    assertThat(((ObjectNode) repeated).remove("valid_for_ms").asLong())
        .isBetween(0L, ((ObjectNode) first).remove("valid_for_ms").asLong() - 1);
    assertThat(repeated).isEqualTo(first);
  }
}
