package io.tenure.core.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerDelayTest {
  private final PeerDelay delay = new PeerDelay();
  private long nowNanos = SECONDS.toNanos(1);

  @Test
  void takesShortestRoundTripForDistance() {
    addSamples(50, 150);
    assertThat(delay.getAverageNanos()).isZero();
    assertThat(delay.getPeakNanos(nowNanos)).isZero();

    addSamples(50, 190);
    assertThat(delay.getAverageNanos())
        .isBetween(MILLISECONDS.toNanos(39), MILLISECONDS.toNanos(40));
  }

  @Test
  void acceptsLongerRouteWithinAnHour() {
    addSamples(1, 1);
    nowNanos += MINUTES.toNanos(30);
    addSamples(1, 40);
    assertThat(delay.getMinRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(1));

    nowNanos += MINUTES.toNanos(30);
    addSamples(1, 40);
    assertThat(delay.getMinRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(40));
  }

  @Test
  void limitsPeakAndHalvesItEveryTenSeconds() {
    addSamples(1, 0);
    addSamples(1, 2000);
    assertThat(delay.getPeakNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(500));
    assertThat(delay.getPeakNanos(nowNanos + SECONDS.toNanos(10)))
        .isEqualTo(MILLISECONDS.toNanos(250));
  }

  /** The peak raises the timeouts, and a failure says nothing about the load. */
  @Test
  void takesNoPeakFromLongPause() {
    addSamples(1, 0);
    addSamples(1, 10_000);
    assertThat(delay.getPeakNanos(nowNanos)).isZero();
  }

  private void addSamples(int sampleCount, int roundTripMillis) {
    for (int count = 0; count < sampleCount; count++) {
      delay.addRoundTrip(MILLISECONDS.toNanos(roundTripMillis), nowNanos);
      delay.addSample(/* syncLatencyNanos= */ 0, nowNanos);
    }
  }
}
