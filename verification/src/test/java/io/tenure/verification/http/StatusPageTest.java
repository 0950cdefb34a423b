package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.protocol.Slots;
import io.tenure.storage.disk.FileOperations;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** The status page in a real browser. The later tests leave processes dead. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageTest {
  private static final int PARTITION_COUNT = 64;
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String LONG_PREFIX = "long/" + "x".repeat(500);
  private static final String DISGUISED_NAME = "invoice\u202Efdp.exe\t\\";

  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(4, 3, PARTITION_COUNT).withGateway();

  private static Browser browser;

  @BeforeAll
  static void createLocksAndStoppedConsumer() throws Exception {
    browser = Browser.start();
    for (String name : List.of(MARKUP, LONG_PREFIX + "a", LONG_PREFIX + "b", DISGUISED_NAME)) {
      acquireLock(name);
    }
    acquireLock("job/1");
    for (int number : IntStream.range(100, 125).toArray()) {
      acquireLock("job/" + number);
    }
    try (TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints())) {
      new Consumers(client)
          .openInstance("shipping", ConsumerOptions.of(FeedOptions.fromLatest()))
          .close();
      client.put("unread", "value");
    }
  }

  @BeforeEach
  void openPage() {
    browser.driver().get(CLUSTER.getNode(0).baseUrl() + "/?utm_source=chat");
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  @Order(1)
  void listsServersAndTimeLeftOfStoppedConsumer() throws Exception {
    browser.waitForText("health", "healthy Safe to restart");
    CLUSTER
        .getCluster()
        .getManagers()
        .forEach(
            manager ->
                assertThat(browser.getText("managers")).contains(manager.getAddress().toString()));
    assertThat(browser.getText("managers")).containsOnlyOnce("leader");
    browser.waitForText("gateways", CLUSTER.getCluster().getGatewayEndpoints());
    browser.waitForText("consumers", "shipping");
    assertThat(browser.getText("consumers")).contains("stopped").containsPattern("in 2[34]\\S* h");
    assertThat(browser.getText("retention")).contains("configured 24 h");
  }

  @Test
  @Order(2)
  void searchesLocksWithExactNameFirstAndInPages() throws Exception {
    searchLocks("job/1");
    browser.waitForText("lock-range", "1–10 of 26, by name");
    assertThat(listLockNames()).startsWith("job/1", "job/100");
    browser.driver().findElement(By.id("next-locks")).click();
    browser.driver().findElement(By.id("next-locks")).click();
    assertThat(listLockNames()).hasSize(6).endsWith("job/124");
    assertThat(browser.driver().findElement(By.id("next-locks")).isEnabled()).isFalse();
    browser.driver().findElement(By.id("previous-locks")).click();
    assertThat(listLockNames()).startsWith("job/109");
  }

  @Test
  @Order(3)
  void showsNamesInFullAsEscapedTextAndCopiesThem() throws Exception {
    browser.waitForText("locks", MARKUP);
    assertThat(browser.getText("locks")).contains("<b>worker</b>");
    searchLocks("long/");
    waitUntil(() -> listLockNames().equals(List.of(LONG_PREFIX + "a", LONG_PREFIX + "b")));
    WebElement table = browser.driver().findElement(By.id("locks"));
    assertThat(table.getDomProperty("scrollWidth")).isEqualTo(table.getDomProperty("clientWidth"));

    searchLocks("invoice");
    waitUntil(() -> listLockNames().equals(List.of("invoice\\u{202E}fdp.exe\\u{9}\\\\")));
    browser.driver().findElement(By.cssSelector("#locks button")).click();
    searchLocks(Keys.chord(Keys.CONTROL, "v"));
    assertThat(browser.driver().findElement(By.id("lock-prefix")).getDomProperty("value"))
        .isEqualTo(DISGUISED_NAME);
  }

  @Test
  @Order(4)
  void reportsLowRatesAndLeavesOutItsOwnPolling() throws Exception {
    double requestCount = CLUSTER.sumMetric("tenure_requests_total");
    CLUSTER.getNode(1).getJson("/v1/status/locks");
    assertThat(CLUSTER.getNode(1).getJson("/v1/consumers").path("consumers")).hasSize(1);
    assertThat(CLUSTER.sumMetric("tenure_requests_total")).isEqualTo(requestCount);

    CLUSTER.getNode(1).getJson("/v1/keys/unread");
    assertThat(CLUSTER.sumMetric("tenure_requests_total")).isEqualTo(requestCount + 1);
    waitUntil(
        () ->
            CLUSTER
                .getNode(0)
                .getJson("/v1/status")
                .path("partition_details")
                .valueStream()
                .map(partition -> partition.path("requests_per_second").asDouble())
                .anyMatch(rate -> rate > 0 && rate < 0.5));
  }

  @Test
  @Order(5)
  void showsUnknownWhileItsNodeIsFrozen() throws Exception {
    browser.waitForText("health", "healthy");
    CLUSTER.getProcess(0).pause();
    try {
      // A request that has run into its own timeout shows another cause.
      browser.waitForText("health", "unknown This node does not report its status (no answer)");
      assertThat(browser.driver().getTitle()).isEqualTo("Tenure: unknown");
    } finally {
      CLUSTER.getProcess(0).resume();
    }
    browser.waitForText("failovers", "node-0");
  }

  @Test
  @Order(6)
  void namesDeadNodeAndThenItsDamagedStores() throws Exception {
    waitUntil(StatusPageTest::isHealthyAndBalanced);
    LocalProcess node = CLUSTER.getProcess(3);
    node.kill();
    browser.waitForText("problems", "node-3 is down; 2 replicas are in sync");
    assertThat(browser.getText("health")).isEqualTo("degraded Not safe to restart a machine");
    assertThat(browser.getText("problems"))
        .contains("Start it at " + node.getAddress(), "48 in all", "TenurePartitionsDegraded");
    assertThat(getBadgeSymbol("#nodes .unavailable"))
        .isNotEqualTo(getBadgeSymbol("#nodes .healthy"))
        .isNotEqualTo(getBadgeSymbol("#health .degraded"));

    FileOperations.deleteTree(node.getDirectory().resolve("state"));
    node.start();
    browser.waitForText("health", "degraded Safe to restart");
    assertThat(browser.getText("problems"))
        .contains("node-3 found its stores damaged", node.getDirectory() + "/damaged/1");
    FileOperations.deleteTree(node.getDirectory().resolve("damaged"));
    waitUntil(() -> CLUSTER.getNode(0).getText("/v1/status").startsWith("{\"health\":\"healthy\""));
  }

  @Test
  @Order(7)
  void showsDeadManagerAndThenOutageWithoutLeader() throws Exception {
    searchLocks("job/"); // These locks have survived the faults of the earlier tests.
    browser.waitForText("lock-range", "of 26, by name");
    acquireLockInEachPartition("spread/"); // The placement decides which partitions stay available.
    LocalProcess manager = CLUSTER.getCluster().getManagers().getFirst();
    manager.kill();
    browser.waitForText("problems", "manager %s is down".formatted(manager.getAddress()));
    assertThat(browser.getText("health")).isEqualTo("degraded Not safe to restart a machine");

    CLUSTER.getCluster().getManagers().forEach(LocalProcess::kill);
    CLUSTER.getProcess(1).kill();
    searchLocks("spread/");
    browser.waitForText("lock-gaps", "unavailable partitions are not listed");
    browser.waitForText("health", "unavailable");
    browser.waitForText("problems", "node-1 is unreachable; failover needs a manager leader");
    browser.waitForText("lock-range", "by name");
    assertThat(browser.getText("lock-range")).doesNotContain("of " + PARTITION_COUNT);

    assertThat(
            CLUSTER.getNode(0).getJson("/v1/status/locks").path("unavailable_partitions").asInt())
        .isBetween(1, PARTITION_COUNT - 1);

    CLUSTER.getProcess(2).kill();
    CLUSTER.getProcess(3).kill();
    browser.waitForText("summary", "0 of " + PARTITION_COUNT);
    browser.waitForText("summary", "1 of 4"); // Every partition stops before the last kill is seen.
    assertThat(browser.getText("summary"))
        .contains("0 of " + PARTITION_COUNT, "1 of 4", "no leader");
  }

  /** If a second node was suspected during the pause, blocked partitions have taken spares. */
  private static boolean isHealthyAndBalanced() throws Exception {
    JsonNode status = CLUSTER.getNode(0).getJson("/v1/status");
    return status.path("health").asText().equals("healthy")
        && status.path("nodes").valueStream().allMatch(node -> node.path("replicas").asInt() == 48);
  }

  private static void acquireLockInEachPartition(String prefix) throws Exception {
    BitSet partitions = new BitSet();
    for (int number = 0; partitions.cardinality() < PARTITION_COUNT; number++) {
      String name = prefix + number;
      int partition = Slots.getPartition(name.getBytes(StandardCharsets.UTF_8), PARTITION_COUNT);
      if (!partitions.get(partition)) {
        partitions.set(partition);
        acquireLock(name);
      }
    }
  }

  private static void acquireLock(String name) throws Exception {
    CLUSTER
        .getNode(0)
        .expectSuccess(
            "POST",
            "/v1/locks/" + ApiClient.encodeComponent(name),
            "{'ttl_ms': 600000, 'holder': '<b>worker</b>'}");
  }

  private static void searchLocks(String keys) {
    WebElement input = browser.driver().findElement(By.id("lock-prefix"));
    input.sendKeys(Keys.chord(Keys.CONTROL, "a"), keys);
  }

  @SuppressWarnings("unchecked")
  private static List<String> listLockNames() {
    return (List<String>)
        browser
            .driver()
            .executeScript(
                "return [...document.querySelectorAll('#locks td:first-child')].map(cell =>"
                    + " cell.innerText)");
  }

  private static Object getBadgeSymbol(String selector) {
    return browser
        .driver()
        .executeScript(
            "return getComputedStyle(document.querySelector(arguments[0]), '::before').content",
            selector);
  }
}
