package io.tenure.verification.harness;

import io.tenure.bench.report.ResultFiles;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.history.HistoryDirectory;
import io.tenure.verification.audit.AuditCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One run of a schedule: load under faults, recovery to full health, {@code tenure bench verify}
 * and {@code tenure check}.
 */
record FaultRun(
    FaultSchedule schedule,
    ClusterLayout layout,
    long seed,
    Path outputDirectory,
    RunReport report) {
  /**
   * ZGC cycles through its whole heap, so the heap is bounded, as it is for {@code ./tenure bench}.
   */
  private static final List<String> LOW_PAUSE_OPTIONS =
      List.of("-XX:+UseZGC", "-Xms2g", "-Xmx4g", "-XX:+AlwaysPreTouch");

  private static final List<String> THROUGHPUT_OPTIONS =
      List.of("-XX:+UseParallelGC", "-Xms512m", "-XX:MaxRAMPercentage=50");

  /** Runs the schedule. The outcome is in {@link #report}. */
  void executeSchedule() throws IOException, InterruptedException {
    report.printProgress("Starting %s in %s with seed %d".formatted(layout, outputDirectory, seed));
    HarnessCluster cluster = new HarnessCluster(outputDirectory, layout, schedule, report);
    try (cluster) {
      cluster.startProcesses();
      FaultScheduler scheduler =
          new FaultScheduler(schedule, cluster, report, new SplittableRandom(seed));
      runLoad(cluster, scheduler);
      scheduler.runFinalFaults();
      cluster.awaitFullHealth();
      report.printProgress("The cluster is fully healthy");
      runCheck(
          "verify",
          cluster.addConnectionOptions(
              List.of("bench", "verify", getHistoryDirectory().toString())));
    } catch (IOException e) {
      report.addFailure(e.toString());
    }
    runCheck("check", List.of("check", getHistoryDirectory().toString()));
    for (ServerHost server : cluster.servers) {
      report.addServerLog(server.process.getLogFile());
    }
    report.printProgress("Rare paths");
    report
        .getPathCounts()
        .forEach((path, count) -> report.printDetail("%-24s %d".formatted(path, count)));
  }

  private void runLoad(HarnessCluster cluster, FaultScheduler scheduler)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench",
                "--json",
                "--workload=" + schedule.workload,
                "--duration=" + schedule.duration.toSeconds() + "s",
                "--seed=" + seed,
                "--history=" + getHistoryDirectory()));
    arguments.addAll(schedule.benchOptions);
    report.printProgress("tenure " + String.join(" ", arguments));
    try (TenureProcess bench =
        new TenureProcess(
            TenureCommand.class,
            LOW_PAUSE_OPTIONS,
            cluster.addLoadOptions(arguments),
            cluster.clients.shim.getEnvironment(),
            outputDirectory.resolve("bench.log"))) {
      bench.awaitOutput("{\"second\":0,");
      if (schedule.audit) {
        runAudit(cluster, scheduler);
      } else {
        scheduler.runFaultsUnderLoad();
      }
      bench.awaitSuccess(report);
    }
    if (Files.exists(getHistoryDirectory().resolve("summary.json"))) {
      report.addLoadResult(
          ResultFiles.readResults(List.of(getHistoryDirectory())),
          HistoryDirectory.open(getHistoryDirectory()),
          schedule);
    }
  }

  private void runAudit(HarnessCluster cluster, FaultScheduler scheduler)
      throws IOException, InterruptedException {
    List<String> arguments =
        List.of(
            outputDirectory.resolve("audit.jsonl.gz").toString(),
            "--duration=" + schedule.duration.toSeconds() + "s");
    try (TenureProcess audit =
        new TenureProcess(
            AuditCommand.class,
            LOW_PAUSE_OPTIONS,
            cluster.addLoadOptions(arguments),
            cluster.clients.shim.getEnvironment(),
            outputDirectory.resolve("audit.log"))) {
      audit.awaitOutput(AuditCommand.START_MESSAGE);
      scheduler.runFaultsUnderLoad();
      audit.awaitSuccess(report);
      audit.readOutput().forEach(report::printDetail);
    }
  }

  private void runCheck(String name, List<String> arguments)
      throws IOException, InterruptedException {
    report.printProgress("tenure " + String.join(" ", arguments));
    try (TenureProcess check =
        new TenureProcess(
            TenureCommand.class,
            THROUGHPUT_OPTIONS,
            arguments,
            Map.of(),
            outputDirectory.resolve(name + ".log"))) {
      check.awaitSuccess(report);
      check.readOutput().forEach(report::printDetail);
    }
  }

  private Path getHistoryDirectory() {
    return outputDirectory.resolve("history");
  }
}
