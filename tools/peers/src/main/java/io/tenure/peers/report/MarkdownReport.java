package io.tenure.peers.report;

import io.tenure.bench.report.RunSummary;
import io.tenure.peers.BenchmarkCase;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Tables with a row for each case and a column for each system. */
public final class MarkdownReport {
  private static final String TENURE = "tenure";
  private static final String NOOP = "noop";
  private static final double MIN_DELIVERED_FRACTION = 0.95;

  private final List<String> systems;
  private final List<Measurement> measurements;

  public MarkdownReport(List<String> systems, List<Measurement> measurements) {
    this.systems = systems;
    this.measurements = measurements;
  }

  public String formatReport() {
    return formatTable("Median (minimum to maximum) of the repeats", systems, this::formatRange)
        + formatTable(
            "Tenure's advantage: the ratio of the medians, above 1 if Tenure is better",
            systems.stream()
                .filter(
                    system ->
                        systems.contains(TENURE) && !system.equals(TENURE) && !system.equals(NOOP))
                .toList(),
            this::formatRatio)
        + formatTable(
            "CPU: server µs per operation (all replicas) / busy server cores / busy generator"
                + " cores",
            systems,
            this::formatCpu)
        + formatWarnings();
  }

  private String formatTable(
      String heading,
      List<String> columns,
      BiFunction<BenchmarkCase, String, String> cellFormatter) {
    if (columns.isEmpty()) {
      return "";
    }
    StringBuilder table =
        new StringBuilder(
            "## %s\n\n| Case | %s |\n|%s\n"
                .formatted(
                    heading, String.join(" | ", columns), " --- |".repeat(columns.size() + 1)));
    for (BenchmarkCase benchmarkCase :
        measurements.stream().map(Measurement::benchmarkCase).distinct().sorted().toList()) {
      table.append("| ").append(benchmarkCase.getTitle());
      for (String system : columns) {
        table
            .append(" | ")
            .append(
                selectRuns(benchmarkCase, system).isEmpty()
                    ? ""
                    : cellFormatter.apply(benchmarkCase, system));
      }
      table.append(" |\n");
    }
    return table + "\n";
  }

  /**
   * Returns one run for each repeat, sorted by value. Of a rate search, that is the fastest run
   * inside the limits.
   */
  private List<Measurement> selectRuns(BenchmarkCase benchmarkCase, String system) {
    Comparator<Measurement> byValue = Comparator.comparingDouble(Measurement::value);
    return measurements.stream()
        .filter(run -> run.benchmarkCase() == benchmarkCase && run.system().equals(system))
        .collect(Collectors.toMap(Measurement::repeat, run -> run, BinaryOperator.maxBy(byValue)))
        .values()
        .stream()
        .sorted(byValue)
        .toList();
  }

  private String formatRange(BenchmarkCase benchmarkCase, String system) {
    List<Measurement> runs = selectRuns(benchmarkCase, system);
    String median = formatNumber(computeMedian(runs, Measurement::value));
    return runs.size() == 1
        ? median
        : "%s (%s to %s)"
            .formatted(
                median,
                formatNumber(runs.getFirst().value()),
                formatNumber(runs.getLast().value()));
  }

  private String formatRatio(BenchmarkCase benchmarkCase, String system) {
    List<Measurement> tenureRuns = selectRuns(benchmarkCase, TENURE);
    if (tenureRuns.isEmpty()) {
      return "";
    }
    double ratio =
        computeMedian(tenureRuns, Measurement::value)
            / computeMedian(selectRuns(benchmarkCase, system), Measurement::value);
    return Double.isNaN(ratio)
        ? ""
        : formatNumber(benchmarkCase.isLatency() ? 1 / ratio : ratio) + "×";
  }

  private String formatCpu(BenchmarkCase benchmarkCase, String system) {
    List<Measurement> runs = selectRuns(benchmarkCase, system);
    double serverCores = computeMedian(runs, Measurement::serverCores);
    return String.format(
        Locale.ROOT,
        "%s / %.1f",
        serverCores == 0
            ? "- / -"
            : String.format(
                Locale.ROOT,
                "%s / %.1f",
                formatNumber(computeMedian(runs, Measurement::serverMicrosPerOperation)),
                serverCores),
        computeMedian(runs, run -> run.summary().generatorCores()));
  }

  private String formatWarnings() {
    StringBuilder warnings = new StringBuilder();
    for (Measurement run : measurements) {
      RunSummary summary = run.summary();
      List<String> problems =
          new ArrayList<>(summary.incompleteChecks().stream().limit(1).toList());
      if (summary.violations() > 0) {
        problems.add(
            "**%d violations**, such as `%s`"
                .formatted(summary.violations(), summary.violationExamples().getFirst()));
      }
      if (summary.failures() > 0) {
        problems.add(summary.failures() + " failed requests");
      }
      Double deliveredFraction = run.deliveredFraction();
      if (deliveredFraction != null && deliveredFraction < MIN_DELIVERED_FRACTION) {
        problems.add(
            "readers received changes at only %d%% of the write rate"
                .formatted(Math.round(100 * deliveredFraction)));
      }
      if (!problems.isEmpty()) {
        warnings.append(
            "- %s, %s%s, repeat %d: %s\n"
                .formatted(
                    run.system(),
                    run.benchmarkCase(),
                    run.offeredRate() > 0 ? " at " + run.offeredRate() + "/s" : "",
                    run.repeat(),
                    String.join("; ", problems)));
      }
    }
    return warnings.isEmpty() ? "" : "## Warnings\n\n" + warnings;
  }

  private static double computeMedian(List<Measurement> runs, ToDoubleFunction<Measurement> field) {
    double[] values = runs.stream().mapToDouble(field).sorted().toArray();
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }

  /** Rounds to three significant digits. */
  private static String formatNumber(double value) {
    if (Double.isInfinite(value)) {
      return "inf";
    }
    BigDecimal rounded = new BigDecimal(value, new MathContext(3));
    return value >= 1000
        ? String.format(Locale.ROOT, "%,d", rounded.longValue())
        : rounded.stripTrailingZeros().toPlainString();
  }
}
