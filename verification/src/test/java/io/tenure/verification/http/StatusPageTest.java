package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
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

/** The status page in a real browser. */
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
      acquireLock(CLUSTER, name);
    }
    acquireLock(CLUSTER, "job/1");
    for (int number : IntStream.range(100, 125).toArray()) {
      acquireLock(CLUSTER, "job/" + number);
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
    searchLocks(browser, "job/1");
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
    searchLocks(browser, "long/");
    waitUntil(() -> listLockNames().equals(List.of(LONG_PREFIX + "a", LONG_PREFIX + "b")));
    WebElement table = browser.driver().findElement(By.id("locks"));
    assertThat(table.getDomProperty("scrollWidth")).isEqualTo(table.getDomProperty("clientWidth"));

    searchLocks(browser, "invoice");
    waitUntil(() -> listLockNames().equals(List.of("invoice\\u{202E}fdp.exe\\u{9}\\\\")));
    browser.driver().findElement(By.cssSelector("#locks button")).click();
    searchLocks(browser, Keys.chord(Keys.CONTROL, "v"));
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

  static void acquireLock(HttpCluster cluster, String name) throws Exception {
    cluster
        .getNode(0)
        .expectSuccess(
            "POST",
            "/v1/locks/" + ApiClient.encodeComponent(name),
            "{'ttl_ms': 600000, 'holder': '<b>worker</b>'}");
  }

  static void searchLocks(Browser browser, String keys) {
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
}
