package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.core.manager.health.Problem;
import io.tenure.http.HttpConfig;
import io.tenure.runtime.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the dashboard's queries and the alert rules in a real Prometheus. */
@Timeout(300)
class PrometheusTest {
  private static final int KEY_COUNT = 200;
  private static final int VALUE_BYTES = 1000;

  @RegisterExtension
  static final HttpCluster CLUSTER =
      new HttpCluster(4, Map.of("checkpoint_interval", "200ms"), /* secure= */ false).withGateway();

  @Test
  void answersEveryDashboardQueryAndAlertsWhenEveryNodeIsDown(@TempDir Path directory)
      throws Exception {
    List<Address> targets =
        CLUSTER.getCluster().getProcesses().stream()
            .map(process -> HttpConfig.getDefaultAddress(process.getAddress()))
            .toList();
    Address address = ClusterLayout.createOnFreePorts(3, 1, 1).listHttpAddresses().getFirst();
    try (Prometheus prometheus = Prometheus.start(directory, address, targets)) {
      try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
        for (int i = 0; i < KEY_COUNT; i++) {
          byte[] value = new byte[VALUE_BYTES];
          new SplittableRandom(i).nextBytes(value);
          client.put("key/" + i, value);
        }
        waitUntil(() -> CLUSTER.sumMetric("tenure_keys{role=\"primary\"}") == KEY_COUNT);
        waitUntil(() -> CLUSTER.sumMetric("tenure_keys{role=\"secondary\"}") == 2 * KEY_COUNT);
        assertThat(CLUSTER.sumMetric("tenure_live_data_bytes{role=\"primary\"}") / KEY_COUNT)
            .isBetween(1.0 * VALUE_BYTES, 1.1 * VALUE_BYTES);
        new Consumers(client)
            .openInstance("shipping", ConsumerOptions.of(FeedOptions.fromLatest()))
            .close();
      }
      checkDashboard(prometheus);
      checkRules(prometheus.fetchData("rules").at("/groups/0/rules"));

      String criticalAlerts = "ALERTS{severity='critical'}";
      waitUntil(() -> prometheus.queryValues(criticalAlerts).isEmpty());
      CLUSTER.getCluster().getNodes().forEach(LocalProcess::kill);
      waitUntil(() -> prometheus.queryValues("max(tenure_nodes{state='up'})").equals(List.of(0.0)));
      waitUntil(
          () ->
              !prometheus
                  .queryValues(
                      criticalAlerts + " and ALERTS{alertname='TenurePartitionsUnavailable'}")
                  .isEmpty());
    }
  }

  private static void checkDashboard(Prometheus prometheus) throws Exception {
    List<String> expressions =
        ApiClient.MAPPER
            .readTree(HttpCluster.PROJECT_DIRECTORY.resolve("deploy/grafana/tenure.json").toFile())
            .findValuesAsText("expr");
    assertThat(expressions).isNotEmpty();
    for (String expression : expressions) {
      String query = expression.replace("$job", "tenure").replace("$__rate_interval", "1m");
      Awaitility.await(query)
          .pollDelay(Duration.ZERO)
          .atMost(Duration.ofMinutes(1))
          .until(() -> !prometheus.queryValues(query).isEmpty());
    }
  }

  private static void checkRules(JsonNode rules) {
    assertThat(rules.findValuesAsText("health")).containsOnly("ok");
    for (Problem.Kind kind : Problem.Kind.values()) {
      assertThat(rules.findValuesAsText("name")).contains(kind.getAlertName());
    }
  }
}
