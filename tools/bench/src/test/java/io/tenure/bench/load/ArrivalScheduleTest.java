package io.tenure.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
  @Test
  void repeatsPhasesAfterWarmup() {
    long second = EpochClock.NANOS_PER_SECOND;
    ArrivalSchedule schedule =
        new ArrivalSchedule(
            10_000,
            List.of(createPhase(3), createPhase(0)),
            0,
            second,
            4 * second,
            new SplittableRandom(1));
    double[] counts = new double[4];
    for (long nanos = schedule.advance(); nanos < 4 * second; nanos = schedule.advance()) {
      counts[(int) (nanos / second)]++;
    }
    assertThat(counts).containsExactly(new double[] {10_000, 30_000, 0, 30_000}, within(600.0));
  }

  private static Workload.PhaseSpec createPhase(double rateFactor) {
    Workload.PhaseSpec phase = new Workload.PhaseSpec();
    phase.duration = Duration.ofSeconds(1);
    phase.rateFactor = rateFactor;
    return phase;
  }
}
