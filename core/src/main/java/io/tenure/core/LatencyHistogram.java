package io.tenure.core;

import java.util.Arrays;

/** Counts durations in buckets whose upper bounds double. The last bucket has no bound. */
public final class LatencyHistogram {
  public static final int BUCKET_COUNT = 18;

  private static final long FIRST_BUCKET_NANOS = 125_000;

  private final long[] bucketCounts = new long[BUCKET_COUNT];
  private long totalNanos;

  /** Returns the upper bound of a bucket other than the last. */
  public static long getBoundNanos(int bucketIndex) {
    return FIRST_BUCKET_NANOS << bucketIndex;
  }

  public void addSample(long nanos) {
    int bucketIndex = Long.SIZE - Long.numberOfLeadingZeros(nanos / FIRST_BUCKET_NANOS);
    bucketCounts[Math.min(bucketIndex, BUCKET_COUNT - 1)]++;
    totalNanos += nanos;
  }

  public long[] copyBucketCounts() {
    return bucketCounts.clone();
  }

  public long getTotalNanos() {
    return totalNanos;
  }

  public long countSamples() {
    return Arrays.stream(bucketCounts).sum();
  }

  public LatencyHistogram copy() {
    return createSum(new LatencyHistogram());
  }

  LatencyHistogram createSum(LatencyHistogram other) {
    LatencyHistogram sum = new LatencyHistogram();
    Arrays.setAll(sum.bucketCounts, index -> bucketCounts[index] + other.bucketCounts[index]);
    sum.totalNanos = totalNanos + other.totalNanos;
    return sum;
  }

  /** Interpolates within a bucket, as Prometheus does. Returns 0 without any sample. */
  long computeQuantileNanos(double quantile) {
    double rank = quantile * countSamples();
    long lowerNanos = 0;
    for (int index = 0; index < BUCKET_COUNT - 1 && rank > 0; index++) {
      if (rank <= bucketCounts[index]) {
        return lowerNanos
            + (long) ((getBoundNanos(index) - lowerNanos) * rank / bucketCounts[index]);
      }
      rank -= bucketCounts[index];
      lowerNanos = getBoundNanos(index);
    }
    return lowerNanos;
  }
}
