package io.tenure.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.bench.report.RunSummary;
import io.tenure.peers.report.MarkdownReport;
import io.tenure.peers.report.Measurement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReportTest {
  private Path resultFile;

  @BeforeEach
  void createResultFile(@TempDir Path directory) throws IOException {
    resultFile = Files.createFile(directory.resolve("results.jsonl"));
  }

  @Test
  void reportsFastestRunInsideLatencyLimitForEachRepeat() throws IOException {
    appendRun("tenure", BenchmarkCase.MIXED_P99, 1, 10_000, 2.0);
    appendRun("tenure", BenchmarkCase.MIXED_P99, 1, 20_000, 10.0);
    appendRun("tenure", BenchmarkCase.MIXED_P99, 1, 80_000, 10.1);
    appendRun("tenure", BenchmarkCase.MIXED_P99, 2, 40_000, 9.0);
    appendRun("tenure", BenchmarkCase.MIXED_P99, 2, 90_000, null);
    appendRun("etcd", BenchmarkCase.MIXED_P99, 1, 5000, 9.0);
    assertThat(formatReport()).contains("| 30,000 (20,000 to 40,000) | 5,000 |", "| 6× |");
  }

  @Test
  void invertsRatioOfLatencies() throws IOException {
    appendRun("tenure", BenchmarkCase.SINGLE_PUT, 1, 250, 4.0);
    appendRun("etcd", BenchmarkCase.SINGLE_PUT, 1, 1000, 1.0);
    assertThat(formatReport()).contains("| 4 | 1 |", "| 0.25× |");
  }

  @Test
  void reportsFailedRequestAsInfiniteStall() throws IOException {
    appendRun("tenure", BenchmarkCase.PRIMARY_KILLED, 1, 5000, null);
    appendRun("etcd", BenchmarkCase.PRIMARY_KILLED, 1, 5000, 1500.0);
    assertThat(formatReport()).contains("| inf | 1,500 |", "| 0× |");
  }

  /** {@code putMillis} is every percentile of the run's puts; null means that they failed. */
  private void appendRun(
      String system, BenchmarkCase benchmarkCase, int repeat, long rate, Double putMillis)
      throws IOException {
    var puts =
        new RunSummary.MetricSummary(
            rate, (double) rate, 0, 0, putMillis, putMillis, putMillis, putMillis, putMillis);
    RunSummary summary =
        new ObjectMapper()
            .convertValue(
                Map.of(
                    "opsPerSecond",
                    rate,
                    "metrics",
                    Map.of("put", puts),
                    "incompleteChecks",
                    List.of()),
                RunSummary.class);
    new Measurement(
            system,
            benchmarkCase,
            repeat,
            CaseValues.computeValue(benchmarkCase, summary),
            rate,
            1,
            1,
            null,
            summary)
        .appendTo(resultFile);
  }

  private String formatReport() throws IOException {
    return new MarkdownReport(List.of("tenure", "etcd"), Measurement.readAll(resultFile))
        .formatReport();
  }
}
