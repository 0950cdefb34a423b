package io.tenure.bench.report;

import io.tenure.bench.measure.Stall;
import io.tenure.bench.workload.RangeChecks;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints a {@link RunSummary} for people. */
public final class TextReport {
  private static final String ROW_FORMAT = "%-19s %11s %9s %9s %9s %9s %9s %9s %8s%n";

  private TextReport() {}

  public static void printSummary(RunSummary summary, PrintWriter out) {
    out.printf(
        "%n%s on %s: scale %s, data scale %s, %d s, seed %s%n%n",
        summary.workload(),
        summary.driver(),
        RangeChecks.formatNumber(summary.scale()),
        RangeChecks.formatNumber(summary.dataScale()),
        summary.durationSeconds(),
        String.join(",", summary.seeds().stream().map(String::valueOf).toList()));
    out.printf(
        ROW_FORMAT,
        "",
        "per second",
        "p50 ms",
        "p90 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "rejected",
        "failed");
    summary
        .metrics()
        .forEach(
            (label, metric) ->
                out.printf(
                    ROW_FORMAT,
                    label,
                    String.format(Locale.ROOT, "%,.1f", metric.perSecond()),
                    formatMillis(metric.p50Ms()),
                    formatMillis(metric.p90Ms()),
                    formatMillis(metric.p99Ms()),
                    formatMillis(metric.p999Ms()),
                    formatMillis(metric.maxMs()),
                    metric.rejected(),
                    metric.failed()));
    out.printf(
        "%nstalls of %d ms or more: %d%n",
        Stall.THRESHOLD_NANOS / 1_000_000, summary.stalls().size());
    for (RunSummary.StallSummary stall : summary.stalls()) {
      out.printf(
          Locale.ROOT,
          "  second %.2f (%s): %,d requests waited up to %,d ms, over %,d ms%n",
          stall.second(),
          stall.time(),
          stall.requests(),
          stall.longestMs(),
          stall.spanMs());
    }
    out.printf(
        Locale.ROOT,
        "healthy leases lost: %d%nconnections reopened: %d%ngenerator CPU: %.2f cores%n",
        summary.leasesLost(),
        summary.connectionsReopened(),
        summary.generatorCores());
    out.printf(
        Locale.ROOT,
        "verified: %,d keys read back; %d readers of %,d changes; %,d writes with an unknown"
            + " outcome%n",
        summary.keysReadBack(),
        summary.readersVerified(),
        summary.feedChanges(),
        summary.unknownWrites());
    if (summary.shards() < summary.shardCount()) {
      out.printf(
          "This is one of %d shards; 'tenure bench merge' compares the readers with all shards'"
              + " writes.%n",
          summary.shardCount());
    }
    summary.errors().forEach(error -> out.println("failed " + error));
    printFindings(summary.incompleteChecks(), summary.violationExamples(), out);
    out.printf(
        Locale.ROOT,
        "ops_per_second=%d failures=%d longest_stall_ms=%d violations=%d%n",
        summary.opsPerSecond(),
        summary.failures(),
        summary.longestStallMs(),
        summary.violations());
  }

  public static void printFindings(
      List<String> incompleteChecks, List<String> violationExamples, PrintWriter out) {
    incompleteChecks.forEach(reason -> out.println("NOT VERIFIED " + reason));
    violationExamples.forEach(example -> out.println("VIOLATION " + example));
  }

  /** Formats a percentile; null is infinite. */
  public static String formatMillis(@Nullable Double millis) {
    return millis == null
        ? "inf"
        : String.format(Locale.ROOT, millis < 100 ? "%.2f" : "%,.0f", millis);
  }
}
