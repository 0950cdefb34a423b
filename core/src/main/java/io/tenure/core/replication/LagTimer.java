package io.tenure.core.replication;

import java.util.ArrayDeque;

/** Measures for how long one replica has lacked the oldest record that the others have. */
public final class LagTimer {
  /** Covers more ticks than any timeout. Beyond it, a lag is underestimated. */
  private static final int MAX_SAMPLES = 256;

  /** States that the others had reached {@code index} at {@code runningNanos}. */
  private record Sample(long index, long runningNanos) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);

  /**
   * Returns how long the replica at {@code ownIndex} has been behind an index that the others had
   * reached.
   */
  public long measureLagNanos(long ownIndex, long othersIndex, long runningNanos) {
    while (!samples.isEmpty() && ownIndex >= Math.min(samples.getFirst().index, othersIndex)) {
      samples.removeFirst();
    }
    if (othersIndex > (samples.isEmpty() ? ownIndex : samples.getLast().index)
        && samples.size() < MAX_SAMPLES) {
      samples.addLast(new Sample(othersIndex, runningNanos));
    }
    return samples.isEmpty() ? 0 : runningNanos - samples.getFirst().runningNanos;
  }
}
