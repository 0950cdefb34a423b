package io.tenure.cli.bench;

import io.tenure.bench.Benchmark;
import io.tenure.bench.BenchmarkOptions;
import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.load.Shard;
import io.tenure.bench.report.ResultFiles;
import io.tenure.bench.report.RunResult;
import io.tenure.bench.report.RunSummary;
import io.tenure.bench.report.TextReport;
import io.tenure.bench.workload.WatcherSpec;
import io.tenure.bench.workload.Workload;
import io.tenure.bench.workload.WorkloadParser;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure bench}. */
@Command(
    name = "bench",
    description = {
      "Run a workload, and measure and verify the answers.",
      "It preloads and overwrites keys under --key-prefix. Exit code 1 means a violation."
    },
    sortOptions = false,
    abbreviateSynopsis = true,
    defaultValueProvider = BenchCommand.TimeoutDefault.class,
    subcommands = {MergeCommand.class, VerifyCommand.class})
public final class BenchCommand implements Callable<Integer> {
  private static final Duration MAX_START_OFFSET = Duration.ofHours(1);

  @Option(
      names = "--workload",
      paramLabel = "factory|FILE",
      defaultValue = "factory",
      description = "The workload. Default: ${DEFAULT-VALUE}.")
  String workloadName;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies rates and workers. Default: the workload's (factory: 0.01).")
  @Nullable Double scale;

  @Option(
      names = "--data-scale",
      paramLabel = "X",
      description = "Multiplies key counts. Default: the workload's (factory: 0.0001, or 50 MB).")
  @Nullable Double dataScale;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The measured time. Default: the workload's (factory: 60s).")
  @Nullable Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description = "The unmeasured time before it. Default: the workload's (factory: 10s).")
  @Nullable Duration warmup;

  @Option(
      names = "--ramp-up",
      paramLabel = "DURATION",
      description = "The part of the warm-up in which rates rise. Default: the workload's (0s).")
  @Nullable Duration rampUp;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Client instances, each with its own connections. Default: the workload's (4).")
  @Nullable Integer clientCount;

  @Option(
      names = "--watchers",
      paramLabel = "N",
      description = "Add N watchers, each of its own key, which changes every 10 s.")
  @Nullable Integer watcherCount;

  @Option(
      names = "--rotate-endpoints",
      description = "Give each client another first endpoint, which spreads them over gateways.")
  boolean rotateEndpoints;

  @Option(
      names = "--shared-watchers",
      paramLabel = "N",
      description = "Add N watchers of one key, which changes every second.")
  @Nullable Integer sharedWatcherCount;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seeds arrivals, keys and values. Default: random.")
  @Nullable Long seed;

  @Option(names = "--skip-preload", description = "Do not write the keys before the run.")
  boolean skipPreload;

  @Option(
      names = "--key-prefix",
      paramLabel = "PREFIX/",
      description = "The prefix of every key and lock. Default: ${DEFAULT-VALUE}")
  String keyPrefix = new BenchmarkOptions().keyPrefix;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Write the result, the summary and the per-second timeline there.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Like --output, plus the history for 'tenure check' and 'tenure bench verify'.")
  @Nullable Path historyDirectory;

  @Option(
      names = "--history-sample",
      paramLabel = "FRACTION",
      description =
          "The fraction of keys in the history; it has every lock. Default: ${DEFAULT-VALUE}.")
  double historySample = new BenchmarkOptions().historySample;

  @Option(
      names = "--history-hot-keys",
      paramLabel = "N",
      description =
          "The hottest keys of each keyspace that a sample includes. Default: ${DEFAULT-VALUE}.")
  int historyHotKeys = new BenchmarkOptions().historyHotKeys;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      defaultValue = "0/1",
      description = "Generate part I (from 0) of N. Needs --start-at, and --output or --history.")
  String shard;

  @Option(
      names = "--reader-shards",
      paramLabel = "N",
      description = "Run the feed readers in the last N shards, and nothing else there.")
  int readerShardCount;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "The earliest start, as Unix seconds or in ISO 8601; the same for all shards.")
  @Nullable String startAt;

  @Option(
      names = "--clock-error",
      paramLabel = "DURATION",
      description = "The largest difference between the shards' wall clocks. Default: 50ms.")
  Duration clockError = new BenchmarkOptions().clockError;

  @Option(
      names = "--driver",
      paramLabel = "NAME",
      defaultValue = "tenure",
      description = "The kind of store. Default: ${DEFAULT-VALUE}.")
  String driverName;

  @Mixin ClientArguments arguments;
  @Spec CommandSpec spec;

  /** Replaces the command line's short default timeout by the client library's. */
  static final class TimeoutDefault implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option && option.longestName().equals("--timeout")
          ? "30s"
          : null;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchmarkOptions options = createOptions();
    List<Path> directories =
        Stream.of(outputDirectory, historyDirectory).filter(Objects::nonNull).distinct().toList();
    if (options.shard.count() > 1 && directories.isEmpty()) {
      throw new IllegalArgumentException(
          "--shard needs --output or --history, for 'tenure bench merge'");
    }
    Benchmark benchmark =
        new Benchmark(
            Driver.findByName(driverName),
            loadWorkload(),
            options,
            new ProgressPrinter(spec.commandLine(), arguments.isJson()));
    for (Path directory : directories) {
      ResultFiles.prepareDirectory(directory, options.shard.index());
    }
    RunResult result = benchmark.run();
    int exitCode = printResult(result, arguments.isJson(), spec.commandLine().getOut());
    for (Path directory : directories) {
      ResultFiles.writeShardResult(directory, result);
    }
    return exitCode;
  }

  /** Prints the summary of {@code result} and returns the exit code. */
  static int printResult(RunResult result, boolean json, PrintWriter out) {
    RunSummary summary = RunSummary.summarize(result);
    if (json) {
      out.println(ResultFiles.formatJson(summary));
    } else {
      TextReport.printSummary(summary, out);
    }
    return selectExitCode(summary.violations(), summary.incompleteChecks());
  }

  /** An option before a subcommand's name would be parsed by this command, and have no effect. */
  static void rejectParentOptions(CommandSpec subcommand) {
    List<OptionSpec> options = subcommand.parent().commandLine().getParseResult().matchedOptions();
    if (!options.isEmpty()) {
      throw new IllegalArgumentException(
          "option %s must follow '%s'"
              .formatted(options.getFirst().longestName(), subcommand.name()));
    }
  }

  static ConnectOptions createConnectOptions(ClientArguments arguments) {
    return new ConnectOptions(
        arguments.getEndpoints(), arguments.getTimeout(), arguments.loadCredentials());
  }

  static int selectExitCode(long violationCount, List<String> incompleteChecks) {
    if (violationCount > 0) {
      return ExitCodes.CONDITION_FAILED;
    }
    return incompleteChecks.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }

  private Workload loadWorkload() throws IOException {
    Workload workload = WorkloadParser.loadWorkload(workloadName);
    workload.scale = Objects.requireNonNullElse(scale, workload.scale);
    workload.dataScale = Objects.requireNonNullElse(dataScale, workload.dataScale);
    workload.duration = Objects.requireNonNullElse(duration, workload.duration);
    workload.warmup = Objects.requireNonNullElse(warmup, workload.warmup);
    workload.rampUp = Objects.requireNonNullElse(rampUp, workload.rampUp);
    workload.clients = Objects.requireNonNullElse(clientCount, workload.clients);
    workload.rotateEndpoints |= rotateEndpoints;
    workload.watchers = new ArrayList<>(workload.watchers);
    if (watcherCount != null) {
      workload.watchers.add(WatcherSpec.ofOwnKeys(watcherCount));
    }
    if (sharedWatcherCount != null) {
      workload.watchers.add(WatcherSpec.ofSharedKey(sharedWatcherCount));
    }
    return workload;
  }

  private BenchmarkOptions createOptions() {
    BenchmarkOptions options = new BenchmarkOptions();
    options.connection = createConnectOptions(arguments);
    options.keyPrefix = keyPrefix;
    options.seed = Objects.requireNonNullElse(seed, options.seed);
    options.skipPreload = skipPreload;
    options.shard = Shard.parse(shard);
    options.readerShardCount = readerShardCount;
    options.startAt = startAt == null ? null : parseStartTime(startAt);
    options.historyDirectory = historyDirectory;
    options.historySample = historySample;
    options.historyHotKeys = historyHotKeys;
    options.clockError = clockError;
    return options;
  }

  private static Instant parseStartTime(String text) {
    Instant time;
    try {
      time =
          text.matches("[0-9]{1,15}")
              ? Instant.ofEpochSecond(Long.parseLong(text))
              : Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "--start-at is '%s'; expected Unix seconds or a time such as 2030-01-31T12:00:00Z"
              .formatted(text),
          e);
    }
    if (Duration.between(Instant.now(), time).abs().compareTo(MAX_START_OFFSET) > 0) {
      throw new IllegalArgumentException(
          "--start-at is %s; the limit is one hour from now".formatted(time));
    }
    return time;
  }
}
