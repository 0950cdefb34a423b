package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import org.junit.jupiter.api.Test;

/** One primary is overloaded, and its peers are idle. */
class SmallCallersTest extends SmallCallersScenario {
  SmallCallersTest() {
    super(1);
  }

  @Test
  void keepsGoodputLatencyAndLeasesAtFourTimesTheCapacity() {
    offerLoad(0.3, ofSeconds(12));
    assertThat(failureCount).isZero();

    offerLoad(4, ofSeconds(12));
    offerLoad(4, ofSeconds(8));

    assertThat(latencies.size() / 8).isGreaterThan(CAPACITY * 8 / 10);
    assertThat(getLatencyQuantile(0.5)).isLessThan(ofSeconds(1));
    offerLoad(0.3, ofSeconds(10));
    offerLoad(0.3, ofSeconds(2));
    assertThat(failureCount).isZero();
    assertThat(getLatencyQuantile(0.99)).isLessThan(ofMillis(200));
    assertThat(locks).allMatch(Lock::isHeld);
  }
}
