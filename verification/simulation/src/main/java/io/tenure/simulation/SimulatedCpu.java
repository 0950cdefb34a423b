package io.tenure.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * One CPU, which the threads of any number of machines share in round-robin slices. Code still runs
 * at one instant, but its thread then waits here for the time that it costs, before its output
 * leaves and its next work starts.
 */
public final class SimulatedCpu {
  private static final long SLICE_NANOS = 3_000_000;

  /** The mean time for which the CPU runs between two thefts. */
  private static final double MEAN_RUNNING_NANOS = 10e6;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final ArrayDeque<Work> runQueue = new ArrayDeque<>();
  private final long eventCostNanos;
  private double stolenFraction;
  private long maxTheftNanos;

  // The present or next interval in which the hypervisor withholds the CPU.
  private long theftStartNanos = Long.MAX_VALUE;
  private long theftEndNanos;

  private boolean running;

  private record Work(long remainingNanos, LongConsumer usageListener, Runnable completion) {}

  /**
   * Creates a CPU.
   *
   * @param eventCost the CPU time of one received frame, task or timer
   */
  public SimulatedCpu(Simulation simulation, long seed, Duration eventCost) {
    this.simulation = simulation;
    this.random = new SplittableRandom(seed);
    this.eventCostNanos = eventCost.toNanos();
  }

  /**
   * Lets a hypervisor withhold the CPU for about {@code fraction} of the time, in log-normal
   * intervals of at most {@code maxTheft}.
   */
  public void setStolenFraction(double fraction, Duration maxTheft) {
    stolenFraction = fraction;
    maxTheftNanos = maxTheft.toNanos();
    drawTheft(simulation.getNanos());
  }

  /**
   * Runs {@code completion} once the CPU has spent the cost of {@code eventCount} events.
   *
   * @param usageListener receives the CPU time of each slice
   */
  void spendEvents(int eventCount, LongConsumer usageListener, Runnable completion) {
    runQueue.add(new Work(eventCount * eventCostNanos, usageListener, completion));
    if (!running) {
      runSlice();
    }
  }

  private void runSlice() {
    Work work = runQueue.poll();
    running = work != null;
    if (work == null) {
      return;
    }
    long sliceNanos = Math.min(work.remainingNanos, SLICE_NANOS);
    simulation.scheduleAt(
        skipThefts(simulation.getNanos()) + sliceNanos,
        () -> {
          work.usageListener.accept(sliceNanos);
          if (sliceNanos < work.remainingNanos) {
            runQueue.add(
                new Work(work.remainingNanos - sliceNanos, work.usageListener, work.completion));
          } else {
            work.completion.run();
          }
          runSlice();
        });
  }

  /** Returns the first time from {@code nanos} on at which the CPU is not withheld. */
  private long skipThefts(long nanos) {
    long startNanos = nanos;
    while (theftStartNanos <= startNanos) {
      startNanos = Math.max(startNanos, theftEndNanos);
      drawTheft(theftEndNanos);
    }
    return startNanos;
  }

  private void drawTheft(long afterNanos) {
    if (stolenFraction == 0) {
      theftStartNanos = Long.MAX_VALUE;
      return;
    }
    double meanNanos = MEAN_RUNNING_NANOS * stolenFraction / (1 - stolenFraction);
    theftStartNanos = afterNanos + 1 + (long) (MEAN_RUNNING_NANOS * random.nextExponential());
    theftEndNanos =
        theftStartNanos
            + Math.min(maxTheftNanos, (long) (meanNanos * Math.exp(random.nextGaussian() - 0.5)));
  }
}
