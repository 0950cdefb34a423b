package io.tenure.cli.security;

import static io.tenure.cli.security.CommandRunner.runCommand;
import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static io.tenure.cli.security.SecureCluster.assertNotAuthorized;
import static io.tenure.cli.security.SecureCluster.sendGet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.ClientOptions;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code top}, {@code lock show} and the audit log name the caller, also behind a gateway. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CallerAttributionTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String DIRECT = "127\\.0\\.0\\.1:\\d+";
  private static final String FORWARDED = DIRECT + " via 127\\.0\\.0\\.1";
  private static final LockOptions.Builder LONG_HOLD = LockOptions.ttl(Duration.ofMinutes(10));

  private static SecureCluster cluster;
  private static LocalProcess gateway;
  private static HttpClient http;
  private static String shopToken;
  private static String adminToken;
  private static TenureClient shop;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1);
    gateway = cluster.processes.getGateways().getFirst();
    http = cluster.createHttpClient();
    adminToken = cluster.security.createToken("operator", List.of("admin"), DISTANT_EXPIRY);
    shopToken =
        cluster.createPrincipal(
            "shop", role -> role.read = role.write = role.lock = List.of("shop/"));
    shop =
        TenureClient.connect(
            ClientOptions.endpoints(cluster.processes.getGatewayEndpoints())
                .credentials(cluster.loadToken(shopToken)));
  }

  @AfterAll
  static void stopCluster() {
    shop.close();
    http.close();
    cluster.close();
  }

  private static void sendSkewedGets() {
    for (int i = 0; i < 200; i++) {
      assertThat(shop.get(i % 4 == 0 ? "shop/" + i : "shop/hot\n")).isEmpty();
    }
  }

  @Test
  void showsTheBusiestKeyAndCallerOnlyToAdmins() throws Exception {
    sendSkewedGets();

    for (String text :
        List.of(
            runAsAdmin("top --json --limit 2"),
            sendGet(http, gateway, "/v1/top?limit=2", adminToken).body(),
            sendGet(http, cluster.processes.getNodes().getFirst(), "/v1/top?limit=2", adminToken)
                .body())) {
      JsonNode top = MAPPER.readTree(text);
      assertThat(top.path("keys")).hasSize(2);
      assertThat(top.at("/keys/0/key").asText()).isEqualTo("shop/hot\n");
      assertThat(top.at("/partitions/0/partition")).isEqualTo(top.at("/keys/0/partition"));
      assertThat(top.at("/callers/0/principal").asText()).isEqualTo("shop");
      assertThat(top.at("/callers/0/host").asText()).isEqualTo("127.0.0.1");
    }
    sendSkewedGets(); // The earlier ones may have left the sampling window.
    assertThat(runAsAdmin("top")).contains("shop/hot\\n");
    assertThat(sendGet(http, gateway, "/v1/top", shopToken).statusCode()).isEqualTo(403);
    cluster.issueCertificate("till", "shop", DISTANT_EXPIRY);
    cluster.awaitReload();
    assertThat(runCommand(4, "top" + formatConnectionOptions("till")))
        .contains("no admin permission");
  }

  @Test
  @Order(Integer.MAX_VALUE) // The other tests expect no primary to move.
  void namesTheHolderAndWaitersAlsoAfterAFailover() throws Exception {
    Lock lock = shop.acquireLock("shop/lock", LONG_HOLD.holder("first"));
    var nextLock =
        cluster.admin.acquireLockAsync(
            "shop/lock", LONG_HOLD.holder("second").waitUpTo(Duration.ofMinutes(5)));
    await().until(() -> shop.getLockInfo("shop/lock").orElseThrow().waiterCount() == 1);
    LockInfo before = shop.getLockInfo("shop/lock").orElseThrow();

    assertThat(runAsAdmin("lock show shop/lock"))
        .containsPattern("principal: shop\naddress: " + FORWARDED + "\n")
        .containsPattern(
            "queue: lease=\\d+\tholder=second\tprincipal=admin\taddress=" + DIRECT + "$");

    String primaryName =
        MAPPER.readTree(runAsAdmin("partition show shop/lock --json")).path("primary").asText();
    cluster.processes.getNodes().stream()
        .filter(node -> node.getName().equals(primaryName))
        .findFirst()
        .orElseThrow()
        .restart();
    assertThat(shop.getLockInfo("shop/lock").orElseThrow())
        .usingRecursiveComparison()
        .ignoringFields("timeLeft", "grants.timeLeft")
        .isEqualTo(before);
    lock.close();
    nextLock.join();
    assertThat(shop.listLocks("shop/lock"))
        .map(LockInfo::address)
        .containsExactly(before.waiters().getFirst().address());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                MAPPER
                    .readTree(
                        CommandRunner.executeCommand(
                                "status --json" + formatConnectionOptions("admin"))
                            .output())
                    .path("health")
                    .asText()
                    .equals("healthy"));
  }

  @Test
  void auditsAdministrativeCallsOnTheNodeAndTheManager() throws Exception {
    runAsAdmin("node drain node-0 --cancel");
    long leaseId = shop.acquireLock("shop/stuck", LONG_HOLD).leaseId();
    runAsAdmin("lease revoke " + leaseId);

    String change = "admin_change admin " + FORWARDED + " lifecycle.*node-0.*: done";
    awaitEvent(cluster.processes.getNodes(), change);
    awaitEvent(cluster.processes.getManagers(), change);
    awaitEvent(
        cluster.processes.getManagers(),
        "admin_change admin " + DIRECT + " init: activated cluster .*");
    awaitEvent(
        cluster.processes.getNodes(),
        "admin_change admin " + FORWARDED + " revoke lease " + leaseId + " of principal 'shop'");
  }

  @Test
  void auditsBackupsAndChangesOfConsumers(@TempDir Path backupDirectory) {
    Consumers consumers = new Consumers(cluster.admin);
    FeedOptions options = FeedOptions.fromEarliest().prefix("audited/");
    cluster.admin.put("audited/1", "value");
    consumers.openInstance("billing", ConsumerOptions.of(options)).close();
    try (FeedReader reader = cluster.admin.openFeed(options.untilCaughtUp())) {
      reader.forEach(
          batch -> batch.changes().forEach(change -> consumers.skipChange("billing", change.id())));
    }
    runAsAdmin("consumer reset billing --to latest");
    runAsAdmin("consumer delete billing");
    runAsAdmin("backup " + backupDirectory);

    for (String event :
        List.of(
            DIRECT + " create",
            DIRECT + " reset or skip",
            FORWARDED + " reset or skip",
            FORWARDED + " delete")) {
      awaitEvent(
          cluster.processes.getNodes(),
          "consumer_change admin " + event + " consumer 'billing' at index \\d+");
    }
    awaitEvent(
        cluster.processes.getNodes(),
        "admin_read admin "
            + FORWARDED
            + " start_backup.*"
            + Pattern.quote(backupDirectory.toString())
            + ".*");
  }

  @Test
  void auditsRefusalsWithoutCredentialsOrForgedLines() throws Exception {
    assertNotAuthorized(() -> shop.put("bank/\",\"event\":\"forged\"}\n{", "confidential"));
    awaitEvent(
        cluster.processes.getNodes(),
        "permission_denied shop " + FORWARDED + " .*no write permission on .*bank/.*forged.*");
    assertNotAuthorized(() -> cluster.connect(cluster.loadToken("confidential")));
    awaitEvent(
        cluster.processes.getNodes(), "credential_refused  " + DIRECT + " the access token is .*");

    for (LocalProcess server : List.of(gateway, cluster.processes.getManagers().getFirst())) {
      assertThat(sendGet(http, server, "/metrics?token=confidential", "confidential").statusCode())
          .isEqualTo(401);
      assertThat(sendGet(http, server, "/metrics", shopToken).statusCode()).isEqualTo(403);
      awaitEvent(
          List.of(server),
          "credential_refused  " + DIRECT + " GET /metrics: the access token is .*");
      awaitEvent(List.of(server), "permission_denied shop " + DIRECT + " GET /metrics: .*");
    }
    assertThat(readEvents(cluster.processes.getProcesses()))
        .noneMatch(
            event ->
                event.startsWith("forged")
                    || event.contains("confidential")
                    || event.contains(shopToken));
  }

  private static void awaitEvent(List<LocalProcess> servers, String pattern) {
    await()
        .untilAsserted(
            () ->
                assertThat(readEvents(servers))
                    .anyMatch(Pattern.compile(pattern, Pattern.DOTALL).asMatchPredicate()));
  }

  /** Returns the fields of each audit event, separated by spaces. */
  private static List<String> readEvents(List<LocalProcess> servers) throws IOException {
    List<String> events = new ArrayList<>();
    for (LocalProcess server : servers) {
      for (String line : Files.readAllLines(server.getLogFile())) {
        if (line.contains("\"logger\":\"Audit\"") && line.endsWith("\"}")) {
          JsonNode json = MAPPER.readTree(line);
          events.add(
              String.join(
                  " ",
                  json.path("event").asText(),
                  json.path("principal").asText(),
                  json.path("address").asText(),
                  json.path("message").asText()));
        }
      }
    }
    return events;
  }

  private static String runAsAdmin(String command) {
    return runCommand(0, command + formatConnectionOptions("admin"));
  }

  private static String formatConnectionOptions(String principal) {
    return " --endpoints %s --ca-file %s --certificate-file %s"
        .formatted(
            cluster.processes.getGatewayEndpoints(),
            cluster.security.getCaFile(),
            cluster.security.getCertificateFile(principal));
  }
}
