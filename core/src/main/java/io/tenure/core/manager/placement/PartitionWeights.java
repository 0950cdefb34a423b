package io.tenure.core.manager.placement;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Weighs primaries for balancing. An ordinary partition weighs 1, and a hot one as many ordinary
 * partitions as its request rate equals. A weight changes only after a large and lasting change in
 * the partition's share of the requests, and not when the whole load rises or falls.
 */
final class PartitionWeights {
  private static final double SMOOTHING_FACTOR = 0.3;

  /**
   * A partition becomes hot at this multiple of the ordinary rate and at the configured rate, and
   * ceases to be at half that multiple.
   */
  private static final double HOT_RATIO = 4;

  private static final double MIN_CHANGE_RATIO = 1.5;
  private static final long MIN_CHANGE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A new leader follows the rates at once, or it would undo its predecessor's handovers. */
  private static final long LEARNING_NANOS = MIN_CHANGE_DURATION_NANOS / 2;

  private final double hotRate;
  private final double[] rates;
  private final double[] weights;

  /** For each partition, the last time at which its weight agreed with its rate. */
  private final long[] confirmedNanos;

  private final BitSet reportedPartitions = new BitSet();
  private long firstUpdateNanos = Long.MAX_VALUE;

  PartitionWeights(int partitionCount, double hotRate) {
    this.hotRate = hotRate;
    rates = new double[partitionCount];
    weights = new double[partitionCount];
    confirmedNanos = new long[partitionCount];
    Arrays.fill(weights, 1);
  }

  void recordRate(int partition, double requestsPerSecond) {
    if (Double.isFinite(requestsPerSecond) && requestsPerSecond >= 0) {
      double factor = reportedPartitions.get(partition) ? SMOOTHING_FACTOR : 1;
      rates[partition] += factor * (requestsPerSecond - rates[partition]);
      reportedPartitions.set(partition);
    }
  }

  double getRate(int partition) {
    return rates[partition];
  }

  double getWeight(int partition) {
    return weights[partition];
  }

  void updateWeights(long nowNanos) {
    firstUpdateNanos = Math.min(firstUpdateNanos, nowNanos);
    double meanRate = Arrays.stream(rates).average().orElse(0);
    double ordinaryRate =
        Math.max(
            1,
            Arrays.stream(rates).filter(rate -> rate <= HOT_RATIO * meanRate).average().orElse(0));
    // A light load is no reason to move a primary, in either direction.
    boolean loaded =
        Arrays.stream(rates).max().orElse(0) >= hotRate
            || meanRate * rates.length >= HOT_RATIO * hotRate;
    for (int partition = reportedPartitions.nextSetBit(0);
        partition >= 0;
        partition = reportedPartitions.nextSetBit(partition + 1)) {
      double threshold =
          weights[partition] > 1
              ? HOT_RATIO / 2 * ordinaryRate
              : Math.max(hotRate, HOT_RATIO * ordinaryRate);
      double weight =
          rates[partition] < threshold
              ? 1
              : Math.min(rates[partition] / ordinaryRate, rates.length);
      if (!loaded
          || Math.max(weight / weights[partition], weights[partition] / weight)
              < MIN_CHANGE_RATIO) {
        confirmedNanos[partition] = nowNanos;
      } else if (nowNanos - firstUpdateNanos < LEARNING_NANOS
          || nowNanos - confirmedNanos[partition] >= MIN_CHANGE_DURATION_NANOS) {

        confirmedNanos[partition] = nowNanos;
        weights[partition] = weight;
      }
    }
  }
}
