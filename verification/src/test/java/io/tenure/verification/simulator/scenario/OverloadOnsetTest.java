package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import org.junit.jupiter.api.Test;

/** All nodes are overloaded at once, by clients that had hardly any channel. */
class OverloadOnsetTest extends SmallCallersScenario {
  OverloadOnsetTest() {
    super(6);
  }

  @Test
  void keepsGoodputAndLeases() {
    offerLoad(0.5, ofSeconds(12));

    offerLoad(5, ofSeconds(6));
    offerLoad(5, ofSeconds(3));

    assertThat(latencies.size() / 3).isGreaterThan(2 * CAPACITY);
    assertThat(getLatencyQuantile(0.5)).isLessThan(ofSeconds(1));
    assertThat(locks).allMatch(Lock::isHeld);
  }
}
