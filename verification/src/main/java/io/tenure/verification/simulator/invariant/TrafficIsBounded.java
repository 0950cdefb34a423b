package io.tenure.verification.simulator.invariant;

import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.concurrent.TimeUnit;

/**
 * No exchange of messages amplifies itself. One event can carry any number of frames, so a limit on
 * events does not show that.
 */
public final class TrafficIsBounded extends Invariant {
  private final int maxFramesPerSecond;
  private long second;
  private int frameCount;

  public TrafficIsBounded(SimulatedCluster cluster, int maxFramesPerSecond) {
    super(cluster);
    this.maxFramesPerSecond = maxFramesPerSecond;
  }

  /** Counts a delivered frame. */
  public void countFrame(SimulatedFrame frame) {
    long currentSecond = TimeUnit.NANOSECONDS.toSeconds(cluster.getNanos());
    frameCount = currentSecond == second ? frameCount + 1 : 1;
    second = currentSecond;
    if (frameCount == maxFramesPerSecond + 1) {
      checkCondition(
          false,
          "second %d has more than %d frames; the last has type %d and goes from %s to %s",
          second,
          maxFramesPerSecond,
          frame.type(),
          frame.source(),
          frame.target());
    }
  }
}
