package io.tenure.client.internal.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class UnslewedClockTest {
  @Test
  void advancesLikeTheMonotonicClockWithinTheSlewLimit() {
    UnslewedClock clock = Objects.requireNonNull(UnslewedClock.createClock());
    long outerStartNanos = System.nanoTime();
    long startNanos = clock.getNanos();
    long innerStartNanos = System.nanoTime();
    long innerNanos;
    do {
      innerNanos = System.nanoTime() - innerStartNanos;
    } while (innerNanos < 2_000_000);

    long elapsedNanos = clock.getNanos() - startNanos;

    long outerNanos = System.nanoTime() - outerStartNanos;
    assertThat(elapsedNanos).isBetween(innerNanos * 88 / 100, outerNanos * 112 / 100);
  }
}
