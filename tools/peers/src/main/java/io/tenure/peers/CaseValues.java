package io.tenure.peers;

import io.tenure.bench.measure.Metric;
import io.tenure.bench.report.RunSummary;
import io.tenure.bench.report.RunSummary.MetricSummary;
import io.tenure.peers.cluster.CpuSet;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives a case's value from a run. */
final class CaseValues {
  private static final double P99_LIMIT_MILLIS = 10;
  private static final double FEED_LAG_LIMIT_MILLIS = 250;

  private CaseValues() {}

  /**
   * Returns 0 for a run outside the case's latency limits, and infinity for the latency of a failed
   * request.
   */
  static double computeValue(BenchmarkCase benchmarkCase, RunSummary summary) {
    return switch (benchmarkCase) {
      case PUT, MIXED, READERS, YCSB_A, YCSB_B, YCSB_C, INSERT -> (double) summary.opsPerSecond();
      case MIXED_P99 ->
          getMillis(summary, Metric.PUT, MetricSummary::p99Ms) <= P99_LIMIT_MILLIS
              ? (double) summary.opsPerSecond()
              : 0;
      case SINGLE_PUT -> getMillis(summary, Metric.PUT, MetricSummary::p50Ms);
      case LOCKS -> getRate(summary, Metric.LOCK_RELEASE);
      case FACTORY ->
          meetsFactoryLimits(summary)
              ? (double) summary.opsPerSecond() / CpuSet.SERVER_CPU_COUNT
              : 0;
      case SECONDARY_PAUSED, PRIMARY_PAUSED, PRIMARY_KILLED ->
          findHighestMillis(summary, MetricSummary::maxMs);
    };
  }

  static double getRate(RunSummary summary, Metric metric) {
    MetricSummary samples = summary.metrics().get(metric.getLabel());
    return samples == null ? 0 : samples.perSecond();
  }

  /**
   * Returns the highest {@code percentile} among the operation types that do not queue for a lock.
   */
  static double findHighestMillis(RunSummary summary, Percentile percentile) {
    return Arrays.stream(Metric.values())
        .filter(Metric::isServiceLatency)
        .mapToDouble(metric -> getMillis(summary, metric, percentile))
        .max()
        .orElseThrow();
  }

  /** Selects a percentile, which is null if it falls on a failed request. */
  @FunctionalInterface
  interface Percentile {
    @Nullable Double getMillis(MetricSummary samples);
  }

  private static boolean meetsFactoryLimits(RunSummary summary) {
    return findHighestMillis(summary, MetricSummary::p99Ms) <= P99_LIMIT_MILLIS
        && getMillis(summary, Metric.FEED_LAG, MetricSummary::p99Ms) <= FEED_LAG_LIMIT_MILLIS
        && summary.leasesLost() == 0
        && summary.violations() == 0
        && summary.incompleteChecks().isEmpty();
  }

  private static double getMillis(RunSummary summary, Metric metric, Percentile percentile) {
    MetricSummary samples = summary.metrics().get(metric.getLabel());
    return samples == null
        ? 0
        : Objects.requireNonNullElse(percentile.getMillis(samples), Double.POSITIVE_INFINITY);
  }
}
