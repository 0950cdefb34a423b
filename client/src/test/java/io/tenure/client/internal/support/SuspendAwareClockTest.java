package io.tenure.client.internal.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspendAwareClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private long monotonicSeconds = 500;
  private long wallSeconds = 1_800_000_000;
  private long uptimeSeconds = 900;

  @ParameterizedTest(name = "hasUptime={0}")
  @ValueSource(booleans = {true, false})
  void countsASuspendOnce(boolean hasUptime) {
    SuspendAwareClock clock = createClock(hasUptime);
    advanceClocks(2, 60);
    assertThat(clock.getNanos()).isEqualTo(62 * SECOND_NANOS);
    advanceClocks(1, 0);
    assertThat(clock.getNanos()).isEqualTo(63 * SECOND_NANOS);
    assertThat(clock.getNanos() + clock.getOriginNanos())
        .isEqualTo(monotonicSeconds * SECOND_NANOS);
  }

  /** The origin converts a hold's deadline, which may be the first thing read after a suspend. */
  @Test
  void lowersTheOriginBeforeTheClockIsRead() {
    SuspendAwareClock clock = createClock(true);
    long originNanos = clock.getOriginNanos();
    advanceClocks(0, 60);
    assertThat(clock.getOriginNanos()).isEqualTo(originNanos - 60 * SECOND_NANOS);
  }

  @ParameterizedTest(name = "stepSeconds={0}")
  @ValueSource(ints = {-3_600, 3_600})
  void ignoresAWallClockStep(int stepSeconds) {
    SuspendAwareClock clock = createClock(true);
    wallSeconds += stepSeconds;
    assertThat(clock.getNanos()).isZero();
    advanceClocks(0, 5);
    assertThat(clock.getNanos()).isEqualTo(5 * SECOND_NANOS);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsTheUptimeOfLinux() {
    assertThat(SuspendAwareClock.readUptimeNanos().orElseThrow()).isPositive();
  }

  private SuspendAwareClock createClock(boolean hasUptime) {
    return new SuspendAwareClock(
        () -> monotonicSeconds * SECOND_NANOS,
        () -> wallSeconds * 1_000,
        () -> hasUptime ? OptionalLong.of(uptimeSeconds * SECOND_NANOS) : OptionalLong.empty());
  }

  private void advanceClocks(long runningSeconds, long suspendedSeconds) {
    monotonicSeconds += runningSeconds;
    wallSeconds += runningSeconds + suspendedSeconds;
    uptimeSeconds += runningSeconds + suspendedSeconds;
  }
}
