package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static io.tenure.verification.http.StatusPageTest.acquireLock;
import static io.tenure.verification.http.StatusPageTest.searchLocks;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.local.LocalProcess;
import io.tenure.protocol.Slots;
import io.tenure.storage.disk.FileOperations;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The status page during faults. Each test has a new cluster, because a fault moves replicas. */
@Timeout(300)
class StatusPageFaultTest {
  private static final int PARTITION_COUNT = 64;
  private static final int JOB_LOCK_COUNT = 26;

  private static Browser browser;

  private final HttpCluster cluster = new HttpCluster(4, 3, PARTITION_COUNT).withGateway();

  @BeforeAll
  static void startBrowser() {
    browser = Browser.start();
  }

  @BeforeEach
  void startClusterAndOpenPage() throws Exception {
    cluster.startCluster();
    for (int number = 0; number < JOB_LOCK_COUNT; number++) {
      acquireLock(cluster, "job/" + number);
    }
    waitUntil(this::isHealthyAndBalanced);
    browser.driver().get(cluster.getNode(0).baseUrl());
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.stopCluster();
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  void showsUnknownWhileItsNodeIsFrozen() throws Exception {
    browser.waitForText("health", "healthy");
    cluster.getProcess(0).pause();
    try {
      // A request that has run into its own timeout shows another cause.
      browser.waitForText("health", "unknown This node does not report its status (no answer)");
      assertThat(browser.driver().getTitle()).isEqualTo("Tenure: unknown");
    } finally {
      cluster.getProcess(0).resume();
    }
    browser.waitForText("failovers", "node-0");
    waitForAllJobLocks();
  }

  @Test
  void namesDeadNodeAndThenItsDamagedStores() throws Exception {
    LocalProcess node = cluster.getProcess(3);
    node.kill();
    browser.waitForText("problems", "node-3 is down; 2 replicas are in sync");
    // Partitions fail over separately, and those that have not yet are unavailable.
    browser.waitForText("problems", "48 in all");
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
    waitUntil(() -> cluster.getNode(0).getText("/v1/status").startsWith("{\"health\":\"healthy\""));
    waitForAllJobLocks();
  }

  @Test
  void showsDeadManagerAndThenOutageWithoutLeader() throws Exception {
    waitForAllJobLocks();
    acquireLockInEachPartition("spread/"); // The placement decides which partitions stay available.
    LocalProcess manager = cluster.getCluster().getManagers().getFirst();
    manager.kill();
    browser.waitForText("problems", "manager %s is down".formatted(manager.getAddress()));
    assertThat(browser.getText("health")).isEqualTo("degraded Not safe to restart a machine");

    cluster.getCluster().getManagers().forEach(LocalProcess::kill);
    cluster.getProcess(1).kill();
    searchLocks(browser, "spread/");
    browser.waitForText("lock-gaps", "unavailable partitions are not listed");
    browser.waitForText("health", "unavailable");
    browser.waitForText("problems", "node-1 is unreachable; failover needs a manager leader");
    browser.waitForText("lock-range", "by name");
    assertThat(browser.getText("lock-range")).doesNotContain("of " + PARTITION_COUNT);

    assertThat(
            cluster.getNode(0).getJson("/v1/status/locks").path("unavailable_partitions").asInt())
        .isBetween(1, PARTITION_COUNT - 1);

    cluster.getProcess(2).kill();
    cluster.getProcess(3).kill();
    browser.waitForText("summary", "0 of " + PARTITION_COUNT);
    browser.waitForText("summary", "1 of 4"); // Every partition stops before the last kill is seen.
    assertThat(browser.getText("summary"))
        .contains("0 of " + PARTITION_COUNT, "1 of 4", "no leader");
  }

  private void waitForAllJobLocks() throws Exception {
    searchLocks(browser, "job/");
    browser.waitForText("lock-range", "of %d, by name".formatted(JOB_LOCK_COUNT));
  }

  private boolean isHealthyAndBalanced() throws Exception {
    JsonNode status = cluster.getNode(0).getJson("/v1/status");
    return status.path("health").asText().equals("healthy")
        && status.path("nodes").valueStream().allMatch(node -> node.path("replicas").asInt() == 48);
  }

  private void acquireLockInEachPartition(String prefix) throws Exception {
    BitSet partitions = new BitSet();
    for (int number = 0; partitions.cardinality() < PARTITION_COUNT; number++) {
      String name = prefix + number;
      int partition = Slots.getPartition(name.getBytes(StandardCharsets.UTF_8), PARTITION_COUNT);
      if (!partitions.get(partition)) {
        partitions.set(partition);
        acquireLock(cluster, name);
      }
    }
  }

  private static Object getBadgeSymbol(String selector) {
    return browser
        .driver()
        .executeScript(
            "return getComputedStyle(document.querySelector(arguments[0]), '::before').content",
            selector);
  }
}
