package io.tenure.verification.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.local.LocalProcess;
import java.io.BufferedReader;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The HTTP port of a gateway that reaches no node. */
@Timeout(120)
class HttpCutOffTest {
  @RegisterExtension
  static final HttpCluster CLUSTER =
      new HttpCluster(1, Map.of(), /* secure= */ false).withGateway();

  @Test
  void endsAStreamInsteadOfSendingHeartbeats() throws Exception {
    try (BufferedReader events = CLUSTER.getGateway().openEvents("GET", "/v1/watch?key=key", "")) {
      assertThat(ApiClient.readEvent(events).type()).isEqualTo("changes");
      CLUSTER.getCluster().getNodes().forEach(LocalProcess::pause);
      assertThat(ApiClient.readEvent(events).data().path("error").asText())
          .isEqualTo("unavailable");
    } finally {
      CLUSTER.getCluster().getNodes().forEach(LocalProcess::resume);
    }
  }
}
