package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.verification.simulator.SimulatedServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every node and manager restarts, while many small clients keep starting calls. */
class OutageBacklogTest extends SmallCallersScenario {
  private static final double LOAD = 0.8;

  OutageBacklogTest() {
    super(48);
  }

  @Test
  void servesNewCallsAheadOfTheBacklogOfAnOutage() {
    offerLoad(LOAD, ofSeconds(5));
    List<SimulatedServer> servers = new ArrayList<>(cluster.getNodes());
    servers.addAll(cluster.getManagers());
    servers.forEach(SimulatedServer::kill);
    offerLoad(LOAD, ofSeconds(28));

    servers.forEach(SimulatedServer::start);
    offerLoad(LOAD, ofSeconds(10));
    assertThat((double) latencies.size()).isGreaterThan(5 * LOAD * CAPACITY);

    offerLoad(LOAD, ofSeconds(10));
    offerLoad(LOAD, ofSeconds(4));
    assertThat(failureCount).isZero();
    assertThat(getLatencyQuantile(0.99)).isLessThan(ofSeconds(1));
  }
}
