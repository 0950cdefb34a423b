package io.tenure.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BootClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final BootClock clock = new BootClock(this::readFakeClock);
  private long rawNanos = SECOND_NANOS;
  private long slewedNanos = SECOND_NANOS;
  private long suspendedNanos;
  private long readingDelayNanos;
  private int readingCount;

  @ParameterizedTest
  @ValueSource(doubles = {-0.1, 0.1})
  void ignoresSlew(double slew) {
    long startNanos = clock.readNanos();
    rawNanos += 100 * SECOND_NANOS;
    slewedNanos += (long) (100 * SECOND_NANOS * (1 + slew));
    assertThat(clock.readNanos() - startNanos).isEqualTo(100 * SECOND_NANOS);
  }

  @Test
  void countsSuspendInFirstReadingAfterIt() {
    long startNanos = clock.readNanos();
    advanceClocks(1_000_000);
    suspendedNanos = 60 * SECOND_NANOS;
    assertThat(clock.readNanos() - startNanos).isEqualTo(60 * SECOND_NANOS + 1_000_000);
  }

  @Test
  void staysMonotonicWhenDelayedBetweenReadings() {
    suspendedNanos = SECOND_NANOS;
    long startNanos = clock.readNanos();
    advanceClocks(1_000_000);
    readingDelayNanos = 50_000_000;
    assertThat(clock.readNanos() - startNanos).isEqualTo(1_000_000);
  }

  @Test
  void readsOneKernelClockPerCallWhenBusy() {
    for (int i = 0; i < 1_000; i++) {
      advanceClocks(1_000);
      clock.readNanos();
    }
    assertThat(readingCount).isEqualTo(1_020);
  }

  @Test
  void followsKernelRawClock() {
    long outerStartNanos = BootClock.readKernelClock(BootClock.CLOCK_MONOTONIC_RAW);
    long readingNanos = BootClock.getNanos();
    long kernelSuspendedNanos =
        -BootClock.readKernelClock(BootClock.CLOCK_MONOTONIC)
            + BootClock.readKernelClock(BootClock.CLOCK_BOOTTIME);
    long outerNanos = BootClock.readKernelClock(BootClock.CLOCK_MONOTONIC_RAW) - outerStartNanos;
    assertThat(readingNanos - outerStartNanos - kernelSuspendedNanos)
        .isBetween(-2 * outerNanos, outerNanos);
  }

  @Test
  void readsStableBootIdThatEarlierReleaseDidNotStore() throws IOException {
    assertThat(BootClock.readBootId()).isEqualTo(BootClock.readBootId());
    assertThat(Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")))
        .doesNotContain(BootClock.readBootId().toString());
  }

  private void advanceClocks(long nanos) {
    rawNanos += nanos;
    slewedNanos += nanos;
  }

  private long readFakeClock(int clockId) {
    readingCount++;
    long nanos =
        switch (clockId) {
          case BootClock.CLOCK_MONOTONIC_RAW -> rawNanos;
          case BootClock.CLOCK_MONOTONIC -> slewedNanos;
          case BootClock.CLOCK_BOOTTIME -> slewedNanos + suspendedNanos;
          default -> throw new IllegalArgumentException("unknown clockId " + clockId);
        };
    advanceClocks(readingDelayNanos);
    return nanos;
  }
}
