package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.local.LocalProcess;
import java.io.BufferedReader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The HTTP port of a node without replicas, while the managers are down. */
@Timeout(120)
class HttpSpareNodeTest {
  private static final int NODE_COUNT = 4;

  @RegisterExtension static final HttpCluster CLUSTER = new HttpCluster(NODE_COUNT, 1, 1);

  @Test
  void keepsAStreamOnlyWhileItReachesAPrimary() throws Exception {
    List<Integer> nodeIndexes = IntStream.range(0, NODE_COUNT).boxed().toList();
    for (int index : nodeIndexes) {
      CLUSTER.getNode(index).expectSuccess("PUT", "/v1/keys/key", "1");
    }
    waitUntil(
        () -> CLUSTER.getNode(0).getJson("/v1/status").path("health").asText().equals("healthy"));
    CLUSTER.getCluster().getManagers().forEach(LocalProcess::kill);
    waitUntil(() -> nodeIndexes.stream().anyMatch(HttpSpareNodeTest::isUnready));
    int spareIndex =
        nodeIndexes.stream().filter(HttpSpareNodeTest::isUnready).findFirst().orElseThrow();
    ApiClient spare = CLUSTER.getNode(spareIndex);
    List<LocalProcess> replicas =
        nodeIndexes.stream().filter(index -> index != spareIndex).map(CLUSTER::getProcess).toList();

    try (BufferedReader events = spare.openEvents("GET", "/v1/watch?key=key", "")) {
      assertThat(ApiClient.readEvent(events).type()).isEqualTo("changes");
      assertThat(events.readLine()).isEqualTo(":");

      replicas.forEach(LocalProcess::pause);
      assertThat(ApiClient.readEvent(events).data().path("error").asText())
          .isEqualTo("unavailable");
    } finally {
      replicas.forEach(LocalProcess::resume);
    }
  }

  private static boolean isUnready(int nodeIndex) {
    return CLUSTER.getNode(nodeIndex).getMetric("tenure_ready") == 0;
  }
}
