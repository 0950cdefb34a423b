package io.tenure.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.NodeSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
  private final Timeouts timeouts = new Timeouts(new NodeSettings(), 0);
  private long nowNanos;

  @Test
  void ignoresOnePauseAndSlowMinority() {
    assertThat(runTick(20, 1, 1)).isEqualTo(500);
    assertThat(runTick(10_000, 1, 1)).isEqualTo(500);
    assertThat(runTick(20, 900, 1, 900, 1)).isEqualTo(500);
  }

  @Test
  void followsMedianRoundTripAndReturnsToSettings() {
    assertThat(runTick(20, 100, 1, 400)).isEqualTo(1200);
    assertThat(Duration.ofNanos(timeouts.getReplicaTimeoutNanos())).hasMillis(600);
    for (int i = 0; i < 150; i++) {
      var _ = runTick(20, 1, 1, 1);
    }
    assertThat(runTick(20, 1, 1, 1)).isEqualTo(500);
  }

  @Test
  void followsRepeatedlyLateTicksUpToLimit() {
    assertThat(runTick(900)).isEqualTo(500);
    assertThat(runTick(900)).isEqualTo(3000);
  }

  @Test
  void followsSyncDelayOfTwoNodesButNotOfOne() {
    timeouts.recordSyncDelay(1, TimeUnit.MILLISECONDS.toNanos(400));
    assertThat(Duration.ofNanos(timeouts.getReplicaTimeoutNanos())).hasMillis(250);
    timeouts.recordSyncDelay(2, TimeUnit.MILLISECONDS.toNanos(200));
    assertThat(Duration.ofNanos(timeouts.getReplicaTimeoutNanos())).hasMillis(600);
    for (int i = 0; i < 250; i++) {
      assertThat(runTick(20, 1, 1)).isEqualTo(500);
    }
    assertThat(Duration.ofNanos(timeouts.getReplicaTimeoutNanos())).hasMillis(250);
  }

  /** Returns the failure timeout in milliseconds. */
  private long runTick(long intervalMillis, long... roundTripMillis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    timeouts.handleTick(
        nowNanos, Arrays.stream(roundTripMillis).map(TimeUnit.MILLISECONDS::toNanos).toArray());
    return TimeUnit.NANOSECONDS.toMillis(timeouts.getFailureTimeoutNanos());
  }
}
