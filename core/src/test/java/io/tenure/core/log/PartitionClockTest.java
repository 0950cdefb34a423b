package io.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.ClockSample;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long SECOND_MICROS = 1_000_000;

  private final List<ClockSample> savedSamples = new ArrayList<>();
  private final PartitionClock clock = new PartitionClock(savedSamples::add, Runnable::run);

  @Test
  void ignoresDelayedSampleHoweverOldItsBestSampleIs() {
    clock.raiseTime(0, 0);
    assertThat(clock.raiseTime(3_000 * SECOND_MICROS, 3_600 * SECOND_NANOS)).isZero();
    assertThat(clock.getTimeMicros(3_600 * SECOND_NANOS)).isEqualTo(3_600 * SECOND_MICROS);
  }

  @Test
  void savesSampleAgainAfterReplicaWasDeleted() {
    clock.raiseTime(0, 0);
    clock.clear();
    clock.raiseTime(SECOND_MICROS, SECOND_NANOS);
    assertThat(savedSamples).last().isEqualTo(new ClockSample(SECOND_MICROS, SECOND_NANOS));
  }

  @Test
  void savesEveryReplacementThatLowersTheSavedTime() {
    clock.raiseTime(SECOND_MICROS, 0);
    clock.replaceTime(SECOND_MICROS - 1, 0);
    assertThat(clock.getTimeMicros(0)).isEqualTo(SECOND_MICROS - 1);
    assertThat(savedSamples).last().isEqualTo(new ClockSample(SECOND_MICROS - 1, 0));
  }

  @Test
  void savesRaisesOnlyOnceTheyAddUp() {
    for (long second = 0; second <= 45; second++) {
      clock.raiseTime(second * (SECOND_MICROS + 1_000), second * SECOND_NANOS);
    }
    assertThat(savedSamples)
        .extracting(ClockSample::localNanos)
        .containsExactly(0L, 21 * SECOND_NANOS, 42 * SECOND_NANOS);
  }

  @Test
  void gainsNothingFromExchangingTimesWithoutDelay() {
    PartitionClock peerClock = new PartitionClock(_ -> {}, Runnable::run);
    clock.raiseTime(0, 0);
    long nowNanos = 0;
    for (int i = 0; i < 100_000; i++) {
      nowNanos += 337;
      peerClock.raiseTime(clock.getTimeMicros(nowNanos), nowNanos + 12_345_678);
      clock.raiseTime(peerClock.getTimeMicros(nowNanos + 12_345_678), nowNanos);
    }
    assertThat(clock.getTimeMicros(nowNanos)).isEqualTo(nowNanos / 1000);
  }
}
