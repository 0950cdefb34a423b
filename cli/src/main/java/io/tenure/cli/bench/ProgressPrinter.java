package io.tenure.cli.bench;

import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.measure.Latencies;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.measure.TimelineRow;
import io.tenure.bench.report.ResultFiles;
import io.tenure.bench.report.RunSummary;
import io.tenure.bench.report.TextReport;
import io.tenure.cli.common.PlainText;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * Prints progress bars on standard error, and one line per second: as text on standard error, or as
 * JSON on standard output.
 */
final class ProgressPrinter implements ProgressListener {
  private static final int BAR_WIDTH = 20;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CommandLine commandLine;
  private final boolean json;
  private final boolean terminal = PlainText.isTerminal();
  private String currentStep = "";
  private long stepStartNanos;
  private long lastPrintNanos;

  /**
   * One second's figures. {@code p99Ms} covers all operation types except queued acquires, and is
   * null if it is infinite. {@code answerP99Ms} and {@code slowAnswers}, which took over 1 s, leave
   * out the failed ones.
   */
  record Second(
      int second,
      long operations,
      long failures,
      @Nullable Double p99Ms,
      @Nullable Double maxMs,
      @Nullable Double feedLagP99Ms,
      @Nullable Double generatorLatenessP99Ms,
      long leasesLost,
      long connectionsReopened,
      double answerP99Ms,
      long slowAnswers) {
    static Second summarize(TimelineRow row) {
      Latencies operations = row.sumMetrics(Metric::isOperation);
      Latencies service = row.sumMetrics(Metric::isServiceLatency);
      return new Second(
          row.second(),
          operations.getAnswerCount(),
          operations.getFailureCount(),
          RunSummary.findPercentileMillis(service, 99),
          RunSummary.findPercentileMillis(service, 100),
          RunSummary.findPercentileMillis(row.sumMetrics(Metric.FEED_LAG::equals), 99),
          RunSummary.findPercentileMillis(row.sumMetrics(Metric.GENERATOR_LATENESS::equals), 99),
          row.losses().leaseCount(),
          row.losses().connectionCount(),
          service.getAnswerPercentileMillis(99),
          service.countAnswersOver(Duration.ofSeconds(1)));
    }
  }

  ProgressPrinter(CommandLine commandLine, boolean json) {
    this.commandLine = commandLine;
    this.json = json;
  }

  @Override
  public void onProgress(String step, long doneCount, long totalCount) {
    long nowNanos = System.nanoTime();
    if (!step.equals(currentStep)) {
      currentStep = step;
      stepStartNanos = nowNanos;
      lastPrintNanos = nowNanos;
    }
    boolean finished = doneCount == totalCount;
    if (!terminal && !finished && nowNanos - lastPrintNanos < LOG_INTERVAL_NANOS) {
      return;
    }
    lastPrintNanos = nowNanos;
    double seconds = (nowNanos - stepStartNanos) / 1e9;
    int filledWidth = (int) (BAR_WIDTH * doneCount / totalCount);
    String line =
        String.format(
            Locale.ROOT,
            "%-19s [%s%s] %,d/%,d",
            step,
            "#".repeat(filledWidth),
            ".".repeat(BAR_WIDTH - filledWidth),
            doneCount,
            totalCount);
    if (finished) {
      line += String.format(Locale.ROOT, " in %.1f s", seconds);
    } else if (doneCount > 0) {
      line +=
          String.format(
              Locale.ROOT, ", %.0f s left", seconds * (totalCount - doneCount) / doneCount);
    }
    PrintWriter err = commandLine.getErr();
    err.print((terminal ? "\r" + line + "\033[K" : line) + (terminal && !finished ? "" : "\n"));
    err.flush();
  }

  @Override
  public void onSecond(TimelineRow row) {
    Second second = Second.summarize(row);
    if (json) {
      commandLine.getOut().println(ResultFiles.formatJson(second));
    } else {
      commandLine
          .getErr()
          .printf(
              Locale.ROOT,
              "%-7s %4d: %,9d ops, p99 %6s ms, max %6s ms, feed lag p99 %6s ms%s%n",
              row.second() < 0 ? "warm-up" : "second",
              second.second(),
              second.operations(),
              TextReport.formatMillis(second.p99Ms()),
              TextReport.formatMillis(second.maxMs()),
              TextReport.formatMillis(second.feedLagP99Ms()),
              second.failures() == 0 ? "" : ", " + second.failures() + " failed");
    }
  }
}
