package io.tenure.core.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.NodeSettings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SilenceTimeoutTest {
  private final SilenceTimeout timeouts = new SilenceTimeout(new NodeSettings());
  private final List<PeerDelay> delays = Stream.generate(PeerDelay::new).limit(4).toList();
  private long nowNanos;

  @Test
  void ignoresSlowHalfAndLongPause() {
    assertThat(addSamples(900, 1, 900, 1)).isEqualTo(500);
    assertThat(addSamples(10_000, 10_000, 10_000, 10_000)).isEqualTo(500);
  }

  @Test
  void followsMedianDelayAndReturnsToSettings() {
    assertThat(addSamples(200, 1, 400, 200)).isEqualTo(1200);
    assertThat(NANOSECONDS.toMillis(timeouts.getReplicaTimeoutNanos())).isEqualTo(600);
    for (int count = 0; count < 130; count++) {
      addSamples(1, 1, 1, 1);
    }
    assertThat(addSamples(1, 1, 1, 1)).isEqualTo(500);
  }

  @Test
  void followsDelaysOfPeersThatTakeTurnsUpToLimit() {
    assertThat(addSamples(900, 1, 1, 1)).isEqualTo(500);
    assertThat(addSamples(1, 900, 1, 1)).isEqualTo(500);
    assertThat(addSamples(1, 1, 900, 1)).isBetween(2900L, 3000L);
  }

  /** Returns the failure timeout in milliseconds. Half of each delay is the peer's sync. */
  private long addSamples(long... delayMillis) {
    nowNanos += MILLISECONDS.toNanos(100);
    for (int index = 0; index < delayMillis.length; index++) {
      long halfNanos = MILLISECONDS.toNanos(delayMillis[index]) / 2;
      delays.get(index).addSample(halfNanos, halfNanos, nowNanos);
    }
    timeouts.updateTimeouts(delays.stream().mapToLong(PeerDelay::getPeakNanos).toArray());
    return NANOSECONDS.toMillis(timeouts.getFailureTimeoutNanos());
  }
}
