package io.tenure.peers;

import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.cluster.ProcessGroup;
import io.tenure.peers.report.LatencyPlot;
import io.tenure.peers.report.MarkdownReport;
import io.tenure.peers.report.Measurement;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Runs a trial for each repeat and system, alternating the systems, and writes the report. */
public final class CompareCommand {
  private static final int EXIT_VIOLATION = 1;
  private static final int EXIT_INVALID_INPUT = 2;
  private static final int EXIT_TRIAL_FAILED = 3;

  /** ZGC, because a pause of the generator would count as the store's latency. */
  private static final List<String> GENERATOR_JAVA_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-Xms6g",
          "-Xmx6g",
          "-XX:+AlwaysPreTouch",
          "-XX:+PerfDisableSharedMem",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.jfr.enabled=false",
          "-Dio.netty.leakDetection.level=disabled");

  private final CompareOptions options;
  private final List<String> arguments;
  private final Queue<TrialId> pendingTrials = new ConcurrentLinkedQueue<>();
  private final Queue<String> trialFailures = new ConcurrentLinkedQueue<>();

  private record TrialId(StoreSystem system, int repeat) {}

  private CompareCommand(CompareOptions options, List<String> arguments) {
    this.options = options;
    this.arguments = arguments;
  }

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    CompareOptions options = new CompareOptions();
    try {
      CommandLine parser = options.createParser();
      parser.parseArgs(arguments);
      if (options.helpRequested) {
        parser.usage(System.out);
        return;
      }
      options.validate();
      createOutputDirectory(options.outputDirectory);
    } catch (CommandLine.ParameterException | IllegalArgumentException e) {
      System.err.println("error: " + e.getMessage());
      System.exit(EXIT_INVALID_INPUT);
    }
    System.exit(new CompareCommand(options, List.of(arguments)).runTrials());
  }

  private static void createOutputDirectory(Path directory) {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw new IllegalArgumentException("--output %s is not empty".formatted(directory));
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot create --output %s: %s".formatted(directory, e), e);
    }
  }

  private int runTrials() throws IOException, InterruptedException, ExecutionException {
    for (int repeat = 1; repeat <= options.repeatCount; repeat++) {
      for (StoreSystem system : new LinkedHashSet<>(options.systems)) {
        if (!options.listCases(system).isEmpty()) {
          pendingTrials.add(new TrialId(system, repeat));
        }
      }
    }
    Files.createFile(options.getResultFile());
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopTrials));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Callable<Boolean>> workers =
          IntStream.range(0, options.cpuSets.size())
              .<Callable<Boolean>>mapToObj(
                  cpuSetIndex ->
                      () -> {
                        for (TrialId trial = pendingTrials.poll();
                            trial != null;
                            trial = pendingTrials.poll()) {
                          runTrial(trial, cpuSetIndex);
                        }
                        return true;
                      })
              .toList();
      for (Future<Boolean> worker : executor.invokeAll(workers)) {
        worker.get();
      }
    }
    List<Measurement> measurements = Measurement.readAll(options.getResultFile());
    writeReport(measurements);
    if (measurements.stream().anyMatch(measurement -> measurement.summary().violations() > 0)) {
      return EXIT_VIOLATION;
    }
    return trialFailures.isEmpty() ? 0 : EXIT_TRIAL_FAILED;
  }

  private void runTrial(TrialId trial, int cpuSetIndex) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "--cpu-list",
                options.cpuSets.get(cpuSetIndex).formatGeneratorCpus(),
                ProcessGroup.JAVA_EXECUTABLE.toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-Dtenure.launcher=" + options.tenureLauncher));
    command.addAll(GENERATOR_JAVA_OPTIONS);
    command.addAll(options.generatorJavaOptions);
    command.addAll(
        List.of(
            Trial.class.getName(),
            trial.system().name(),
            Integer.toString(trial.repeat()),
            Integer.toString(cpuSetIndex)));
    command.addAll(arguments);
    Path logFile =
        Files.createDirectories(options.getTrialDirectory(trial.system(), trial.repeat()))
            .resolve("generator.log");
    Process process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      output.lines().forEach(System.out::println);
    }
    if (process.waitFor() != 0) {
      trialFailures.add(
          "**Trial %d of %s failed**, so its remaining cases are missing; see %s."
              .formatted(trial.repeat(), trial.system(), logFile));
    }
  }

  /** Each trial stops its own servers on SIGTERM. */
  private void stopTrials() {
    pendingTrials.clear();
    List<ProcessHandle> trials = ProcessHandle.current().children().toList();
    trials.forEach(ProcessHandle::destroy);
    trials.forEach(trial -> trial.onExit().join());
  }

  private void writeReport(List<Measurement> measurements) throws IOException {
    List<String> paragraphs =
        new ArrayList<>(
            List.of("# Comparison", "`bench-peers/compare " + String.join(" ", arguments) + "`"));
    for (CpuSet cpuSet : options.cpuSets) {
      paragraphs.add(cpuSet.describeTopology());
    }
    paragraphs.addAll(trialFailures);
    paragraphs.add(
        new MarkdownReport(
                options.systems.stream().distinct().map(StoreSystem::toString).toList(),
                measurements)
            .formatReport());
    String report = String.join("\n\n", paragraphs);
    Files.writeString(options.outputDirectory.resolve("report.md"), report);
    System.out.writeBytes(("\n" + report).getBytes(StandardCharsets.UTF_8));
    LatencyPlot.writePlot(measurements, options.outputDirectory.resolve("latency.png"));
  }
}
