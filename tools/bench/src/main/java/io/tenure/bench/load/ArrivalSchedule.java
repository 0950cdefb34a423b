package io.tenure.bench.load;

import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.workload.Workload.PhaseSpec;
import java.util.List;
import java.util.random.RandomGenerator;

/** The intended send times of a Poisson process whose rate changes with the workload's phases. */
final class ArrivalSchedule {
  private final double ratePerNano;
  private final List<PhaseSpec> phases;
  private final long endNanos;
  private final RandomGenerator random;
  private long timeNanos;
  private long phaseEndNanos;
  private double rateFactor = 1;
  private int nextPhaseIndex;

  ArrivalSchedule(
      double ratePerSecond,
      List<PhaseSpec> phases,
      long startNanos,
      long firstPhaseNanos,
      long endNanos,
      RandomGenerator random) {
    this.ratePerNano = ratePerSecond / EpochClock.NANOS_PER_SECOND;
    this.phases = phases;
    this.endNanos = endNanos;
    this.random = random;
    this.timeNanos = startNanos;
    this.phaseEndNanos = phases.isEmpty() ? endNanos : firstPhaseNanos;
  }

  /**
   * Returns the next arrival's time, or a time that is not before {@code endNanos} if there is
   * none.
   */
  long advance() {
    while (timeNanos < endNanos) {
      double gapNanos = random.nextExponential() / (ratePerNano * rateFactor);
      if (gapNanos < phaseEndNanos - timeNanos) {
        timeNanos += Math.round(gapNanos);
        break;
      }
      // The process is memoryless, so a gap that crosses a phase boundary is drawn again from
      // there.
      timeNanos = phaseEndNanos;
      if (!phases.isEmpty()) {
        PhaseSpec phase = phases.get(nextPhaseIndex++ % phases.size());
        rateFactor = phase.rateFactor;
        phaseEndNanos += phase.duration.toNanos();
      }
    }
    return timeNanos;
  }
}
