package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.sun.net.httpserver.HttpServer;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class MonitoringTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(tenure|jvm|process)_\\w+");

  @RegisterExtension
  static final HttpCluster CLUSTER =
      new HttpCluster(
              16, Map.of("retention", "5s", "checkpoint_interval", "1s"), /* secure= */ false)
          .withGateway();

  private static String initialCursor;

  private final ApiClient node = CLUSTER.getNode(0);

  @BeforeAll
  static void createStoppedConsumer() {
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints());
        FeedReader reader = client.openFeed(FeedOptions.fromLatest())) {
      initialCursor = reader.cursor().toString();
      new Consumers(client)
          .openInstance("shipping", ConsumerOptions.of(FeedOptions.fromLatest()))
          .close();
      client.put("unread", "value");
    }
  }

  @Test
  void alertRulesAndManualNameExportedMetrics() throws Exception {
    waitUntil(
        () -> scrapeAllProcesses().contains("tenure_consumer_at_risk{consumer=\"shipping\"} 1"));
    List<String> exportedNames = listMetricNames(scrapeAllProcesses());
    String runbook = Files.readString(HttpCluster.PROJECT_DIRECTORY.resolve("docs/runbook.md"));
    JsonNode rules =
        new YAMLMapper()
            .readTree(
                HttpCluster.PROJECT_DIRECTORY.resolve("deploy/prometheus/alerts.yaml").toFile())
            .at("/groups/0/rules");
    assertThat(rules)
        .isNotEmpty()
        .allSatisfy(
            rule -> {
              String expression = rule.get("expr").asText();
              assertThat(listMetricNames(expression)).isSubsetOf(exportedNames);
              if (rule.has("alert")) {
                assertThat(runbook.lines()).contains("## " + rule.get("alert").asText());
              }
            });
    assertThat(
            listMetricNames(
                runbook
                    + Files.readString(
                        HttpCluster.PROJECT_DIRECTORY.resolve("docs/monitoring.md"))))
        .isSubsetOf(exportedNames);
  }

  @Test
  void everyMetricHasHelpText() throws Exception {
    waitUntil(() -> scrapeAllProcesses().contains("tenure_consumer_at_risk{"));
    String text = scrapeAllProcesses();
    assertThat(text.lines().filter(line -> line.startsWith("# TYPE tenure_")))
        .isNotEmpty()
        .allSatisfy(
            line -> assertThat(text).containsPattern("# HELP " + line.split(" ", -1)[2] + " \\w"));
  }

  @Test
  void reportsProbesAndRequestLatency() throws Exception {
    for (ApiClient server : List.of(node, CLUSTER.getManager())) {
      server.getJson("/healthz");
      server.getJson("/readyz");
    }
    waitUntil(() -> node.getStatusCode("/syncz") == 200);
    assertThat(CLUSTER.getManager().getMetric("tenure_manager_is_leader")).isOne();
    node.getJson("/v1/keys");
    for (int i = 0; i < 200; i++) {
      node.getStatusCode("/v1/keys/" + i);
    }
    assertThat(sumMetric("tenure_request_duration_seconds_sum{operation=\"get\"}", 3)).isPositive();
    assertThat(node.getMetric("tenure_journal_sync_duration_seconds_count")).isPositive();
    assertThat(
            node.getMetric(
                "tenure_http_requests_seconds_count{method=\"GET\",route=\"/v1/keys\",status=\"200\"}"))
        .isPositive();
  }

  @Test
  void refusesExpiredCursor() throws Exception {
    String path = "/v1/feed?until_caught_up=true";
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
      ApiClient reader = node.withHeader("Last-Event-ID", initialCursor);
      String expiredPath = path + "&partitions=" + client.getPartition("unread");
      waitUntil(() -> reader.getStatusCode(expiredPath) == 410);
      // An idle partition does not expire, and its progress can start the stream before the error.
      byte[] body = reader.sendBytes("GET", path, new byte[0]).body();
      assertThat(body).asString(StandardCharsets.UTF_8).contains("cursor_expired");
    }
  }

  @Test
  void countsLocksAndFollowsFailover() throws Exception {
    node.expectSuccess("POST", "/v1/locks/counted", "{'ttl_ms': 600000}");
    waitUntil(() -> sumMetric("tenure_locks", 3) == 1);
    CLUSTER.getProcess(2).kill();
    try {
      waitUntil(() -> node.getMetric("tenure_partitions{health=\"degraded\"}") == 16);
      waitUntil(() -> sumMetric("tenure_failovers_total", 2) > 0);
      assertThat(CLUSTER.getManager().getMetric("tenure_problems{kind=\"node_down\"}")).isOne();
      assertThat(CLUSTER.getManager().getMetric("tenure_safe_to_restart")).isZero();
    } finally {
      CLUSTER.restoreNode(2);
    }
  }

  @Test
  void pageOfAnotherOriginCanNeitherReadNorWrite() throws Exception {
    node.expectSuccess("PUT", "/v1/keys/protected", "confidential");
    HttpServer foreignSite =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.getResponseHeaders().add("Content-Type", "text/html");
              exchange.sendResponseHeaders(200, 0);
              exchange
                  .getResponseBody()
                  .write(
                      "<form method=post enctype=text/plain><input></form>"
                          .getBytes(StandardCharsets.UTF_8));
              exchange.close();
            });
    foreignSite.start();
    String script =
        """
        const [base, done] = arguments;
        const body = '{"operations": [{"put": "protected", "value": "overwritten"}]}';
        const requests = [
          ['/v1/keys/protected', {}],
          ['/v1/keys/protected', {method: 'PUT', body: 'overwritten'}],
          ['/v1/transactions', {method: 'POST', mode: 'no-cors', body}],
          ['/v1/transactions', {method: 'POST', headers: {'Content-Type': 'application/json'}, body}]];
        Promise.all(requests.map(([path, options]) => fetch(base + path, options).then(r => r.ok, () => false)))
          .then(results => done(results.join()));
        """;
    try (Browser browser = Browser.start()) {
      for (String host : List.of("127.0.0.1", "foreign.test")) {
        browser.driver().get("http://" + host + ":" + foreignSite.getAddress().getPort());
        assertThat(browser.driver().executeAsyncScript(script, node.baseUrl()))
            .isEqualTo("false,false,false,false");
        browser
            .driver()
            .executeScript(
                """
                const form = document.forms[0];
                form.action = arguments[0] + '/v1/transactions';
                form[0].name = '{"operations": [{"put": "protected", "value": "';
                form[0].value = '"}]}';
                form.submit();
                """,
                node.baseUrl());
        waitUntil(() -> browser.driver().getPageSource().contains("cross_origin"));
      }
      // After DNS rebinding, the foreign name is the node's own origin.
      browser.driver().get("http://foreign.test:" + CLUSTER.getAddress(0).port());
      assertThat(browser.driver().getPageSource()).contains("cross_origin");
      assertThat(browser.driver().executeAsyncScript(script, ""))
          .isEqualTo("false,false,false,false");
      assertThat(node.getJson("/v1/keys/protected").get("value").asText())
          .isEqualTo("confidential");

      browser.driver().get(node.baseUrl());
      assertThat(browser.driver().executeAsyncScript(script, "")).isEqualTo("true,true,false,true");
      assertThat(
              browser
                  .driver()
                  .executeAsyncScript(
                      """
                      new EventSource('/v1/feed?from=snapshot&prefix=protected').addEventListener('changes',
                        event => JSON.parse(event.data).changes.forEach(change => arguments[0](change.value)));
                      """))
          .isEqualTo("overwritten");
    } finally {
      foreignSite.stop(0);
    }
  }

  private static String scrapeAllProcesses() {
    StringBuilder text = new StringBuilder(CLUSTER.getManager().getText("/metrics"));
    text.append(CLUSTER.getGateway().getText("/metrics"));
    for (int i = 0; i < 3; i++) {
      text.append(CLUSTER.getNode(i).getText("/metrics"));
    }
    return text.toString();
  }

  private static double sumMetric(String sample, int nodeCount) {
    double sum = 0;
    for (int i = 0; i < nodeCount; i++) {
      sum += CLUSTER.getNode(i).getMetric(sample);
    }
    return sum;
  }

  private static List<String> listMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}
