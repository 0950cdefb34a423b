package io.tenure.bench;

import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.report.RunSummary;
import io.tenure.bench.report.TextReport;
import io.tenure.bench.workload.WorkloadParser;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/**
 * Runs the workload file {@code arguments[0]} against {@link MemoryStore}, to show the rate that
 * the generator itself sustains.
 */
final class GeneratorCapacity {
  private GeneratorCapacity() {}

  public static void main(String[] arguments) throws Exception {
    Benchmark benchmark =
        new Benchmark(
            new MemoryStore(4096, MemoryStore.Fault.NONE),
            WorkloadParser.loadWorkload(arguments[0]),
            new BenchmarkOptions(),
            new ProgressListener() {});
    TextReport.printSummary(
        RunSummary.summarize(benchmark.run()),
        new PrintWriter(System.out, true, StandardCharsets.UTF_8));
  }
}
