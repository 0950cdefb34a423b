package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IterationPacerTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long WORK_NANOS = 100_000;

  private final IterationPacer pacer = new IterationPacer();
  private long nowNanos;

  @Test
  void neverDelaysALightLoad() {
    assertThat(countIterations(SECOND_NANOS, elapsedNanos -> 1))
        .isEqualTo(SECOND_NANOS / WORK_NANOS);
  }

  @Test
  void pacesALoadThatKeepsItsRate() {
    assertThat(countIterations(SECOND_NANOS, elapsedNanos -> elapsedNanos / 20_000))
        .isCloseTo(SECOND_NANOS / IterationPacer.MIN_PERIOD_NANOS, withinPercentage(15));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 32, 256})
  void keepsTheThroughputOfCallersThatWaitForEachResponse(int callerCount) {
    assertThat(countIterations(SECOND_NANOS, elapsedNanos -> callerCount))
        .isGreaterThan(SECOND_NANOS / WORK_NANOS * 96 / 100);
  }

  @Test
  void stopsPacingWhenTheLoadEnds() {
    countIterations(SECOND_NANOS / 10, elapsedNanos -> elapsedNanos / 20_000);
    countIterations(SECOND_NANOS / 20, elapsedNanos -> 1);
    assertThat(pacer.computeWakeNanos(nowNanos, nowNanos)).isEqualTo(nowNanos);
  }

  @Test
  void doesNotDelayAfterALongIteration() {
    countIterations(SECOND_NANOS / 10, elapsedNanos -> elapsedNanos / 20_000);
    assertThat(pacer.computeWakeNanos(nowNanos, nowNanos)).isGreaterThan(nowNanos);
    assertThat(pacer.computeWakeNanos(nowNanos - IterationPacer.MIN_PERIOD_NANOS, nowNanos))
        .isEqualTo(nowNanos);
  }

  @ParameterizedTest
  @CsvSource({"15, 100", "200, 4000", "5000, 6400"})
  void pacesALowRateByTheWaitForACpu(long waitMicros, long expectedPeriodMicros) {
    recordCpuWaits(waitMicros * 1000);
    countIterations(SECOND_NANOS / 2, this::countArrivalsAtLowRate);
    assertThat(countIterations(SECOND_NANOS, this::countArrivalsAtLowRate))
        .isCloseTo(1_000_000 / expectedPeriodMicros, withinPercentage(5));
  }

  @Test
  void stretchesNoPeriodAtAHighRate() {
    recordCpuWaits(200_000);
    countIterations(SECOND_NANOS / 2, elapsedNanos -> elapsedNanos / 20_000);
    assertThat(countIterations(SECOND_NANOS, elapsedNanos -> elapsedNanos / 20_000))
        .isCloseTo(1_000, withinPercentage(5));
  }

  @Test
  void stopsPacingALowRateOnceCpusAreFree() {
    recordCpuWaits(IterationPacer.MAX_PERIOD_NANOS);
    countIterations(SECOND_NANOS, this::countArrivalsAtLowRate);
    recordCpuWaits(0);
    countIterations(SECOND_NANOS / 10, this::countArrivalsAtLowRate);
    assertThat(countIterations(SECOND_NANOS, this::countArrivalsAtLowRate))
        .isEqualTo(SECOND_NANOS / WORK_NANOS);
  }

  @Test
  void keepsTheThroughputOfOneCallerWhileCpusAreShort() {
    recordCpuWaits(IterationPacer.MAX_PERIOD_NANOS);
    assertThat(countIterations(10 * SECOND_NANOS, elapsedNanos -> 1))
        .isGreaterThan(10 * SECOND_NANOS / WORK_NANOS * 96 / 100);
  }

  private void recordCpuWaits(long waitNanos) {
    for (int count = 0; count < 20; count++) {
      pacer.recordCpuWait(waitNanos);
    }
  }

  /** Returns the arrivals in the last {@code elapsedNanos} at 2,500 per second. */
  private long countArrivalsAtLowRate(long elapsedNanos) {
    return nowNanos / 400_000 - (nowNanos - elapsedNanos) / 400_000;
  }

  /** {@code requestCounter} maps the previous iteration's period to the requests of the next. */
  private long countIterations(long durationNanos, LongUnaryOperator requestCounter) {
    long iterationCount = 0;
    long periodNanos = WORK_NANOS;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; nowNanos += periodNanos) {
      for (long count = requestCounter.applyAsLong(periodNanos); count > 0; count--) {
        pacer.countRequest();
      }
      long sleepNanos =
          pacer.computeWakeNanos(nowNanos, nowNanos + WORK_NANOS) - nowNanos - WORK_NANOS;
      periodNanos =
          WORK_NANOS + (sleepNanos > 0 ? sleepNanos + IterationPacer.TIMER_SLACK_NANOS : 0);
      iterationCount++;
    }
    return iterationCount;
  }
}
