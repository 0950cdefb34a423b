package io.tenure.bench.report;

import io.tenure.bench.measure.Latencies;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.measure.Stall;
import io.tenure.bench.measure.TimelineRow;
import io.tenure.bench.report.RunResult.ShardTotals;
import io.tenure.bench.verify.Findings;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A run's figures, as printed. Its JSON form is the last line of {@code tenure bench --json}. */
public record RunSummary(
    String workload,
    String driver,
    double scale,
    double dataScale,
    List<Long> seeds,
    int shards,
    int shardCount,
    int durationSeconds,
    long opsPerSecond,
    long failures,
    Map<String, MetricSummary> metrics,
    long longestStallMs,
    List<StallSummary> stalls,
    long leasesLost,
    long connectionsReopened,
    double generatorCores,
    long keysReadBack,
    int readersVerified,
    long feedChanges,
    long unknownWrites,
    List<String> errors,
    List<String> incompleteChecks,
    List<String> violationExamples,
    long violations) {

  /**
   * A percentile is null if it falls on a failed request. {@code count} includes {@code rejected}
   * but not {@code failed}.
   */
  public record MetricSummary(
      long count,
      double perSecond,
      long rejected,
      long failed,
      @Nullable Double p50Ms,
      @Nullable Double p90Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms,
      @Nullable Double maxMs) {}

  /**
   * A stall that started at {@code time}, which is {@code second} on the timeline, and lasted
   * {@code spanMs}.
   */
  public record StallSummary(
      String time, double second, long longestMs, long spanMs, long requests) {}

  public static RunSummary summarize(RunResult result) {
    RunResult.Identity identity = result.identity();
    int seconds = identity.durationSeconds();
    // Percentiles include the requests that were in flight at the end; rates do not.
    List<TimelineRow> measuredRows =
        result.timeline().stream().filter(row -> row.second() >= 0).toList();
    Map<Metric, Latencies> inWindow =
        TimelineRow.sumRows(measuredRows.stream().filter(row -> row.second() < seconds).toList());
    Map<String, MetricSummary> metrics = new LinkedHashMap<>();
    long operationCount = 0;
    for (Map.Entry<Metric, Latencies> entry : TimelineRow.sumRows(measuredRows).entrySet()) {
      long windowCount = inWindow.getOrDefault(entry.getKey(), new Latencies()).getAnswerCount();
      operationCount += entry.getKey().isOperation() ? windowCount : 0;
      metrics.put(
          entry.getKey().getLabel(),
          summarizeMetric(entry.getValue(), (double) windowCount / seconds));
    }
    List<StallSummary> stalls =
        result.stalls().stream()
            .map(stall -> summarizeStall(stall, identity.originNanos()))
            .toList();
    List<ShardTotals> shards = result.shards();
    Findings.Snapshot findings = result.collectFindings();
    return new RunSummary(
        identity.workload(),
        identity.driver(),
        identity.scale(),
        identity.dataScale(),
        shards.stream().map(ShardTotals::seed).distinct().toList(),
        shards.size(),
        identity.shardCount(),
        seconds,
        Math.round((double) operationCount / seconds),
        metrics.values().stream().mapToLong(MetricSummary::failed).sum(),
        metrics,
        stalls.stream().mapToLong(StallSummary::longestMs).max().orElse(0),
        stalls,
        shards.stream().mapToLong(ShardTotals::lostLeaseCount).sum(),
        shards.stream().mapToLong(ShardTotals::reopenedConnectionCount).sum(),
        roundToHundredths(shards.stream().mapToLong(ShardTotals::cpuNanos).sum() / 1e9 / seconds),
        shards.stream().mapToLong(ShardTotals::readBackCount).sum(),
        result.streams().stream().mapToInt(stream -> stream.readerIds().size()).sum(),
        result.streams().isEmpty() ? 0 : result.streams().getFirst().countChanges(),
        result.unknownWrites().countPutsAndDeletes(),
        shards.stream().flatMap(shard -> shard.errors().stream()).distinct().toList(),
        findings.incompleteChecks(),
        findings.examples(),
        findings.countViolations());
  }

  /** Returns null for an infinite percentile, which JSON cannot represent. */
  public static @Nullable Double findPercentileMillis(Latencies samples, double percentile) {
    double millis = samples.getPercentileMillis(percentile);
    return Double.isFinite(millis) ? millis : null;
  }

  static Instant toInstant(long epochNanos) {
    return Instant.ofEpochMilli(TimeUnit.NANOSECONDS.toMillis(epochNanos));
  }

  private static MetricSummary summarizeMetric(Latencies samples, double perSecond) {
    return new MetricSummary(
        samples.getAnswerCount(),
        roundToHundredths(perSecond),
        samples.getRejectionCount(),
        samples.getFailureCount(),
        findPercentileMillis(samples, 50),
        findPercentileMillis(samples, 90),
        findPercentileMillis(samples, 99),
        findPercentileMillis(samples, 99.9),
        findPercentileMillis(samples, 100));
  }

  private static StallSummary summarizeStall(Stall stall, long originNanos) {
    return new StallSummary(
        toInstant(stall.startNanos()).toString(),
        roundToHundredths((stall.startNanos() - originNanos) / 1e9),
        TimeUnit.NANOSECONDS.toMillis(stall.longestNanos()),
        TimeUnit.NANOSECONDS.toMillis(stall.endNanos() - stall.startNanos()),
        stall.requestCount());
  }

  private static double roundToHundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
